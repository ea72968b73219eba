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

// describeFallbacks is describeFallback for a sorted page of a listing.
func (v *Volume) describeFallbacks(view *replica.View, directoryID uint64, page []Info) error {
	if !v.mayServeFallbacks(directoryID) {
		return nil
	}
	indexes, err := listIndexesWithState(view, directoryID, page)
	for _, index := range indexes {
		err = cmp.Or(err, v.describeFallback(view, directoryID, &page[index]))
	}
	return err
}

// listIndexesWithState returns the indexes in page, which is sorted, of the names that may have a state. Few names have
// one, so one scan costs far less than a read for each.
func listIndexesWithState(view *replica.View, directoryID uint64, page []Info) (indexes []int, err error) {
	switch len(page) {
	case 0:
		return nil, nil
	case 1:
		return []int{0}, nil
	}
	start := makeLocalKey(nameTable, directoryID, namespace.FoldName(page[0].Name))
	end := append(makeLocalKey(nameTable, directoryID, namespace.FoldName(page[len(page)-1].Name)), 0)
	err = view.ScanLocalRange(start, end, func(localKey, _ []byte) bool {
		if index, isListed := slices.BinarySearchFunc(page, parseNameKey(localKey).Name, compareFoldedName); isListed {
			indexes = append(indexes, index)
		}
		return true
	})
	return indexes, err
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
