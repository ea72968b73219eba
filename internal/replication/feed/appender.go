package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// maxAppendQueueBytes is the backlog at which a sequencer stops reading from its gateways.
	maxAppendQueueBytes = 16 << 20
	// A sequencer keeps recent batches for pushes. A gateway that is further behind reads the bucket.
	maxRecentBytes = 16 << 20
	maxRecentCount = 1024
)

// appender is the part of a sequencer that group-commits submissions and tracks the end of the feed.
type appender struct {
	*Log
	id          uint64
	subscribers subscribers
	// queueChanged is broadcast when the queue changes or an append ends, and hinted when a gateway reports a position
	// beyond head.
	queueChanged, hinted   *platform.Signal
	located                platform.Event
	appendCount, lostCount atomic.Uint64

	mu         sync.Mutex
	queue      []queuedAppend
	queueBytes int
	isLocated  bool
	head       verifiedChain
	// recent holds the objects of consecutive batches that end at head.
	recent      [][]byte
	recentBytes int
	// collectionPosition is that of the last batch that holds a collection or was skipped.
	collectionPosition uint64
	hintedPosition     uint64
	// blockedSince is when the front of the queue was first attempted, or zero if it has not been.
	blockedSince         time.Time
	ownTime, foreignTime time.Time // When head last advanced by an own batch, and by another's.
}

// subscribers are the gateways that an appender's batches are pushed to. Its methods are called
// without appender.mu.
type subscribers interface {
	hasSubscriber() bool
	wakeSubscribers()
}

type queuedAppend struct {
	submission *record.Submission
	sizeBytes  int
	receipt    *receipt // May be nil.
}

var errDropped = errors.New("dropped from the queue, because the gateways use another sequencer")

// receipt says what became of queued submissions.
type receipt struct {
	done      platform.Event
	isDropped atomic.Bool
}

// wait returns nil once the submissions are durable, or errDropped.
func (r *receipt) wait(ctx context.Context) error {
	if err := r.done.Wait(ctx); err != nil || !r.isDropped.Load() {
		return err
	}
	return errDropped
}

func newAppender(log *Log, subscribers subscribers) *appender {
	runtime := log.runtime
	return &appender{
		Log: log, id: platform.NewID(runtime), subscribers: subscribers, located: runtime.NewEvent(),
		queueChanged: platform.NewSignal(runtime), hinted: platform.NewSignal(runtime),
	}
}

// isHealthy reports whether appends make progress. The caller holds mu.
func (a *appender) isHealthy() bool {
	timeout := a.getBlockedTimeout()
	// While the store answers and no other writer appends, this sequencer is only slow, and another would be too.
	if a.hasResponseWithin(timeout) && !isWithin(a.runtime, a.foreignTime, contentionWindow) {
		timeout = max(timeout, overdueAge)
	}
	return a.isLocated && a.guard.getFailure() == nil && (a.blockedSince.IsZero() || isWithin(a.runtime, a.blockedSince, timeout))
}

func (a *appender) getBlockedTimeout() time.Duration {
	return max(a.tuning.getFailoverTimeout(), 6*a.getLatency())
}

func (a *appender) waitForCapacity(ctx context.Context) error {
	return a.queueChanged.WaitUntil(ctx, withLock(&a.mu, func() bool { return a.queueBytes < maxAppendQueueBytes }))
}

// enqueue queues at least one submission. The queue keeps its order.
func (a *appender) enqueue(submissions ...*record.Submission) *receipt {
	result := &receipt{done: a.runtime.NewEvent()}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, submission := range submissions {
		sizeBytes := proto.Size(submission)
		a.queue, a.queueBytes = append(a.queue, queuedAppend{submission: submission, sizeBytes: sizeBytes}), a.queueBytes+sizeBytes
	}
	a.queue[len(a.queue)-1].receipt = result
	a.queueChanged.Broadcast()
	return result
}

// dropIfAbandoned empties a queue that the gateways have given up on, and have sent elsewhere. It
// would otherwise compete with the sequencer in use for as long as the load lasts. The caller has no
// append in flight.
func (a *appender) dropIfAbandoned() {
	hasSubscriber := a.subscribers.hasSubscriber()
	a.mu.Lock()
	// After two timeouts every gateway has seen this sequencer unhealthy or silent.
	if hasSubscriber || isWithin(a.runtime, a.blockedSince, 2*a.getBlockedTimeout()) {
		a.mu.Unlock()
		return
	}
	count := len(a.queue)
	for _, queued := range a.queue {
		if queued.receipt != nil {
			queued.receipt.isDropped.Store(true)
		}
	}
	a.mu.Unlock()
	a.completeQueued(count, time.Time{})
}

func (a *appender) completeQueued(count int, blockedSince time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, queued := range a.queue[:count] {
		a.queueBytes -= queued.sizeBytes
		if queued.receipt != nil {
			queued.receipt.done.Set()
		}
	}
	a.queue, a.blockedSince = slices.Delete(a.queue, 0, count), blockedSince
	a.queueChanged.Broadcast()
}

// advance makes batch the head unless it is already known.
func (a *appender) advance(batch *storedBatch) error {
	defer a.subscribers.wakeSubscribers()
	a.mu.Lock()
	defer a.mu.Unlock()
	if batch.Sequence <= a.head.Position {
		return nil
	}
	if err := a.head.check(batch); err != nil {
		return err
	}
	a.head.extend(batch)
	if containsCollection(batch.Batch) {
		a.collectionPosition = batch.Sequence
	}
	a.recent, a.recentBytes = append(a.recent, batch.object), a.recentBytes+len(batch.object)
	for len(a.recent) > maxRecentCount || a.recentBytes > maxRecentBytes {
		a.recentBytes -= len(a.recent[0])
		a.recent[0], a.recent = nil, a.recent[1:]
	}
	if batch.SequencerId == a.id {
		a.ownTime = a.runtime.Now()
	} else {
		a.foreignTime = a.runtime.Now()
	}
	return nil
}

// getRecent returns the object of the batch at sequence, or nil if it is not held.
func (a *appender) getRecent(sequence uint64) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if age := a.head.Position - sequence; sequence <= a.head.Position && age < uint64(len(a.recent)) {
		return a.recent[uint64(len(a.recent))-1-age]
	}
	return nil
}

// listRecentAfter returns up to about MaxBatchBytes of the batches after position, and the last
// sequence returned. If they are no longer held it returns only the head, which shows the gap.
func (a *appender) listRecentAfter(position uint64) (objects [][]byte, last uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if position >= a.head.Position || len(a.recent) == 0 {
		return nil, position
	}
	count := a.head.Position - position
	if count > uint64(len(a.recent)) {
		count = 1
	}
	sizeBytes := 0
	for _, object := range a.recent[uint64(len(a.recent))-count:] {
		if sizeBytes += len(object); sizeBytes > a.tuning.MaxBatchBytes && len(objects) > 0 {
			break
		}
		objects = append(objects, object)
	}
	return objects, a.head.Position - count + uint64(len(objects))
}
