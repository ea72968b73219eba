package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A batch holds a few changes, so a follower that reads batches one by one cannot catch up quickly
// however many requests it has in flight. A segment is a redundant copy of a run of batches in one
// object. One that is missing or damaged only costs speed.
const (
	// SegmentPrefix starts the key of every segment.
	SegmentPrefix = "feed-segments/"
	// maxSegmentBytes bounds the batches of a segment. Larger ones are efficient to read singly.
	maxSegmentBytes     = 32 << 20
	segmentWriteTimeout = 5 * time.Minute
	// segmentPrefetchBytes of each segment are read ahead, and the remainder when it is visited.
	segmentPrefetchBytes = 2 << 20
	maxSegmentWindow     = 48
	maxBatchWindow       = 128
	// probeBatchCount consecutive batches show that a reader is behind and should try segments.
	probeBatchCount = 16
)

// batchVisitor receives batches in order, and returns false to stop.
type batchVisitor func(*storedBatch) (bool, error)

func (l *Log) formatSegmentKey(first uint64) string {
	return fmt.Sprintf("%s%020d-%020d", SegmentPrefix, first+l.tuning.SegmentBatchCount-1, first)
}

// getSegmentStart returns the first sequence of the segment that holds sequence.
func (l *Log) getSegmentStart(sequence uint64) uint64 {
	return sequence - (sequence-1)%l.tuning.SegmentBatchCount
}

// readForward visits the batches after position until the feed ends or visit returns false.
func (l *Log) readForward(ctx context.Context, position uint64, visit batchVisitor) error {
	isDone := false
	visitNext := func(batch *storedBatch) (bool, error) {
		if batch == nil {
			isDone = true
			return false, nil
		}
		position++
		shouldContinue, err := visit(batch)
		isDone = !shouldContinue
		return shouldContinue, err
	}
	count, window := min(probeBatchCount, l.tuning.SegmentBatchCount), uint64(1)
	for {
		if err := l.readBatches(ctx, position+1, count, window, visitNext); err != nil || isDone {
			return err
		}
		if err := l.readSegments(ctx, position+1, visitNext); err != nil || isDone {
			return err
		}
		count, window = l.getSegmentStart(position+1)+l.tuning.SegmentBatchCount-position-1, probeBatchCount
	}
}

// readBatches visits count batches starting at first. It passes nil for one that does not exist.
func (l *Log) readBatches(ctx context.Context, first, count, minWindow uint64, visit batchVisitor) error {
	return prefetch(ctx, l.runtime, count, minWindow, maxBatchWindow,
		func(ctx context.Context, index uint64) (*storedBatch, error) { return l.readBatch(ctx, first+index) }, visit)
}

// readSegments visits the batches starting at next, for as long as there are segments.
func (l *Log) readSegments(ctx context.Context, next uint64, visit batchVisitor) error {
	start := l.getSegmentStart(next)
	fetch := func(ctx context.Context, index uint64) (*objectstore.Object, error) {
		key := l.formatSegmentKey(start + index*l.tuning.SegmentBatchCount)
		object, err := l.get(ctx, key, objectstore.GetOptions{Length: segmentPrefetchBytes})
		if err != nil {
			return nil, ctx.Err()
		}
		return &object, nil
	}
	return prefetch(ctx, l.runtime, math.MaxUint32, 1, maxSegmentWindow, fetch, func(object *objectstore.Object) (bool, error) {
		if object == nil {
			return false, nil
		}
		first := l.getSegmentStart(next)
		objects, err := l.decodeSegment(ctx, first, object)
		for ; err == nil && next < first+l.tuning.SegmentBatchCount; next++ {
			var batch *storedBatch
			if batch, err = decodeBatch(objects[next-first]); err != nil {
				break
			}
			if shouldContinue, err := visit(batch); err != nil || !shouldContinue {
				return false, err
			}
		}
		if err != nil && ctx.Err() == nil {
			l.logger.Warn("ignoring an unreadable feed segment", "key", l.formatSegmentKey(first), "error", err)
		}
		return err == nil, ctx.Err()
	})
}

