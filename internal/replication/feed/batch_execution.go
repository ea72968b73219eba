package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A sequencer, the batch's own gateway and a resolver execute a batch in the same way, and may do so at once.

const (
	batchConcurrency = 512
	// maxProgressBytes bounds the heads in one record.
	maxProgressBytes = 1 << 20
)

// batchExecution is one process's attempt at the puts of a batch.
type batchExecution struct {
	*bucket
	id uint64
	// data is the encoded batch object.
	data    []byte
	batch   *record.PutBatch
	puts    []EntryPut
	headers []*record.EntryHeader
}

func (b *bucket) newBatchExecution(id uint64, data []byte) (*batchExecution, error) {
	object, headers, err := putbatch.Decode(id, data)
	if err != nil {
		return nil, err
	}
	e := &batchExecution{bucket: b, id: id, data: data, batch: object.Batch, headers: headers}
	for index, member := range object.Batch.Members {
		put := object.Puts[index]
		e.puts = append(e.puts, EntryPut{Intent: member.Intent, Key: namespace.GetMemberKey(member).ObjectKey(), Object: put.Object, CopiedContents: put.CopiedContents})
	}
	return e, nil
}

// readBatch returns the stored batch id. Its errors include objectstore.ErrNotFound and putbatch.ErrCanceled.
func (b *bucket) readBatch(ctx context.Context, id uint64) (e *batchExecution, err error) {
	for range maxDecodeAttempts {
		var object objectstore.Object
		if object, err = b.get(ctx, putbatch.FormatKey(id), objectstore.GetOptions{}); err != nil {
			break
		}
		if e, err = b.newBatchExecution(id, object.Body); !errors.Is(err, record.ErrCorrupt) {
			break
		}
	}
	return e, err
}

// cancelOrReadBatch returns putbatch.ErrCanceled unless the batch id is stored already.
func (b *bucket) cancelOrReadBatch(ctx context.Context, id uint64) (*batchExecution, error) {
	_, err := b.put(ctx, putbatch.FormatKey(id), putbatch.EncodeCancellation(), objectstore.ExpectETag(""))
	if err == nil {
		return nil, putbatch.ErrCanceled
	}
	if !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return nil, fmt.Errorf("cancel batch %016x: %w", id, err)
	}
	return b.readBatch(ctx, id)
}

func (e *batchExecution) getIntent() *record.Intent { return namespace.NewBatchIntent(e.id, e.batch) }

// mayNamePacks must be called before addAllCopiedContents.
func (e *batchExecution) mayNamePacks() bool {
	return slices.ContainsFunc(e.headers, namesPacks) || slices.ContainsFunc(e.puts, func(put EntryPut) bool { return len(put.CopiedContents) > 0 })
}

// addAllCopiedContents precedes storeObject, so that no batch is stored with a put that nobody can make.
func (e *batchExecution) addAllCopiedContents(ctx context.Context) error {
	return platform.ForEach(ctx, e.runtime, len(e.puts), batchConcurrency, func(ctx context.Context, index int) (err error) {
		e.puts[index], err = e.addCopiedContents(ctx, e.puts[index])
		return err
	})
}

// storeObject returns nil once the batch's key holds its object.
func (e *batchExecution) storeObject(ctx context.Context) error {
	_, err := e.put(ctx, putbatch.FormatKey(e.id), e.data, objectstore.ExpectETag(""))
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		_, err = e.readBatch(ctx, e.id)
	}
	return err
}

// makePuts calls put in parallel for the members that are open in batch, and publishes the heads that it returns. It
// publishes once if no put takes longer than Tuning.ResolveDelay, and returns the errors of those that have failed.
func (e *batchExecution) makePuts(ctx context.Context, batch *record.PutBatch, put func(context.Context, int) (*record.Entry, error), publish func(...*record.Record) error) error {
	var mu sync.Mutex
	var heads []*record.Entry
	var putErr error
	finished, startTime := e.runtime.NewEvent(), e.runtime.Now()
	ctx, cancel := e.runtime.WithCancel(ctx)
	workers := platform.NewGroup(e.runtime)
	defer func() { cancel(); _ = workers.Wait() }()
	workers.Go(func() error {
		defer finished.Set()
		return platform.ForEach(ctx, e.runtime, len(e.puts), batchConcurrency, func(ctx context.Context, index int) error {
			if batch.Members[index].State != record.BatchMember_STATE_OPEN {
				return nil
			}
			head, err := put(ctx, index)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				heads = append(heads, head)
			} else if putErr == nil {
				putErr = err
			}
			return nil
		})
	})
	for {
		isFinished := platform.WaitTimeout(ctx, e.runtime, finished, e.tuning.ResolveDelay)
		mu.Lock()
		decided, err := heads, putErr
		heads = nil
		mu.Unlock()
		isOverdue := !isWithin(e.runtime, startTime, e.getBatchOrderTimeout())
		if publishErr := publish(newProgressRecords(e.id, decided, isOverdue)...); publishErr != nil || isFinished || ctx.Err() != nil {
			return errors.Join(publishErr, err, ctx.Err())
		}
	}
}

// getBatchOrderTimeout returns how long the held members of a batch wait for an unfinished one that they are not tied to.
func (b *bucket) getBatchOrderTimeout() time.Duration { return 2 * b.tuning.ResolveDelay }

func newProgressRecord(progress *record.BatchProgress) *record.Record {
	return &record.Record{Kind: &record.Record_BatchProgress{BatchProgress: progress}}
}

// newProgressRecords returns the records that publish heads, or none if they would have no effect.
func newProgressRecords(id uint64, heads []*record.Entry, isOverdue bool) (records []*record.Record) {
	progress, sizeBytes := &record.BatchProgress{BatchId: id}, 0
	for _, head := range heads {
		if sizeBytes >= maxProgressBytes {
			records = append(records, newProgressRecord(progress))
			progress, sizeBytes = &record.BatchProgress{BatchId: id}, 0
		}
		progress.Heads, sizeBytes = append(progress.Heads, head), sizeBytes+proto.Size(head)
	}
	if progress.IsOverdue = isOverdue; len(heads) == 0 && !isOverdue {
		return nil
	}
	return append(records, newProgressRecord(progress))
}
