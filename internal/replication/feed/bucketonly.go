package feed

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// overdueAge, plus a multiple of the store latency, is how long a submission may wait for a sequencer before it goes to the inbox too.
	overdueAge = 3 * time.Second
	// inboxRewriteInterval repairs an inbox object that was replaced by a delayed, older put.
	inboxRewriteInterval = 2 * time.Second
	// inboxCheckInterval is how often a waiting gateway reconsiders the inbox.
	inboxCheckInterval = 50 * time.Millisecond
	// takeoverDelay, plus a multiple of its store latency, is how long a gateway waits for the
	// current sweeper before it competes with it.
	takeoverDelay = 1500 * time.Millisecond
	// sweeperSilenceTimeout, plus the time for their requests, replaces that delay if the sweeper appends nothing at all.
	sweeperSilenceTimeout = minSweepInterval + activePollInterval + 2*inboxCheckInterval
	// sweeperLinger exceeds activityWindow, so that a sweeper outlasts the others' trust in it.
	sweeperLinger = activityWindow + time.Second
)

// getBucketWait reports whether the oldest submission depends on the bucket, and for how long it has.
func (c *Client) getBucketWait() (wait time.Duration, needsBucket bool) {
	age, isWaiting := c.publisher.getOldestAge()
	if c.getActiveSession() != nil || c.isConnecting() {
		age -= overdueAge + 2*c.getLatency()
	}
	return age, isWaiting && age >= 0
}

// writeInbox keeps the unapplied submissions in the inbox while no sequencer takes them.
func (c *Client) writeInbox(ctx context.Context) error {
	var previous objectstore.ObjectInfo
	var writtenNumber uint64
	var writeTime time.Time
	for {
		if err := c.publisher.waitForSubmission(ctx); err != nil {
			return err
		}
		var submissions []*record.Submission
		if _, needsBucket := c.getBucketWait(); needsBucket && !c.isSweeper() && c.GetRollback() == nil {
			submissions = c.publisher.sealAfter(0, maxUnappliedBytes)
		}
		if count := len(submissions); count > 0 && (submissions[count-1].Number > writtenNumber || !isWithin(c.runtime, writeTime, inboxRewriteInterval)) {
			body := record.Encode(&feedpb.Inbox{Submissions: submissions, Nonce: c.runtime.Uint64()})
			key := formatInboxKey(c.config.Site, submissions[0].WriterId)
			version, err := c.put(ctx, key, body, objectstore.Condition{})
			if err != nil {
				return err
			}
			c.counters.inboxPuts.Add(1)
			if previous.VersionID != "" {
				c.startDeletion(ctx, previous)
			}
			previous, writtenNumber, writeTime = objectstore.ObjectInfo{Key: key, Version: version}, submissions[count-1].Number, c.runtime.Now()
		}
		if err := platform.Sleep(ctx, c.runtime, inboxCheckInterval); err != nil {
			return err
		}
	}
}

// isSweeper reports whether the other gateways rely on this one, because it appended the last batch.
func (c *Client) isSweeper() bool {
	f := c.follower
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.activity.last.GetSequencerId() == c.processID && isWithin(c.runtime, f.activity.changeTime, sweeperLinger)
}

// shouldTakeOver reports whether this gateway should append although it is not the sweeper.
// isPreemptive means that the sweeper is working but farther from the store.
func (c *Client) shouldTakeOver() (shouldAppend, isPreemptive bool) {
	wait, needsBucket := c.getBucketWait()
	f, latency := c.follower, c.getLatency()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !needsBucket || !isWithin(c.runtime, f.currentTime, currentWindow) {
		return false, false
	}
	sweeperLatency := time.Duration(f.activity.last.GetStoreLatencyNanoseconds())
	silenceTimeout := sweeperSilenceTimeout + 4*sweeperLatency + 3*latency
	isSweeperSilent := wait > silenceTimeout && !isWithin(c.runtime, f.activity.changeTime, silenceTimeout)
	if !isWithin(c.runtime, f.activity.changeTime, activityWindow) || isSweeperSilent || wait > takeoverDelay+8*latency {
		return true, false
	}
	isNearer := sweeperLatency > 3*latency/2+20*time.Millisecond
	return isNearer, isNearer
}

