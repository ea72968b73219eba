package feed

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// StateMachine is the state that a Client applies the feed to. One task at a time calls
// ApplyBatches and LoadSnapshot; the other methods are called concurrently and do not block.
type StateMachine interface {
	// Position returns the sequence of the last applied batch.
	Position() uint64
	// BatchHash returns the hash of the last applied batch.
	BatchHash() []byte
	// LastApplied returns the number of the last applied submission of writerID.
	LastApplied(writerID uint64) uint64
	// ApplyBatches durably applies the batches that follow Position. An error stops the Client.
	ApplyBatches(ctx context.Context, batches []*record.Batch, lastHash []byte) error
	// LoadSnapshot replaces the state by the latest snapshot. It is retried after an error.
	LoadSnapshot(ctx context.Context) error
}

// Index reads the state that the StateMachine has applied.
type Index interface {
	GetEntry(key namespace.Key) (*record.Entry, error)
	GetDeferredOutcome(key namespace.Key) *record.Entry
	GetOpenIntent(key namespace.Key) *record.Intent
	ListOpenIntents() ([]*record.Intent, error)
}

// ClientConfig configures a Client.
type ClientConfig struct {
	Runtime platform.Runtime
	Store   objectstore.Store
	Site    string
	// VolumeID, if set, makes sequencers of other volumes refuse this client, and is expected in the volume object.
	VolumeID uint64
	State    StateMachine
	Index    Index
	// Sequencers are in order of preference, which should be the same at every site.
	Sequencers []Dialer
	// OnEntryObject, if set, receives the entry objects that a sequencer pushes. Their puts may yet
	// fail, so only their content, which is addressed by hash, may be used.
	OnEntryObject func(object []byte)
	// ShowEarlyOutcomes, if set, receives the results of puts that the feed lacks so far, once State is at their
	// sequences. An error stops the Client.
	ShowEarlyOutcomes func(context.Context, []*record.Entry) error
	// ReadCached, if set, returns the bytes of stored content, or nil if they are not all cached.
	ReadCached func(context.Context, *record.Content) []byte
	// FindDeltaBase, if set, returns a stored content that equals or resembles that of a manifest, or nil.
	FindDeltaBase func(*record.Manifest) *record.Content
	// OnMissingPacks, if set, is called before a commit fails because it names collected packs.
	OnMissingPacks func(packIDs [][]byte)
	// IsPutHeld, if set, delays each attempt of the put with a header for as long as it returns true. It must not block.
	IsPutHeld func(*record.EntryHeader) bool
	// SessionSite, if set, replaces Site in the sessions with sequencers. A command uses the key of its gateway.
	SessionSite string
	// AreChangesHeld, if set, delays each attempt of every put, and WaitWhileHeld, for as long as it returns true. It must not block.
	AreChangesHeld func() bool
	// Recovery may be nil.
	Recovery Recovery
	// Packs receives the packs that Relays push, if both are set.
	Relays RelayClient
	Packs  PackReceiver
	Logger *slog.Logger
	Tuning Tuning
}

// Client is a gateway's access to the feed. It is safe for concurrent use.
type Client struct {
	*bucket
	config    ClientConfig
	log       *Log
	processID uint64 // Identifies the batches that this gateway appends.
	startTime time.Time
	follower  *follower
	publisher *publisher
	counters  clientCounters

	isEncodingDelta atomic.Bool
	packCheckStart  atomic.Pointer[PackCheckStart]
	// republishRequestCount counts the requests that no completed republishDisplaced has followed.
	republishRequestCount atomic.Int64
	// watchedIntents is the result of the resolver's last pass. The map is immutable.
	watchedIntents atomic.Pointer[map[intentID]*watchedIntent]
	siteActivity   siteActivity

	// progress is broadcast when batches are applied, a commit fails or a session changes state.
	progress *platform.Signal
	// commitWaiters wait for progress. A backlog has hundreds.
	commitWaiters *platform.Poller
	commitWindow  *priority.Window
	// outgoing is broadcast when there is something to send to a sequencer.
	outgoing *platform.Signal

	mu               sync.Mutex
	sessions         []*session // By index of config.Sequencers; nil while disconnected.
	active           *session   // The sequencer in use; nil in bucket-only mode.
	penalties        []penalty  // By sequencer index.
	interests        interestSet
	interestMessages interestWindow
	pushBudget       pushBudget
	// groupCompletions are those in progress, by the name of the embedding object.
	groupCompletions map[namespace.Key]*groupCompletion
	// directPuts holds the large puts in flight, with the events of their ends.
	directPuts map[directPutID]platform.Event
	// outcomeTimes holds when each unsequenced outcome of a direct put was published, oldest first.
	outcomeTimes []time.Time
	// earlyOutcomes wait for showEarlyOutcomes, which earlyOutcomeQueued wakes.
	earlyOutcomes      []*record.Entry
	earlyOutcomeQueued *platform.Signal
}

