package fallback

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// This file tracks the heads that are being fetched to replace a cached version. During a grace, the cached version may be
// served although the store is reachable: to opens after a wait, and to listings at once (journal/listings-without-waits.md).

const (
	// graceInterval is how long after its arrival a head may stay unserved while it is being fetched.
	// It leaves a third of the 30 seconds for the feed.
	graceInterval = 20 * time.Second
	// GraceFetchTimeout is how long an open waits for the head during graceInterval.
	GraceFetchTimeout = 3 * time.Second
	// A version is stored after its save time. So if it has arrived soon after that, listings may omit it until it is
	// maxUnlistedAge old. maxListingGrace bounds the effect of an author's clock that is ahead by up to maxClockLead.
	maxUnlistedAge, maxListingGrace, maxClockLead = 29 * time.Second, 28 * time.Second, time.Second
	// maxArrivedVersionCount bounds arrival.versions.
	maxArrivedVersionCount = 16
)

// arrivalTable holds the names whose head is not cached although an older version is.
type arrivalTable struct {
	listingBudgets listingBudgets
	describedSizes describedSizes
	// changed is broadcast when a version has arrived or has been fetched.
	changed *platform.Signal

	timers *platform.TimerQueue[namespace.Key]
	mu     sync.RWMutex
	// entries is indexed by directory ID, then by folded name. No inner map is empty.
	entries map[uint64]map[string]*arrival
	// graceResumeTime is when opens get a grace again, after SuspendGrace.
	graceResumeTime time.Time
}

// arrival is copied by arrivalTable.get, so its slices are only appended to or replaced.
type arrival struct {
	// graceDeadline ends the grace of opens.
	graceDeadline time.Time
	// versions have arrived in this order, the first one as the successor of the version served.
	versions []arrivedVersion
	// outageTime is when the store was last found unreachable. The 30 seconds start again from there.
	outageTime time.Time
	// listers have been described a cached version.
	listers []lister
	// streamers have opened a version that was still arriving.
	streamers []streamer
	// wasOldServed means that clients need an event when the head can be served.
	wasOldServed bool
	// hasListingTimedOut keeps later listings from waiting for the head.
	hasListingTimedOut bool
}

type arrivedVersion struct {
	dataID uint64
	// listingDeadline is when listings must describe this version or a later one.
	listingDeadline time.Time
}

type lister struct {
	clientGUID [16]byte
	fallbackID uint64
}

type streamer struct {
	clientGUID [16]byte
	saveTime   int64
}

// hasOpenedLater reports whether the device with clientGUID has opened a later version than served.
func (a *arrival) hasOpenedLater(clientGUID [16]byte, served *record.Version) bool {
	return slices.ContainsFunc(a.streamers, func(s streamer) bool { return s.clientGUID == clientGUID && s.saveTime > served.GetSaveTime() })
}

// addStreamer records that the device with clientGUID has been given the size of version, which is arriving at key.
func (a *arrivalTable) addStreamer(key namespace.Key, clientGUID [16]byte, version *record.Version) {
	added := streamer{clientGUID, version.SaveTime}
	a.update(key, false, func(entry *arrival) {
		if !slices.Contains(entry.streamers, added) {
			entry.streamers = append(entry.streamers, added)
		}
	})
}

// isRecent reports whether a wait of GraceFetchTimeout from now ends before the grace deadline.
func (a *arrival) isRecent(now time.Time) bool {
	return a.graceDeadline.Sub(now) > GraceFetchTimeout
}

// isAwaited reports whether a listing may wait for the head: it is recent, and no wait has timed out.
func (a *arrival) isAwaited(now time.Time) bool {
	return a.isRecent(now) && !a.wasOldServed && !a.hasListingTimedOut && len(a.listers) == 0
}

// endsWith reports whether head has the data of the last of versions. That is never so if a local client has saved it.
func (a *arrival) endsWith(head *record.Version) bool {
	return len(a.versions) > 0 && a.versions[len(a.versions)-1].dataID == namespace.GetDataID(head)
}

