package vfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/platform"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/pin"
	"sitefs/internal/replication/prefetch"
	"sitefs/internal/replication/references"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// reportedCapacityBytes is the size of the volume that clients see. The bucket has no limit, and
// Explorer refuses a copy that exceeds the free space.
const reportedCapacityBytes = 1 << 50

// Config holds the dependencies of a Volume. Only Runtime, Replica, Cache, Pins, History, Drafts, Loads, References and Recovery are required.
type Config struct {
	Runtime platform.Runtime
	Replica *replica.Replica
	Cache   *cache.Cache
	Pins    *pin.Set
	Drafts  DraftStore
	Loads   *loads.Exchange
	// References receives the reads of clients.
	References *references.Tracker
	// IsStoreReachable must not block.
	IsStoreReachable func() bool
	// IsLinkSilent, if not nil, reports whether the heartbeats of all sequencers and relays have stopped. It must not block.
	IsLinkSilent func() bool
	// IsFeedCurrent, if set, is false while the site catches up with the feed. It must not block.
	IsFeedCurrent func() bool
	// ReserveSave, if not nil, returns how long a device must wait before it begins a save. It must not block.
	ReserveSave func(device [16]byte) time.Duration
	// CopiesAmbiguousSaves, if not nil, reports whether an ambiguous save of the file at path gets a conflict copy. It must not block.
	CopiesAmbiguousSaves func(path string) bool
	// IsIndexRebuilding reports whether the index may be older than what clients have seen. It must not block.
	IsIndexRebuilding func() bool
	// MayLackPeerState, if not nil, reports whether the other member of a pair may have load records that
	// have not been merged. It must not block.
	MayLackPeerState func() bool
	// GetStoreTime, if not nil, returns the time of the store's clock.
	GetStoreTime func(context.Context) (time.Time, error)
	// GetSplitTime, if not nil, returns when this member of a pair began to serve without its peer, in Unix nanoseconds,
	// or 0 unless the peer may have served clients since. GetSplitPosition returns the feed position then, or 0 if unknown.
	GetSplitTime     func() int64
	GetSplitPosition func() uint64
	// MarkUsed and MarkSaved receive the entry key of each file that a client opens and saves. They must not block.
	MarkUsed, MarkSaved func(objectKey string)
	// AnnouncePack, if set, is a cache.PackObserver for the packs of files that are still being written.
	AnnouncePack func(ctx context.Context, objectKey string, chunks []*record.Chunk, endOffset int64, isStored bool)
	// MaxAwaitedBytes is fallback.Config.MaxAwaitedBytes.
	MaxAwaitedBytes int64
	// History serves OpenOptions.AsOf and Handle.ListVersionTimes.
	History History
	// Audit receives every change that a local client makes, in order. It must not block.
	Audit    func(Client, Event)
	Logger   *slog.Logger
	Recovery RecoveryConfig
}

