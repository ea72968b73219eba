package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A bucket can lose its last writes while processes run, as in a provider's failover to an asynchronous copy. An append
// would then succeed beyond a gap. So each gateway and sequencer checks that the bucket still has the batches that it has
// received: before it trusts the end of the feed again, which follows every outage, and periodically. No save waits for
// a periodic check. After a failed check the process appends nothing until one passes.
const (
	// writerCheckInterval applies to a process that is appending, or whose last check has failed.
	writerCheckInterval = time.Second
	// idleCheckInterval applies otherwise, and to the volume object.
	idleCheckInterval = 40 * time.Second
)

// ErrRolledBack means that the bucket lacks or has replaced an object that this process has read from it.
var ErrRolledBack = errors.New("the bucket was rolled back or overwritten")

// rollbackGuard compares the bucket with the batches that one process has received.
type rollbackGuard struct {
	log      *Log
	volumeID uint64 // 0 disables the check of the volume object.
	// getCursor returns the last received batch, or the zero Cursor if there is none.
	getCursor func() Cursor
	// changed is broadcast when failure changes.
	changed *platform.Signal
	failure atomic.Pointer[error]

	mu sync.Mutex
	// listedPosition is the batch up to which no check needs to list the feed again.
	listedPosition uint64
	// checkedCursor is the last batch at the previous check with a listing. A gap that ends there precedes the next listing.
	checkedCursor Cursor
	// lostCursor is the subject of feedErr, and is checked instead of a later cursor.
	lostCursor         Cursor
	feedErr, volumeErr error
}

func newRollbackGuard(log *Log, volumeID uint64, getCursor func() Cursor) *rollbackGuard {
	return &rollbackGuard{log: log, volumeID: volumeID, getCursor: getCursor, changed: platform.NewSignal(log.runtime)}
}

// getFailure returns an error that wraps ErrRolledBack, or nil. g may be nil.
func (g *rollbackGuard) getFailure() error {
	if g == nil {
		return nil
	}
	if failure := g.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// waitUntilIntact returns once getFailure returns nil. g may be nil.
func (g *rollbackGuard) waitUntilIntact(ctx context.Context) error {
	if g.getFailure() == nil {
		return nil
	}
	return g.changed.WaitUntil(ctx, func() bool { return g.getFailure() == nil })
}

// skipTo excludes the batches up to position, which this process has not received, from the listings.
func (g *rollbackGuard) skipTo(position uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.listedPosition, g.checkedCursor = max(g.listedPosition, position), Cursor{}
}

// update calls change with mu held, and publishes the resulting failure.
func (g *rollbackGuard) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	failure := cmp.Or(g.volumeErr, g.feedErr)
	switch previous := g.failure.Swap(&failure); {
	case failure != nil && (previous == nil || *previous == nil):
		g.log.logger.Error("appending nothing to the feed until the bucket is repaired", "error", failure)
	case failure == nil && previous != nil && *previous != nil:
		g.log.logger.Warn("the bucket is intact again")
	default:
		return
	}
	g.changed.Broadcast()
}

