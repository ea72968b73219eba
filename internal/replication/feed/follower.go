package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// maxQueuedBatchBytes bounds the batches that wait to be applied, and those that arrived early.
	maxQueuedBatchBytes = 8 << 20

	activePollInterval = 150 * time.Millisecond
	// idlePollInterval keeps an idle site, with its floor reads and rollback checks, under one request per second.
	idlePollInterval = 1150 * time.Millisecond
	// pushedPollInterval is the check that a sequencer is not holding the follower back.
	pushedPollInterval = 2 * time.Second
	// activityWindow is how long the feed counts as active after a change.
	activityWindow = 5 * time.Second
	// currentWindow is how long a follower counts as current after it has seen the end of the feed.
	currentWindow = 10 * time.Second
)

// follower receives batches from sequencers and from the bucket, and applies them in order.
type follower struct {
	*bucket
	client      *Client
	startCursor Cursor
	// changed is broadcast when the queue or needsSnapshot changes.
	changed *platform.Signal
	// pollRequested is broadcast when the next poll may be due earlier.
	pollRequested *platform.Signal
	caughtUp      platform.Event

	mu sync.Mutex
	// received is the end of the verified chain: the applied batches, then queue.
	received   verifiedChain
	queue      []*record.Batch
	queueBytes int
	// early holds pushed batches beyond a gap.
	early      map[uint64]*storedBatch
	earlyBytes int
	// needsSnapshot stops the queue until a snapshot is loaded. Unless isTrimmed, the site is new
	// and may replay the feed instead.
	needsSnapshot, isTrimmed bool
	// snapshotPosition is that of the last snapshot that this process has loaded.
	snapshotPosition uint64
	// endPosition was the end of the feed at endTime, and becomes currentTime once it is applied.
	endPosition          uint64
	endTime, currentTime time.Time
	activity             activity
}

// activity describes the most recent batches. Those with only site status records are not changes.
type activity struct {
	last             *record.Batch
	changeTime       time.Time // When a change last arrived.
	polledChangeTime time.Time // When a change last arrived from the bucket before its push.
	// sequencerIDs holds the writers of the last batches, indexed by sequence modulo its length.
	sequencerIDs [32]uint64
}

func newFollower(client *Client) *follower {
	runtime, state := client.runtime, client.config.State
	cursor := Cursor{Position: state.Position(), Hash: state.BatchHash()}
	return &follower{
		bucket: client.bucket, client: client, caughtUp: runtime.NewEvent(),
		changed: platform.NewSignal(runtime), pollRequested: platform.NewSignal(runtime),
		startCursor: cursor, received: verifiedChain{Cursor: cursor}, needsSnapshot: cursor.Position == 0,
	}
}

// WaitCaughtUp returns once the client has applied everything that the feed held when Run started.
func (c *Client) WaitCaughtUp(ctx context.Context) error { return c.follower.caughtUp.Wait(ctx) }

// IsCurrent reports whether the client has applied everything that the feed held 10 seconds ago.
func (c *Client) IsCurrent() bool {
	c.follower.mu.Lock()
	defer c.follower.mu.Unlock()
	return isWithin(c.runtime, c.follower.currentTime, currentWindow) && c.GetRollback() == nil
}

func (f *follower) getReceived() Cursor {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.received.Cursor
}

func containsChange(batch *record.Batch) bool {
	return slices.ContainsFunc(batch.Submissions, func(submission *record.Submission) bool {
		return slices.ContainsFunc(submission.Records, func(change *record.Record) bool {
			return change.GetSiteStatus() == nil && change.GetPresence() == nil
		})
	})
}

// acceptPushed takes a batch from a sequencer without blocking. What it drops is read from the bucket.
func (f *follower) acceptPushed(batch *storedBatch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if batch.Sequence <= f.received.Position || f.early[batch.Sequence] != nil {
		return
	}
	if f.early == nil || f.earlyBytes >= maxQueuedBatchBytes {
		f.early, f.earlyBytes = map[uint64]*storedBatch{}, 0
	}
	f.early[batch.Sequence] = batch
	f.earlyBytes += len(batch.object)
	f.drainEarly()
	if len(f.early) > 0 {
		f.pollRequested.Broadcast()
	}
}

