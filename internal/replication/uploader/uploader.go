// Package uploader moves a site's pending changes to the store: it reduces each name's changes to
// their net effect, resolves conflicts with other sites, and commits entries and feed records.
//
// Each name is handled by at most one task at a time. A task alternates between planning, which
// runs under the replica's lock and does no network I/O, and one step of network I/O.
package uploader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Config holds the dependencies of an Uploader.
type Config struct {
	Runtime platform.Runtime
	Replica *replica.Replica
	Cache   *cache.Cache
	Feed    *feed.Client
	Store   objectstore.Store
	Logger  *slog.Logger
	// HasExpired reports whether stored content that could not be read is beyond repair.
	HasExpired func(context.Context, *record.Content) (bool, error)
	// KeepDamagedEdit durably keeps the readable bytes of a pending save that cannot be stored.
	KeepDamagedEdit func(ctx context.Context, directoryID uint64, edit *record.Version) error
	// IsUndoPending, if set, reports whether the undo of a tombstone only waits for disk space.
	IsUndoPending func(tombstone *record.Version) bool
	// GetInheritedChangeID, if set, returns the last change that a pair's former primary may store too, or 0.
	GetInheritedChangeID func() uint64
	// IsNameHeld, if set, reports whether the pending changes of key must not be stored yet. It must not block.
	IsNameHeld func(view *replica.View, key namespace.Key) bool
	// MinCopiedBytes is the size from which having the sequencer copy stored content beats uploading
	// it again. Default 4 KiB.
	MinCopiedBytes int64
	// BacklogBytes, if set, replaces the bound on the files that upload at once.
	BacklogBytes int64
}

// Statistics counts the uploader's work since the start of the process.
type Statistics struct {
	PutCount int64
	// ConflictCount is the number of conflict copies that conflicts at upload have caused.
	ConflictCount int64
	ErrorCount    int64
	// SearchedChangeCount is the number of visits to pending changes in searches for cycles, which block clients.
	SearchedChangeCount int64
	Throttle            ThrottleStatistics
}

// Uploader stores the pending changes of one replica.
type Uploader struct {
	config    Config
	scheduler *scheduler
	flights   *flights
	isRunning atomic.Bool
	// payloads recycles the *[]byte of entryBuilder.
	// It is a pointer because the runtime keeps a used pool, and any struct around it, alive for two collections.
	payloads *sync.Pool
	// started is set with isRunning.
	started      platform.Event
	decidedRaces decidedRaces
	throttle     throttle

	putCount, conflictCount, errorCount, searchedChangeCount atomic.Int64
	// confirmedPollCount is the value that outagePollCount had when the end of the feed was last reached.
	outagePollCount, confirmedPollCount atomic.Int64
	// lastWarningTime is when logRetry last warned, in Unix nanoseconds.
	lastWarningTime atomic.Int64
}

// step is the network I/O that a plan asks for. Its context also ends when the name's stored head
// changes, which makes the plan obsolete.
type step func(ctx context.Context) error

// replan is the step of a plan that only changed pending state.
func replan(context.Context) error { return nil }

const retryWarningInterval = 30 * time.Second

// New returns an Uploader that is not running.
func New(config Config) *Uploader {
	config.MinCopiedBytes = cmp.Or(config.MinCopiedBytes, 4<<10)
	u := &Uploader{config: config, payloads: new(sync.Pool), flights: newFlights(config.Runtime)}
	u.payloads.New = func() any { return new([]byte) }
	u.scheduler, u.started = newScheduler(config.Runtime, u.planTask), config.Runtime.NewEvent()
	u.scheduler.queue.CapacityBytes = config.BacklogBytes
	return u
}

// Run uploads until ctx ends. It starts once the index is current, because plans compare with it.
func (u *Uploader) Run(ctx context.Context) error {
	if err := u.config.Feed.WaitCaughtUp(ctx); err != nil {
		return err
	}
	u.scheduler.run(ctx, func() {
		u.config.Replica.SetObserver(observer{u.scheduler, u.config.Logger})
		// A head may have arrived before there was an observer. The plan of its name meets the same error.
		racing, _ := u.config.Replica.FilterRacing(u.config.Replica.ListPendingKeys())
		u.scheduler.prioritize(racing)
		u.scheduler.group.Go(func() error { return u.watchOutages(ctx) })
		u.scheduler.group.Go(func() error { return u.resolveCollisions(ctx) })
		u.isRunning.Store(true)
		u.started.Set()
	})
	return nil
}

