package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/storage/record"
)

// CommitBatch returns nil once the index has a decision of each put of the batch id. After an error the batch may still be
// executed, until ResumeBatch has returned.
func (c *Client) CommitBatch(ctx context.Context, id uint64, object *record.BatchObject) error {
	e, err := c.newBatchExecution(id, record.Encode(object))
	if err != nil {
		return err
	}
	for _, put := range e.puts {
		c.markDirectoryUsed(put)
	}
	packs := &chain{puts: e.puts, headers: e.headers}
	for range maxDelegations {
		if err := errors.Join(c.waitToStartPut(ctx, e.headers...), c.checkPacks(ctx, packs)); err != nil {
			return err
		}
		s := c.getBatchSession()
		if s == nil {
			break
		}
		if isSessionAtFault := c.delegateBatch(ctx, s, e); c.areAllDecided(e) {
			return nil
		} else if !isSessionAtFault {
			break
		}
	}
	if err := c.Publish(ctx, newIntentRecord(e.getIntent())); err != nil || c.areAllDecided(e) {
		return err
	}
	if err := errors.Join(c.checkPacks(ctx, packs), e.addAllCopiedContents(ctx)); err != nil { // The intent has brought the index up to date.
		return err
	}
	if err := e.storeObject(ctx); err != nil {
		return err
	}
	return c.completeBatch(ctx, e)
}

// ResumeBatch ends the doubt about the batch id. If that is stored, it returns its intent once the index has a decision
// of each put. Otherwise it cancels the batch, and returns nil.
func (c *Client) ResumeBatch(ctx context.Context, id uint64) (*record.Intent, error) {
	e, err := c.cancelOrReadBatch(ctx, id)
	if errors.Is(err, putbatch.ErrCanceled) || errors.Is(err, record.ErrCorrupt) {
		return nil, c.closeUnreadableBatch(ctx, id, err)
	}
	if err == nil {
		err = c.Publish(ctx, newIntentRecord(e.getIntent()))
	}
	if err != nil {
		return nil, err
	}
	return e.getIntent(), c.completeBatch(ctx, e)
}

// GetOpenBatch returns the batch id with the states of its members, or nil unless it is open.
func (c *Client) GetOpenBatch(id uint64) *record.PutBatch {
	return c.config.Index.GetOpenIntent(namespace.GetBatchKey(id)).GetBatch()
}

// PublishResolved says that the races of the lost members at indexes have been resolved.
func (c *Client) PublishResolved(ctx context.Context, id uint64, indexes []uint32) error {
	return c.Publish(ctx, newProgressRecord(&record.BatchProgress{BatchId: id, ResolvedIndexes: indexes}))
}

// getBatchSession returns the sequencer to hand a batch to, or nil.
func (c *Client) getBatchSession() *session {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tuning.DisableDelegation || c.active == nil || !c.active.acceptsBatches {
		return nil
	}
	return c.active
}

// completeBatch makes the open puts of e, whose object is stored and whose intent is sequenced.
func (c *Client) completeBatch(ctx context.Context, e *batchExecution) error {
	batch := c.GetOpenBatch(e.id)
	if batch == nil {
		return nil
	}
	if len(batch.Members) != len(e.puts) {
		return fmt.Errorf("%w: batch %016x has %d members in the feed and %d in its object", record.ErrCorrupt, e.id, len(batch.Members), len(e.puts))
	}
	put := func(ctx context.Context, index int) (*record.Entry, error) {
		position := c.config.State.Position()
		put, err := c.addCopiedContents(ctx, e.puts[index])
		var head *record.Entry
		if errors.Is(err, ErrSourceMissing) { // It then counts as lost, and its gateway may have the content.
			head, err = c.fenceEntry(ctx, put.Intent)
		} else if err == nil {
			head, err = c.putOrRepair(ctx, put, e.headers[index])
		}
		setObservedPosition(head, position)
		return head, err
	}
	return e.makePuts(ctx, batch, put, func(records ...*record.Record) error { return c.publishOutcomes(ctx, records...) })
}

// closeUnreadableBatch closes the batch id, whose key has given cause. Puts may have been made before its object was
// damaged, so it fences those of a damaged one first.
func (c *Client) closeUnreadableBatch(ctx context.Context, id uint64, cause error) error {
	batch := c.GetOpenBatch(id)
	if batch == nil {
		return nil
	}
	if !errors.Is(cause, putbatch.ErrCanceled) {
		c.logger.Error("a batch cannot be completed", "key", putbatch.FormatKey(id), "error", cause)
		e := &batchExecution{bucket: c.bucket, id: id, puts: make([]EntryPut, len(batch.Members))}
		fence := func(ctx context.Context, index int) (*record.Entry, error) {
			position := c.config.State.Position()
			head, err := c.fenceEntry(ctx, batch.Members[index].Intent)
			setObservedPosition(head, position)
			return head, err
		}
		if err := e.makePuts(ctx, batch, fence, func(records ...*record.Record) error { return c.Publish(ctx, records...) }); err != nil {
			return err
		}
	}
	return c.Publish(ctx, newProgressRecord(&record.BatchProgress{BatchId: id, IsCanceled: true}))
}

// areAllDecided reports whether no put of e can succeed any more, and the index says which have.
func (c *Client) areAllDecided(e *batchExecution) bool {
	isUndecided := func(member *record.BatchMember) bool {
		key := namespace.GetMemberKey(member)
		entry, _ := c.config.Index.GetEntry(key) // After an error, the commit is repeated.
		return max(entry.GetGeneration(), c.config.Index.GetDeferredOutcome(key).GetGeneration()) <= member.Intent.BaseGeneration
	}
	if slices.ContainsFunc(e.batch.Members, isUndecided) { // That is cheaper than decoding the batch's row.
		return false
	}
	return !slices.ContainsFunc(c.GetOpenBatch(e.id).GetMembers(), func(member *record.BatchMember) bool {
		return member.State == record.BatchMember_STATE_OPEN
	})
}
