package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// HasTrimmed reports whether DeleteTrimmed has any batch to delete.
func (l *Log) HasTrimmed(ctx context.Context) (hasTrimmed bool, err error) {
	floor, err := l.ReadFloor(ctx)
	if err != nil || floor.Position == 0 {
		return false, err
	}
	err = l.listPages(ctx, l.store.ListVersions, batchPrefix, func(objects []objectstore.ObjectInfo) (bool, error) {
		hasTrimmed = len(objects) > 0 && objects[0].Key <= formatBatchKey(floor.Position)
		return len(objects) == 0, nil
	})
	return hasTrimmed, err
}

// replayBatchBytes of batches are applied together.
const replayBatchBytes = 8 << 20

// Replay applies the batches after the position of state, up to lastPosition or the end of the feed,
// and writes nothing to the bucket. It returns ErrTrimmed if state is behind the floor, and
// ErrBrokenChain or record.ErrCorrupt at a damaged or missing batch, after applying those before it.
func (l *Log) Replay(ctx context.Context, state StateMachine, lastPosition uint64) error {
	chain := verifiedChain{Cursor: Cursor{Position: state.Position(), Hash: state.BatchHash()}}
	var batches []*record.Batch
	var sizeBytes int
	applyBatches := func() error {
		applied := batches
		batches, sizeBytes = nil, 0
		return state.ApplyBatches(ctx, applied, chain.Hash)
	}
	if chain.Position >= lastPosition {
		return nil
	}
	err := l.readForward(ctx, chain.Position, func(batch *storedBatch) (bool, error) {
		err := chain.check(batch)
		if err != nil {
			return false, err
		}
		chain.extend(batch)
		if batches, sizeBytes = append(batches, batch.Batch), sizeBytes+len(batch.object); sizeBytes >= replayBatchBytes {
			err = applyBatches()
		}
		return chain.Position < lastPosition, err
	})
	if err = cmp.Or(applyBatches(), err); err != nil || chain.Position == lastPosition {
		return err
	}
	return l.checkEnd(ctx, chain.Position)
}

// CatchUp is Replay that loads a snapshot if state is behind the floor.
func (l *Log) CatchUp(ctx context.Context, state StateMachine, lastPosition uint64) error {
	for {
		err := l.Replay(ctx, state, lastPosition)
		if !errors.Is(err, ErrTrimmed) {
			return err
		}
		position := state.Position()
		if loadErr := state.LoadSnapshot(ctx); loadErr != nil || state.Position() == position {
			return errors.Join(fmt.Errorf("no snapshot covers the trimmed feed: %w", err), loadErr)
		}
	}
}

// CheckBatches reads every batch object from the floor to end, ignoring the redundant segments, and
// checks their chain. The batch at each of checkpoints must have its hash.
func (l *Log) CheckBatches(ctx context.Context, end uint64, checkpoints ...Cursor) (batchCount uint64, err error) {
	floor, err := l.ReadFloor(ctx)
	if err != nil || floor.Position >= end {
		return 0, err
	}
	chain := verifiedChain{Cursor: floor}
	err = l.readBatches(ctx, floor.Position+1, end-floor.Position, probeBatchCount, func(batch *storedBatch) (bool, error) {
		if batch == nil {
			return false, fmt.Errorf("%w: %s is missing", ErrBrokenChain, formatBatchKey(chain.Position+1))
		}
		if err := chain.check(batch); err != nil {
			return false, err
		}
		chain.extend(batch)
		for _, checkpoint := range checkpoints {
			if checkpoint.Position == chain.Position && !bytes.Equal(checkpoint.Hash, chain.Hash) {
				return false, fmt.Errorf("%w: batch %d has hash %x, but a snapshot or segment has %x", ErrBrokenChain, chain.Position, chain.Hash, checkpoint.Hash)
			}
		}
		return true, nil
	})
	if errors.Is(err, ErrTrimmed) {
		return l.CheckBatches(ctx, end, checkpoints...)
	}
	return chain.Position - floor.Position, err
}