type clientCounters struct {
	delegatedPuts, directPuts, failovers, inboxPuts, appends atomic.Uint64
	pushedObjects, pushedBytes, resolvedIntents, fences      atomic.Uint64
}

// NewClient returns a Client that does nothing until Run is called.
func NewClient(config ClientConfig) *Client {
	runtime := config.Runtime
	if config.Recovery == nil {
		config.Recovery = volatileRecovery{}
	}
	b := newBucket(runtime, config.Store, config.Logger, config.Tuning, getGatewayPolicy())
	c := &Client{
		bucket: b, config: config, log: newLog(b), processID: platform.NewID(runtime), startTime: runtime.Now(),
		progress: platform.NewSignal(runtime), outgoing: platform.NewSignal(runtime), earlyOutcomeQueued: platform.NewSignal(runtime),
		sessions: make([]*session, len(config.Sequencers)), penalties: make([]penalty, len(config.Sequencers)), interests: interestSet{capacity: interestCapacity},
		pushBudget: newPushBudget(), groupCompletions: map[namespace.Key]*groupCompletion{}, directPuts: map[directPutID]platform.Event{},
	}
	c.commitWaiters, c.commitWindow = platform.NewPoller(c.progress), newCommitWindow(runtime)
	c.publisher = newPublisher(c)
	c.follower = newFollower(c)
	c.log.guard = newRollbackGuard(c.log, config.VolumeID, c.follower.getReceivedBatch)
	c.log.guard.skipTo(c.follower.startCursor.Position)
	return c
}

// Run follows the feed and sends what is published until ctx ends. It returns another error only
// if the feed or the local state is damaged, or has a newer format.
func (c *Client) Run(ctx context.Context) error {
	tasks := []func(context.Context) error{
		c.log.renewFloorLease, c.follower.applyBatches, c.follower.pollBucket, c.writeInbox, c.sweepInbox, c.resolveIntents,
		c.serveRepublishRequests, c.watchBucket, c.checkPacksAfterRollback,
	}
	for index := range c.config.Sequencers {
		tasks = append(tasks, func(ctx context.Context) error { return c.maintainSession(ctx, index) })
	}
	if len(c.config.Sequencers) > 0 {
		tasks = append(tasks, c.watchSessions, c.showEarlyOutcomes)
	}
	if c.config.Relays != nil && c.config.Packs != nil {
		tasks = append(tasks, c.receivePushes)
	}
	return platform.RunTasks(ctx, c.runtime, tasks...)
}

// Log returns the feed in the bucket, for trimming.
func (c *Client) Log() *Log { return c.log }

// ClientStatistics describes a Client. Counts are since it was created.
type ClientStatistics struct {
	Position uint64
	// KnownPosition is the highest sequence that is known to exist.
	KnownPosition uint64
	IsCurrent     bool
	// ActiveSequencer is an index of ClientConfig.Sequencers, or -1 in bucket-only mode.
	ActiveSequencer         int
	ConnectedSequencerCount int
	UnsequencedBytes        int
	StoreLatency            time.Duration

	DelegatedPutCount, DirectPutCount, FailoverCount, InboxPutCount, AppendCount uint64
	PushedObjectCount, PushedBytes, ResolvedIntentCount, FenceCount, HedgeCount  uint64
}

// Statistics returns the current statistics.
func (c *Client) Statistics() ClientStatistics {
	counters := &c.counters
	statistics := ClientStatistics{
		Position: c.config.State.Position(), KnownPosition: c.follower.getReceived().Position, IsCurrent: c.IsCurrent(),
		ActiveSequencer: -1, UnsequencedBytes: c.publisher.getQueuedBytes(), StoreLatency: c.getLatency(),
		DelegatedPutCount: counters.delegatedPuts.Load(), DirectPutCount: counters.directPuts.Load(),
		FailoverCount: counters.failovers.Load(), InboxPutCount: counters.inboxPuts.Load(), AppendCount: counters.appends.Load(),
		PushedObjectCount: counters.pushedObjects.Load(), PushedBytes: counters.pushedBytes.Load(),
		ResolvedIntentCount: counters.resolvedIntents.Load(), FenceCount: counters.fences.Load(), HedgeCount: c.hedgeCount.Load(),
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, session := range c.sessions {
		if session == nil {
			continue
		}
		statistics.ConnectedSequencerCount++
		statistics.KnownPosition = max(statistics.KnownPosition, session.position)
		if session == c.active {
			statistics.ActiveSequencer = index
		}
	}
	return statistics
}
