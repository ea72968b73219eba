package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// A missing batch is either the end of the feed or a gap. A batch that is appended in a gap forks the feed, and
// only a listing tells the two apart. A process that has followed the end without interruption since its last
// listing needs no other.
const (
	// endLeaseDuration, plus a multiple of the store latency, exceeds the interval between two polls.
	endLeaseDuration = pushedPollInterval + time.Second
	// maxListedBatchCount exceeds the number of batches that are appended during one request.
	maxListedBatchCount = 256
	endListingTimeout   = time.Second
)

var probeOffsets = [...]uint64{1, 2, 3, 4, 5, 6, 8, 12, 16, 32, 64, 128, 256, 1024}

// gapError means that the batch at sequence is missing although the feed continues at least to later.
type gapError struct {
	sequence uint64
	later    Cursor
}

func (e *gapError) Error() string {
	return fmt.Sprintf("%v: %s is missing, but batch %d was in the feed", ErrBrokenChain, formatBatchKey(e.sequence), e.later.Position)
}

func (e *gapError) Unwrap() error { return ErrBrokenChain }

// endLease says that a missing batch after minPosition is the end of the feed.
type endLease struct {
	minPosition uint64
	renewalTime time.Time
	outageCount uint64 // Of the bucket, at the listing.
	// isProbed means that reads stood in for the listing. They can miss a long gap, so the lease allows no append.
	isProbed bool
}

// hasEndLease reports whether the lease is valid and covers position. The caller holds mu.
func (l *Log) hasEndLease(position uint64) bool {
	lease, duration := l.endLease, endLeaseDuration+4*l.getLatency()
	// The monotonic clock stops while a machine is suspended, so the wall clock is checked too.
	return position >= lease.minPosition && lease.outageCount == l.outageCount.Load() &&
		isWithin(l.runtime, lease.renewalTime, duration) && isWithin(l.runtime, lease.renewalTime.Round(0), duration)
}

// renewEndLease extends a valid lease. The caller has just found the end of the feed at position.
func (l *Log) renewEndLease(position uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasEndLease(position) {
		l.endLease.renewalTime = l.runtime.Now()
	}
}

// confirmEnd is checkEnd for a reader: without a request while the lease covers position, and with reads while listings fail.
func (l *Log) confirmEnd(ctx context.Context, position uint64) error {
	if withLock(&l.mu, func() bool { return l.hasEndLease(position) })() {
		return nil
	}
	return l.checkEndUsing(ctx, position, l.listOrProbeLastSequence)
}

// confirmListedEnd is checkEnd for a writer: without a request while a lease from a listing covers position.
func (l *Log) confirmListedEnd(ctx context.Context, position uint64) error {
	if withLock(&l.mu, func() bool { return l.hasEndLease(position) && !l.endLease.isProbed })() {
		return nil
	}
	return l.checkEnd(ctx, position)
}

// lastBatch is the result of a search for the last batch after a sequence.
type lastBatch struct {
	sequence uint64 // 0 if none was found.
	// isComplete means that the search has ended, and isProbed that it has used reads instead of a listing.
	isComplete, isProbed bool
}

type lastBatchFinder func(ctx context.Context, sequence uint64) (lastBatch, error)

// listOrProbeLastSequence keeps readers independent of listings. Its reads can miss a few batches after a long gap.
func (l *Log) listOrProbeLastSequence(ctx context.Context, sequence uint64) (lastBatch, error) {
	var probedSequence uint64
	// The reads outlast an outage, so the listing gets another attempt after them.
	for hasProbed := false; ; hasProbed = true {
		listCtx, cancel := l.runtime.WithTimeout(ctx, endListingTimeout+4*l.getLatency())
		last, err := l.findLastSequence(listCtx, sequence)
		if cancel(); err == nil {
			return last, nil
		}
		if hasProbed {
			return lastBatch{sequence: probedSequence, isComplete: true, isProbed: true}, ctx.Err()
		}
		if probedSequence, err = l.probeLastSequence(ctx, sequence); err != nil {
			return lastBatch{}, err
		}
	}
}

func (l *Log) probeLastSequence(ctx context.Context, sequence uint64) (uint64, error) {
	// One read waits for the end of an outage, so that the others do not all retry meanwhile.
	if _, err := l.ReadFloor(ctx); err != nil {
		return 0, err
	}
	found := make([]uint64, len(probeOffsets))
	err := platform.ForEach(ctx, l.runtime, len(found), len(found), func(ctx context.Context, index int) error {
		_, err := l.get(ctx, formatBatchKey(sequence+probeOffsets[index]), objectstore.GetOptions{Length: 1})
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		found[index] = sequence + probeOffsets[index]
		return ctx.Err()
	})
	return slices.Max(found), err
}