// hasListingGrace reports whether served may still be described in place of head.
func (a *arrival) hasListingGrace(served, head *record.Version, now time.Time) bool {
	if !a.endsWith(head) {
		return false
	}
	servedIndex := slices.IndexFunc(a.versions, func(v arrivedVersion) bool { return v.dataID == namespace.GetDataID(served) })
	next := a.versions[min(servedIndex+1, len(a.versions)-1)]
	return now.Before(next.listingDeadline) || now.Before(a.outageTime.Add(graceInterval))
}

// computeListingDeadline returns arrivedVersion.listingDeadline for a version that arrives at now.
func computeListingDeadline(version *record.Version, now time.Time) time.Time {
	age := now.Sub(time.Unix(0, version.SaveTime))
	if age < -maxClockLead {
		return now.Add(graceInterval)
	}
	return now.Add(min(max(maxUnlistedAge-age, graceInterval), maxListingGrace))
}

func newArrivalTable(runtime platform.Runtime) *arrivalTable {
	return &arrivalTable{
		changed: platform.NewSignal(runtime), timers: platform.NewTimerQueue[namespace.Key](runtime, time.Second),
		entries: map[uint64]map[string]*arrival{},
	}
}

// update calls change for the entry of key. If there is none, it creates one with mayCreate, and otherwise does nothing.
func (a *arrivalTable) update(key namespace.Key, mayCreate bool, change func(*arrival)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry := a.entries[key.DirectoryID][key.Name]
	if entry == nil && mayCreate {
		if a.entries[key.DirectoryID] == nil {
			a.entries[key.DirectoryID] = map[string]*arrival{}
		}
		entry = &arrival{}
		a.entries[key.DirectoryID][key.Name] = entry
		a.timers.Add(key)
	}
	if entry != nil {
		change(entry)
	}
}

// addVersion records that version has arrived at key. It gets a grace if followsServed, or if its predecessor has one. Opens
// have a grace only if isFetchedAhead.
func (a *arrivalTable) addVersion(key namespace.Key, version *record.Version, followsServed, isFetchedAhead bool, now time.Time) {
	defer a.changed.Broadcast()
	a.update(key, followsServed, func(entry *arrival) {
		added := arrivedVersion{namespace.GetDataID(version), computeListingDeadline(version, now)}
		if followsServed {
			entry.versions = nil
			if isFetchedAhead && entry.graceDeadline.IsZero() && !entry.wasOldServed {
				entry.graceDeadline = now.Add(graceInterval)
			}
		} else if len(entry.versions) == 0 {
			return
		}
		// The clients of the previous process may have seen a version that was saved before this one had caught up.
		if now.Before(a.graceResumeTime) && time.Unix(0, version.SaveTime).Before(a.graceResumeTime.Add(-graceInterval)) {
			entry.versions = nil
			return
		}
		if last := len(entry.versions) - 1; last+1 == maxArrivedVersionCount { // The earlier deadline is safe for both.
			added.listingDeadline, entry.versions = entry.versions[last].listingDeadline, slices.Clone(entry.versions[:last])
		}
		entry.versions = append(entry.versions, added)
	})
}

// get returns an empty entry if key has none.
func (a *arrivalTable) get(key namespace.Key) (entry arrival) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if found := a.entries[key.DirectoryID][key.Name]; found != nil {
		return *found
	}
	return arrival{}
}

// remove deletes the entry of key if isExpected accepts it, and reports whether key then has none.
func (a *arrivalTable) remove(key namespace.Key, isExpected func(*arrival) bool) (isAbsent, needsEvent bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entries := a.entries[key.DirectoryID]
	entry := entries[key.Name]
	if entry == nil || !isExpected(entry) {
		return entry == nil, false
	}
	if delete(entries, key.Name); len(entries) == 0 {
		delete(a.entries, key.DirectoryID)
	}
	return true, entry.wasOldServed || len(entry.listers) > 0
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
	a.update(key, false, func(entry *arrival) {
		entry.hasListingTimedOut = true
		entry.wasOldServed = entry.wasOldServed || !now.Before(a.graceResumeTime)
	})
}

