package fallback

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// This file makes opens wait for a head that has a cached predecessor.

const (
	// outageFetchTimeout exceeds the time in which the cache detects an unreachable store.
	outageFetchTimeout = 6 * time.Second
	// A head gets maxAwaitedAttempts such timeouts, which stay below the 30 seconds that SMB clients
	// wait at least.
	maxAwaitedAttempts = 4
	// From maxResponsiveSilence on, an outage may have begun that is not yet detected.
	maxResponsiveSilence = time.Second
	fetchRetryInterval   = 500 * time.Millisecond
)

// WaitForHead fetches open.Uncached, and prepares open for a second SelectVersion. mayReadPredecessor says whether the
// access rights of open.Predecessor admit the client.
func (s *Selector) WaitForHead(ctx context.Context, open *Open, mayReadPredecessor bool) {
	open.MayFetch, open.prefersCached = false, !s.waitForUncached(ctx, open, mayReadPredecessor)
}

// waitForUncached reports whether to serve open.Uncached although it is not cached, which is so
// unless the store is unreachable or the head has just arrived.
func (s *Selector) waitForUncached(ctx context.Context, open *Open, mayReadPredecessor bool) (mustStream bool) {
	key, head := open.Key, open.Uncached.Content
	// The file must not go backwards for a user who has read part of the head.
	refusesFallback := slices.Contains(open.partialReaders, open.Client.User) || !mayReadPredecessor ||
		s.arrivals.describedSizes.contains(describedSize{key, open.Client.GUID, open.Predecessor.Version.SaveId}, s.now())
	if !s.config.IsStoreReachable() {
		return refusesFallback
	}
	s.prefetcher.Add(key, "", head.GetSize())
	if refusesFallback {
		return true
	}
	if open.isByLister = open.IsReadOnly && !open.HoldsLockFile && s.isLister(key, open.Client, open.Predecessor); open.isByLister {
		return false
	}
	if s.isTooLargeToAwait(ctx, head) {
		return true
	}
	attemptCount, timeout := maxAwaitedAttempts, outageFetchTimeout
	hasGrace := len(open.partialReaders) == 0 && s.arrivals.hasGrace(open, s.now())
	if hasGrace {
		timeout = GraceFetchTimeout
	} else if len(open.partialReaders) > 0 {
		attemptCount = 1 // It only has to notice an outage.
	}
	// Counting attempts, and not time, keeps a pause of the process from ending the wait.
	for range attemptCount {
		if !s.config.IsStoreReachable() {
			return false
		}
		err := s.fetchUntil(ctx, head, timeout, s.isLinkOutage)
		if err == nil {
			open.wasFetched = true
			return !s.config.Cache.IsCached(head) // The cache may have had no room.
		}
		if isPermanentFetchError(err) {
			return true
		}
		if hasGrace || s.isLinkOutage(err) || !s.config.IsStoreReachable() {
			return false
		}
		if s.config.Cache.CountMissingBytes(head) > s.config.MaxAwaitedBytes {
			break
		}
	}
	return true
}

// isTooLargeToAwait reports whether head lacks over Config.MaxAwaitedBytes while the link answers. It fetches the manifest, without which an
// edit of a large file would count as missing altogether.
func (s *Selector) isTooLargeToAwait(ctx context.Context, head *record.Content) bool {
	if s.config.Cache.CountMissingBytes(head) <= s.config.MaxAwaitedBytes || !s.isLinkResponsive() {
		return false
	}
	ctx, cancel := s.config.Runtime.WithTimeout(objectstore.WithForeground(ctx), GraceFetchTimeout)
	defer cancel()
	return s.config.Cache.LoadManifests(ctx, head) == nil && s.config.Cache.CountMissingBytes(head) > s.config.MaxAwaitedBytes
}

func (s *Selector) isLinkResponsive() bool {
	return s.config.GetStoreSilence() < maxResponsiveSilence && (s.config.IsLinkSilent == nil || !s.config.IsLinkSilent())
}

// isLinkOutage reports whether the cache has given up a fetch with err while the link is silent, which can be before the store counts
// as unreachable. Without that evidence, a reachable store may be failing only this content, and the old version would be a wrong answer.
func (s *Selector) isLinkOutage(err error) bool {
	return errors.Is(err, cache.ErrStoreUnreachable) && s.config.IsLinkSilent != nil && s.config.IsLinkSilent()
}

// isPermanentFetchError excludes denied access, which is an outage if it holds for every object.
func isPermanentFetchError(err error) bool {
	return objectstore.IsClassified(err) && !errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, record.ErrCorrupt)
}

// FetchWithin retries until timeout, a permanent error or an outage.
func (s *Selector) FetchWithin(ctx context.Context, content *record.Content, timeout time.Duration) error {
	return s.fetchUntil(ctx, content, timeout, func(error) bool { return false })
}

// fetchUntil is FetchWithin that also returns the first error for which isFinal holds.
func (s *Selector) fetchUntil(ctx context.Context, content *record.Content, timeout time.Duration, isFinal func(error) bool) error {
	ctx, cancel := s.config.Runtime.WithTimeout(objectstore.WithForeground(ctx), timeout)
	defer cancel()
	for {
		err := s.config.Cache.Fetch(ctx, content)
		if err == nil || isFinal(err) || isPermanentFetchError(err) || !s.config.IsStoreReachable() || platform.Sleep(ctx, s.config.Runtime, fetchRetryInterval) != nil {
			return err
		}
	}
}
