package feed

import (
	"context"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// appendBurst is how many appends may exceed Tuning.AppendsPerSecond.
	appendBurst = 32
	// fullCostSubmissions is the batch size from which an append counts fully against that rate.
	fullCostSubmissions = 3
	// pipelinedCostSubmissions keeps a slow store under 1.5 puts per save, for about 6 ms per append.
	pipelinedCostSubmissions = 4
	// tailCostSubmissions spaces the appends to a store with a latency tail so that the pipeline is seldom full.
	tailCostSubmissions = 2
	// contentionWindow is how long after a lost sequence a sequencer appends one batch at a time.
	contentionWindow = 2 * time.Second
)

// pipeline is the state of the task that appends a sequencer's queue. It starts an append while
// earlier ones are in flight, so that a submission does not wait for a slow store twice, and it
// completes them in order. After a loss it starts again from the front of the queue.
type pipeline struct {
	*appender
	flights []*appendFlight
	// startedCount is the number of queued submissions in flights.
	startedCount int
	// debt is a leaky bucket as of debtTime: each append adds to it, and time drains it.
	debt               time.Duration
	debtTime, lossTime time.Time
	lossCount          int // Consecutive.
}

// appendFlight is one attempt to append. winner and err are valid once isDone is set.
type appendFlight struct {
	base      Cursor
	own       *storedBatch
	startTime time.Time
	cancel    context.CancelFunc
	isDone    atomic.Bool
	winner    *storedBatch
	err       error
}

// appendQueued appends the queue until ctx ends.
func (a *appender) appendQueued(ctx context.Context) error {
	p := &pipeline{appender: a}
	err := a.located.Wait(ctx)
	for err == nil {
		changed := a.queueChanged.Next()
		switch delay := p.getPacingDelay(); {
		case len(p.flights) > 0 && p.flights[0].isDone.Load():
			err = p.completeFirst(ctx)
		case !p.canStart():
			err = changed.Wait(ctx)
		case delay > 0:
			platform.WaitTimeout(ctx, a.runtime, changed, delay)
			err = ctx.Err()
		default:
			p.startAppend(ctx)
		}
	}
	return err
}

func (p *pipeline) getInterval() time.Duration {
	return time.Second / time.Duration(p.tuning.AppendsPerSecond)
}

func (p *pipeline) getPacingDelay() time.Duration {
	now := p.runtime.Now()
	p.debt, p.debtTime = max(p.debt-now.Sub(p.debtTime).Abs(), 0), now
	delay := p.debt - appendBurst*p.getInterval()
	if count := len(p.flights); count > 0 && p.getLatency() > maxAppendsInFlight*p.getInterval() {
		// Appends that start together would fill the pipeline, and the next would wait for a whole request.
		delay = max(delay, p.getLatency()/maxAppendsInFlight-now.Sub(p.flights[count-1].startTime).Abs())
	}
	return delay
}

// hasSlowTail reports whether waiting for the append in flight would often take long.
func (p *pipeline) hasSlowTail() bool {
	return p.latency.hasTail() && p.getLatency() > p.getInterval()/2
}

func (p *pipeline) canStart() bool {
	limit := maxAppendsInFlight
	// With a fast store, waiting for the append in flight takes no longer than pacing, and saves puts.
	isStoreFast := p.getLatency() < 3*p.getInterval()/2 && !p.hasSlowTail()
	if p.tuning.DisablePipelining || isStoreFast || isWithin(p.runtime, p.lossTime, contentionWindow) {
		limit = 1
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.flights) < limit && len(p.queue) > p.startedCount
}

func (p *pipeline) startAppend(ctx context.Context) {
	flight := &appendFlight{startTime: p.runtime.Now()}
	batch, sizeBytes := &record.Batch{SequencerId: p.id}, 0
	p.mu.Lock()
	for _, queued := range p.queue[p.startedCount:] {
		if sizeBytes += queued.sizeBytes; sizeBytes > p.tuning.MaxBatchBytes && len(batch.Submissions) > 0 {
			break
		}
		batch.Submissions = append(batch.Submissions, queued.submission)
	}
	flight.base = p.head.Cursor
	if p.blockedSince.IsZero() {
		p.blockedSince = flight.startTime
	}
	p.mu.Unlock()
	if count := len(p.flights); count > 0 {
		flight.base = p.flights[count-1].own.getCursor()
		batch.AnchorDistance, batch.AnchorHash = uint32(count+1), p.flights[0].base.Hash
	}
	flight.own = p.encodeBatch(flight.base, batch)
	p.flights, p.startedCount = append(p.flights, flight), p.startedCount+len(batch.Submissions)
	// Under light load, waiting would gather little, so it would cost latency and save few puts.
	cost := min(len(batch.Submissions), fullCostSubmissions)
	if len(p.flights) > 1 { // A pipelined batch is small because it did not wait, not because the load is light.
		cost = pipelinedCostSubmissions
	}
	if p.hasSlowTail() {
		cost = tailCostSubmissions
	}
	p.debt += p.getInterval() / fullCostSubmissions * time.Duration(cost)
	ctx, flight.cancel = p.runtime.WithCancel(ctx)
	p.runtime.Go(func() {
		flight.winner, flight.err = p.putBatch(ctx, flight.own)
		flight.isDone.Store(true)
		p.queueChanged.Broadcast()
	})
}

func (p *pipeline) completeFirst(ctx context.Context) error {
	flight := p.flights[0]
	p.flights[0], p.flights = nil, p.flights[1:]
	flight.cancel()
	err := flight.err
	if err == nil {
		err = p.advance(flight.winner)
	}
	if err != nil || flight.winner != flight.own {
		return p.restart(ctx, err)
	}
	p.appendCount.Add(1)
	traceOutcomes(p.logger, StageOutcomeDurable, flight.own.Batch)
	var blockedSince time.Time
	if len(p.flights) > 0 {
		blockedSince = p.flights[0].startTime
	}
	p.startedCount, p.lossCount = p.startedCount-len(flight.own.Submissions), 0
	p.completeQueued(len(flight.own.Submissions), blockedSince)
	p.startSegmentWrite(ctx, flight.own.Sequence, p.getRecent)
	return nil
}

// restart abandons the appends after a lost one. They may still take their sequences, but nothing
// relies on that: their submissions are appended again.
func (p *pipeline) restart(ctx context.Context, err error) error {
	for _, flight := range p.flights {
		flight.cancel()
	}
	p.lostCount.Add(1)
	p.flights, p.startedCount, p.lossTime, p.lossCount = nil, 0, p.runtime.Now(), p.lossCount+1
	p.dropIfAbandoned()
	if isBehindEnd(err) || err == nil && p.lossCount > 1 {
		return p.catchUp(ctx)
	}
	if p.guard.isCauseOf(ctx, err) {
		return nil
	}
	return err
}
