package feed

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"sitefs/internal/storage/objectstore"
)

// IsCursorLost reports whether the bucket lacks the batch at cursor, whose hash may be nil, or one shortly before it. Batches
// that the repair of a fork has displaced are not lost, since their changes are published again.
func (l *Log) IsCursorLost(ctx context.Context, cursor Cursor) (bool, error) {
	guard := newRollbackGuard(l, 0, func() Cursor { return cursor })
	if err := guard.checkFeed(ctx, true); err != nil || guard.getFailure() == nil {
		return false, err
	}
	if cursor.Hash == nil || guard.lostCursor.Position != cursor.Position {
		return true, nil
	}
	// The displaced batches must lead back to the feed. Those that were appended beyond a gap do not.
	for cursor.Position > 0 {
		batch, isCurrent, err := l.findBatchVersion(ctx, cursor)
		if batch == nil || isCurrent {
			return batch == nil, err
		}
		if anchor, isPipelined := batch.getAnchor(); isPipelined {
			cursor = anchor
		} else {
			cursor = Cursor{Position: batch.Sequence - 1, Hash: batch.PreviousHash}
		}
	}
	return false, nil
}

// findBatchVersion returns the version of a batch that has the hash of cursor, or nil.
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
		if batch, err := decodeBatch(object.Body); err == nil && bytes.Equal(batch.hash, cursor.Hash) {
			return batch, index == 0, nil
		}
	}
	return nil, false, cmp.Or(err, ctx.Err())
}
