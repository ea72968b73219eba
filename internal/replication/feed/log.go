package feed

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	batchPrefix = "feed/"
	// maxDecodeAttempts tells an object that is damaged in the bucket from one damaged in transit.
	maxDecodeAttempts = 3
)

// ErrTrimmed means that a sequence is at or below the floor, so a snapshot has replaced it.
var ErrTrimmed = errors.New("feed batch has been trimmed")

// storedBatch is a batch together with its object.
type storedBatch struct {
	*record.Batch
	object []byte
	hash   []byte
}

func newStoredBatch(batch *record.Batch, object []byte) *storedBatch {
	hash := sha256.Sum256(object)
	return &storedBatch{Batch: batch, object: object, hash: hash[:]}
}

func decodeBatch(object []byte) (*storedBatch, error) {
	batch := &record.Batch{}
	if err := record.Decode(object, batch); err != nil {
		return nil, err
	}
	return newStoredBatch(batch, object), nil
}

func (b *storedBatch) getCursor() Cursor { return Cursor{Position: b.Sequence, Hash: b.hash} }

func formatBatchKey(sequence uint64) string { return fmt.Sprintf("%s%020d", batchPrefix, sequence) }

// Log is the feed as it is stored in the bucket. Its methods retry store requests until ctx ends.
type Log struct {
	*bucket
	writingSegment *platform.Semaphore
	guard          *rollbackGuard // nil for a tool.

	mu         sync.Mutex
	floorLease floorLease
	endLease   endLease
}

// NewLog returns the Log of store, for tools that neither follow the feed nor sequence it.
func NewLog(runtime platform.Runtime, store objectstore.Store, logger *slog.Logger, tuning Tuning) *Log {
	return newLog(newBucket(runtime, store, logger, tuning, getGatewayPolicy()))
}

func newLog(b *bucket) *Log {
	return &Log{bucket: b, writingSegment: platform.NewSemaphore(b.runtime, 1)}
}