// Volume is the FileSystem of one site.
//
// Lock order: node.operationLock, the replica's locks, tableMu, node.mu. Only node.operationLock
// is held across a sync or a network request.
type Volume struct {
	config Config
	// lifetime ends when Run returns. It bounds the tasks in background.
	lifetime     context.Context
	stopLifetime context.CancelFunc
	background   *platform.Group

	// aliases, like the location of nodes, change only in transaction effects, so any view may read them.
	aliases         map[namespace.Key]*record.DirectoryAlias
	oldPathLookups  oldPathLookups
	inspectedCopies inspectedCopies
	// keptDirectoryIDs changes like aliases. It holds the directories for which isKeptAfterSwap holds.
	keptDirectoryIDs map[uint64]bool
	// restoredTreeIDs holds the IDs of the directories whose files are restored, while their subdirectories wait.
	restoredTreeIDs sync.Map
	// directoryChecks holds the IDs for checkRemovedDirectory, and moveChecks those for checkMovedDirectory.
	directoryChecks, moveChecks *platform.TimerQueue[uint64]

	localState *localstate.Store
	contents   *comparison.Comparer
	staleness  *staleness.Tracker
	// longNames holds the name that each short name last resolved to.
	longNames kv.Cache[namespace.Key, string]
	// appendLimiters outlive the nodes of their names, because a log is opened for each row.
	appendLimiters kv.Cache[namespace.Key, openfile.AppendLimiter]
	// lastReaderID starts at the process's start time, in Unix nanoseconds.
	lastReaderID atomic.Uint64

	// tableMu guards the tables of open nodes and node.referenceCount.
	tableMu     platform.Mutex
	files       map[uint64]map[string][]*node // By directory ID and folded name, last opened or saved last. Copied on write.
	directories map[uint64]*node
	lastNodeID  NodeID

	events         eventQueue
	branchTimers   *platform.TimerQueue[*branch]
	draftsByClient draftIndex
	// heldDirectoryIDs maps each *branch with a draft to the ID of the directory that is held for it. Only the effects of transactions change it.
	heldDirectoryIDs sync.Map
	deletedFiles     deletedFileTable
	// loadedDrafts and loadedDeletes are the records of FlushedTable and DeletedTable until their recovery.
	loadedDrafts, loadedDeletes []*record.Draft
	recovery                    recoveryState
	// hasUnrecoveredDrafts is set until RecoverFlushedDrafts has returned.
	hasUnrecoveredDrafts atomic.Bool
	// unrecoveredSaves holds those that a full disk has kept from being recovered.
	unrecoveredSaves *platform.TimerQueue[interruptedSave]
	// pendingUndoIDs holds the data IDs of those that undo a delete.
	pendingUndoIDs  sync.Map
	hotJournals     hotJournalTracker
	discardedDrafts discardedDraftTracker
	versions        *fallback.Selector
	counters        counters
	missPrefetcher  *prefetch.Engine
}

var _ FileSystem = (*Volume)(nil)

