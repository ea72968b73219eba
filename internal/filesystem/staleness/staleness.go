// Package staleness detects saves and deletes by devices that may have an outdated version of a file. The uploader's
// conditional put cannot see those, because the gateway shows the current version. The package has three parts:
//
//   - Load records say which version each device has loaded or saved. A Reader makes them from reads, and
//     Transaction.RecordSave from saves.
//   - The Judge methods of Transaction gather the evidence from those records, from lock files and from content. Each resulting
//     conflict.Decision goes to an Executor, which makes the conflict copy or the notice.
//   - A recheck repeats a verdict after the acknowledgement, with evidence that the save did not wait for.
//
// The package knows open files only through the interfaces in this file. docs/consistency.md has the rules that users see.
package staleness

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// Errors after which a recheck is tried again. The errors of a Host wrap them.
var (
	ErrDiskFull    = errors.New("journal full")
	ErrUnavailable = errors.New("content is not cached and the store is unreachable")
)

// Host is the file system whose saves a Tracker judges. The callbacks must not block.
type Host interface {
	// Read and ReadIn are those of replica.Replica.
	Read(visit func(*replica.View) error) error
	ReadIn(likelyDirectoryID uint64, visit func(*replica.View) error) error
	// UpdateIn commits change in scope, which is a directory ID or replica.AllDirectories.
	UpdateIn(scope uint64, change func(*Transaction) error) error
	// UpdateRecordsIn is UpdateIn that also commits on a full disk, and only logs an error.
	UpdateRecordsIn(scope uint64, change func(*Transaction) error)
	// Sync makes the committed changes durable, and SyncRecords also ignores a full disk.
	Sync(ctx context.Context) error
	SyncRecords(ctx context.Context) error
	// FetchWithin caches content.
	FetchWithin(ctx context.Context, content *record.Content, timeout time.Duration) error
	// FindTemporaryFile returns the temporary file of the latest save that client has in progress in a directory.
	FindTemporaryFile(client localstate.Client, directoryID uint64) (key namespace.Key, exists bool)
}

// OpenFiles answers questions about the files that are open at a name.
type OpenFiles interface {
	// IsOpenInCreator reports whether the handle by which client has created the file at key is still open.
	IsOpenInCreator(key namespace.Key, client localstate.Client) bool
	// ListReads returns what each handle of the device that has not written has read of the version with saveID at key.
	ListReads(key namespace.Key, client localstate.Client, saveID uint64) []Reads
	// HasContestedOpen reports whether client may have opened replaced at key in place of the file that had its path before.
	HasContestedOpen(client localstate.Client, key namespace.Key, replaced *record.Version) bool
}

// Reads is what one handle has read of a version.
type Reads struct {
	// ReaderID tells the handle's reads of the version from those of another, also after a restart.
	ReaderID uint64
	Ranges   byterange.Set
}

// Executor changes the namespace within one transaction.
type Executor interface {
	// ApplyDecision makes the conflict copy or the notice that decision asks for. It logs a copy with logAttributes.
	ApplyDecision(decision conflict.Decision, replaced Replacement, logAttributes ...any) error
	// AddCutOffSave keeps draft for an administrator, and reports it with detail.
	AddCutOffSave(draft *record.Draft, user, detail string)
	// SaveUnlessOpen saves document over shown at key for client, and returns the new version, or nil if the file is open.
	SaveUnlessOpen(client localstate.Client, key namespace.Key, document, shown *record.Version) (*record.Version, error)
	// FindLiveSuccessor returns the directory that has replaced the one with directoryID if that was removed, or else directoryID.
	FindLiveSuccessor(directoryID uint64) (uint64, error)
	// RetainEarlierVersion returns version with name, and with content that is valid until the transaction ends. It returns nil if
	// that content has left the journal and the cache.
	RetainEarlierVersion(version *record.Version, name string) *record.Version
}

// History reads earlier versions from the store.
type History interface {
	// ListSavesSince returns the stored saves of key, newest first, back to the one that was current at since.
	ListSavesSince(ctx context.Context, key namespace.Key, since time.Time) ([]*record.Version, error)
}

