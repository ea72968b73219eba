package uploader

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/platform"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A stream is one client's pending changes in one directory. While it has a task, that stores them in batches, one at a time,
// and the tasks of their names only transfer large content and resolve races. See journal/batch-commit.md.

const (
	maxBatchNames = 2048
	// maxBatchBytes keeps a batch within one message to a sequencer.
	maxBatchBytes = 6 << 20
	// The task of a stream whose first change has to wait looks again after a backoff within these bounds.
	minStreamPollInterval, maxStreamPollInterval = 5 * time.Millisecond, 100 * time.Millisecond
	// streamStallTimeout is how long a stream's first change may be blocked, with no put in flight, before the tasks
	// of the first minYieldedCount names take over. It may be waiting for one of those.
	streamStallTimeout = time.Second
	minYieldedCount    = 64
)

// batcher holds the streams and batches of one uploader that have a task.
type batcher struct {
	*Uploader
	batchCount atomic.Int64

	mu      sync.Mutex
	streams map[savestep.Scope]*stream
	// claimedScopes holds the streams that a batch is being cut from or stored for.
	claimedScopes map[savestep.Scope]bool
	// waiters holds, for each batch that has a task, the names whose plans have met it.
	waiters map[uint64]map[namespace.Key]bool
	// yieldedIDs holds, by name, the last change that is left to the name's own task.
	yieldedIDs map[namespace.Key]uint64
}

type stream struct {
	scope savestep.Scope
	// hasNewName is set, under batcher.mu, if a name has been left to the task since its last cut began.
	hasNewName bool
	limits     putbatch.Limits
	// hasCopyFailed is upload.hasCopyFailed for all names.
	hasCopyFailed bool
	// connectedTime is when the task began, or its last outage ended.
	connectedTime   time.Time
	outagePollCount int64
	// blockedID has been the first change since blockedTime.
	blockedID    uint64
	blockedTime  time.Time
	yieldedCount int
}

func newBatcher(u *Uploader) *batcher {
	return &batcher{
		Uploader: u, streams: map[savestep.Scope]*stream{}, claimedScopes: map[savestep.Scope]bool{},
		waiters: map[uint64]map[namespace.Key]bool{}, yieldedIDs: map[namespace.Key]uint64{},
	}
}

func getScope(change *record.Change) savestep.Scope {
	return savestep.Scope{ClientID: change.GetFile().ClientId, DirectoryID: change.GetFile().DirectoryId}
}

// isLeftToBatches reports whether the task of a stream stores queue, and starts that if it is due.
func (u *upload) isLeftToBatches(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) bool {
	index := slices.IndexFunc(queue, func(change *record.Change) bool { return !change.GetFile().IsMetadataOnly })
	if index < 0 || !isOrdered(queue[index]) || r.FormatVersion() < namespace.FormatVersion6 {
		return false
	}
	b, scope := u.batcher, getScope(queue[index])
	b.mu.Lock()
	hasTask := b.streams[scope] != nil
	b.mu.Unlock()
	if !hasTask && !u.config.BatchesAllChanges && !nameSet(nil).isBulk(r, queue[index]) || !b.canJoinBatch(r.View, queue, entry) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.streams[scope] == nil {
		started := &stream{scope: scope, connectedTime: u.config.Runtime.Now(), limits: putbatch.Limits{NameCount: cmp.Or(u.config.MaxBatchNames, maxBatchNames), SizeBytes: maxBatchBytes}}
		b.streams[scope] = started
		u.scheduler.startTask(func(ctx context.Context) { b.runStream(ctx, started) })
	}
	b.streams[scope].hasNewName = true
	return true
}

// isOrdered reports whether change belongs to a stream.
func isOrdered(change *record.Change) bool { return change.GetFile().GetClientId() != 0 }

// newBatchPrefetchStep returns the step that transfers the first large content of queue which no batch can take yet, or nil.
func (u *upload) newBatchPrefetchStep(queue []*record.Change, entry *record.Entry) step {
	index := slices.IndexFunc(queue, func(change *record.Change) bool { return !u.batcher.isContentReady(change) })
	if index < 0 {
		return nil
	}
	return func(ctx context.Context) error {
		return u.checkPrepared(ctx, getVersion(queue[index]), u.prefetchContent(ctx, queue[index], entry))
	}
}

// runStream stores the changes of s until none is left.
func (b *batcher) runStream(ctx context.Context, s *stream) {
	backoff := platform.Backoff{Minimum: minStreamPollInterval, Maximum: maxStreamPollInterval}
	for ctx.Err() == nil {
		b.mu.Lock()
		s.hasNewName = false
		b.mu.Unlock()
		hasAdvanced, isEmpty, err := b.storeNextBatch(ctx, s)
		if err != nil && ctx.Err() == nil {
			b.config.Logger.Debug("a batch has failed, and its changes will be cut again", "error_count", b.errorCount.Add(1), "error", err)
		}
		if isEmpty && b.endStream(s) {
			return
		}
		if hasAdvanced {
			backoff.Reset()
		} else {
			_ = backoff.Sleep(ctx, b.config.Runtime)
		}
	}
}

func (b *batcher) endStream(s *stream) (hasEnded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.hasNewName {
		return false
	}
	if delete(b.streams, s.scope); len(b.streams) == 0 {
		clear(b.yieldedIDs)
	}
	return true
}

