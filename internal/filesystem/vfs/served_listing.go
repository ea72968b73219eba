package vfs

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// describeFallback gives info, a file in directoryID, the size and write time of the version that an open gets.
// Backup programs read as many bytes as a listing gave.
func (v *Volume) describeFallback(view *replica.View, client Client, directoryID uint64, info *Info) error {
	if info.IsDirectory || !v.versions.MayServeFallbacks(directoryID) {
		return nil
	}
	cached, err := v.versions.FindFallback(view, namespace.NewKey(directoryID, info.Name), getDevice(client))
	info.useDataOf(cached)
	return err
}

// describeFallbacks is describeFallback for a sorted page of a listing.
func (v *Volume) describeFallbacks(view *replica.View, client Client, directoryID uint64, page []Info) error {
	if !v.versions.MayServeFallbacks(directoryID) {
		return nil
	}
	indexes, err := listIndexesWithState(view, directoryID, page)
	for _, index := range indexes {
		err = cmp.Or(err, v.describeFallback(view, client, directoryID, &page[index]))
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
	start := localstate.MakeKey(localstate.NameTable, directoryID, namespace.FoldName(page[0].Name))
	end := append(localstate.MakeKey(localstate.NameTable, directoryID, namespace.FoldName(page[len(page)-1].Name)), 0)
	err = view.ScanLocalRange(start, end, func(localKey, _ []byte) bool {
		if index, isListed := slices.BinarySearchFunc(page, localstate.ParseNameKey(localKey).Name, compareFoldedName); isListed {
			indexes = append(indexes, index)
		}
		return true
	})
	return indexes, err
}

// useDataOf does nothing if cached is nil.
func (info *Info) useDataOf(cached *record.Version) {
	if cached != nil {
		info.Fallback = &FallbackInfo{SecurityDescriptor: cached.Metadata.GetSecurityDescriptor(), headSize: info.Size, headWriteTime: info.WriteTime}
		info.Size, info.WriteTime = namespace.DataSize(cached), cached.Metadata.GetWriteTime()
	}
}

// RemoveFallback gives info the size and write time of the current version.
func (info *Info) RemoveFallback() {
	if info.Fallback != nil {
		info.Size, info.WriteTime, info.Fallback = info.Fallback.headSize, info.Fallback.headWriteTime, nil
	}
}

// WaitForArrivals implements DirectoryHandle.
func (h *directoryHandle) WaitForArrivals(ctx context.Context, isListed func(foldedName string) bool, prepareToBlock func()) {
	h.volume.versions.WaitForArrivals(ctx, h.opened.Id, isListed, prepareToBlock)
}

// WaitForArrival implements FileHandle.
func (h *fileHandle) WaitForArrival(ctx context.Context, prepareToBlock func()) (wasArriving bool) {
	return h.volume.versions.WaitForArrivals(ctx, h.openedKey.DirectoryID, func(name string) bool { return name == h.openedKey.Name }, prepareToBlock)
}

// RecordListing implements DirectoryHandle.
func (h *directoryHandle) RecordListing(ctx context.Context, page []Info, isListed func(foldedName string) bool, prepareToBlock func()) error {
	findHeads := func(bool) ([]fallback.ListedHead, error) {
		return h.volume.findListedHeads(h.client, h.opened.Id, page, isListed)
	}
	return h.volume.versions.RecordListing(ctx, fallback.Listing{DirectoryID: h.opened.Id, FindHeads: findHeads, PrepareToBlock: prepareToBlock})
}

// RecordQuery implements FileHandle.
func (h *fileHandle) RecordQuery(ctx context.Context, info *Info, prepareToBlock func()) error {
	h.node.mu.Lock()
	hasData := h.getSnapshot() != nil
	h.node.mu.Unlock()
	if hasData {
		return nil // OpenData has recorded its version.
	}
	findHeads := func(hasWaited bool) (heads []fallback.ListedHead, err error) {
		page := []Info{*info}
		if hasWaited {
			page[0], err = h.Info()
		}
		if err == nil {
			heads, err = h.volume.findListedHeads(h.client, h.node.directoryID.Load(), page, func(string) bool { return true })
			*info = page[0]
		}
		return heads, err
	}
	return h.volume.versions.RecordListing(ctx, fallback.Listing{FindHeads: findHeads, PrepareToBlock: prepareToBlock})
}

func (v *Volume) findListedHeads(client Client, directoryID uint64, page []Info, isListed func(string) bool) (heads []fallback.ListedHead, err error) {
	err = v.readIn(directoryID, func(view *replica.View) error {
		id := view.ResolveDirectoryID(directoryID)
		if err := view.LockDirectory(id); err != nil {
			return err
		}
		indexes, err := listIndexesWithState(view, id, page)
		heads = nil
		for position := 0; position < len(indexes) && err == nil; position++ {
			info := &page[indexes[position]]
			key := namespace.NewKey(id, info.Name)
			if info.IsDirectory || !isListed(key.Name) {
				continue
			}
			info.RemoveFallback()
			var head *fallback.ListedHead
			var cached *record.Version
			if head, cached, err = v.versions.FindListedHead(view, key, getDevice(client), info.Size, info.WriteTime); head != nil {
				heads = append(heads, *head)
			}
			info.useDataOf(cached)
		}
		return err
	})
	return heads, err
}

// SizeRecorder is implemented by the handles of live files.
type SizeRecorder interface {
	// RecordSize replaces FileHandle.RecordQuery for a request that must not wait. It affects only the handle's device.
	RecordSize(info *Info)
}

func (h *fileHandle) RecordSize(info *Info) {
	if h.getStream() != "" {
		return
	}
	_ = h.volume.readNode(h.node, func(view *replica.View) error { // The next open reports an error.
		return h.volume.versions.RecordSize(view, h.node.getKey(view), getDevice(h.client), info.Size, info.Fallback != nil)
	})
}
