package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A version whose size and write time a client has been given counts as served, so that no open gets an earlier one. An
// outage fails its reads until it is cached, so a listing first waits for the fetch if an earlier version is cached.

// listedHead is a head that an Info describes although the version served is an earlier one.
type listedHead struct {
	key     namespace.Key
	version *record.Version
	// hadFallback means that the head is not cached, and that the version served is.
	hadFallback bool
}

// RecordListing implements DirectoryHandle.
func (h *directoryHandle) RecordListing(ctx context.Context, page []Info, isListed func(foldedName string) bool, prepareToBlock func()) error {
	v := h.volume
	heads, err := v.findListedHeads(h.opened.Id, page, isListed)
	if err == nil && h.waitForPage(ctx, heads, prepareToBlock) && !v.config.IsStoreReachable() {
		heads, err = v.findListedHeads(h.opened.Id, page, isListed)
	}
	if err != nil {
		return err
	}
	return v.recordListedHeads(ctx, heads, prepareToBlock)
}

// waitForPage is waitForListedHeads with one timeout for all pages and listings of the directory.
func (h *directoryHandle) waitForPage(ctx context.Context, heads []listedHead, prepareToBlock func()) (hasWaited bool) {
	if !slices.ContainsFunc(heads, func(head listedHead) bool { return head.hadFallback }) {
		return false
	}
	v, startTime := h.volume, h.volume.now()
	usedTime := v.arrivals.listingBudgets.addUse(h.opened.Id, startTime, startTime)
	hasWaited = v.waitForListedHeads(ctx, heads, maxListingWait-usedTime, prepareToBlock)
	v.arrivals.listingBudgets.addUse(h.opened.Id, startTime, v.now())
	return hasWaited
}

// RecordQuery implements FileHandle.
func (h *fileHandle) RecordQuery(ctx context.Context, info *Info, prepareToBlock func()) error {
	h.node.mu.Lock()
	hasData := h.getSnapshot() != nil
	h.node.mu.Unlock()
	if hasData {
		return nil // OpenData has recorded its version.
	}
	heads, err := h.findQueriedHead(info)
	if err == nil && h.volume.waitForListedHeads(ctx, heads, maxListingWait, prepareToBlock) {
		if *info, err = h.Info(); err == nil {
			heads, err = h.findQueriedHead(info)
		}
	}
	if err != nil {
		return err
	}
	return h.volume.recordListedHeads(ctx, heads, prepareToBlock)
}

// findQueriedHead is findListedHeads for a result of Info.
func (h *fileHandle) findQueriedHead(info *Info) ([]listedHead, error) {
	page := []Info{*info}
	heads, err := h.volume.findListedHeads(h.node.directoryID.Load(), page, func(string) bool { return true })
	*info = page[0]
	return heads, err
}

// waitForListedHeads fetches the heads that have a fallback. It returns when they are cached, when the store is unreachable,
// or when the rate of the last attempt is too low to finish within timeout.
func (v *Volume) waitForListedHeads(ctx context.Context, heads []listedHead, timeout time.Duration, prepareToBlock func()) (hasWaited bool) {
	var contents []*record.Content
	for _, head := range heads {
		if head.hadFallback {
			contents = append(contents, head.version.Content)
			v.prefetcher.Add(head.key, "", head.version.Content.GetSize())
		}
	}
	if len(contents) == 0 {
		return false
	}
	prepareToBlock()
	countMissingBytes := func() (byteCount int64) {
		for _, content := range contents {
			byteCount += v.config.Cache.CountMissingBytes(content)
		}
		return byteCount
	}
	for ; timeout > 0; timeout -= outageFetchTimeout {
		remainingCount := int64((timeout - 1) / outageFetchTimeout)
		missingBytesBefore, deadline := countMissingBytes(), v.now().Add(min(timeout, outageFetchTimeout))
		for len(contents) > 0 && v.now().Before(deadline) {
			if err := v.fetchWithin(ctx, contents[0], deadline.Sub(v.now())); err != nil && !isPermanentFetchError(err) {
				break
			}
			contents = contents[1:]
		}
		missingBytes := countMissingBytes()
		if missingBytes == 0 || !v.config.IsStoreReachable() || missingBytes > remainingCount*(missingBytesBefore-missingBytes) {
			break
		}
	}
	return true
}

func (v *Volume) recordListedHeads(ctx context.Context, heads []listedHead, prepareToBlock func()) error {
	if len(heads) == 0 {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err // A canceled request delivers no entry, and may have ended the wait before an outage was detected.
	}
	prepareToBlock()
	for _, head := range heads {
		if v.config.Cache.IsCached(head.version.Content) {
			v.config.Cache.SyncContent(ctx, head.version.Content) // After a crash, the record must not name lost content.
		}
		v.updateRecordsIn(head.key.DirectoryID, head.markServed)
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