// Prioritize moves the pending changes of keys ahead of the backlog. It does nothing before Run has started them.
func (u *Uploader) Prioritize(keys []namespace.Key) {
	if u.isRunning.Load() {
		u.scheduler.prioritize(keys)
	}
}

// observer traces the start of each save.
type observer struct {
	*scheduler
	logger *slog.Logger
}

// OnChangeAdded implements replica.Observer.
func (o observer) OnChangeAdded(change *record.Change) {
	if file := change.GetFile(); file != nil && file.Attempt == nil && o.logger.Enabled(context.Background(), slog.LevelDebug) {
		feed.Trace(o.logger, feed.StageAcknowledged, file.Version.SaveId, "name", file.Version.Name)
	}
	o.scheduler.OnChangeAdded(change)
}

// Statistics returns the current counts.
func (u *Uploader) Statistics() Statistics {
	return Statistics{
		PutCount: u.putCount.Load(), ConflictCount: u.conflictCount.Load(), ErrorCount: u.errorCount.Load(),
		SearchedChangeCount: u.searchedChangeCount.Load(), Throttle: u.throttle.getStatistics(u.config.Runtime.Now()),
	}
}

// plannedStep is the result of a plan, and the context that it is valid in.
type plannedStep struct {
	ctx    context.Context
	cancel context.CancelFunc
	run    step
	err    error
}

// planTask is the scheduler's taskPlanner.
func (u *Uploader) planTask(ctx context.Context, task *task) (run func()) {
	if !task.isBacklog() {
		ctx = cache.WithPackObserver(ctx, func(ctx context.Context, chunks []*record.Chunk, endOffset int64, isStored bool) {
			u.config.Feed.AnnouncePack(ctx, task.key.ObjectKey(), chunks, endOffset, isStored)
		})
	}
	u.config.Replica.PreloadName(task.key)
	upload := &upload{Uploader: u, task: task, runContext: task.turn.NewContext(ctx)}
	first := upload.planStep()
	u.recordPlanDelay(task.startTime)
	if first == nil {
		return nil
	}
	return func() { upload.runSteps(first) }
}

// planStep returns nil if the task's target has nothing to do now.
func (u *upload) planStep() *plannedStep {
	if u.runContext.Err() != nil {
		return nil
	}
	next := &plannedStep{}
	next.ctx, next.cancel = u.scheduler.newStepContext(u.runContext, u.task)
	next.err = u.reconcile(func(reconciliation *replica.Reconciliation) (err error) {
		next.run, err = u.plan(reconciliation)
		return err
	})
	if next.err == nil && next.run == nil {
		next.cancel()
		return nil
	}
	return next
}

// reconcile runs a transaction on the task's target. That of a feed record has no directory.
func (u *upload) reconcile(change func(*replica.Reconciliation) error) error {
	return u.config.Replica.ReconcileIn(cmp.Or(u.task.key.DirectoryID, replica.AllDirectories), change)
}

// runSteps executes next and the steps of the following plans.
func (u *upload) runSteps(next *plannedStep) {
	backoff := platform.Backoff{Minimum: 20 * time.Millisecond, Maximum: 2 * time.Second}
	for ; next != nil; next = u.planStep() {
		u.failedSaveID = 0
		err := next.err
		if err == nil {
			err = u.config.Replica.WaitForEarlyOutcomes(next.ctx, u.task.key)
		}
		if err == nil {
			err = next.run(next.ctx)
		}
		wasCanceled := next.ctx.Err() != nil
		next.cancel()
		switch {
		case err == nil || wasCanceled:
			backoff.Reset()
		case errors.Is(err, feed.ErrSourceMissing):
			u.hasCopyFailed = true
		case u.isPermanent(err):
			u.handlePermanentError(err)
			return
		default:
			u.logRetry(err)
			_ = backoff.Sleep(u.runContext, u.config.Runtime)
		}
	}
}

// logRetry logs a failure that may be temporary. An outage fails every task, so at most one failure per
// retryWarningInterval is a warning.
func (u *upload) logRetry(err error) {
	level := slog.LevelDebug
	now, lastTime := u.config.Runtime.Now().UnixNano(), u.lastWarningTime.Load()
	if time.Duration(now-lastTime).Abs() >= retryWarningInterval && u.lastWarningTime.CompareAndSwap(lastTime, now) {
		level = slog.LevelWarn
	}
	u.config.Logger.Log(u.runContext, level, "upload failed and will be retried", "name", u.task.key.Name, "error_count", u.errorCount.Add(1), "error", err)
}
