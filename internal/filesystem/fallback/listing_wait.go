package fallback

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// This file has the cases in which a listing does wait for the link (journal/listings-without-waits.md):
//   - The head is overdue and was not being fetched, or the link has just fallen silent. Describing the head would make the
//     file unreadable in an outage, and describing the cached version would be a wrong answer without one.
//   - The head was saved before the gateway started, so clients may have seen it already.
//   - The store is failing the fetch of a head that has just arrived.

// arrivalEventTimeout bounds the wait for ApplyChange, which follows the change of the view.
const arrivalEventTimeout = 250 * time.Millisecond

// WaitForArrivals precedes a listing. After a start, or if the store is failing their fetches, it waits for a few seconds for the
// new versions of the cached files that isListed accepts. It calls prepareToBlock before each wait.
func (s *Selector) WaitForArrivals(ctx context.Context, directoryID uint64, isListed func(foldedName string) bool, prepareToBlock func()) (hasWaited bool) {
	timeout := GraceFetchTimeout
	if s.arrivals.isGraceSuspended(s.now()) {
		timeout = outageFetchTimeout
	}
	deadline := s.now().Add(timeout)
	for _, name := range s.arrivals.listAwaitedNames(directoryID, s.now()) {
		key := namespace.Key{DirectoryID: directoryID, Name: name}
		if !isListed(name) {
			continue
		}
		head, _ := s.config.Replica.GetShownContent(key) // The listing reports an error.
		hasGrace := len(s.arrivals.get(key).versions) > 0
		if head == nil || !s.config.IsStoreReachable() || hasGrace && !s.config.Cache.HasFailingFetch(head) || s.config.Cache.IsCached(head) {
			continue
		}
		prepareToBlock()
		hasWaited = true
		if remainingTime := deadline.Sub(s.now()); remainingTime <= 0 || s.FetchWithin(ctx, head, remainingTime) != nil {
			s.arrivals.recordListingTimeout(key, s.now())
		}
	}
	return hasWaited
}

// waitForArrivalEvents waits for the local task that gives a head its grace, if that may not have run yet.
func (s *Selector) waitForArrivalEvents(ctx context.Context, heads []ListedHead, prepareToBlock func()) (hasWaited bool) {
	isUnannounced := func(head ListedHead) bool {
		entry := s.arrivals.get(head.key)
		return head.needsFetch && head.isRecentArrival && !entry.endsWith(head.version) && !s.config.Cache.IsCached(head.version.Content)
	}
	if !slices.ContainsFunc(heads, func(head ListedHead) bool { return head.needsFetch && head.isRecentArrival }) {
		return false
	}
	prepareToBlock()
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, arrivalEventTimeout)
	defer cancel()
	_ = s.arrivals.changed.WaitUntil(ctx, func() bool { return !slices.ContainsFunc(heads, isUnannounced) }) // Then the head is fetched.
	return true
}

// waitForPage is waitForListedHeads with one timeout for all pages and listings of the directory.
func (s *Selector) waitForPage(ctx context.Context, directoryID uint64, heads []ListedHead, prepareToBlock func()) (hasWaited bool) {
	if !slices.ContainsFunc(heads, func(head ListedHead) bool { return head.needsFetch }) {
		return false
	}
	startTime := s.now()
	usedTime := s.arrivals.listingBudgets.addUse(directoryID, startTime, startTime)
	hasWaited = s.waitForListedHeads(ctx, heads, maxListingWait-usedTime, prepareToBlock)
	s.arrivals.listingBudgets.addUse(directoryID, startTime, s.now())
	return hasWaited
}

// waitForListedHeads fetches the heads that need it. It returns when they are cached, when the store is unreachable,
// or when the rate of the last attempt is too low to finish within timeout.
func (s *Selector) waitForListedHeads(ctx context.Context, heads []ListedHead, timeout time.Duration, prepareToBlock func()) (hasWaited bool) {
	var contents []*record.Content
	for _, head := range heads {
		if head.needsFetch {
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