// checkEnd returns a *gapError if the batch after position is missing although a later batch was written after it.
func (l *Log) checkEnd(ctx context.Context, position uint64) error {
	return l.checkEndUsing(ctx, position, l.findLastSequence)
}

func (l *Log) checkEndUsing(ctx context.Context, position uint64, findLast lastBatchFinder) error {
	var last lastBatch
	if err := l.guard.checkFeedDuring(ctx, func() (err error) {
		last, err = findLast(ctx, position+1)
		return err
	}); err != nil {
		return err
	}
	lease := endLease{minPosition: position, renewalTime: l.runtime.Now(), outageCount: l.outageCount.Load(), isProbed: last.isProbed}
	if last.sequence != 0 {
		later, err := l.readConfirmedCursor(ctx, last.sequence)
		if err != nil {
			return err
		}
		if later.Position > position {
			if next, err := l.readBatch(ctx, position+1); err != nil {
				return err
			} else if next == nil {
				return &gapError{position + 1, later}
			}
			lease.minPosition = later.Position
		}
	}
	if last.isComplete {
		l.mu.Lock()
		l.endLease = lease
		l.mu.Unlock()
	}
	return nil
}

// findLastSequence lists about maxListedBatchCount batches after sequence.
func (l *Log) findLastSequence(ctx context.Context, sequence uint64) (last lastBatch, err error) {
	for token, listedCount := "", 0; !last.isComplete && listedCount < maxListedBatchCount; {
		options := objectstore.ListOptions{Prefix: batchPrefix, StartAfter: formatBatchKey(sequence), PageToken: token, MaxKeys: maxListedBatchCount}
		page, err := request(ctx, l.bucket, batchPrefix, 0, func(ctx context.Context) (objectstore.Page, error) { return l.store.List(ctx, options) })
		if err != nil {
			return lastBatch{}, err
		}
		for _, object := range page.Objects {
			if listed, err := strconv.ParseUint(strings.TrimPrefix(object.Key, batchPrefix), 10, 64); err == nil {
				last.sequence, listedCount = listed, listedCount+1
			}
		}
		token, last.isComplete = page.NextPageToken, page.NextPageToken == ""
	}
	return last, nil
}

// readConfirmedCursor returns the cursor up to which the batch at sequence shows that the feed was contiguous.
func (l *Log) readConfirmedCursor(ctx context.Context, sequence uint64) (Cursor, error) {
	batch, err := l.readBatch(ctx, sequence)
	if batch == nil {
		return Cursor{}, err
	}
	if anchor, isPipelined := batch.getAnchor(); isPipelined {
		return anchor, nil
	}
	return batch.getCursor(), nil
}

// putAtEnd creates the object of batch. Each attempt first confirms that its sequence is not in a gap, since
// the retries can outlast an outage. It waits while the bucket is rolled back.
func (l *Log) putAtEnd(ctx context.Context, batch *storedBatch) (objectstore.Version, error) {
	for {
		if err := l.guard.waitUntilIntact(ctx); err != nil {
			return objectstore.Version{}, err
		}
		if stored, err := l.tryPutAtEnd(ctx, batch); !errors.Is(err, ErrRolledBack) {
			return stored, err
		}
	}
}

func (l *Log) tryPutAtEnd(ctx context.Context, batch *storedBatch) (objectstore.Version, error) {
	key, position := formatBatchKey(batch.Sequence), batch.Sequence-1
	if anchor, isPipelined := batch.getAnchor(); isPipelined {
		position = anchor.Position
	}
	type attempt struct {
		stored objectstore.Version
		endErr error
	}
	result, err := request(ctx, l.bucket, key, len(batch.object), func(ctx context.Context) (result attempt, err error) {
		if result.endErr = l.confirmListedEnd(ctx, position); result.endErr != nil {
			return result, ctx.Err()
		}
		if result.endErr = l.guard.getFailure(); result.endErr != nil {
			return result, nil
		}
		result.stored, err = l.store.Put(ctx, key, batch.object, objectstore.Condition{IfAbsent: true})
		return result, err
	})
	if err == nil && result.endErr == nil {
		l.renewEndLease(position)
	}
	return result.stored, cmp.Or(err, result.endErr)
}
