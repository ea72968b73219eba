package scale

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	generatorSite        = "generator"
	namespaceSeed        = 1
	recordsPerBuildBatch = 20_000
	// firstBuildPosition is beyond the few batches that a new cluster writes by itself.
	firstBuildPosition = 10_000
)

// builder runs generated records through a real index, whose snapshots it stores.
type builder struct {
	directory string
	database  *kv.Pebble
	index     index.Follower
	store     objectstore.Store
	logger    *slog.Logger
	maker     *recordMaker
}

func openBuilder(directory string, store objectstore.Store, logger *slog.Logger) (*builder, error) {
	database, err := kv.OpenPebble(directory, kv.Options{CacheBytes: 512 << 20, Logger: logger})
	if err != nil {
		return nil, err
	}
	opened, err := index.Open(index.Config{Runtime: platform.System{}, KV: database, Store: store, Logger: logger, DisableSnapshotPacing: true})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &builder{directory, database, index.Follower{Index: opened}, store, logger, newRecordMaker(1)}, nil
}

// close removes the builder's index.
func (b *builder) close() error {
	return errors.Join(b.index.Close(), b.database.Close(), os.RemoveAll(b.directory))
}

// applyRecords applies a batch that is not in the bucket's feed.
func (b *builder) applyRecords(ctx context.Context, records []*record.Record) error {
	batch := &record.Batch{Sequence: b.index.Position() + 1, Submissions: []*record.Submission{{Site: generatorSite, Records: records}}}
	return b.index.ApplyBatches(ctx, []*record.Batch{batch}, b.maker.generateBytes(32))
}

// applyPadding selects the current format version and moves the index to firstBuildPosition.
func (b *builder) applyPadding(ctx context.Context) error {
	padding := make([]*record.Batch, firstBuildPosition)
	for offset := range padding {
		padding[offset] = &record.Batch{Sequence: uint64(offset + 1)}
	}
	padding[0].Submissions = []*record.Submission{{Records: []*record.Record{namespace.NewFormatVersionRecord()}}}
	return b.index.ApplyBatches(ctx, padding, nil)
}

// applyGenerated applies the records that generate adds. Concurrent calls of add are allowed.
func (b *builder) applyGenerated(ctx context.Context, generate func(ctx context.Context, add func(*record.Record)) error) error {
	err := b.applyPadding(ctx)
	if err != nil {
		return err
	}
	groups := make(chan []*record.Record, 2)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var generateErr error
	go func() {
		defer close(groups)
		var mu sync.Mutex
		var records []*record.Record
		generateErr = generate(ctx, func(change *record.Record) {
			mu.Lock()
			defer mu.Unlock()
			if records = append(records, change); len(records) == recordsPerBuildBatch {
				groups <- records
				records = nil
			}
		})
		groups <- records
	}()
	for records := range groups {
		if err != nil {
			continue
		}
		// The first snapshot is a full one, so the change log is not needed.
		if err = errors.Join(b.applyRecords(ctx, records), b.pruneOccasionally()); err != nil {
			cancel()
		}
	}
	return errors.Join(err, generateErr, ctx.Err())
}

func (b *builder) pruneOccasionally() error {
	checkpoint := b.index.Checkpoint()
	if checkpoint.Position%250 != 0 {
		return nil
	}
	b.logger.Info("generating", "records", checkpoint.RecordCount)
	return b.index.PruneChangeLog(checkpoint.Position)
}

// storeSnapshot writes a snapshot and raises the floor to it, so that the feed continues from there.
func (b *builder) storeSnapshot(ctx context.Context, report *Report) error {
	start := time.Now()
	snapshot, err := b.index.ReadLatestSnapshot(ctx)
	if err == nil {
		snapshot, err = b.index.WriteSnapshot(ctx, snapshot)
	}
	if err != nil {
		return err
	}
	report.addSnapshot(snapshot.Snapshot, start)
	log := feed.NewLog(platform.System{}, b.store, b.logger, feed.Tuning{})
	return log.RaiseFloor(ctx, feed.Cursor{Position: snapshot.Position(), Hash: snapshot.Checkpoint.BatchHash})
}

// followFeed applies the bucket's feed up to its end.
func (b *builder) followFeed(ctx context.Context) error {
	client := feed.NewClient(feed.ClientConfig{
		Runtime: platform.System{}, Store: b.store, Site: generatorSite, State: b.index, Index: b.index, Logger: b.logger,
	})
	runContext, stop := context.WithCancel(ctx)
	defer stop()
	err := platform.RunTasks(runContext, platform.System{}, client.Run, func(ctx context.Context) error {
		defer stop()
		return client.WaitCaughtUp(ctx)
	})
	return errors.Join(err, ctx.Err())
}
