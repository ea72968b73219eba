package feed

import (
	"context"
	"fmt"

	"sitefs/internal/storage/objectstore"
)

// CheckTrimmedBatchesExist returns objectstore.ErrNotFound if a batch between earlierFloor and the present floor has been deleted.
func (l *Log) CheckTrimmedBatchesExist(ctx context.Context, earlierFloor uint64) error {
	floor, err := l.ReadFloor(ctx)
	if err != nil || floor.Position <= earlierFloor {
		return err
	}
	nextSequence, lastKey := earlierFloor+1, formatBatchKey(floor.Position)
	err = l.listPages(ctx, l.store.List, batchPrefix, func(objects []objectstore.ObjectInfo) (bool, error) {
		for _, object := range objects {
			if object.Key == formatBatchKey(nextSequence) {
				nextSequence++
			}
		}
		return len(objects) == 0 || objects[len(objects)-1].Key < lastKey, nil
	})
	if err == nil && nextSequence <= floor.Position {
		err = fmt.Errorf("list %s: %w", formatBatchKey(nextSequence), objectstore.ErrNotFound)
	}
	return err
}