// acceptStored takes the next batch from the bucket, and reports whether it had not been received.
func (f *follower) acceptStored(ctx context.Context, batch *storedBatch) (isNew bool, err error) {
	if err := f.changed.WaitUntil(ctx, withLock(&f.mu, func() bool { return f.queueBytes < maxQueuedBatchBytes })); err != nil {
		return false, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if batch.Sequence <= f.received.Position || f.needsSnapshot {
		return false, nil
	}
	if err := f.received.check(batch); err != nil {
		return false, err
	}
	if f.enqueue(batch) {
		f.activity.polledChangeTime = f.runtime.Now()
	}
	f.drainEarly()
	return true, nil
}

// drainEarly queues the pushed batches that continue the chain. The caller holds mu.
func (f *follower) drainEarly() {
	for !f.needsSnapshot && f.queueBytes < maxQueuedBatchBytes {
		batch := f.early[f.received.Position+1]
		if batch == nil || f.received.check(batch) != nil {
			return // After a mismatch, the bucket decides.
		}
		f.enqueue(batch)
	}
}

// enqueue appends the successor of received. The caller holds mu.
func (f *follower) enqueue(batch *storedBatch) (isChange bool) {
	if early := f.early[batch.Sequence]; early != nil {
		f.earlyBytes -= len(early.object)
		delete(f.early, batch.Sequence)
	}
	f.received.extend(batch)
	f.queue, f.queueBytes = append(f.queue, batch.Batch), f.queueBytes+len(batch.object)
	f.activity.last = batch.Batch
	f.activity.sequencerIDs[batch.Sequence%uint64(len(f.activity.sequencerIDs))] = batch.SequencerId
	if isChange = containsChange(batch.Batch); isChange {
		f.activity.changeTime = f.runtime.Now()
	}
	f.changed.Broadcast()
	return isChange
}

// applyBatches is the only task that changes the state machine.
func (f *follower) applyBatches(ctx context.Context) error {
	for {
		if err := f.changed.WaitUntil(ctx, withLock(&f.mu, func() bool { return len(f.queue) > 0 || f.needsSnapshot })); err != nil {
			return err
		}
		f.mu.Lock()
		batches, lastHash := f.queue, f.received.Hash
		f.queue, f.queueBytes = nil, 0
		f.drainEarly()
		f.mu.Unlock()
		f.changed.Broadcast()
		if len(batches) == 0 {
			if err := f.loadSnapshot(ctx); err != nil {
				return err
			}
		} else {
			if err := f.client.observeRetirement(ctx, batches); err != nil {
				return err
			}
			traceOutcomes(f.logger, StageDelivered, batches...)
			if err := f.client.config.State.ApplyBatches(ctx, batches, lastHash); err != nil {
				return fmt.Errorf("apply feed batches %d to %d: %w", batches[0].Sequence, batches[len(batches)-1].Sequence, err)
			}
			traceOutcomes(f.logger, StageApplied, batches...)
			f.client.markRenewedIntents(batches)
			f.client.siteActivity.addBatches(batches, f.runtime.Now())
		}
		f.updateCurrent()
		f.client.publisher.dropApplied()
		f.client.progress.Broadcast()
	}
}

func (f *follower) loadSnapshot(ctx context.Context) error {
	state := f.client.config.State
	f.mu.Lock()
	isTrimmed := f.isTrimmed
	f.mu.Unlock()
	if isTrimmed {
		f.logger.Info("the feed has been trimmed past this site; loading a snapshot", "position", state.Position())
		// The snapshot may hide a retirement.
		if err := f.client.StartPackChecks(ctx, state.Position()); err != nil {
			return err
		}
	}
	if isTrimmed && state.Position() > 0 {
		// A process that was paused with its clocks stopped has trusted its floor lease for too long.
		if err := f.client.RequestRepublish(ctx); err != nil {
			return err
		}
	}
	backoff := platform.Backoff{Minimum: time.Second, Maximum: 10 * time.Second}
	start := state.Position()
	for {
		err := state.LoadSnapshot(ctx)
		if errors.Is(err, record.ErrNewerFormat) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if !isTrimmed || err == nil && state.Position() > start {
			break
		}
		f.logger.Warn("no snapshot after this site's position could be loaded; retrying", "position", start, "error", err)
		if err := backoff.Sleep(ctx, f.runtime); err != nil {
			return err
		}
	}
	cursor := Cursor{Position: state.Position(), Hash: state.BatchHash()}
	f.client.log.guard.skipTo(cursor.Position)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.snapshotPosition = cursor.Position
	f.received, f.needsSnapshot, f.early, f.earlyBytes = verifiedChain{Cursor: cursor}, false, nil, 0
	f.changed.Broadcast()
	return nil
}

// updateCurrent records that the follower is current if the last end that it saw has been applied.
func (f *follower) updateCurrent() {
	position := f.client.config.State.Position()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.endTime.IsZero() && position >= f.endPosition {
		f.currentTime, f.endTime = f.endTime, time.Time{}
		f.caughtUp.Set()
	}
}
