package feed

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const (
	// recentIntentCapacity and recentIntentAge bound the memory of intents that need no second append.
	recentIntentCapacity = 1 << 14
	recentIntentAge      = 30 * time.Second
	// idleSweepInterval is the time between the sweeps of an inbox that is not in use.
	idleSweepInterval = time.Second
)

// SequencerConfig configures a Sequencer.
type SequencerConfig struct {
	Runtime platform.Runtime
	Store   objectstore.Store
	// Bucket, if set, is not under the sitefs prefix. It serves the imported bases of deltas.
	Bucket objectstore.Store
	// VolumeID, if set, makes the sequencer refuse the gateways of other volumes.
	VolumeID uint64
	// Relays, if set, push packs and confirm them.
	Relays Relays
	Logger *slog.Logger
	Tuning Tuning
}

// Sequencer appends gateways' submissions to the feed, makes their entry puts beside the store, and
// pushes the results. It is safe for concurrent use.
type Sequencer struct {
	*bucket
	volumeID       uint64
	relays         Relays
	appender       *appender
	counters       sequencerCounters
	recentContents *recentContents
	// adoptedObjects is nil without SequencerConfig.Bucket.
	adoptedObjects *bucket
	// subscribed is broadcast when a gateway subscribes.
	subscribed *platform.Signal

	mu      sync.Mutex
	peers   []*peer
	intents recentMap[intentID, sequencedIntent]
	puts    recentMap[putID, *sharedPut]
	// earlyOutcomes has the last one of each name, for its successors.
	earlyOutcomes recentMap[namespace.Key, earlyOutcome]
}

type sequencerCounters struct {
	puts, failedCommits, pushedObjects, pushedBytes, droppedPushes, sweptSubmissions atomic.Uint64
}

// NewSequencer returns a Sequencer that reports itself as unhealthy until Run is called.
func NewSequencer(config SequencerConfig) *Sequencer {
	b := newBucket(config.Runtime, config.Store, config.Logger, config.Tuning, getSequencerPolicy())
	s := &Sequencer{
		bucket: b, volumeID: config.VolumeID, relays: config.Relays, subscribed: platform.NewSignal(config.Runtime),
		intents:        recentMap[intentID, sequencedIntent]{capacity: recentIntentCapacity},
		puts:           recentMap[putID, *sharedPut]{capacity: recentIntentCapacity},
		earlyOutcomes:  recentMap[namespace.Key, earlyOutcome]{capacity: maxQueuedEarlyOutcomes},
		recentContents: newRecentContents(),
	}
	if config.Bucket != nil {
		s.adoptedObjects = newBucket(config.Runtime, config.Bucket, config.Logger, config.Tuning, getSequencerPolicy())
	}
	s.appender = newAppender(newLog(b), s)
	s.appender.guard = newRollbackGuard(s.appender.Log, config.VolumeID, s.appender.getHead)
	return s
}

// Run appends and follows the feed until ctx ends. It returns another error only if the feed is
// damaged or has a newer format.
func (s *Sequencer) Run(ctx context.Context) error {
	a := s.appender
	return platform.RunTasks(ctx, s.runtime, a.renewFloorLease, a.appendQueued, a.followOthers, a.watchBucket, s.sweepInbox)
}

func (s *Sequencer) hasSubscriber() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if p.isSubscribed {
			return true
		}
	}
	return false
}

// sweepInbox sequences for the gateways that cannot reach this sequencer, while others use it.
func (s *Sequencer) sweepInbox(ctx context.Context) error {
	reader := newInboxReader(s.bucket)
	var foundTime time.Time
	for {
		interval := idleSweepInterval
		if isWithin(s.runtime, foundTime, activityWindow) {
			interval = minSweepInterval
		}
		if err := platform.Sleep(ctx, s.runtime, interval); err != nil {
			return err
		}
		if err := s.subscribed.WaitUntil(ctx, s.hasSubscriber); err != nil {
			return err
		}
		found, err := reader.readSweep(ctx)
		if err != nil {
			return err
		}
		if len(found.submissions) > 0 {
			foundTime = s.runtime.Now()
			s.counters.sweptSubmissions.Add(uint64(len(found.submissions)))
			if err := s.appender.waitForCapacity(ctx); err != nil {
				return err
			}
			if s.appender.enqueue(found.submissions...).wait(ctx) != nil {
				reader.forget()
				continue
			}
		}
		s.startDeletion(ctx, found.consumed...)
	}
}

// SequencerStatistics describes a Sequencer. Counts are since it was created.
type SequencerStatistics struct {
	Position                      uint64
	IsHealthy                     bool
	SessionCount, SubscriberCount int
	QueuedBytes                   int
	StoreLatency                  time.Duration

	AppendCount, LostAppendCount, PutCount, FailedCommitCount, SweptSubmissionCount uint64
	PushedObjectCount, PushedBytes, DroppedPushCount, HedgeCount                    uint64
}

// Statistics returns the current statistics.
func (s *Sequencer) Statistics() SequencerStatistics {
	a, counters := s.appender, &s.counters
	statistics := SequencerStatistics{
		StoreLatency: s.getLatency(), AppendCount: a.appendCount.Load(), LostAppendCount: a.lostCount.Load(),
		PutCount: counters.puts.Load(), FailedCommitCount: counters.failedCommits.Load(), SweptSubmissionCount: counters.sweptSubmissions.Load(),
		PushedObjectCount: counters.pushedObjects.Load(), PushedBytes: counters.pushedBytes.Load(),
		DroppedPushCount: counters.droppedPushes.Load(), HedgeCount: s.hedgeCount.Load(),
	}
	a.mu.Lock()
	statistics.Position, statistics.IsHealthy, statistics.QueuedBytes = a.head.Position, a.isHealthy(), a.queueBytes
	a.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	statistics.SessionCount = len(s.peers)
	for _, p := range s.peers {
		if p.isSubscribed {
			statistics.SubscriberCount++
		}
	}
	return statistics
}