// checkFeed reads the last received batch and, with shouldList, looks for a gap before it. That is what remains
// of a rollback after which some process has appended. It returns only the error of ctx.
func (g *rollbackGuard) checkFeed(ctx context.Context, shouldList bool) error {
	cursor := g.getCursor()
	g.mu.Lock()
	listedPosition, checkedCursor, lostCursor := g.listedPosition, g.checkedCursor, g.lostCursor
	g.mu.Unlock()
	if lostCursor.Position != 0 {
		if g.findLoss(ctx, lostCursor) != nil || ctx.Err() != nil {
			return ctx.Err()
		}
		shouldList = true
	}
	var unlisted Cursor
	listing := platform.NewGroup(g.log.runtime)
	if shouldList && cursor.Position > listedPosition {
		listing.Go(func() error {
			ctx, cancel := g.log.runtime.WithTimeout(ctx, endListingTimeout+4*g.log.getLatency()) // No reader may depend on a listing.
			defer cancel()
			var isListed bool
			if unlisted.Position, isListed = g.findUnlisted(ctx, listedPosition, cursor.Position); isListed {
				listedPosition = cmp.Or(unlisted.Position, cursor.Position)
			}
			return nil
		})
	}
	if shouldList && cursor.Position > checkedCursor.Position {
		listing.Go(func() error { return g.findLoss(ctx, checkedCursor) })
	}
	lost, failure := cursor, g.findLoss(ctx, cursor)
	if checkedErr := listing.Wait(); failure == nil {
		lost, failure = checkedCursor, checkedErr
	}
	if failure == nil {
		lost, failure = unlisted, g.findLoss(ctx, unlisted)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	g.update(func() {
		if failure != nil {
			g.lostCursor, g.feedErr = lost, failure
		} else if g.lostCursor.Position == lostCursor.Position { // Otherwise a concurrent check has failed.
			g.lostCursor, g.feedErr, g.listedPosition = Cursor{}, nil, max(g.listedPosition, listedPosition)
			if shouldList && g.checkedCursor.Position == checkedCursor.Position { // Otherwise a skip or a concurrent check is later.
				g.checkedCursor = cursor
			}
		}
	})
	return nil
}

// checkFeedDuring runs checkFeed beside task, so that it adds no round trip, and again if an outage has begun or
// continued meanwhile. g may be nil.
func (g *rollbackGuard) checkFeedDuring(ctx context.Context, task func() error) error {
	if g == nil {
		return task()
	}
	outageCount, check := g.log.outageCount.Load(), platform.NewGroup(g.log.runtime)
	check.Go(func() error { return g.checkFeed(ctx, true) })
	err := cmp.Or(task(), check.Wait())
	if err == nil && g.log.outageCount.Load() != outageCount {
		return g.checkFeed(ctx, true)
	}
	return err
}

// isCauseOf reports whether err is a broken chain that a rollback explains, as when another process has appended in
// place of the lost batches.
func (g *rollbackGuard) isCauseOf(ctx context.Context, err error) bool {
	return errors.Is(err, ErrBrokenChain) && g.checkFeed(ctx, false) == nil && g.getFailure() != nil
}

// findLoss returns an error if the batch at cursor is missing, or differs from a cursor.Hash that is set. A trimmed
// batch is no loss, and a damaged one is no rollback.
func (g *rollbackGuard) findLoss(ctx context.Context, cursor Cursor) error {
	if cursor.Position == 0 {
		return nil
	}
	switch batch, err := g.log.readBatch(ctx, cursor.Position); {
	case err != nil:
		return nil
	case batch == nil:
		return fmt.Errorf("%w: %s is missing", ErrRolledBack, formatBatchKey(cursor.Position))
	case cursor.Hash != nil && !bytes.Equal(batch.hash, cursor.Hash):
		return fmt.Errorf("%w: %s has hash %x, expected %x", ErrRolledBack, formatBatchKey(cursor.Position), batch.hash, cursor.Hash)
	}
	return nil
}

// findUnlisted returns the last sequence between after and before that a listing lacks, or 0. It covers at most
// maxListedBatchCount of them.
func (g *rollbackGuard) findUnlisted(ctx context.Context, after, before uint64) (sequence uint64, isListed bool) {
	l := g.log
	after = max(after, before-min(before, maxListedBatchCount))
	if after+1 >= before {
		return 0, true
	}
	isKeyListed, endKey := map[string]bool{}, formatBatchKey(before)
	options := objectstore.ListOptions{Prefix: batchPrefix, StartAfter: formatBatchKey(after), MaxKeys: int(before - after)}
	for isComplete := false; !isComplete; {
		page, err := request(ctx, l.bucket, batchPrefix, 0, func(ctx context.Context) (objectstore.Page, error) { return l.store.List(ctx, options) })
		if err != nil {
			return 0, false
		}
		options.PageToken, isComplete = page.NextPageToken, page.NextPageToken == ""
		for _, object := range page.Objects {
			isKeyListed[object.Key], isComplete = true, isComplete || object.Key >= endKey
		}
	}
	for sequence = before - 1; sequence > after; sequence-- {
		if !isKeyListed[formatBatchKey(sequence)] {
			return sequence, true
		}
	}
	return 0, true
}

// checkVolume returns only the error of ctx. A newer format is left to the feed, whose batches then stop the process.
func (g *rollbackGuard) checkVolume(ctx context.Context) error {
	if g.volumeID == 0 {
		return nil
	}
	var failure error
	for range maxDecodeAttempts {
		object, err := g.log.get(ctx, volumeKey, objectstore.GetOptions{})
		var volume Volume
		if err != nil {
			err = fmt.Errorf("read %s: %w", volumeKey, err)
		} else if volume, err = decodeVolume(object.Body); err == nil && volume.ID != g.volumeID {
			err = fmt.Errorf("%s has ID %016x, expected %016x", volumeKey, volume.ID, g.volumeID)
		}
		if failure = nil; err == nil || errors.Is(err, record.ErrNewerFormat) || ctx.Err() != nil {
			break
		}
		failure = fmt.Errorf("%w: %w", ErrRolledBack, err)
	}
	if ctx.Err() == nil {
		g.update(func() { g.volumeErr = failure })
	}
	return ctx.Err()
}

// watchBucket repeats the checks until ctx ends. It calls getRole once per writerCheckInterval: mayAppend says that no
// other process checks for this one, and isBusy that it should check now.
func (g *rollbackGuard) watchBucket(ctx context.Context, getRole func() (mayAppend, isBusy bool)) error {
	runtime := g.log.runtime
	for idleCheckTime := runtime.Now(); ; {
		if err := platform.Sleep(ctx, runtime, writerCheckInterval); err != nil {
			return err
		}
		mayAppend, isBusy := getRole()
		if g.getFailure() != nil || !isWithin(runtime, idleCheckTime, idleCheckInterval) {
			idleCheckTime, isBusy = runtime.Now(), true
			if err := g.checkVolume(ctx); err != nil {
				return err
			}
		}
		if isBusy {
			if err := g.checkFeed(ctx, mayAppend); err != nil {
				return err
			}
		}
	}
}

// GetRollback returns an error that wraps ErrRolledBack for as long as the client holds its changes for that reason.
func (c *Client) GetRollback() error { return c.log.guard.getFailure() }

// watchBucket leaves the search for gaps to a healthy sequencer. One that has found a gap becomes unhealthy, and the
// client's own check then precedes its first append.
func (c *Client) watchBucket(ctx context.Context) error {
	hadSequencer := false
	return c.log.guard.watchBucket(ctx, func() (mayAppend, isBusy bool) {
		hasSequencer := withLock(&c.mu, func() bool { return c.active != nil && c.active.isHealthy })()
		isBusy, hadSequencer = !hasSequencer && (hadSequencer || !c.isFeedIdle()), hasSequencer
		return !hasSequencer, isBusy
	})
}

// checkPacksAfterRollback has commits check their packs, which may have been lost with the batches or stored in a
// bucket that is replaced again.
func (c *Client) checkPacksAfterRollback(ctx context.Context) error {
	guard := c.log.guard
	for {
		if err := guard.changed.WaitUntil(ctx, func() bool { return guard.getFailure() != nil }); err != nil {
			return err
		}
		if err := c.StartPackChecks(ctx, c.follower.getReceived().Position); err != nil {
			return err
		}
		if err := guard.waitUntilIntact(ctx); err != nil {
			return err
		}
	}
}

// getReceivedBatch is getReceived, except for the cursor of a snapshot, whose batch may be one that it was written to skip.
func (f *follower) getReceivedBatch() Cursor {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.needsSnapshot || f.received.Position == f.snapshotPosition {
		return Cursor{}
	}
	return f.received.Cursor
}

func (a *appender) getHead() Cursor {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.head.Cursor
}

// watchBucket also checks often on a standby that follows the feed, since gateways leave an unhealthy sequencer for it at once.
func (a *appender) watchBucket(ctx context.Context) error {
	var position uint64
	return a.guard.watchBucket(ctx, func() (mayAppend, isBusy bool) {
		previous := position
		position = a.getHead().Position
		return true, position != previous || a.subscribers.hasSubscriber()
	})
}
