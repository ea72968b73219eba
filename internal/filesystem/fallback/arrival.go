package fallback

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// This file tracks the heads that are being fetched to replace a cached version.

const (
	// graceInterval is how long after its arrival a head may stay unserved while it is being fetched.
	// It leaves a third of the 30 seconds for the feed.
	graceInterval = 20 * time.Second
	// GraceFetchTimeout is how long an open waits for the head during graceInterval.
	GraceFetchTimeout = 3 * time.Second
)

// arrivalTable holds the names whose head is not cached although an older version is.
type arrivalTable struct {
	listingBudgets listingBudgets
	describedSizes describedSizes

	timers *platform.TimerQueue[namespace.Key]
	mu     sync.RWMutex
	// entries is indexed by directory ID, then by folded name. No inner map is empty.
	entries map[uint64]map[string]*arrival
	// graceResumeTime is when arrivals get a grace again, after SuspendGrace.
	graceResumeTime time.Time
}

type arrival struct {
	graceDeadline time.Time
	// wasOldServed means that clients need an event when the head can be served.
	wasOldServed bool
	// hasListingTimedOut keeps later listings from waiting for the head.
	hasListingTimedOut bool
}

// isRecent reports whether a wait of GraceFetchTimeout from now ends before the grace deadline.
func (a *arrival) isRecent(now time.Time) bool {
	return a.graceDeadline.Sub(now) > GraceFetchTimeout
}

// isAwaited reports whether a listing or an open for attributes waits for the head: it is recent, and no wait has timed out.
func (a *arrival) isAwaited(now time.Time) bool {
	return a.isRecent(now) && !a.wasOldServed && !a.hasListingTimedOut
}

func newArrivalTable(runtime platform.Runtime) *arrivalTable {
	return &arrivalTable{timers: platform.NewTimerQueue[namespace.Key](runtime, time.Second), entries: map[uint64]map[string]*arrival{}}
}

// add creates the entry of key with graceDeadline, unless it exists.
func (a *arrivalTable) add(key namespace.Key, graceDeadline time.Time, wasOldServed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.entries[key.DirectoryID] == nil {
		a.entries[key.DirectoryID] = map[string]*arrival{}
	}
	entries := a.entries[key.DirectoryID]
	if entries[key.Name] == nil {
		entries[key.Name] = &arrival{graceDeadline: graceDeadline}
		a.timers.Add(key)
	}
	entries[key.Name].wasOldServed = entries[key.Name].wasOldServed || wasOldServed
}

func (a *arrivalTable) get(key namespace.Key) (entry arrival, exists bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if found := a.entries[key.DirectoryID][key.Name]; found != nil {
		return *found, true
	}
	return arrival{}, false
}

func (a *arrivalTable) remove(key namespace.Key) (wasOldServed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entries := a.entries[key.DirectoryID]
	entry := entries[key.Name]
	if delete(entries, key.Name); len(entries) == 0 {
		delete(a.entries, key.DirectoryID)
	}
	return entry != nil && entry.wasOldServed
}

// listAwaitedNames returns the sorted, folded names of the awaited arrivals in a directory.
func (a *arrivalTable) listAwaitedNames(directoryID uint64, now time.Time) []string {
	a.mu.RLock()
	defer a.mu.RUnlock()
	entries := a.entries[directoryID]
	return slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(name string) bool {
		return !entries[name].isAwaited(now)
	})
}

// recordListingTimeout makes listings describe the old version of key if it has a grace, and otherwise the head.
func (a *arrivalTable) recordListingTimeout(key namespace.Key, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if entry := a.entries[key.DirectoryID][key.Name]; entry != nil {
		entry.hasListingTimedOut = true
		entry.wasOldServed = entry.wasOldServed || !now.Before(a.graceResumeTime)
	}
}

func (a *arrivalTable) isGraceSuspended(now time.Time) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return now.Before(a.graceResumeTime)
}

// hasGrace reports whether an open of key that starts at now may stop waiting for the head after GraceFetchTimeout.
func (a *arrivalTable) hasGrace(key namespace.Key, now time.Time) bool {
	entry, _ := a.get(key)
	return entry.isRecent(now) && !a.isGraceSuspended(now)
}

// isServingOld reports whether key has a grace, and a wait for its head has timed out.
func (a *arrivalTable) isServingOld(key namespace.Key, now time.Time) bool {
	entry, _ := a.get(key)
	return entry.wasOldServed && a.hasGrace(key, now)
}

func (a *arrivalTable) containsDirectory(directoryID uint64) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.entries[directoryID] != nil
}

// SuspendGrace makes opens wait for the versions that have arrived so far. A gateway calls it after
// catching up, because an old disk's last served versions are older than those its clients have seen.
func (s *Selector) SuspendGrace() {
	s.arrivals.mu.Lock()
	defer s.arrivals.mu.Unlock()
	s.arrivals.graceResumeTime = s.now().Add(graceInterval)
}

// checkArrival ends the entry of key once opens would no longer get the old version.
func (s *Selector) checkArrival(_ context.Context, key namespace.Key) (isDone bool) {
	entry, exists := s.arrivals.get(key)
	if exists && (s.now().Before(entry.graceDeadline.Add(-GraceFetchTimeout)) || entry.wasOldServed && !s.config.IsStoreReachable()) {
		return false
	}
	s.announceHead(key)
	return true
}

// announceHead tells clients that were given the old version to read the file again.
func (s *Selector) announceHead(key namespace.Key) {
	if s.arrivals.remove(key) {
		s.config.Files.PublishModification(key)
	}
}

// RunArrivalChecks ends the graces until ctx ends.
func (s *Selector) RunArrivalChecks(ctx context.Context) error {
	return s.arrivals.timers.Run(ctx, s.checkArrival)
}
