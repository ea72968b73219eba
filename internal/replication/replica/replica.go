// Package replica is a site's local view: the feed's state from the index, with the site's
// acknowledged but unstored changes on top. Clients change it through Update, the feed through
// ApplyBatches, and the uploader through Reconcile.
//
// Each pending change is one journal record, so the journal alone restores all pending work, also
// when the index is lost.
package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// Config holds the dependencies of a Replica.
type Config struct {
	Runtime platform.Runtime
	Site    string
	Journal *journal.Journal
	Cache   *cache.Cache
	Index   *index.Index
	// State backs Transaction.PutLocal.
	State  kv.Store
	Logger *slog.Logger
	// HoldsArrivals, if not nil, keeps arrivals recent while it returns true. It must not block.
	HoldsArrivals func() bool
	// IsDiverged says that the other member of a pair has served the site since the pending changes were accepted.
	IsDiverged bool
	// IsIrreplaceable, which may be nil, selects the local keys that stay in the journal, so that they survive the loss of State.
	IsIrreplaceable func(key []byte) bool
}

// Replica is safe for concurrent use.
type Replica struct {
	config                   Config
	eventsReady, eventsTaken *platform.Signal

	// Lock order: a reconcile queue, one of directoryLocks, writerMu, reconcileCommitMu, mu, eventsMu. See scope.go.
	//
	// reconcileQueues parallels directoryLocks. The waiting Reconciles of a directory take its lock together, so they
	// do not each queue behind its clients.
	reconcileQueues [directoryLockCount]platform.Combiner
	// siteReconcileQueue is for AllDirectories.
	siteReconcileQueue platform.Combiner
	// reconcileCommitMu is held shared while a Reconcile commits. See View.FreezeOtherDirectories.
	reconcileCommitMu platform.RWMutex
	// writerMu is held by every transaction, which stages and journals its changes while readers continue.
	writerMu       platform.RWMutex
	directoryLocks [directoryLockCount]platform.RWMutex
	// lastChangeID is the highest ID in use.
	lastChangeID atomic.Uint64
	overflow     overflowQueue
	// Writing observer and listeners needs the exclusive writerMu. Using events needs that, or the shared
	// writerMu and eventsMu.
	eventsMu  platform.Mutex
	observer  Observer
	listeners []func([]Event)
	events    []Event
	// queuedEventCount is the length of events after the last addition or delivery. It needs no lock.
	queuedEventCount atomic.Int64

	// Reading the fields below needs mu or writerMu. Writing them, or publishing the index, needs both
	// exclusively, except that pending file changes and local state have locks of their own inside mu.
	mu       platform.RWMutex
	pending  *pendingChanges
	overlay  *directoryOverlay
	local    *localState
	arrivals arrivalWindow
	early    earlyOutcomes
	// firstNewChangeID is the lowest ID assigned since the uploader started.
	firstNewChangeID uint64
	// mergedDirectories maps the ID of a make whose name was taken to the directory that it merged into.
	mergedDirectories map[uint64]uint64
	// directoryHolds counts the calls of HoldDirectory for each directory.
	directoryHolds map[uint64]int
	// undeliveredMoves maps the old names of directories that the feed has moved to their OldDirectory,
	// until the listeners have had the event.
	undeliveredMoves map[namespace.Key]*record.Directory
	// moverPositions fills Event.MoverPosition while batches are published. It needs all locks.
	moverPositions map[uint64]uint64
	// syncFailure ends reads, because the view may hold changes that a restart will not find.
	syncFailure error

	collisions collisionSet
	earlyStore earlyOutcomeStore
	// locatedVersions caches namespace.LocateVersion, which hashes the name. Entries are immutable.
	locatedVersions kv.Cache[*record.Entry, *record.Version]
	saveSteps       savestep.Tracker
	// accessChangeStamps holds, by document ID, the security stamp of the last change of a DACL at this site.
	accessChangeStamps kv.Cache[uint64, int64]
	sequences          *recentSequences
	// loadedPosition is the feed position that the index had at the start, or from its last snapshot. A change needs all locks.
	loadedPosition uint64
}

// lockAll excludes both writers and readers.
func (r *Replica) lockAll() {
	r.writerMu.Lock()
	r.mu.Lock()
}

func (r *Replica) unlockAll() {
	r.mu.Unlock()
	r.writerMu.Unlock()
}

// Open replays the journal. The caller calls Cache.FinishRecovery afterwards.
func Open(config Config) (*Replica, error) {
	r := &Replica{
		config:             config,
		eventsReady:        platform.NewSignal(config.Runtime),
		eventsTaken:        platform.NewSignal(config.Runtime),
		pending:            newPendingChanges(),
		overlay:            newDirectoryOverlay(),
		local:              newLocalState(config.State, config.IsIrreplaceable),
		locatedVersions:    kv.Cache[*record.Entry, *record.Version]{MaxBytes: 4 << 20},
		accessChangeStamps: kv.Cache[uint64, int64]{MaxBytes: 1 << 20},
		sequences:          newRecentSequences(),
		loadedPosition:     config.Index.Position(),
		mergedDirectories:  map[uint64]uint64{},
		directoryHolds:     map[uint64]int{},
		undeliveredMoves:   map[namespace.Key]*record.Directory{},
	}
	r.earlyStore.lock, r.earlyStore.changed = platform.NewSemaphore(config.Runtime, 1), platform.NewSignal(config.Runtime)
	for index := range r.reconcileQueues {
		r.reconcileQueues[index].Locker = &r.directoryLocks[index]
	}
	for _, step := range []func() error{
		r.replayLocalWrites, r.loadOverflow, r.loadMergedDirectories, r.loadArrivalWindow, r.loadEarlyOutcomes,
		r.replayChanges, r.rebuildOverlay, r.reportDamage,
	} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("open replica of site %q: %w", config.Site, err)
		}
	}
	r.events = nil
	if err := r.replayMoves(); err != nil {
		return nil, fmt.Errorf("replay the directory moves of site %q: %w", config.Site, err)
	}
	r.orderBatches()
	return r, nil
}

