package feed

import (
	"context"
	"errors"
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// LostPut is a member of a batch that has lost its race, and that its own gateway has not resolved in time.
type LostPut struct {
	BatchID uint64
	Index   int
	// EntryPut has no CopiedContents.
	EntryPut
}

// resolveBatch completes the batch of watch from its stored object. It cancels one that is still not stored when an
// intent would be fenced.
func (c *Client) resolveBatch(ctx context.Context, watch *watchedIntent) error {
	id, read := watch.DirectoryId, c.readBatch
	if watch.shouldFence && c.IsCurrent() {
		read = c.cancelOrReadBatch
	}
	e, err := read(ctx, id)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	case errors.Is(err, putbatch.ErrCanceled), errors.Is(err, record.ErrCorrupt):
		return c.closeUnreadableBatch(ctx, id, err)
	case err != nil:
		return err
	}
	// A put that hangs must not delay the lost members.
	return platform.RunTasks(ctx, c.runtime,
		func(ctx context.Context) error { return c.completeBatch(ctx, e) },
		func(ctx context.Context) error { return c.resolveLostPuts(ctx, e) })
}

// resolveLostPuts gives the gateway of e one more Tuning.ResolveDelay for that. It returns once the batch has closed.
func (c *Client) resolveLostPuts(ctx context.Context, e *batchExecution) error {
	isClosed := func() bool { return c.config.Index.GetOpenIntent(namespace.GetBatchKey(e.id)) == nil }
	for timeout := c.tuning.ResolveDelay; ctx.Err() == nil; timeout = c.tuning.ResolveDelay / 5 {
		waitUntil(ctx, c.runtime, c.progress, timeout, isClosed)
		members := c.GetOpenBatch(e.id).GetMembers()
		if len(members) != len(e.puts) {
			return nil
		}
		var mu sync.Mutex
		progress := &record.BatchProgress{BatchId: e.id, IsOverdue: true}
		err := platform.ForEach(ctx, c.runtime, len(members), resolveConcurrency, func(ctx context.Context, index int) error {
			if members[index].State == record.BatchMember_STATE_LOST && c.resolveLostPut(ctx, e, index) {
				mu.Lock()
				defer mu.Unlock()
				progress.ResolvedIndexes = append(progress.ResolvedIndexes, uint32(index))
			}
			return nil
		})
		if err == nil {
			err = c.Publish(ctx, newProgressRecord(progress))
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *Client) resolveLostPut(ctx context.Context, e *batchExecution, index int) (isResolved bool) {
	if c.config.ResolveLostPut == nil {
		return false
	}
	ctx, cancel := c.runtime.WithTimeout(ctx, c.getBatchOrderTimeout())
	defer cancel()
	put, err := c.addCopiedContents(ctx, e.puts[index])
	if err == nil {
		isResolved, err = c.config.ResolveLostPut(ctx, LostPut{BatchID: e.id, Index: index, EntryPut: put})
	}
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot resolve the race of a batch's put; retrying later", "name", put.Intent.Name, "error", err)
	}
	return isResolved && err == nil
}
