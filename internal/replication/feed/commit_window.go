package feed

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
)

// More commits than the feed completes only lengthen its queues, until intents are overdue and sequencers look
// blocked, and each fail-over repeats them all. So they pass a window that holds about commitTargetDelay of queueing.

const (
	// commitCostBytes is what the uploader's queue charges for a small save, so that the window recognizes light work.
	commitCostBytes                  = 64 << 10
	minCommitWindow, maxCommitWindow = 32, 2048
	// commitTargetDelay is on top of the time for commitRequestCount store requests in series.
	commitTargetDelay  = time.Second
	commitRequestCount = 6
)

func newCommitWindow(runtime platform.Runtime) *priority.Window {
	return priority.NewGrowingWindow(runtime, minCommitWindow*commitCostBytes, maxCommitWindow*commitCostBytes, commitTargetDelay)
}

// admitCommit waits for the turn of one commit. release may be called more than once.
func (c *Client) admitCommit(ctx context.Context) (release func(), err error) {
	if err := c.commitWindow.Acquire(ctx, commitCostBytes, commitCostBytes); err != nil {
		return nil, err
	}
	startTime := c.runtime.Now()
	return sync.OnceFunc(func() {
		delay := c.runtime.Now().Sub(startTime) - commitRequestCount*c.getLatency()
		c.commitWindow.Release(commitCostBytes, max(delay, time.Nanosecond))
	}), nil
}
