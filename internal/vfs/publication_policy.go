package vfs

import "time"

// A draft is the flushed state of a working copy: durable, and visible only at this site. Publishing it
// makes it the version of its name. This file decides when, and does no I/O. See journal/drafts.md.

const (
	// idleInterval is how long a flushed file stays unwritten before it is published. It is also the period
	// of the timer, so the wait is one to two intervals.
	idleInterval = time.Second
	// maxDraftAge is when the draft of a file that is never idle is published.
	maxDraftAge = 3 * time.Second
	// hiddenTimeout is how long after its last write an unfinished update stays hidden.
	hiddenTimeout = 20 * time.Second
	// maxQueuedVersionCount is the number of unstored versions of a name from which a file that is still being
	// written replaces its draft and adds no version.
	maxQueuedVersionCount = 8
	// publicationBurst is how many versions update boundaries may make at once. Then it is one per idleInterval.
	publicationBurst = 8
)

// publicationTrigger is an occasion to publish a draft.
type publicationTrigger int

const (
	triggerTimer publicationTrigger = iota
	// triggerUpdateBoundary means that an exclusive update ends or begins, or the writer flushes another file
	// of the directory. Each can happen a thousand times a second.
	triggerUpdateBoundary
	// triggerLaterChange means that a change follows which must not appear before the draft.
	triggerLaterChange
	triggerClose
)

// draftState is what shouldPublish knows about a draft.
type draftState struct {
	// isExcluded means that it has writes which a share mode or a byte-range lock still hides.
	isExcluded bool
	// isJournal and isDatabase give the file's role in an open SQLite transaction.
	isJournal, isDatabase bool
	// isUnfinished means that the data is empty only because its save has not been flushed yet.
	isUnfinished bool
	// isNewFile means that the name has no version yet.
	isNewFile bool
	// hasLaterWrites means that the working copy has writes that the draft lacks.
	hasLaterWrites bool
	// age is the time since the oldest unpublished flush, and idleTime that since the last write or flush.
	age, idleTime      time.Duration
	queuedVersionCount int
	isRateLimited      bool
}

// isHidden reports whether the draft is the middle of an update that this site's clients cannot see.
func (s draftState) isHidden() bool {
	isRecentlyWritten := s.idleTime < hiddenTimeout
	return s.isExcluded || s.isUnfinished || s.isJournal || s.isDatabase && isRecentlyWritten
}

func shouldPublish(trigger publicationTrigger, s draftState) bool {
	isBacklogged := s.queuedVersionCount >= maxQueuedVersionCount
	switch {
	case s.isHidden():
		return false
	case trigger == triggerLaterChange:
		return true
	case trigger == triggerClose:
		// Closing a named stream of a file that is still being created would show it empty.
		return !s.isNewFile || !s.hasLaterWrites
	case trigger == triggerUpdateBoundary:
		return !isBacklogged && !s.isRateLimited
	case s.hasLaterWrites:
		// The application is probably in the middle of a save, whose end is a better version.
		return !isBacklogged && s.age >= hiddenTimeout
	case s.idleTime >= idleInterval:
		return true
	}
	return !isBacklogged && s.age >= maxDraftAge
}

// rateLimiter admits publicationBurst events at once, and one per idleInterval on average.
type rateLimiter struct {
	// refillTime is when the whole burst is available again.
	refillTime time.Time
}

func (l *rateLimiter) isExhausted(now time.Time) bool {
	return l.refillTime.Sub(now) > (publicationBurst-1)*idleInterval
}

func (l *rateLimiter) recordEvent(now time.Time) {
	l.refillTime = now.Add(min(max(0, l.refillTime.Sub(now))+idleInterval, publicationBurst*idleInterval))
}
