package vfs

import (
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// describeFallback gives info, a file in directoryID, the size and write time of the version that an outage serves.
// Backup programs read as many bytes as a listing gave.
func (v *Volume) describeFallback(view *replica.View, directoryID uint64, info *Info) error {
	if v.config.IsStoreReachable() {
		return nil
	}
	fallback, err := v.findFallback(view, namespace.NewKey(directoryID, info.Name))
	info.useDataOf(fallback)
	return err
}

// findFallback returns the version that an outage serves in place of the head of key, or nil.
func (v *Volume) findFallback(view *replica.View, key namespace.Key) (*record.Version, error) {
	if v.config.IsStoreReachable() {
		return nil, nil
	}
	state, err := getNameState(view, key)
	if err != nil || state.Served == nil || v.findFile(key).reservesName() {
		return nil, err
	}
	shown, err := view.Lookup(key)
	head, contents := shown.Version, v.config.Cache
	if namespace.IsLive(head) && head.SaveId != state.Served.SaveId && !contents.IsCached(head.Content) && contents.IsCached(contents.ResolveAlias(state.Served.Content)) {
		return state.Served, err
	}
	return nil, err
}

// useDataOf does nothing if version is nil.
func (info *Info) useDataOf(version *record.Version) {
	if version != nil {
		info.Size, info.WriteTime = namespace.DataSize(version), version.Metadata.GetWriteTime()
	}
}