func (r *Replica) replayChanges() error {
	changes := map[uint64]pendingChange{}
	var supersededIDs []journal.ID
	err := r.config.Journal.Replay(journal.KindChange, func(journalID journal.ID, data []byte) error {
		change := &record.Change{}
		if err := proto.Unmarshal(data, change); err != nil {
			return fmt.Errorf("decode journal record %d: %w", journalID, err)
		}
		// A crash can fall between a merge and the retirement of its make.
		if _, isMerged := r.getMergeTarget(change.GetDirectoryOperation().GetDirectoryId()); isMerged {
			supersededIDs = append(supersededIDs, journalID)
			return nil
		}
		if previous, ok := changes[change.Id]; ok {
			supersededIDs = append(supersededIDs, previous.journalID)
		}
		changes[change.Id] = pendingChange{change, journalID}
		// A prerequisite's ID is not reused either, or a new change would become a prerequisite.
		r.lastChangeID.Store(slices.Max(append([]uint64{r.lastChangeID.Load(), change.Id}, change.PrerequisiteIds...)))
		return nil
	})
	if err != nil {
		return err
	}
	r.config.Journal.Retire(supersededIDs...)
	if err := r.linkFormat1Renames(changes); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		if file := changes[id].GetFile(); file != nil {
			r.pending.restoreQueueInvariant(file)
		}
		r.pending.add(changes[id])
		visitContents(changes[id].Change, r.config.Cache.Retain)
	}
	return nil
}

func (r *Replica) orderBatches() {
	r.pending.byID.orderBatch()
	r.pending.queues.orderBatch()
	r.pending.superseded.orderBatch()
	r.pending.renames.orderBatch()
	r.pending.copies.orderBatch()
	r.pending.byClient.orderBatch()
	r.pending.contestedByClient.orderBatch()
	r.pending.lastOperationIDs.orderBatch()
	r.overlay.byName.orderBatch()
	r.local.recent.values.orderBatch()
}

// reportDamage turns each damaged journal record into a report that every site sees.
func (r *Replica) reportDamage() error {
	var journalIDs []journal.ID
	err := r.Update(AllDirectories, func(transaction *Transaction) error {
		for _, damage := range r.config.Journal.Damaged() {
			journalIDs = append(journalIDs, damage.ID)
			detail := fmt.Sprintf("journal segment %v is damaged at offset %d", damage.Segment, damage.Offset)
			id := fnv.New64a()
			_, _ = id.Write([]byte(r.config.Site + damage.Label + detail))
			transaction.Report(&record.Report{Id: id.Sum64(), Kind: record.Report_KIND_DAMAGED_SAVE, Name: damage.Label, Detail: detail})
		}
		return nil
	})
	if err == nil {
		r.config.Journal.Retire(journalIDs...)
	}
	return err
}

// Run delivers events and checkpoints the local state until ctx ends or the disk fails.
func (r *Replica) Run(ctx context.Context) error {
	return platform.RunTasks(ctx, r.config.Runtime, r.deliverEvents, func(ctx context.Context) error {
		for platform.Sleep(ctx, r.config.Runtime, checkpointInterval) == nil {
			r.advanceArrivalWindow()
			r.pruneEarlyOutcomes(ctx)
			if err := r.retryOverflow(); err != nil {
				return err
			}
			if err := r.checkpointLocalState(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// Site returns the name of the site.
func (r *Replica) Site() string { return r.config.Site }

// Sync returns once every completed Update is durable.
func (r *Replica) Sync(ctx context.Context) error { return r.syncWith(ctx, r.config.Journal.Sync) }

// SyncInBackground is Sync for work that no client waits for. See Journal.SyncInBackground.
func (r *Replica) SyncInBackground(ctx context.Context) error {
	return r.syncWith(ctx, r.config.Journal.SyncInBackground)
}

func (r *Replica) syncWith(ctx context.Context, syncJournal func(context.Context) error) error {
	err := r.syncOverflow()
	if err == nil {
		err = syncJournal(ctx)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, journal.ErrFull) {
		r.lockAll()
		defer r.unlockAll()
		r.syncFailure = err
	}
	return err
}

// Statistics describes the changes that exist only on this gateway's disk.
type Statistics struct {
	PendingCount     int64
	PendingBytes     int64
	OldestPendingAge time.Duration
	// DrainedSequence is a feed position such that every change accepted before it is stored.
	DrainedSequence uint64
}

// Statistics returns the current backlog.
func (r *Replica) Statistics() Statistics {
	r.mu.RLock()
	defer r.mu.RUnlock()
	statistics := Statistics{
		PendingCount:    int64(r.pending.byID.getCount()),
		PendingBytes:    r.pending.localBytes,
		DrainedSequence: r.config.Index.Position(),
	}
	r.pending.visitAll(func(oldest pendingChange) bool {
		statistics.OldestPendingAge = max(0, r.config.Runtime.Now().Sub(time.Unix(0, oldest.AcceptTime)))
		statistics.DrainedSequence = min(statistics.DrainedSequence, oldest.AcceptSequence)
		return false
	})
	return statistics
}

// visitContents calls visit for each content that change refers to.
func visitContents(change *record.Change, visit func(*record.Content)) {
	version := change.GetFile().GetVersion()
	for _, content := range [...]*record.Content{version.GetContent(), version.GetReplaced().GetContent()} {
		if content != nil {
			visit(content)
		}
	}
}