func (a *arrivalTable) isGraceSuspended(now time.Time) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return now.Before(a.graceResumeTime)
}

// hasGrace reports whether open, which starts at now, may stop waiting for the head after GraceFetchTimeout.
func (a *arrivalTable) hasGrace(open *Open, now time.Time) bool {
	entry := a.get(open.Key)
	return entry.isRecent(now) && entry.endsWith(open.Uncached) && !entry.hasOpenedLater(open.Client.GUID, open.Predecessor.Version) && !a.isGraceSuspended(now)
}

func (a *arrivalTable) containsDirectory(directoryID uint64) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.entries[directoryID] != nil
}

// SuspendGrace makes opens wait for new versions, and listings for those that have been saved so far. A gateway calls it
// after catching up, because an old disk's last served versions are older than those its clients have seen.
func (s *Selector) SuspendGrace() {
	s.arrivals.mu.Lock()
	defer s.arrivals.mu.Unlock()
	s.arrivals.graceResumeTime = s.now().Add(graceInterval)
	for _, entries := range s.arrivals.entries {
		for _, entry := range entries {
			entry.versions = nil
		}
	}
}

// checkArrival announces the end of each grace of key. It ends the entry once nobody would get the old version, and no fetch is pending.
func (s *Selector) checkArrival(_ context.Context, key namespace.Key) (isDone bool) {
	entry, now := s.arrivals.get(key), s.now()
	isUnused := len(entry.listers) == 0 && !entry.wasOldServed
	if isReachable := s.config.IsStoreReachable(); len(entry.versions) == 0 && entry.wasOldServed && !isReachable ||
		len(entry.versions) > 0 && isUnused && isReachable && now.Before(entry.versions[0].listingDeadline) {
		return false // A bulk change has an entry for each file, so most checks must not read the index.
	}
	state, head, err := s.getStateAndHead(key)
	isListingOld := err == nil && entry.hasListingGrace(state.Served, head, now) && s.resolveFallback(state.Served, head) != nil
	switch {
	case !s.config.IsStoreReachable() && (isListingOld || entry.wasOldServed):
		if isListingOld {
			s.arrivals.update(key, false, func(entry *arrival) { entry.outageTime = now })
		}
		return false
	case entry.isRecent(now):
		return false
	case !isListingOld && (len(entry.versions) == 0 || !s.prefetcher.IsPending(key)):
		return s.announceHead(key, entry)
	case entry.wasOldServed || !isListingOld && len(entry.listers) > 0: // A grace has ended before the fetch.
		s.arrivals.update(key, false, func(entry *arrival) {
			if entry.wasOldServed = false; !isListingOld {
				entry.listers = nil
			}
		})
		s.config.Files.PublishModification(key)
	}
	return false
}

// announceHead ends the entry of key, unless a version has arrived since it was examined. It tells the clients that were given
// the old version to read the file again.
func (s *Selector) announceHead(key namespace.Key, examined arrival) (isEnded bool) {
	isEnded, needsEvent := s.arrivals.remove(key, func(entry *arrival) bool { return slices.Equal(entry.versions, examined.versions) })
	if needsEvent {
		s.config.Files.PublishModification(key)
	}
	return isEnded
}

// announceToListers tells the clients that were described an earlier version of key that a later one, but not the head, is served.
func (s *Selector) announceToListers(key namespace.Key, served *record.Version) {
	if slices.ContainsFunc(s.arrivals.get(key).listers, func(l lister) bool { return l.fallbackID != served.GetSaveId() }) {
		s.config.Files.PublishModification(key)
	}
}

// RunArrivalChecks ends the graces until ctx ends.
func (s *Selector) RunArrivalChecks(ctx context.Context) error {
	return s.arrivals.timers.Run(ctx, s.checkArrival)
}
