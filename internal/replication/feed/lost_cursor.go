package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// IsCursorLost reports whether an index that is loaded from snapshot and the feed can lack changes of the batches up to cursor,
// whose hash may be nil. snapshot is the zero Cursor if there is none. Batches that the repair of a fork has displaced are
// not lost, since their changes are published again. It reads the feed from snapshot to cursor.
func (l *Log) IsCursorLost(ctx context.Context, cursor, snapshot Cursor) (bool, error) {
	guard := newRollbackGuard(l, 0, nil)
	if guard.findLoss(ctx, cursor) != nil {
		if cursor.Hash == nil {
			return true, nil
		}
		var isFound bool
		var err error
		if cursor, isFound, err = l.findCurrentAncestor(ctx, cursor); err != nil || !isFound {
			return err == nil, err
		}
	}
	// A current batch can itself lie beyond a gap, also one that the repair of the feed has covered with snapshot.
	unlisted, isListed := guard.findUnlisted(ctx, 0, cursor.Position)
	if !isListed {
		return false, cmp.Or(ctx.Err(), fmt.Errorf("cannot list %s before sequence %d", batchPrefix, cursor.Position))
	}
	if guard.findLoss(ctx, Cursor{Position: unlisted}) != nil {
		return true, nil
	}
	return l.isChainBroken(ctx, snapshot, cursor.Position)
}

// isChainBroken reports whether a batch after the later of start and the floor, up to lastPosition, is missing, is damaged or
// does not continue its predecessor.
func (l *Log) isChainBroken(ctx context.Context, start Cursor, lastPosition uint64) (bool, error) {
	floor, err := l.ReadFloor(ctx)
	if floor.Position > start.Position {
		start = floor
	}
	if err != nil || start.Position >= lastPosition {
		return false, err
	}
	chain := verifiedChain{Cursor: start}
	err = l.readForward(ctx, start.Position, func(batch *storedBatch) (bool, error) {
		if err := chain.check(batch); err != nil {
			return false, err
		}
		chain.extend(batch)
		return chain.Position < lastPosition, nil
	})
	if err != nil && !errors.Is(err, ErrBrokenChain) && !errors.Is(err, record.ErrCorrupt) {
		return false, err
	}
	return chain.Position < lastPosition, nil
}

// findCurrentAncestor follows the displaced batches from cursor back to one that is in the feed. isFound is false if the
// bucket has no version of a batch on the way.
func (l *Log) findCurrentAncestor(ctx context.Context, cursor Cursor) (ancestor Cursor, isFound bool, err error) {
	for cursor.Position > 0 {
		batch, isCurrent, err := l.findBatchVersion(ctx, cursor)
		if batch == nil || isCurrent {
			return cursor, batch != nil, err
		}
		// The predecessor of a pipelined batch may never have been stored. Another writer's batch then has its sequence.
		anchor, isPipelined := batch.getAnchor()
		if !isPipelined {
			anchor = Cursor{Position: batch.Sequence - 1, Hash: batch.PreviousHash}
		}
		for position := anchor.Position + 1; position < batch.Sequence; position++ {
			if skipped, _, err := l.findBatchVersion(ctx, Cursor{Position: position}); skipped == nil {
				return Cursor{}, false, err
			}
		}
		cursor = anchor
	}
	return cursor, true, nil
}

// findBatchVersion returns the version of a batch that has the hash of cursor, or any if that is nil. It returns nil if there is none.
func (l *Log) findBatchVersion(ctx context.Context, cursor Cursor) (batch *storedBatch, isCurrent bool, err error) {
	var versions []objectstore.ObjectInfo // Newest first.
	err = l.listPages(ctx, l.store.ListVersions, formatBatchKey(cursor.Position), func(page []objectstore.ObjectInfo) (bool, error) {
		versions = slices.Concat(versions, page)
		return true, nil
	})
	for index, version := range versions {
		if version.IsDeleteMarker {
			continue
		}
		object, _ := l.get(ctx, version.Key, objectstore.GetOptions{VersionID: version.VersionID})
		if batch, err := decodeBatch(object.Body); err == nil && (cursor.Hash == nil || bytes.Equal(batch.hash, cursor.Hash)) {
			return batch, index == 0, nil
		}
	}
	return nil, false, cmp.Or(err, ctx.Err())
}
