package feed

import (
	"context"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// maxUnconfirmedAge exceeds the time between two polls that succeed, and leaves half of currentWindow for an append.
	maxUnconfirmedAge      = currentWindow / 2
	confirmationCheckDelay = 250 * time.Millisecond
)

// StayCurrentByAppending keeps IsCurrent true, until ctx ends, while the client reaches a sequencer but its polls of the
// bucket fail. It appends a record without effect: once that is applied, so is all that the feed held before.
// It appends nothing while isAllowed returns false.
func (c *Client) StayCurrentByAppending(ctx context.Context, isAllowed func() bool) error {
	f := c.follower
	if f.caughtUp.Wait(ctx) != nil {
		return nil
	}
	isConfirmed := withLock(&f.mu, func() bool { return isWithin(c.runtime, f.currentTime, maxUnconfirmedAge) })
	for platform.Sleep(ctx, c.runtime, confirmationCheckDelay) == nil {
		// On a store that is only slow, each append would delay the saves behind it.
		isStoreSlow := c.hasResponseWithin(objectstore.UnreachableAfter) && c.IsCurrent()
		if isConfirmed() || isStoreSlow || c.getActiveSession() == nil || !isAllowed() {
			continue
		}
		startTime := c.runtime.Now()
		if c.Publish(ctx, &record.Record{Kind: &record.Record_DismissedReportId{}}) != nil {
			continue
		}
		f.mu.Lock()
		if startTime.After(f.currentTime) {
			f.currentTime = startTime
		}
		f.mu.Unlock()
	}
	return nil
}
