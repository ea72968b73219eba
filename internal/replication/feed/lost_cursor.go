package feed

import (
	"bytes"
	"context"

	"sitefs/internal/storage/objectstore"
)

// IsCursorLost reports whether the bucket lacks the batch at cursor, whose hash may be nil, or one shortly before it. A
// batch that the repair of a fork has displaced is not lost, since its changes are published again.
func (l *Log) IsCursorLost(ctx context.Context, cursor Cursor) (bool, error) {
	guard := newRollbackGuard(l, 0, func() Cursor { return cursor })
	if err := guard.checkFeed(ctx, true); err != nil || guard.getFailure() == nil {
		return false, err
	}
	isDisplaced := false
	err := l.listPages(ctx, l.store.ListVersions, formatBatchKey(guard.lostCursor.Position), func(versions []objectstore.ObjectInfo) (bool, error) {
		for _, version := range versions {
			object, err := l.get(ctx, version.Key, objectstore.GetOptions{VersionID: version.VersionID})
			isDisplaced = isDisplaced || err == nil && bytes.Equal(newStoredBatch(nil, object.Body).hash, cursor.Hash)
		}
		return true, ctx.Err()
	})
	return !isDisplaced, err
}
