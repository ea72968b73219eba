package fallback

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

// ListedHead is a head that a listing describes although the version served is an earlier one.
type ListedHead struct {
	key     namespace.Key
	version *record.Version
	// hadFallback means that the head is not cached, and that the version served is.
	hadFallback bool
}

// WaitForPage fetches the heads that have a fallback, with one timeout for all pages and listings of the directory.
func (s *Selector) WaitForPage(ctx context.Context, directoryID uint64, heads []ListedHead, prepareToBlock func()) (hasWaited bool) {
	if !slices.ContainsFunc(heads, func(head ListedHead) bool { return head.hadFallback }) {
		return false
	}
	startTime := s.now()
	usedTime := s.arrivals.listingBudgets.addUse(directoryID, startTime, startTime)
	hasWaited = s.waitForListedHeads(ctx, heads, maxListingWait-usedTime, prepareToBlock)
	s.arrivals.listingBudgets.addUse(directoryID, startTime, s.now())
	return hasWaited
}

// WaitForQuery is WaitForPage for a query of one file's attributes, which has a timeout of its own.
func (s *Selector) WaitForQuery(ctx context.Context, heads []ListedHead, prepareToBlock func()) (hasWaited bool) {
	return s.waitForListedHeads(ctx, heads, maxListingWait, prepareToBlock)
}

// waitForListedHeads fetches the heads that have a fallback. It returns when they are cached, when the store is unreachable,
// or when the rate of the last attempt is too low to finish within timeout.
func (s *Selector) waitForListedHeads(ctx context.Context, heads []ListedHead, timeout time.Duration, prepareToBlock func()) (hasWaited bool) {
	var contents []*record.Content
	for _, head := range heads {
		if head.hadFallback {
			contents = append(contents, head.version.Content)
			s.prefetcher.Add(head.key, "", head.version.Content.GetSize())
		}
	}
	if len(contents) == 0 {
		return false
	}
	prepareToBlock()
	countMissingBytes := func() (byteCount int64) {
		for _, content := range contents {
			byteCount += s.config.Cache.CountMissingBytes(content)
		}
		return byteCount
	}
	for ; timeout > 0; timeout -= outageFetchTimeout {
		remainingCount := int64((timeout - 1) / outageFetchTimeout)
		missingBytesBefore, deadline := countMissingBytes(), s.now().Add(min(timeout, outageFetchTimeout))
		for len(contents) > 0 && s.now().Before(deadline) {
			if err := s.FetchWithin(ctx, contents[0], deadline.Sub(s.now())); err != nil && !isPermanentFetchError(err) {
				break
			}
			contents = contents[1:]
		}
		missingBytes := countMissingBytes()
		if missingBytes == 0 || !s.config.IsStoreReachable() || missingBytes > remainingCount*(missingBytesBefore-missingBytes) {
			break
		}
	}
	return true
}

// RecordListedHeads durably makes heads the versions served.
func (s *Selector) RecordListedHeads(ctx context.Context, heads []ListedHead, prepareToBlock func()) error {
	if len(heads) == 0 {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err // A canceled request delivers no entry, and may have ended the wait before an outage was detected.
	}
	prepareToBlock()
	for _, head := range heads {
		if s.config.Cache.IsCached(head.version.Content) {
			s.config.Cache.SyncContent(ctx, head.version.Content) // After a crash, the record must not name lost content.
		}
		s.config.States.UpdateForRead(head.key.DirectoryID, func(t Transaction) error { return s.markServed(t, head) })
	}
	return s.config.States.Sync(ctx)
}

// markServed is no use of the name, and so leaves the time of its state.
func (s *Selector) markServed(t Transaction, l ListedHead) error {
	state, err := s.config.States.GetState(t.GetView(), l.key)
	if err != nil || state.Served == nil {
		return err
	}
	shown, err := t.GetView().Lookup(l.key)
	if err == nil && (shown.Version.GetSaveId() == l.version.SaveId || namespace.IsLater(l.version, state.Served)) {
		state.Served = l.version
		t.PutState(l.key, state)
	}
	return err
}

// MayServeFallbacks reports whether FindFallback can return a version for any name in directoryID.
func (s *Selector) MayServeFallbacks(directoryID uint64) bool {
	return !s.config.IsStoreReachable() || s.arrivals.containsDirectory(directoryID)
}

// FindFallback returns the version that an outage or a grace serves in place of the head of key, or nil.
func (s *Selector) FindFallback(view *replica.View, key namespace.Key) (*record.Version, error) {
	if s.config.IsStoreReachable() && !s.arrivals.isServingOld(key, s.now()) {
		return nil, nil
	}
	state, err := s.config.States.GetState(view, key)
	if err != nil || state.Served == nil || s.config.Files.ReservesName(key) {
		return nil, err
	}
	shown, err := view.Lookup(key)
	return s.resolveFallback(state.Served, shown.Version), err
}

// FindListedHead examines an entry of a listing that has sizeBytes and writeTime. It returns neither result if that describes the
// version served. It returns the fallback, which the entry must describe instead, if the head has a grace, as when it has arrived
// after WaitForArrivals, or if an outage has been detected since the entry was made.
func (s *Selector) FindListedHead(view *replica.View, key namespace.Key, sizeBytes, writeTime int64) (head *ListedHead, fallback *record.Version, err error) {
	state, err := s.config.States.GetSharedState(view, key)
	served := state.GetServed()
	if served == nil || sizeBytes == namespace.DataSize(served) && writeTime == served.Metadata.GetWriteTime() || s.config.Files.ReservesName(key) {
		return nil, nil, err
	}
	shown, err := view.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || shown.Version.SaveId == served.SaveId {
		return nil, nil, err
	}
	fallback = s.resolveFallback(served, shown.Version)
	hasGrace := len(listPartialReaders(state)) == 0 && s.arrivals.hasGrace(key, s.now())
	if fallback != nil && (hasGrace || !s.config.IsStoreReachable()) {
		s.AnnounceLater(key)
		return nil, fallback, nil
	}
	return &ListedHead{key: key, version: shown.Version, hadFallback: fallback != nil}, nil, nil
}
