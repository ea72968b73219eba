package feed

import (
	"context"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
)

// Without a sequencer, a submission waits for the inbox put in flight, and its batch for the poll in flight. Far from the
// store, each costs half a round trip, twice in every commit. So there these requests overlap, at no more than the rate
// of a near site. See journal/backlog-groups.md.

const (
	// minOverlapLatency is the least latency of the store at which requests overlap. The mean would not do, since
	// it also rises with an overload, which more requests would worsen.
	minOverlapLatency = 200 * time.Millisecond
	// maxOverlapCount bounds the requests of one kind in flight.
	maxOverlapCount = 4
)

// requestOverlap runs requests of one kind beside each other. One task calls its methods.
type requestOverlap struct {
	*bucket
	tasks        *platform.Group
	runningCount atomic.Int64
	// failure is the error of the last request that has failed.
	failure atomic.Pointer[error]
}

func newRequestOverlap(b *bucket) *requestOverlap {
	return &requestOverlap{bucket: b, tasks: platform.NewGroup(b.runtime)}
}

func (o *requestOverlap) isUseful() bool { return o.latency.getMinimum() >= minOverlapLatency }

// isDue reports whether a request may follow one that started at lastStartTime.
func (o *requestOverlap) isDue(lastStartTime time.Time) bool {
	interval := max(activePollInterval, o.latency.getMinimum()/maxOverlapCount)
	return o.runningCount.Load() < maxOverlapCount-1 && !isWithin(o.runtime, lastStartTime, interval)
}

// start runs request in the background.
func (o *requestOverlap) start(request func() error) {
	o.runningCount.Add(1)
	o.tasks.Go(func() error {
		defer o.runningCount.Add(-1)
		if err := request(); err != nil {
			o.failure.Store(&err)
		}
		return nil
	})
}

// wait returns once the requests have, which the end of their context causes.
func (o *requestOverlap) wait() { _ = o.tasks.Wait() }

// pollBetweenPolls reads the next batch while a poll is in flight, if this gateway waits for another to append its submissions.
// It leaves errors for pollBucket to meet again.
func (f *follower) pollBetweenPolls(ctx context.Context) error {
	c, polls := f.client, newRequestOverlap(f.bucket)
	defer polls.wait()
	for err := f.caughtUp.Wait(ctx); ; err = platform.Sleep(ctx, f.runtime, inboxCheckInterval) {
		if err == nil {
			err = c.publisher.waitForSubmission(ctx)
		}
		if err != nil {
			return err
		}
		if !polls.isUseful() || c.getActiveSession() != nil || c.isSweeper() || !polls.isDue(*f.pollTime.Load()) {
			continue
		}
		f.pollTime.Store(new(f.runtime.Now()))
		polls.start(func() error {
			batch, err := c.log.readBatch(ctx, f.getReceived().Position+1)
			if batch != nil {
				_, err = f.acceptStored(ctx, batch)
			}
			return err
		})
	}
}
