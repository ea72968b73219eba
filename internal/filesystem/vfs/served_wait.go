package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// This file makes opens and listings wait for a head that has a cached predecessor.

const (
	// outageFetchTimeout exceeds the time in which the cache detects an unreachable store.
	outageFetchTimeout = 6 * time.Second
	// A head gets maxAwaitedAttempts such timeouts, which stay below the 30 seconds that SMB clients
	// wait at least.
	maxAwaitedAttempts = 4
	// A head that lacks over minStreamedBytes gets no attempts that are too few at the rate of the last one. The rate
	// of a smaller head may show only a flapping link.
	minStreamedBytes   = 64 << 20
	fetchRetryInterval = 500 * time.Millisecond
)

// waitForHead fetches s.uncached. It reports whether to serve it although it is not cached, which is so
// unless the store is unreachable or the head has just arrived.
func (h *fileHandle) waitForHead(ctx context.Context, s *selection) (mustStream bool) {
	v, key, head := h.volume, s.key, s.uncached.Content
	// The file must not go backwards for a user who has read part of the head.
	refusesFallback := slices.Contains(s.partialReaders, h.client.User) || s.options.checkFallback(s.predecessor) != nil ||
		v.arrivals.describedSizes.contains(describedSize{key, h.client.GUID, s.predecessor.version.SaveId}, v.now())
	if !v.config.IsStoreReachable() {
		return refusesFallback
	}
	v.prefetcher.Add(key, "", head.GetSize())
	if refusesFallback {
		return true
	}
	attemptCount, timeout := maxAwaitedAttempts, outageFetchTimeout
	hasGrace := len(s.partialReaders) == 0 && v.arrivals.hasGrace(key, v.now())
	if hasGrace {
		timeout = graceFetchTimeout
	} else if len(s.partialReaders) > 0 {
		attemptCount = 1 // It only has to notice an outage.
	}
	// Counting attempts, and not time, keeps a pause of the process from ending the wait.
	for remainingCount := attemptCount - 1; remainingCount >= 0; remainingCount-- {
		missingBytesBefore := v.config.Cache.CountMissingBytes(head)
		err := v.fetchUntil(ctx, head, timeout, v.isLinkOutage)
		if err == nil {
			s.wasFetched = true
			return !v.config.Cache.IsCached(head) // The cache may have had no room.
		}
		if isPermanentFetchError(err) {
			return true
		}
		if hasGrace || v.isLinkOutage(err) || !v.config.IsStoreReachable() {
			return false
		}
		missingBytes := v.config.Cache.CountMissingBytes(head)
		if missingBytes > max(minStreamedBytes, int64(remainingCount)*(missingBytesBefore-missingBytes)) {
			break
		}
	}
	return true
}

// isLinkOutage reports whether the cache has given up a fetch with err while the link is silent, which can be before the store counts
// as unreachable. Without that evidence, a reachable store may be failing only this content, and the old version would be a wrong answer.
func (v *Volume) isLinkOutage(err error) bool {
	return errors.Is(err, cache.ErrStoreUnreachable) && v.config.IsLinkSilent != nil && v.config.IsLinkSilent()
}

// isPermanentFetchError excludes denied access, which is an outage if it holds for every object.
func isPermanentFetchError(err error) bool {
	return objectstore.IsClassified(err) && !errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, record.ErrCorrupt)
}

// fetchWithin retries until timeout, a permanent error or an outage.
func (v *Volume) fetchWithin(ctx context.Context, content *record.Content, timeout time.Duration) error {
	return v.fetchUntil(ctx, content, timeout, func(error) bool { return false })
}

// fetchUntil is fetchWithin that also returns the first error for which isFinal holds.
func (v *Volume) fetchUntil(ctx context.Context, content *record.Content, timeout time.Duration, isFinal func(error) bool) error {
	ctx, cancel := v.config.Runtime.WithTimeout(objectstore.WithForeground(ctx), timeout)
	defer cancel()
	for {
		err := v.config.Cache.Fetch(ctx, content)
		if err == nil || isFinal(err) || isPermanentFetchError(err) || !v.config.IsStoreReachable() || platform.Sleep(ctx, v.config.Runtime, fetchRetryInterval) != nil {
			return err
		}
	}
}

// WaitForArrivals implements DirectoryHandle.
func (h *directoryHandle) WaitForArrivals(ctx context.Context, isListed func(foldedName string) bool, prepareToBlock func()) {
	v := h.volume
	names := slices.DeleteFunc(v.arrivals.listAwaitedNames(h.opened.Id, v.now()), func(name string) bool { return !isListed(name) })
	v.waitForArrivals(ctx, h.opened.Id, names, prepareToBlock)
}

// WaitForArrival implements FileHandle.
func (h *fileHandle) WaitForArrival(ctx context.Context, prepareToBlock func()) (wasArriving bool) {
	v, key := h.volume, h.openedKey
	if entry, _ := v.arrivals.get(key); !entry.isAwaited(v.now()) {
		return false
	}
	v.waitForArrivals(ctx, key.DirectoryID, []string{key.Name}, prepareToBlock)
	return true
}

// waitForArrivals fetches the heads of the folded names, with one timeout for all.
func (v *Volume) waitForArrivals(ctx context.Context, directoryID uint64, names []string, prepareToBlock func()) {
	if len(names) == 0 {
		return
	}
	timeout := graceFetchTimeout
	if v.arrivals.isGraceSuspended(v.now()) {
		timeout = outageFetchTimeout
	}
	deadline := v.now().Add(timeout)
	for _, name := range names {
		key := namespace.Key{DirectoryID: directoryID, Name: name}
		head, _ := v.config.Replica.GetShownContent(key) // The listing reports an error.
		if head == nil || !v.config.IsStoreReachable() || v.config.Cache.IsCached(head) {
			continue
		}
		prepareToBlock()
		if remainingTime := deadline.Sub(v.now()); remainingTime <= 0 || v.fetchWithin(ctx, head, remainingTime) != nil {
			v.arrivals.recordListingTimeout(key, v.now())
		}
	}
}
