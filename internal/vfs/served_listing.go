package vfs

import (
	"sitefs/internal/namespace"
	"sitefs/internal/replica"
)

// describeFallback gives info, a file in directoryID, the size and write time of the version that an outage serves.
// Backup programs read as many bytes as a listing gave.
func (v *Volume) describeFallback(view *replica.View, directoryID uint64, info *Info) error {
	if v.config.IsStoreReachable() {
		return nil
	}
	key := namespace.NewKey(directoryID, info.Name)
	state, err := getNameState(view, key)
	if err != nil || state.Served == nil || v.findFile(key).reservesName() {
		return err
	}
	shown, err := view.Lookup(key)
	head, contents := shown.Version, v.config.Cache
	if namespace.IsLive(head) && head.SaveId != state.Served.SaveId && !contents.IsCached(head.Content) && contents.IsCached(contents.ResolveAlias(state.Served.Content)) {
		info.Size, info.WriteTime = namespace.DataSize(state.Served), state.Served.Metadata.GetWriteTime()
	}
	return err
}
