package feed

import (
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// intentID is a comparable form of an intent.
type intentID struct {
	directoryID, baseGeneration uint64
	name, expectedETag          string
}

func getIntentID(intent *record.Intent) intentID {
	return intentID{intent.GetDirectoryId(), intent.GetBaseGeneration(), intent.GetName(), intent.GetExpectedEtag()}
}

// watchedIntent is an open intent. While isResolving is set, the resolving task owns the fields that are not atomic.
type watchedIntent struct {
	*record.Intent
	// readTime and fenceTime are when the first resolver reads and fences the entry. The others add their rank's delay.
	readTime, fenceTime    time.Time
	isResolving, isRenewed atomic.Bool
	// hasTimedOut means that the last read or fence timed out although the feed was current.
	hasTimedOut atomic.Bool
	// fenceTimeout grows each time it expires, since a large entry may need longer on a slow link.
	fenceTimeout time.Duration
	// unstoredTime is when the put was last known not to be stored.
	unstoredTime time.Time
	// awaitedSince is the earliest time at which a change that waits for this put can have been stored, or zero.
	awaitedSince time.Time
	// shouldFence is set once this gateway has been due to fence the entry.
	shouldFence bool
}

// intentSchedule decides when a gateway resolves each open intent. It performs no I/O, and one task uses it.
type intentSchedule struct {
	site   string
	tuning Tuning
	// watched is replaced by each pass, and never modified.
	watched map[intentID]*watchedIntent
	// stallTime is when the feed was last seen stalled.
	stallTime time.Time
}

// updateWatches makes intents the watched ones, and returns the watches of those without a deferred outcome.
// Resolving its predecessors closes any other.
func (s *intentSchedule) updateWatches(intents []*record.Intent, now time.Time) (unresolved []*watchedIntent) {
	delay := s.tuning.ResolveDelay
	watched := make(map[intentID]*watchedIntent, len(intents))
	deferred := map[namespace.Key]*record.Intent{}
	for _, intent := range intents {
		watch := s.watched[getIntentID(intent)]
		if watch == nil || watch.readTime.Sub(now) > 2*delay { // The clock may have been set back.
			watch = &watchedIntent{Intent: intent, readTime: now.Add(delay), fenceTime: now.Add(s.tuning.FenceDelay), fenceTimeout: 2 * delay, unstoredTime: now}
		}
		watched[getIntentID(intent)] = watch
		if intent.DeferredOutcome != nil {
			deferred[getIntentKey(intent)] = intent
		}
	}
	s.watched = watched
	getDeferredOutcome := func(key namespace.Key) *record.Entry { return deferred[key].GetDeferredOutcome() }
	for _, intent := range intents {
		watch := watched[getIntentID(intent)]
		if watch.isResolving.Load() {
			continue
		}
		for _, name := range intent.SuccessorNames {
			successor := watched[getIntentID(deferred[namespace.Key{DirectoryID: intent.DirectoryId, Name: name}])]
			if successor != nil && !successor.isResolving.Load() {
				watch.awaitedSince = getEarliest(watch.awaitedSince, successor.unstoredTime, successor.awaitedSince)
			}
		}
		isAwaited := len(intent.SuccessorNames) > 0
		if !isAwaited && watch.isRenewed.Swap(false) {
			watch.fenceTime, watch.shouldFence = now.Add(s.tuning.FenceDelay), false
		}
		// A stored change that waits for this put has to appear within 30 seconds, even without it.
		if deadline := now.Add(2 * delay); isAwaited && deadline.Before(watch.fenceTime) {
			watch.fenceTime = deadline
			watch.fenceTimeout += getTransferTime(2*sumEmbeddedBytes(findEmbeddingOutcome(intent, getDeferredOutcome)), minBytesPerSecond)
		}
		if intent.DeferredOutcome == nil {
			unresolved = append(unresolved, watch)
		}
	}
	return unresolved
}

// dueIntent is a watch that this gateway is due to resolve.
type dueIntent struct {
	*watchedIntent
	rankDelay time.Duration
}

// scheduleNextRead is called when the resolution starts.
func (s *intentSchedule) scheduleNextRead(due dueIntent, now time.Time) {
	due.readTime = now.Add(s.tuning.ResolveDelay)
	if due.shouldFence { // The earlier ranks have not fenced it, so a retry does not wait for them.
		due.readTime = due.readTime.Add(-due.rankDelay)
	}
}

// selectDueIntents returns the due intents in the order of their read times, so that none is starved.
func (s *intentSchedule) selectDueIntents(intents []*record.Intent, activeSites []string, now time.Time) (due []dueIntent) {
	delay := s.tuning.ResolveDelay
	rankDelays := map[uint64]time.Duration{}
	for _, watch := range s.updateWatches(intents, now) {
		rankDelay, isKnown := rankDelays[watch.DirectoryId]
		if !isKnown {
			rankDelay = computeRankDelay(s.site, activeSites, watch.DirectoryId, delay)
			rankDelays[watch.DirectoryId] = rankDelay
		}
		if !watch.shouldFence && !now.Before(s.computeFenceTime(watch, rankDelay)) {
			watch.shouldFence, watch.readTime = true, getEarliest(watch.readTime, now.Add(-rankDelay))
		}
		// After a stall every intent is overdue at every rank, although its owner is about to close it.
		isRecovering := now.Sub(s.stallTime).Abs() < delay*2/5+rankDelay
		if !isRecovering && !now.Before(watch.readTime.Add(rankDelay)) {
			due = append(due, dueIntent{watch, rankDelay})
		}
	}
	slices.SortStableFunc(due, func(a, b dueIntent) int { return a.readTime.Compare(b.readTime) })
	return due
}

// computeFenceTime returns when a gateway with rankDelay fences the entry of watch.
func (s *intentSchedule) computeFenceTime(watch *watchedIntent, rankDelay time.Duration) time.Time {
	fenceTime := watch.fenceTime.Add(rankDelay)
	if watch.awaitedSince.IsZero() {
		return fenceTime
	}
	// A change that only a late rank has revealed cannot wait for that rank again. By default its predecessor is
	// fenced after 22 to 25 s of a working feed.
	startTime := watch.awaitedSince
	if s.stallTime.After(startTime) {
		startTime = s.stallTime
	}
	return getEarliest(fenceTime, startTime.Add(s.tuning.ResolveDelay*22/5+rankDelay/4))
}

// getEarliest returns the earliest of times that is not zero. There must be one.
func getEarliest(times ...time.Time) time.Time {
	return slices.MinFunc(slices.DeleteFunc(times, time.Time.IsZero), time.Time.Compare)
}