func (b *batcher) storeNextBatch(ctx context.Context, s *stream) (hasAdvanced, isEmpty bool, err error) {
	if count := b.outagePollCount.Load(); count != s.outagePollCount {
		s.outagePollCount, s.connectedTime, s.blockedID = count, b.config.Runtime.Now(), 0
	}
	if !b.config.Feed.IsCurrent() { // A batch that is cut now would meet the other sites' changes only as lost puts.
		return false, false, platform.Sleep(ctx, b.config.Runtime, maxStreamPollInterval)
	}
	if b.isClaimed(s.scope) {
		return false, false, nil
	}
	window, err := b.gatherChanges(s.scope)
	if err != nil || len(window.changes) == 0 {
		return false, err == nil, err
	}
	if !b.claimScopes(window.scopes) {
		return false, false, nil
	}
	defer b.releaseScopes(window.scopes)
	if err := b.describeSteps(s, window); err != nil {
		return false, false, err
	}
	cut := putbatch.Cut(window.steps, window.isTruncated, s.limits)
	if len(cut) == 0 {
		b.yieldIfStalled(s, window)
		return false, false, nil
	}
	hasAdvanced, err = b.storeCut(ctx, s, window, cut)
	if !hasAdvanced && (err == nil || errors.Is(err, errStaleCut)) {
		window.willAdvance = window.willAdvance || err != nil
		b.yieldIfStalled(s, window)
	} else {
		s.blockedID = 0
	}
	return hasAdvanced, false, err
}

func (b *batcher) isClaimed(scope savestep.Scope) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.claimedScopes[scope]
}

func (b *batcher) claimScopes(scopes []savestep.Scope) (isClaimed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if slices.ContainsFunc(scopes, func(scope savestep.Scope) bool { return b.claimedScopes[scope] }) {
		return false
	}
	for _, scope := range scopes {
		b.claimedScopes[scope] = true
	}
	return true
}

func (b *batcher) releaseScopes(scopes []savestep.Scope) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, scope := range scopes {
		delete(b.claimedScopes, scope)
	}
}

// yieldIfStalled leaves the first changes of window to the tasks of their names if the first has been blocked for too long.
func (b *batcher) yieldIfStalled(s *stream, window *changeWindow) {
	now, timeout := b.config.Runtime.Now(), streamStallTimeout
	if first := window.changes[0]; first.Id != s.blockedID {
		s.blockedID, s.blockedTime, s.yieldedCount = first.Id, now, 0
	}
	if window.willAdvance {
		timeout = savestep.SlowStepTimeout + streamStallTimeout
	}
	if now.Sub(s.blockedTime).Abs() >= timeout {
		s.blockedTime, s.yieldedCount = now, min(max(2*s.yieldedCount, minYieldedCount), len(window.changes))
		blocked := window.steps[max(0, slices.IndexFunc(window.steps, func(step putbatch.Step) bool { return step.IsBlocked }))]
		b.config.Logger.Debug("a client's changes cannot form a batch", "name", blocked.Key.Name, "is_blocked", blocked.IsBlocked, "timeout", timeout)
		b.yieldChanges(window.changes[:s.yieldedCount]...)
	}
}

// yieldChanges leaves changes, and the earlier ones of their names, to the tasks of those names.
func (b *batcher) yieldChanges(changes ...*record.Change) {
	b.mu.Lock()
	for _, change := range changes {
		key := replica.GetKey(change.GetFile())
		b.yieldedIDs[key] = max(b.yieldedIDs[key], change.Id)
	}
	b.mu.Unlock()
	for _, change := range changes {
		b.scheduler.wakeNow(newJob(change))
	}
}

func (b *batcher) isYielded(queue []*record.Change) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return queue[0].Id <= b.yieldedIDs[replica.GetKey(queue[0].GetFile())]
}

// findBatchID returns the batch whose put for queue may still succeed or apply, or 0.
func findBatchID(queue []*record.Change) uint64 {
	if attempted := listAttempted(queue); attempted != nil && !attempted[len(attempted)-1].GetFile().HasLostBatchPut {
		return attempted[len(attempted)-1].GetFile().BatchId
	}
	return 0
}

func isInBatch(queue []*record.Change) bool { return findBatchID(queue) != 0 }

// awaitBatch reports whether queue is in a batch, whose task then wakes the name at its end. It starts that task for a
// batch of an earlier process.
func (u *upload) awaitBatch(queue []*record.Change) bool {
	b, id := u.batcher, findBatchID(queue)
	if id == 0 {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiters[id] == nil {
		b.waiters[id] = map[namespace.Key]bool{}
		u.scheduler.startTask(func(ctx context.Context) { b.followBatch(ctx, &batchState{id: id}, false) })
	}
	b.waiters[id][u.task.key] = true
	return true
}

// takeWaiters returns the names that wait for the batch id. If there are none, it ends the batch's task.
func (b *batcher) takeWaiters(id uint64) []namespace.Key {
	b.mu.Lock()
	defer b.mu.Unlock()
	keys := slices.SortedFunc(maps.Keys(b.waiters[id]), namespace.CompareKeys)
	if clear(b.waiters[id]); len(keys) == 0 {
		delete(b.waiters, id)
	}
	return keys
}
