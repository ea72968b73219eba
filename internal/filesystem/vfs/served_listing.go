package vfs

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// describeFallback gives info, a file in directoryID, the size and write time of the version that an open gets.
// Backup programs read as many bytes as a listing gave.
func (v *Volume) describeFallback(view *replica.View, directoryID uint64, info *Info) error {
	if info.IsDirectory || !v.mayServeFallbacks(directoryID) {
		return nil
	}
	fallback, err := v.findFallback(view, namespace.NewKey(directoryID, info.Name))
	info.useDataOf(fallback)
	return err
}

// describeFallbacks is describeFallback for a sorted page of a listing. Few names have a state, so one scan costs far
// less than a read for each.
func (v *Volume) describeFallbacks(view *replica.View, directoryID uint64, page []Info) error {
	if len(page) == 0 || !v.mayServeFallbacks(directoryID) {
		return nil
	}
	start := makeLocalKey(nameTable, directoryID, namespace.FoldName(page[0].Name))
	end := append(makeLocalKey(nameTable, directoryID, namespace.FoldName(page[len(page)-1].Name)), 0)
	var indexes []int
	err := view.ScanLocalRange(start, end, func(localKey, _ []byte) bool {
		if index, isListed := slices.BinarySearchFunc(page, parseNameKey(localKey).Name, compareFoldedName); isListed {
			indexes = append(indexes, index)
		}
		return true
	})
	for _, index := range indexes {
		err = cmp.Or(err, v.describeFallback(view, directoryID, &page[index]))
	}
	return err
}

func (v *Volume) mayServeFallbacks(directoryID uint64) bool {
	return !v.config.IsStoreReachable() || v.arrivals.containsDirectory(directoryID)
}

// findFallback returns the version that an outage or a grace serves in place of the head of key, or nil.
func (v *Volume) findFallback(view *replica.View, key namespace.Key) (*record.Version, error) {
	if v.config.IsStoreReachable() && !v.arrivals.isServingOld(key, v.now()) {
		return nil, nil
	}
	state, err := getNameState(view, key)
	if err != nil || state.Served == nil || v.findFile(key).reservesName() {
		return nil, err
	}
	shown, err := view.Lookup(key)
	return v.resolveFallback(state.Served, shown.Version), err
}

// useDataOf does nothing if fallback is nil.
func (info *Info) useDataOf(fallback *record.Version) {
	if fallback != nil {
		info.Fallback = &FallbackInfo{SecurityDescriptor: fallback.Metadata.GetSecurityDescriptor(), headSize: info.Size, headWriteTime: info.WriteTime}
		info.Size, info.WriteTime = namespace.DataSize(fallback), fallback.Metadata.GetWriteTime()
	}
}

// RemoveFallback gives info the size and write time of the current version.
func (info *Info) RemoveFallback() {
	if info.Fallback != nil {
		info.Size, info.WriteTime, info.Fallback = info.Fallback.headSize, info.Fallback.headWriteTime, nil
	}
}
