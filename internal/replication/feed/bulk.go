package feed

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const bulkConcurrency = 512

// AppendBulk stores batches after cursor in parallel, with their segments, and sets their sequences
// and hashes. It is for building a long feed in a test bucket: nothing else may read or write the
// feed meanwhile, because it has gaps until the call returns.
func (l *Log) AppendBulk(ctx context.Context, cursor Cursor, batches []*record.Batch) (Cursor, error) {
	first, objects := cursor.Position+1, make([][]byte, len(batches))
	for index, batch := range batches {
		batch.Sequence, batch.PreviousHash = cursor.Position+1, cursor.Hash
		objects[index] = record.Encode(batch)
		cursor = newStoredBatch(batch, objects[index]).getCursor()
	}
	err := platform.ForEach(ctx, l.runtime, len(objects), bulkConcurrency, func(ctx context.Context, index int) error {
		_, err := l.put(ctx, formatBatchKey(first+uint64(index)), objects[index], objectstore.Condition{})
		return err
	})
	getObject := func(sequence uint64) []byte {
		if sequence < first {
			return nil
		}
		return objects[sequence-first]
	}
	for start := l.getSegmentStart(first); err == nil && start+l.tuning.SegmentBatchCount-1 <= cursor.Position; start += l.tuning.SegmentBatchCount {
		if err = l.writeSegment(ctx, start, getObject); errors.Is(err, ErrTrimmed) {
			err = nil
		}
	}
	if err != nil {
		return Cursor{}, fmt.Errorf("append %d batches: %w", len(batches), err)
	}
	return cursor, nil
}
