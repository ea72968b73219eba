package vfs

import (
	"context"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A version whose size and write time a client has been given counts as served, so that no open gets an earlier one. If it
// is not cached, it is fetched at once, and until then an outage fails its reads.

// listedHead is a head that an Info describes although the version served is an earlier one.
type listedHead struct {
	key     namespace.Key
	version *record.Version
	// hadFallback means that the head is not cached, and that the version served is.
	hadFallback bool
}

// RecordListing implements DirectoryHandle.
func (h *directoryHandle) RecordListing(ctx context.Context, page []Info, isListed func(foldedName string) bool, prepareToBlock func()) error {
	return h.volume.recordListing(ctx, h.opened.Id, page, isListed, prepareToBlock)
}

// RecordQuery implements FileHandle.
func (h *fileHandle) RecordQuery(ctx context.Context, info *Info, prepareToBlock func()) error {
	h.node.mu.Lock()
	hasData := h.getSnapshot() != nil
	h.node.mu.Unlock()
	if hasData {
		return nil // OpenData has recorded its version.
	}
	page := []Info{*info}
	err := h.volume.recordListing(ctx, h.node.directoryID.Load(), page, func(string) bool { return true }, prepareToBlock)
	*info = page[0]
	return err
}

func (v *Volume) recordListing(ctx context.Context, directoryID uint64, page []Info, isListed func(string) bool, prepareToBlock func()) error {
	heads, err := v.findListedHeads(directoryID, page, isListed)
	if err != nil || len(heads) == 0 {
		return err
	}
	prepareToBlock()
	for _, head := range heads {
		if v.config.Cache.IsCached(head.version.Content) {
			v.config.Cache.SyncContent(ctx, head.version.Content) // After a crash, the record must not name lost content.
		}
		v.updateRecordsIn(head.key.DirectoryID, head.markServed)
		if head.hadFallback {
			v.prefetcher.Add(head.key, "", head.version.Content.GetSize())
		}
	}
	return v.syncRecords(ctx)
}

// markServed is no use of the name, and so leaves the time of its state.
func (l listedHead) markServed(t *transaction) error {
	state, err := getNameState(t.View, l.key)
	if err != nil || state.Served == nil {
		return err
	}
	shown, err := t.Lookup(l.key)
	if err == nil && (shown.Version.GetSaveId() == l.version.SaveId || namespace.IsLater(l.version, state.Served)) {
		state.Served = l.version
		t.putRecord(makeLocalKey(nameTable, l.key.DirectoryID, l.key.Name), state)
	}
	return err
}

func (v *Volume) findListedHeads(directoryID uint64, page []Info, isListed func(string) bool) (heads []listedHead, err error) {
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
			if info.IsDirectory || info.Fallback != nil || !isListed(key.Name) {
				continue
			}
			var head listedHead
			if head, err = v.findListedHead(view, key, info); head.version != nil {
				heads = append(heads, head)
			}
		}
		return err
	})
	return heads, err
}

// findListedHead returns no version if info describes the version served. It makes info do so if the head has a grace, as
// when it has arrived after WaitForArrivals, or if an outage has been detected since info was made.
func (v *Volume) findListedHead(view *replica.View, key namespace.Key, info *Info) (listedHead, error) {
	state, err := getSharedRecord[record.NameState](v, view, makeLocalKey(nameTable, key.DirectoryID, key.Name))
	served := state.GetServed()
	if served == nil || info.Size == namespace.DataSize(served) && info.WriteTime == served.Metadata.GetWriteTime() || v.findFile(key).reservesName() {
		return listedHead{}, err
	}
	shown, err := view.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || shown.Version.SaveId == served.SaveId {
		return listedHead{}, err
	}
	fallback := v.resolveFallback(served, shown.Version)
	hasGrace := len(listPartialReaders(state)) == 0 && v.arrivals.hasGrace(key, v.now())
	if fallback != nil && (hasGrace || !v.config.IsStoreReachable()) {
		v.arrivals.add(key, time.Time{}, true)
		info.useDataOf(fallback)
		return listedHead{}, nil
	}
	return listedHead{key: key, version: shown.Version, hadFallback: fallback != nil}, nil
}
