package feed

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/record"
)

// executeBatch stores the batch of commit, sequences its intent, makes its puts and queues their heads.
func (s *Sequencer) executeBatch(ctx context.Context, origin *peer, commit *feedpb.Commit) error {
	e, err := s.newBatchExecution(commit.BatchId, commit.BatchObject)
	if err != nil {
		return err
	}
	commitCtx, cancel := s.runtime.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := s.appender.waitForCapacity(commitCtx); err != nil {
		return err
	}
	intent, mayNamePacks := s.sequenceIntents([]*record.Intent{e.getIntent()})[0], e.mayNamePacks()
	for index, put := range e.puts {
		if put.IsBackground = commit.IsBackground; len(put.CopiedContents) == 0 && !e.headers[index].Head.IsTombstone {
			s.pushObject(ctx, origin, put, e.headers[index])
		}
	}
	if err := e.addAllCopiedContents(commitCtx); err != nil {
		return err
	}
	if mayNamePacks { // Once the object is stored, any resolver may make the puts.
		if err := intent.wait(commitCtx); err != nil {
			return err
		}
		if s.appender.getCollectionPosition() > commit.Position {
			return errCollectionIntervened
		}
	}
	if err := errors.Join(e.storeObject(commitCtx), intent.wait(commitCtx)); err != nil {
		return err
	}
	position := max(commit.Position, s.appender.getCollectionPosition())
	put := func(ctx context.Context, index int) (*record.Entry, error) {
		s.counters.puts.Add(1)
		head, err := s.putEntry(ctx, e.puts[index], e.headers[index])
		if base := e.puts[index].Intent.BaseGeneration; err == nil && head.Generation <= base {
			return nil, fmt.Errorf("%s has generation %d, expected more than %d", e.puts[index].Key, head.Generation, base)
		}
		setObservedPosition(head, position)
		return head, err
	}
	return e.makePuts(commitCtx, e.batch, put, func(records ...*record.Record) error {
		for _, progress := range records {
			s.enqueueRecord(progress)
		}
		return nil
	})
}

// delegateBatch hands e to s, and waits until its puts are decided or in doubt.
func (c *Client) delegateBatch(ctx context.Context, s *session, e *batchExecution) (isAbandoned bool) {
	commit := &feedpb.Commit{Id: platform.NewID(c.runtime), Position: c.config.State.Position(), BatchId: e.id, BatchObject: e.data}
	commit.IsBackground = len(e.puts) > maxChainLength
	c.counters.delegatedPuts.Add(uint64(len(e.puts)))
	return c.sendCommit(ctx, s, commit, func() bool { return c.areAllDecided(e) }, func() bool { return false })
}
