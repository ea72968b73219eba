package feed

import (
	"context"
	"errors"
	"time"

	"sitefs/internal/platform"
)

// minFollowInterval limits how often a sequencer looks for the batches of other writers.
const minFollowInterval = 50 * time.Millisecond

// followOthers reads the batches of other writers: at once if a gateway has seen one, which keeps a
// standby ready at no cost while the feed is idle, and regularly while there are subscribers.
func (a *appender) followOthers(ctx context.Context) error {
	if err := a.locateEnd(ctx); err != nil {
		return err
	}
	a.located.Set()
	for {
		a.mu.Lock()
		interval := idlePollInterval
		if isWithin(a.runtime, a.foreignTime, activityWindow) {
			interval = activePollInterval
		}
		a.mu.Unlock()
		isHinted := waitUntil(ctx, a.runtime, a.hinted, interval, withLock(&a.mu, func() bool { return a.hintedPosition > a.head.Position }))
		a.mu.Lock()
		isAppending := !a.blockedSince.IsZero() || isWithin(a.runtime, a.ownTime, interval)
		hintedPosition := a.hintedPosition
		a.hintedPosition = 0
		a.mu.Unlock()
		if isHinted || !isAppending && a.subscribers.hasSubscriber() {
			if err := a.catchUp(ctx); err != nil {
				return err
			}
		}
		if a.getHead().Position < hintedPosition { // A gateway has a batch that the bucket seems to lack.
			if err := a.guard.checkFeed(ctx, false); err != nil {
				return err
			}
		}
		if err := platform.Sleep(ctx, a.runtime, minFollowInterval); err != nil {
			return err
		}
	}
}

// hintPosition records that a gateway has received the batch at position.
func (a *appender) hintPosition(position uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if position > max(a.head.Position, a.hintedPosition) {
		a.hintedPosition = position
		a.hinted.Broadcast()
	}
}

func (a *appender) getStatus() (position uint64, isHealthy bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.head.Position, a.isHealthy()
}

// catchUp moves head to the end of the feed. It skips what would not fit among the recent batches.
func (a *appender) catchUp(ctx context.Context) error {
	position, _ := a.getStatus()
	readCount := 0
	err := a.readForward(ctx, position, func(batch *storedBatch) (bool, error) {
		err := a.advance(batch)
		readCount++
		return readCount < maxRecentCount && batch.SequencerId != a.id, err
	})
	if position, _ = a.getStatus(); err == nil && readCount < maxRecentCount {
		a.renewEndLease(position)
		err = a.confirmEnd(ctx, position)
	}
	if isBehindEnd(err) || err == nil && readCount == maxRecentCount {
		return a.locateEnd(ctx)
	}
	if a.guard.isCauseOf(ctx, err) {
		return nil
	}
	return err
}

// isBehindEnd reports whether err means that the feed continues beyond batches that cannot be read.
func isBehindEnd(err error) bool {
	_, isGap := errors.AsType[*gapError](err)
	return isGap || errors.Is(err, ErrTrimmed)
}

func (a *appender) locateEnd(ctx context.Context) error {
	if err := a.guard.checkFeed(ctx, false); err != nil { // The head that it skips from may be lost.
		return err
	}
	end, err := a.FindEnd(ctx)
	if err != nil {
		return err
	}
	a.guard.skipTo(end.Position)
	a.mu.Lock()
	defer a.mu.Unlock()
	if end.Position > a.head.Position {
		a.head, a.recent, a.recentBytes = verifiedChain{Cursor: end}, nil, 0
		a.collectionPosition = end.Position
	}
	a.isLocated = true
	return nil
}
