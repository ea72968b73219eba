package feed

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// inboxRewriteInterval repairs an inbox object that was replaced by a delayed, older put.
const inboxRewriteInterval = 2 * time.Second

// inboxWriter overwrites this gateway's inbox object. Its puts may end in any order.
type inboxWriter struct {
	*Client
	// startedCount counts the puts, of which the last started at startTime and ends with the submission writtenNumber.
	startedCount, writtenNumber uint64
	startTime                   time.Time

	mu sync.Mutex
	// newest is the version from the put with the highest index, newestIndex, that has ended. The others are deleted.
	newest      objectstore.ObjectInfo
	newestIndex uint64
	endTime     time.Time
}

// writeInbox keeps the unapplied submissions in the inbox while no sequencer takes them.
func (c *Client) writeInbox(ctx context.Context) error {
	w, puts := &inboxWriter{Client: c}, newRequestOverlap(c.bucket)
	defer puts.wait()
	for {
		if err := c.publisher.waitForSubmission(ctx); err != nil {
			return err
		}
		if failure := puts.failure.Load(); failure != nil {
			return *failure
		}
		// Each put repeats the submissions of those in flight, so a large one goes alone.
		overlaps := puts.isUseful() && c.publisher.getQueuedBytes() <= maxBusyObjectBytes
		if overlaps && puts.isDue(w.startTime) {
			if put := w.preparePut(ctx); put != nil {
				puts.start(put)
			}
		} else if !overlaps {
			if put := w.preparePut(ctx); put != nil {
				if err := put(); err != nil {
					return err
				}
			}
		}
		if err := platform.Sleep(ctx, c.runtime, inboxCheckInterval); err != nil {
			return err
		}
	}
}

// preparePut returns nil if the inbox needs no put now.
func (w *inboxWriter) preparePut(ctx context.Context) (put func() error) {
	if _, needsBucket := w.getBucketWait(); !needsBucket || w.isSweeper() {
		return nil
	}
	submissions := w.publisher.sealAfter(0, maxUnappliedBytes)
	isRewriteDue := withLock(&w.mu, func() bool {
		return w.newestIndex == w.startedCount && !isWithin(w.runtime, w.endTime, inboxRewriteInterval)
	})
	if len(submissions) == 0 || submissions[len(submissions)-1].Number <= w.writtenNumber && !isRewriteDue() {
		return nil
	}
	w.startedCount, w.writtenNumber, w.startTime = w.startedCount+1, submissions[len(submissions)-1].Number, w.runtime.Now()
	index, key := w.startedCount, formatInboxKey(w.config.Site, submissions[0].WriterId)
	body := record.Encode(&feedpb.Inbox{Submissions: submissions, Nonce: w.runtime.Uint64()})
	return func() error {
		version, err := w.put(ctx, key, body, objectstore.Condition{})
		if err != nil {
			return err
		}
		w.counters.inboxPuts.Add(1)
		if replaced := w.recordVersion(index, objectstore.ObjectInfo{Key: key, Version: version}); replaced.VersionID != "" {
			w.startDeletion(ctx, replaced)
		}
		return nil
	}
}

// recordVersion returns the older of stored, from the put at index, and the newest version so far.
func (w *inboxWriter) recordVersion(index uint64, stored objectstore.ObjectInfo) (replaced objectstore.ObjectInfo) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index < w.newestIndex {
		return stored
	}
	replaced, w.newest, w.newestIndex, w.endTime = w.newest, stored, index, w.runtime.Now()
	return replaced
}