// Config holds the dependencies of a Tracker. Its functions must not block.
type Config struct {
	Runtime   platform.Runtime
	Logger    *slog.Logger
	Replica   *replica.Replica
	Cache     *cache.Cache
	State     *localstate.Store
	Contents  *comparison.Comparer
	Loads     *loads.Exchange
	History   History
	OpenFiles OpenFiles

	IsStoreReachable func() bool
	// Continuity, if not nil, tells whether the disk may be a copy or an image.
	Continuity *continuity.Tracker
	// CopiesAmbiguousSaves, if not nil, reports whether an ambiguous save of the file at path gets a conflict copy.
	CopiesAmbiguousSaves func(path string) bool
	// MayLackPeerState is nil unless the gateway is a member of a pair. It reports whether the other member may have load records
	// that have not been merged.
	MayLackPeerState func() bool
	// GetSplitTime, if not nil, is that of localstate.NewStore. GetSplitPosition returns the feed position then, or 0 if unknown.
	GetSplitTime     func() int64
	GetSplitPosition func() uint64
}

// Tracker holds the evidence of one gateway that is only in memory. It is safe for concurrent use.
type Tracker struct {
	config Config
	host   Host

	notifications notificationTimes
	removals      removalTable
	epochs        epochTable
	rechecks      recheckQueues
	// serverCopies holds the recent server-side copies of versions that their clients have not loaded.
	serverCopies kv.Cache[copyKey, *serverCopy]
	// ruleCounts is indexed by conflict.Rule.Index.
	ruleCounts []atomic.Int64
}

// Transaction is a Tracker within a transaction of its Host.
type Transaction struct {
	localstate.Transaction
	Tracker  *Tracker
	Executor Executor
	// Comparisons is zero unless the transaction runs in comparison.Comparer.Repeat. The Judge methods can then fail with a
	// comparison.Request.
	Comparisons comparison.Results
}

// New returns a Tracker. The caller then calls Recover, and runs the tasks of GetTasks.
func New(config Config, host Host) *Tracker {
	newQueue := func(delay time.Duration) *platform.TimerQueue[uint64] {
		return platform.NewTimerQueue[uint64](config.Runtime, delay)
	}
	return &Tracker{
		config: config, host: host, ruleCounts: make([]atomic.Int64, len(conflict.ListRules())),
		removals: removalTable{expiries: platform.NewTimerQueue[*removal](config.Runtime, savestep.GapTimeout)},
		epochs:   epochTable{byMachine: map[machineKey]connectionEpoch{}},
		rechecks: recheckQueues{fetching: newQueue(recheckDelay), comparing: newQueue(recheckDelay), delayed: newQueue(maxRecordDelay)},
	}
}

// Recover continues from the local state of an earlier process. It must run before the replica follows the feed.
func (tracker *Tracker) Recover() error {
	for _, step := range []func() error{tracker.buildPathTable, tracker.loadRechecks, tracker.recordUncleanRestart} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// Tasks are the background tasks of a Tracker. Each runs until its context ends.
type Tasks struct {
	// Timers run the rechecks and expire removals.
	Timers                         []func(context.Context) error
	MarkRunning, ResendLoadRecords func(context.Context) error
}

// GetTasks returns the tasks that the Host must run.
func (tracker *Tracker) GetTasks() Tasks {
	return Tasks{MarkRunning: tracker.markRunning, ResendLoadRecords: tracker.resendLoadRecords, Timers: []func(context.Context) error{
		func(ctx context.Context) error { return tracker.removals.expiries.Run(ctx, tracker.expireRemoval) },
		func(ctx context.Context) error { return tracker.rechecks.fetching.Run(ctx, tracker.runRecheck) },
		func(ctx context.Context) error { return tracker.rechecks.comparing.Run(ctx, tracker.runRecheck) },
		func(ctx context.Context) error { return tracker.rechecks.delayed.Run(ctx, tracker.runRecheck) },
	}}
}

func (tracker *Tracker) now() time.Time { return tracker.config.Runtime.Now() }