// decodeSegment reads the remainder of the segment that starts with prefix and returns its batches.
func (l *Log) decodeSegment(ctx context.Context, first uint64, prefix *objectstore.Object) ([][]byte, error) {
	body := prefix.Body
	if prefix.Size > 2*maxSegmentBytes {
		return nil, fmt.Errorf("%w: size is %d bytes", record.ErrCorrupt, prefix.Size)
	}
	if offset := int64(len(body)); offset < prefix.Size {
		remainder, err := l.get(ctx, l.formatSegmentKey(first), objectstore.GetOptions{VersionID: prefix.VersionID, Offset: offset, Length: prefix.Size - offset})
		if err != nil {
			return nil, err
		}
		body = append(body, remainder.Body...)
	}
	objects, err := decodeSegmentObject(body)
	if err == nil && uint64(len(objects)) != l.tuning.SegmentBatchCount {
		err = fmt.Errorf("%w: %d batches, expected %d", record.ErrCorrupt, len(objects), l.tuning.SegmentBatchCount)
	}
	return objects, err
}

func decodeSegmentObject(body []byte) ([][]byte, error) {
	segment, list := &feedpb.Segment{}, &feedpb.BatchList{}
	if err := record.Decode(body, segment); err != nil {
		return nil, err
	}
	if size, err := s2.DecodedLen(segment.CompressedBatches); err != nil || size > 2*maxSegmentBytes {
		return nil, fmt.Errorf("%w: invalid decompressed size %d", record.ErrCorrupt, size)
	}
	data, err := s2.Decode(nil, segment.CompressedBatches)
	if err == nil {
		err = proto.Unmarshal(data, list)
	}
	return list.Objects, err
}

// startSegmentWrite writes the segment that ends at sequence, if one does, in the background.
// getCached, which may be nil, returns a batch object that need not be read, or nil.
func (l *Log) startSegmentWrite(ctx context.Context, sequence uint64, getCached func(sequence uint64) []byte) {
	if sequence%l.tuning.SegmentBatchCount != 0 {
		return
	}
	l.runtime.Go(func() {
		writeCtx, cancel := l.runtime.WithTimeout(ctx, segmentWriteTimeout)
		defer cancel()
		if err := l.writeSegment(writeCtx, l.getSegmentStart(sequence), getCached); err != nil && ctx.Err() == nil {
			l.logger.Info("feed segment was not written", "sequence", sequence, "error", err)
		}
	})
}

func (l *Log) writeSegment(ctx context.Context, first uint64, getCached func(sequence uint64) []byte) error {
	if err := l.writingSegment.Acquire(ctx); err != nil {
		return err
	}
	defer l.writingSegment.Release()
	list, sizeBytes := &feedpb.BatchList{}, 0
	fetch := func(ctx context.Context, index uint64) ([]byte, error) {
		if getCached != nil {
			if object := getCached(first + index); object != nil {
				return object, nil
			}
		}
		batch, err := l.readBatch(ctx, first+index)
		if batch == nil {
			return nil, errors.Join(err, objectstore.ErrNotFound)
		}
		return batch.object, nil
	}
	err := prefetch(ctx, l.runtime, l.tuning.SegmentBatchCount, probeBatchCount, probeBatchCount, fetch, func(object []byte) (bool, error) {
		list.Objects, sizeBytes = append(list.Objects, object), sizeBytes+len(object)
		return sizeBytes <= maxSegmentBytes, nil
	})
	if err != nil || sizeBytes > maxSegmentBytes {
		return err
	}
	data, err := proto.Marshal(list)
	if err != nil {
		return err
	}
	body := record.Encode(&feedpb.Segment{CompressedBatches: s2.Encode(nil, data)})
	if _, err := l.put(ctx, l.formatSegmentKey(first), body, objectstore.Condition{IfAbsent: true}); !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	return nil
}