// sweepInbox makes this gateway the sequencer of the inbox when nothing else is.
func (c *Client) sweepInbox(ctx context.Context) error {
	if position := c.follower.startCursor.Position; position > 0 { // An empty index is how a volume goes on after a restore.
		if err := c.checkSitePositions(ctx, position); err != nil {
			return err
		}
	}
	reader := newInboxReader(c.bucket)
	for {
		start, pause := c.runtime.Now(), inboxCheckInterval
		shouldAppend, isPreemptive := c.shouldTakeOver()
		if isSweeper := c.isSweeper() && c.getActiveSession() == nil; isSweeper || shouldAppend {
			// A gateway that has only site status to publish does not pay for a listing.
			isOwn, err := c.appendSweep(ctx, reader, isSweeper || !c.isFeedIdle())
			if err != nil && !errors.Is(err, ErrTrimmed) && !c.log.guard.isCauseOf(ctx, err) {
				return err
			}
			pause = minSweepInterval - c.runtime.Now().Sub(start).Abs()
			if !isOwn && !isPreemptive {
				pause = minSweepInterval + drawDuration(c.runtime, 4*c.getLatency())
			}
		} else if err := c.publisher.waitForSubmission(ctx); err != nil {
			return err
		}
		if err := platform.Sleep(ctx, c.runtime, pause); err != nil {
			return err
		}
	}
}

func (c *Client) isFeedIdle() bool {
	f := c.follower
	f.mu.Lock()
	defer f.mu.Unlock()
	return !isWithin(c.runtime, f.activity.changeTime, activityWindow)
}

// appendSweep appends this gateway's submissions, and with readsInbox those of the others. isOwn is
// false if another writer took a sequence.
func (c *Client) appendSweep(ctx context.Context, reader *inboxReader, readsInbox bool) (isOwn bool, err error) {
	var found sweep
	if readsInbox {
		if found, err = reader.readSweep(ctx); err != nil {
			return false, err
		}
	}
	// Filtering needs the effect of every batch received so far.
	position := c.follower.getReceived().Position
	if err := c.progress.WaitUntil(ctx, func() bool { return c.config.State.Position() >= position }); err != nil {
		return false, err
	}
	submissions, hasGap := c.filterUnapplied(append(found.submissions, c.publisher.sealAfter(0, maxUnappliedBytes)...))
	if hasGap {
		reader.forget() // A writer has applied batches that this gateway has not received.
		found.consumed = nil
	}
	for len(submissions) > 0 {
		count := countFitting(submissions, c.tuning.MaxBatchBytes)
		batch := &record.Batch{SequencerId: c.processID, StoreLatencyNanoseconds: int64(c.getLatency()), Submissions: submissions[:count]}
		winner, isOwn, err := c.log.appendBatch(ctx, c.follower.getReceived(), batch)
		if err == nil {
			_, err = c.follower.acceptStored(ctx, winner)
		}
		if err != nil || !isOwn {
			reader.forget()
			return false, err
		}
		c.counters.appends.Add(1)
		c.log.startSegmentWrite(ctx, winner.Sequence, nil)
		submissions = submissions[count:]
	}
	c.startDeletion(ctx, found.consumed...)
	return true, nil
}

// filterUnapplied returns the submissions that will apply if they are appended now, in order.
func (c *Client) filterUnapplied(submissions []*record.Submission) (unapplied []*record.Submission, hasGap bool) {
	lastNumbers := map[uint64]uint64{}
	for _, submission := range submissions {
		writerID := submission.WriterId
		next := max(lastNumbers[writerID], c.config.State.LastApplied(writerID)) + 1
		if submission.Number == next {
			unapplied, lastNumbers[writerID] = append(unapplied, submission), submission.Number
		}
		hasGap = hasGap || submission.Number > next
	}
	return unapplied, hasGap
}

// countFitting returns how many leading submissions make one batch: at least one.
func countFitting(submissions []*record.Submission, maxBytes int) int {
	for index, submission := range submissions {
		if maxBytes -= proto.Size(submission); maxBytes < 0 && index > 0 {
			return index
		}
	}
	return len(submissions)
}
