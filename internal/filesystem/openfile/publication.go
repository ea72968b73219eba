package openfile

import "time"

// A draft is durable, and visible only at this site. This file decides when it is published, which affects
// only how soon other sites see it: no content depends on that time. See journal/drafts.md.

const (
	// IdleInterval is how long a flushed file stays unwritten before it is published. It is also the period
	// of the timer, so the wait is one to two intervals.
	IdleInterval = time.Second
	// MaxDraftAge is when the draft of a file that is never idle is published.
	MaxDraftAge = 3 * time.Second
	// HiddenTimeout is how long after its last write an unfinished update stays hidden.
	HiddenTimeout = 20 * time.Second
	// maxQueuedVersionCount is the number of unstored versions of a name from which a file that is still being
	// written replaces its draft and adds no version.
	maxQueuedVersionCount = 8
	// publicationBurst is how many versions update boundaries may make at once. Then it is one per IdleInterval.
	publicationBurst = 8
	// appendInterval replaces IdleInterval for versions that only append. A store slows down once a key has
	// millions of versions, and each version of a log contains the ones before it.
	appendInterval = 10 * time.Second
)

// Trigger is an occasion to publish a draft.
type Trigger int

// Kinds of Trigger.
const (
	TriggerTimer Trigger = iota
	// TriggerUpdateBoundary means that an exclusive update ends or begins, or the writer flushes another file
	// of the directory. Each can happen a thousand times a second.
	TriggerUpdateBoundary
	// TriggerLaterChange means that a change follows which must not appear before the draft.
	TriggerLaterChange
	TriggerClose
	// TriggerReplacement means that a flush of the same data follows, which must not be part of the draft.
	TriggerReplacement
)

// DraftState is what ShouldPublish knows about a draft.
type DraftState struct {
	// IsExcluded means that it has writes which a share mode or a byte-range lock still hides.
	IsExcluded bool
	// IsJournal and IsDatabase give the file's role in an open SQLite transaction.
	IsJournal, IsDatabase bool
	// IsUnfinished means that the data is empty only because its save has not been flushed yet.
	IsUnfinished bool
	// IsNewFile means that the name has no version yet.
	IsNewFile bool
	// HasLaterWrites means that the working copy has writes that the draft lacks.
	HasLaterWrites bool
	// IsOverwriteContinued means that the draft has emptied the file or rewritten its start, and that the same device
	// goes on with such later writes. It is not set for a flush or close of the data.
	IsOverwriteContinued bool
	// Age is the time since the oldest unpublished flush, and IdleTime that since the last write or flush.
	Age, IdleTime      time.Duration
	QueuedVersionCount int
	// IsRateLimited means that the name's RateLimiter is exhausted.
	IsRateLimited bool
	// IsAppendLimited means that the draft only appends to the last version, and the name's AppendLimiter is exhausted.
	IsAppendLimited bool
	// IsLockFile means that the file only tells other applications that a document is open. Its application may
	// never flush it, so the caller's timer does.
	IsLockFile bool
}

// IsHidden reports whether the draft is the middle of an update that this site's clients cannot see.
func (s DraftState) IsHidden() bool {
	isRecentlyWritten := s.IdleTime < HiddenTimeout
	return s.IsExcluded || s.IsUnfinished || s.IsJournal || s.IsDatabase && isRecentlyWritten
}

// ShouldPublish reports whether trigger publishes a draft in state s.
func ShouldPublish(trigger Trigger, s DraftState) bool {
	isBacklogged := s.QueuedVersionCount >= maxQueuedVersionCount
	switch {
	case s.IsLockFile && trigger == TriggerTimer:
		return !isBacklogged
	case s.IsHidden():
		return false
	case trigger == TriggerReplacement:
		return true
	case s.IsOverwriteContinued && !s.IsNewFile && s.IdleTime < HiddenTimeout:
		// The draft is the beginning of a save. macOS flushes a shared handle whenever any process closes the file.
		return false
	case trigger == TriggerLaterChange:
		return true
	case s.IsAppendLimited:
		return false
	case trigger == TriggerClose:
		// Closing a named stream of a file that is still being created would show it empty.
		return !s.IsNewFile || !s.HasLaterWrites
	case trigger == TriggerUpdateBoundary:
		return !isBacklogged && !s.IsRateLimited
	case s.HasLaterWrites:
		// The application is probably in the middle of a save, whose end is a better version.
		return !isBacklogged && s.Age >= HiddenTimeout
	case s.IdleTime >= IdleInterval:
		return true
	}
	return !isBacklogged && s.Age >= MaxDraftAge
}

// tokenBucket admits publicationBurst events at once, and one per interval on average.
type tokenBucket struct {
	// refillTime is when the whole burst is available again.
	refillTime time.Time
}

func (b *tokenBucket) isEmpty(now time.Time, interval time.Duration) bool {
	return b.refillTime.Sub(now) > (publicationBurst-1)*interval
}

func (b *tokenBucket) takeToken(now time.Time, interval time.Duration) {
	b.refillTime = now.Add(min(max(0, b.refillTime.Sub(now))+interval, publicationBurst*interval))
}

// RateLimiter limits the versions that update boundaries make of one name.
type RateLimiter struct{ tokenBucket }

// IsExhausted reports whether another version must wait.
func (l *RateLimiter) IsExhausted(now time.Time) bool { return l.isEmpty(now, IdleInterval) }

// RecordEvent counts a version.
func (l *RateLimiter) RecordEvent(now time.Time) { l.takeToken(now, IdleInterval) }

// AppendLimiter limits the versions of one name that only append. It must outlive the file's handles.
type AppendLimiter struct{ tokenBucket }

// IsExhausted reports whether another such version must wait.
func (l *AppendLimiter) IsExhausted(now time.Time) bool { return l.isEmpty(now, appendInterval) }

// RecordEvent counts such a version.
func (l *AppendLimiter) RecordEvent(now time.Time) { l.takeToken(now, appendInterval) }
