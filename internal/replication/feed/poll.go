package feed

import (
	"context"
	"errors"
	"time"
)

// pollBucket reads the batches that no sequencer has pushed.
func (f *follower) pollBucket(ctx context.Context) error {
	if err := f.client.log.checkCursor(ctx, f.startCursor); err != nil {
		return err
	}
	for hasSeenEnd := false; ; {
		if err := f.changed.WaitUntil(ctx, withLock(&f.mu, func() bool { return !f.needsSnapshot })); err != nil {
			return err
		}
		if err := f.client.log.guard.waitUntilIntact(ctx); err != nil {
			return err
		}
		err := f.readToEnd(ctx, hasSeenEnd)
		if errors.Is(err, ErrTrimmed) {
			err, hasSeenEnd = f.requestSnapshot(ctx), false
		} else if err == nil {
			err, hasSeenEnd = f.waitForPoll(ctx), true
		} else if f.client.log.guard.isCauseOf(ctx, err) {
			err = nil
		}
		if err != nil {
			return err
		}
	}
}

// readToEnd reads to the first missing batch or, if trustsPushes and the follower is current, until pushes overtake it.
func (f *follower) readToEnd(ctx context.Context, trustsPushes bool) error {
	err := f.client.log.readForward(ctx, f.getReceived().Position, func(batch *storedBatch) (bool, error) {
		isNew, err := f.acceptStored(ctx, batch)
		return isNew || !trustsPushes || !f.client.IsCurrent(), err // After an outage, what overtakes the poll can be old.
	})
	if err != nil {
		return err
	}
	f.mu.Lock()
	if f.endTime.IsZero() {
		f.endPosition, f.endTime = f.received.Position, f.runtime.Now()
	}
	f.mu.Unlock()
	f.updateCurrent()
	return f.confirmReceivedEnd(ctx)
}

// confirmReceivedEnd fails if the received batches end at a gap that no sequencer fills from its memory.
func (f *follower) confirmReceivedEnd(ctx context.Context) error {
	log, position := f.client.log, f.getReceived().Position
	log.renewEndLease(position)
	err := log.confirmEnd(ctx, position)
	if errors.Is(err, ErrBrokenChain) && waitUntil(ctx, f.runtime, f.changed, pushedPollInterval, func() bool { return f.getReceived().Position > position }) {
		return nil
	}
	return err
}

// requestSnapshot has a snapshot loaded if the next batch is trimmed.
func (f *follower) requestSnapshot(ctx context.Context) error {
	floor, err := f.client.log.ReadFloor(ctx)
	if err != nil {
		return err
	}
	f.mu.Lock()
	if f.received.Position < floor.Position {
		f.needsSnapshot, f.isTrimmed = true, true
	}
	f.mu.Unlock()
	f.changed.Broadcast()
	return nil
}

// waitForPoll returns when the next poll is due.
func (f *follower) waitForPoll(ctx context.Context) error {
	// The part of a slow request beyond one interval counts towards the pause.
	start := f.runtime.Now().Add(-min(max(f.getLatency()-activePollInterval, 0), activePollInterval))
	for ctx.Err() == nil {
		interval := f.getPollInterval()
		remaining := interval - f.runtime.Now().Sub(start).Abs()
		if remaining <= 0 || !waitUntil(ctx, f.runtime, f.pollRequested, remaining, func() bool { return f.getPollInterval() < interval }) {
			break
		}
	}
	return ctx.Err()
}

func (f *follower) getPollInterval() time.Duration {
	hasSequencer, isWaiting := f.client.getActiveSession() != nil, f.client.publisher.getQueuedBytes() > 0
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case len(f.early) > 0:
		return activePollInterval
	case hasSequencer && isWithin(f.runtime, f.activity.polledChangeTime, 3*activePollInterval):
		return activePollInterval
	case hasSequencer:
		return pushedPollInterval
	case isWaiting || isWithin(f.runtime, f.activity.changeTime, activityWindow):
		return activePollInterval
	}
	return idlePollInterval
}