// readBatch returns the batch at sequence, nil if the feed ends before it, or ErrTrimmed.
func (l *Log) readBatch(ctx context.Context, sequence uint64) (*storedBatch, error) {
	key := formatBatchKey(sequence)
	for attemptCount := 1; ; attemptCount++ {
		object, err := l.get(ctx, key, objectstore.GetOptions{})
		isAbsent := errors.Is(err, objectstore.ErrNotFound)
		if err != nil && !isAbsent {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		// An object needs the check as much as a 404: a paused writer may have created it again.
		if err := l.checkFloor(ctx, sequence, objectstore.GetResponseTime(object.Version, err)); err != nil || isAbsent {
			return nil, err
		}
		batch, err := decodeBatch(object.Body)
		if err == nil && batch.Sequence != sequence {
			err = fmt.Errorf("%w: the object holds sequence %d", record.ErrCorrupt, batch.Sequence)
		}
		if err == nil {
			return batch, nil
		}
		if attemptCount == maxDecodeAttempts {
			return nil, fmt.Errorf("decode %s: %w", key, err)
		}
	}
}

// checkCursor returns ErrBrokenChain if the bucket has lost or replaced the batch at cursor. A gateway
// would otherwise take the 404 after it for the end of the feed, and append beyond a gap.
func (l *Log) checkCursor(ctx context.Context, cursor Cursor) error {
	if cursor.Position == 0 {
		return nil
	}
	batch, err := l.readBatch(ctx, cursor.Position)
	if err == nil && (batch == nil || !bytes.Equal(batch.hash, cursor.Hash)) {
		return fmt.Errorf("%w: this gateway has applied batch %d with hash %x, which the bucket does not hold; the bucket was restored or replaced. `sitefs rebuild-index` names what it has lost",
			ErrBrokenChain, cursor.Position, cursor.Hash)
	}
	if errors.Is(err, ErrTrimmed) {
		return nil
	}
	return err
}

// appendBatch tries to store batch after cursor. It returns the batch that holds the sequence,
// which is another writer's if isOwn is false.
func (l *Log) appendBatch(ctx context.Context, cursor Cursor, batch *record.Batch) (winner *storedBatch, isOwn bool, err error) {
	own := l.encodeBatch(cursor, batch)
	winner, err = l.putBatch(ctx, own)
	return winner, winner == own, err
}

// encodeBatch completes batch as the successor of cursor.
func (l *Log) encodeBatch(cursor Cursor, batch *record.Batch) *storedBatch {
	batch.Sequence, batch.PreviousHash, batch.Time = cursor.Position+1, cursor.Hash, l.runtime.Now().UnixNano()
	return newStoredBatch(batch, record.Encode(batch))
}

// putBatch returns own if it is stored, and otherwise the batch that holds its sequence.
func (l *Log) putBatch(ctx context.Context, own *storedBatch) (winner *storedBatch, err error) {
	key := formatBatchKey(own.Sequence)
	for winner == nil {
		stored, err := l.putAtEnd(ctx, own)
		switch {
		case err == nil:
			winner, err = own, l.checkFloor(ctx, own.Sequence, stored.ResponseTime)
		case errors.Is(err, objectstore.ErrPreconditionFailed):
			winner, err = l.readBatch(ctx, own.Sequence)
		}
		if err != nil {
			return nil, fmt.Errorf("append %s: %w", key, err)
		}
	}
	if bytes.Equal(winner.hash, own.hash) {
		return own, nil
	}
	return winner, nil
}

// Append appends records, which must be idempotent, in a batch of their own directly after cursor.
// It returns the cursor of the batch at that sequence, and whether that batch holds the records.
func (l *Log) Append(ctx context.Context, cursor Cursor, records ...*record.Record) (Cursor, bool, error) {
	batch := &record.Batch{SequencerId: platform.NewID(l.runtime), Submissions: []*record.Submission{{Records: records}}}
	winner, isOwn, err := l.appendBatch(ctx, cursor, batch)
	if err != nil {
		return Cursor{}, false, err
	}
	return winner.getCursor(), isOwn, nil
}

// FindEnd returns a cursor that was the end of the feed during the call, beyond any gap. It makes one
// listing for each gap and for the end, and a number of reads that is logarithmic in the length of the feed.
func (l *Log) FindEnd(ctx context.Context) (Cursor, error) {
	for start := (Cursor{}); ; {
		cursor, err := l.searchEnd(ctx, start)
		if err == nil {
			err = l.checkEndUsing(ctx, cursor.Position, l.listOrProbeLastSequence)
		}
		if gap, isGap := errors.AsType[*gapError](err); isGap {
			start = gap.later
		} else if !errors.Is(err, ErrTrimmed) {
			return cursor, err
		}
	}
}

// searchEnd starts at the later of start and the floor.
func (l *Log) searchEnd(ctx context.Context, start Cursor) (Cursor, error) {
	cursor, err := l.ReadFloor(ctx)
	if err != nil {
		return Cursor{}, err
	}
	if start.Position > cursor.Position {
		cursor = start
	}
	// A pipelined batch may lie beyond a gap, but its anchor does not.
	for position, step, isGrowing := cursor.Position, uint64(1), true; step > 0; {
		batch, err := l.readBatch(ctx, position+step)
		if err != nil {
			return Cursor{}, err
		}
		if batch != nil {
			position += step
			if anchor, isPipelined := batch.getAnchor(); !isPipelined {
				cursor = batch.getCursor()
			} else if anchor.Position > cursor.Position {
				cursor = anchor
			}
		}
		if isGrowing = isGrowing && batch != nil; isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	err = l.readBatches(ctx, cursor.Position+1, maxAppendsInFlight, 1, func(batch *storedBatch) (bool, error) {
		if batch != nil {
			cursor = batch.getCursor()
		}
		return batch != nil, nil
	})
	return cursor, err
}