// New retains the content of the saves that a crash interrupted. The caller then calls
// Cache.FinishRecovery and RecoverFlushedDrafts, and starts the replica's Run only after New.
func New(config Config) (*Volume, error) {
	if config.IsStoreReachable == nil {
		config.IsStoreReachable = func() bool { return true }
	}
	if config.MarkSaved == nil {
		config.MarkSaved = func(string) {}
	}
	if config.MarkUsed == nil {
		config.MarkUsed = func(string) {}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	v := &Volume{
		config:           config,
		unrecoveredSaves: platform.NewTimerQueue[interruptedSave](config.Runtime, openfile.IdleInterval),
		draftsByClient:   draftIndex{branches: map[Client][]*branch{}},
		deletedFiles:     deletedFileTable{expiries: platform.NewTimerQueue[*deletedFile](config.Runtime, savestep.RecreateTimeout), byKey: map[namespace.Key]*deletedFile{}},
		background:       platform.NewGroup(config.Runtime),
		contents:         comparison.NewComparer(config.Runtime, config.Cache),
		localState:       localstate.NewStore(config.Runtime, config.Replica.Site(), config.GetSplitTime),
		appendLimiters:   kv.Cache[namespace.Key, openfile.AppendLimiter]{MaxBytes: 1 << 20},
		longNames:        kv.Cache[namespace.Key, string]{MaxBytes: 1 << 20},
		aliases:          map[namespace.Key]*record.DirectoryAlias{},
		moveChecks:       platform.NewTimerQueue[uint64](config.Runtime, moveCheckDelay),
		directoryChecks:  platform.NewTimerQueue[uint64](config.Runtime, directoryCheckDelay),
		files:            map[uint64]map[string][]*node{},
		directories:      map[uint64]*node{},
		branchTimers:     platform.NewTimerQueue[*branch](config.Runtime, openfile.IdleInterval),
		hotJournals:      hotJournalTracker{checks: platform.NewTimerQueue[namespace.Key](config.Runtime, hotJournalCheckDelay)},
		discardedDrafts:  discardedDraftTracker{checks: platform.NewTimerQueue[namespace.Key](config.Runtime, discardedDraftCheckDelay)},
	}
	v.inspectedCopies.startTime = v.now().UnixNano()
	v.lastReaderID.Store(uint64(v.now().UnixNano()))
	v.lifetime, v.stopLifetime = config.Runtime.WithCancel(context.Background())
	v.versions = v.newSelector()
	v.staleness = v.newStalenessTracker()
	v.missPrefetcher = prefetch.NewEngine(config.Runtime, prefetchSource{v}, config.Cache, config.Cache.Statistics().MaxCacheBytes)
	for _, step := range []func() error{v.loadAliases, v.loadKeptDirectories, v.loadLocks, v.finishMerges, v.retainCutOffSaves, v.loadInterruptedSaves, v.loadHotJournals, v.loadDiscardedDrafts, v.loadOpenFiles, v.staleness.Recover} {
		if err := step(); err != nil {
			v.stopLifetime()
			return nil, fmt.Errorf("open volume: %w", err)
		}
	}
	config.Replica.Subscribe(v.advanceTimesForLateArrivals)
	config.Replica.Subscribe(v.applyRemoteEvents)
	config.Replica.Subscribe(v.scheduleDirectoryChecks)
	config.Replica.Subscribe(v.scheduleHotJournalChecks)
	return v, nil
}

// Run publishes drafts, keeps pinned content cached and expires records until ctx ends.
func (v *Volume) Run(ctx context.Context) error {
	type tasks = []func(context.Context) error
	stalenessTasks := v.staleness.GetTasks()
	err := platform.RunTasks(ctx, v.config.Runtime, slices.Concat(tasks{
		func(ctx context.Context) error { return v.branchTimers.Run(ctx, v.checkDraft) },
		v.versions.RunArrivalChecks,
		func(ctx context.Context) error { return v.unrecoveredSaves.Run(ctx, v.retryRecovery) },
		func(ctx context.Context) error { return v.deletedFiles.expiries.Run(ctx, v.expireDelete) },
		v.versions.RunPrefetchRetries,
	}, stalenessTasks.Timers, tasks{
		func(ctx context.Context) error { return v.directoryChecks.Run(ctx, v.checkRemovedDirectory) },
		func(ctx context.Context) error { return v.moveChecks.Run(ctx, v.checkMovedDirectory) },
		func(ctx context.Context) error { return v.hotJournals.checks.Run(ctx, v.checkHotJournal) },
		func(ctx context.Context) error { return v.discardedDrafts.checks.Run(ctx, v.checkDiscardedDrafts) },
		v.missPrefetcher.Run, v.scheduleAllDirectoryChecks,
		stalenessTasks.MarkRunning, v.versions.ResumePrefetches, v.expireRecords, stalenessTasks.ResendLoadRecords,
	})...)
	v.stopLifetime()
	return errors.Join(err, v.background.Wait())
}

// Space implements FileSystem. During an outage the free space is that of the journal.
func (v *Volume) Space() (totalBytes, freeBytes int64) {
	capacityBytes, usedBytes := v.config.Cache.Space()
	if v.config.IsStoreReachable() {
		return reportedCapacityBytes, reportedCapacityBytes - usedBytes
	}
	return reportedCapacityBytes, max(0, capacityBytes-usedBytes)
}

// requireSpace refuses to begin a save whose writes would certainly fail.
func (v *Volume) requireSpace() error {
	if v.config.IsStoreReachable() {
		return nil // The journal is draining.
	}
	return translateError(v.config.Cache.CheckSpace())
}

// Statistics holds counts since the start, except for OpenNodeCount.
type Statistics struct {
	OpenNodeCount            int64
	SaveCount                int64
	StaleOperationCount      int64 // Saves and deletes that kept the replaced content as a conflict copy.
	PossiblyOverwrittenCount int64
	RefusedSaveCount         int64
	CutOffSaveCount          int64
	OldVersionOpenCount      int64 // Opens that got the last served version because the head was not cached.
}

type counters struct {
	openNodes, saves, staleOperations, possiblyOverwritten, refusedSaves, cutOffSaves, oldVersionOpens atomic.Int64
}

// Statistics returns the current counts.
func (v *Volume) Statistics() Statistics {
	c := &v.counters
	return Statistics{
		OpenNodeCount: c.openNodes.Load(), SaveCount: c.saves.Load(), StaleOperationCount: c.staleOperations.Load(),
		PossiblyOverwrittenCount: c.possiblyOverwritten.Load(), RefusedSaveCount: c.refusedSaves.Load(),
		CutOffSaveCount: c.cutOffSaves.Load(), OldVersionOpenCount: c.oldVersionOpens.Load(),
	}
}

func (v *Volume) now() time.Time { return v.config.Runtime.Now() }

// read calls visit under the shared lock. The callback must not block. It must call
// View.LockDirectory before it creates a file handle or gives one its data.
func (v *Volume) read(visit func(*replica.View) error) error {
	return translateError(v.config.Replica.Read(visit))
}

// readIn is read as by replica.Replica.ReadIn.
func (v *Volume) readIn(likelyDirectoryID uint64, visit func(*replica.View) error) error {
	return translateError(v.config.Replica.ReadIn(likelyDirectoryID, visit))
}

// readNode is readIn with the directory of file locked.
func (v *Volume) readNode(file *node, visit func(*replica.View) error) error {
	return v.readIn(file.directoryID.Load(), func(view *replica.View) error {
		if err := view.LockDirectory(file.directoryID.Load()); err != nil {
			return err
		}
		return visit(view)
	})
}

// transaction adds effects in memory and events to a replica transaction. Both happen only if it
// commits, before any other task can see its changes.
type transaction struct {
	localstate.Transaction
	volume    *Volume
	staleness staleness.Transaction
	// savedKeys are the names to pass to MarkSaved after the commit.
	savedKeys   []namespace.Key
	events      []queuedEvent
	timeChanges map[uint64]namespace.DirectoryTimes
	// ownedContents are released when the transaction has ended.
	ownedContents []*record.Content
	// isRecovery is set if the transaction repeats a save of an earlier process.
	isRecovery bool
}

func (t *transaction) onCommit(effect func()) { t.OnCommit(effect) }

// update calls change while no other transaction runs, and commits. The callback must not block.
func (v *Volume) update(change func(*transaction) error) error {
	return v.updateIn(replica.AllDirectories, change)
}

// updateIn is update for a change to the files of one directory. See replica.Transaction.RequireScope.
func (v *Volume) updateIn(scope uint64, change func(*transaction) error) error {
	var t *transaction
	var ownedContents []*record.Content
	err := v.config.Replica.Update(scope, func(inner *replica.Transaction) error {
		t = &transaction{Transaction: localstate.Transaction{Transaction: inner, Store: v.localState}, volume: v}
		t.staleness = staleness.Transaction{Transaction: t.Transaction, Tracker: v.staleness, Executor: decisionExecutor{t}}
		err := change(t)
		ownedContents = append(ownedContents, t.ownedContents...)
		if err == nil {
			err = t.writeDirectoryTimes()
		}
		if len(t.events) > 0 {
			t.onCommit(func() { v.events.add(t.events) })
		}
		return err
	})
	for _, content := range ownedContents {
		v.config.Cache.Release(content)
	}
	if err == nil {
		for _, key := range t.savedKeys {
			v.config.MarkSaved(key.ObjectKey())
		}
	}
	v.events.deliver(v.config.Audit)
	return translateError(err)
}

// updateNode is updateIn the directory of file.
func (v *Volume) updateNode(file *node, change func(*transaction) error) error {
	return v.updateIn(file.directoryID.Load(), file.requireScope(change))
}

// requireScope keeps change from running in the scope of a directory that the file has just left.
func (n *node) requireScope(change func(*transaction) error) func(*transaction) error {
	return func(t *transaction) error {
		if err := t.RequireScope(n.directoryID.Load()); err != nil {
			return err
		}
		return change(t)
	}
}

// updateDurably is update followed by a sync.
func (v *Volume) updateDurably(ctx context.Context, change func(*transaction) error) error {
	if err := v.update(change); err != nil {
		return err
	}
	return v.sync(ctx)
}

func (v *Volume) sync(ctx context.Context) error { return translateError(v.config.Replica.Sync(ctx)) }

// translateError adds this package's sentinel to an error of a lower layer.
func translateError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrDiskFull), errors.Is(err, ErrUnavailable), errors.Is(err, ErrInvalidName), errors.Is(err, ErrTooLarge):
		return err
	case errors.Is(err, cache.ErrTooLarge):
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	case errors.Is(err, cache.ErrJournalFull), errors.Is(err, journal.ErrFull):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	case errors.Is(err, cache.ErrUnavailable):
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	case errors.Is(err, namespace.ErrInvalidName):
		return fmt.Errorf("%w: %w", ErrInvalidName, err)
	}
	return err
}
