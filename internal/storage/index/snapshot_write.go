package index

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	uploadConcurrency = 4
	// After each shard the writer pauses for pauseFactor times as long as it has worked. The blocks that
	// it reads are garbage, and lookups are slower while the garbage collector runs. See journal/snapshots.md.
	pauseFactor        = 2
	minPause, maxPause = 10 * time.Millisecond, time.Second
	// changedKeyMemoryFactor times ShardBytes, 64 MiB by default, bounds the changed keys in memory.
	changedKeyMemoryFactor = 16
	// A snapshot is written in full once it has maxLayerCount layers, or once the incremental layers
	// have 1/fullRewriteDivisor of the size of the first. That bounds the time to load it.
	maxLayerCount      = 32
	fullRewriteDivisor = 8
)

// ErrDiverged means that the index does not match the digest of a snapshot, or its own.
var ErrDiverged = errors.New("the index has diverged from the shared state; rebuild it")

// WriteSnapshot stores the index's state as the successor of base and returns the latest snapshot
// afterwards, which is another writer's if that one was first. A base without layers gives a full
// snapshot. It may run during other calls.
func (x *Index) WriteSnapshot(ctx context.Context, base StoredSnapshot) (StoredSnapshot, error) {
	state, err := kv.NewBulkSnapshot(x.config.KV)
	if err != nil {
		return base, err
	}
	defer state.Close()
	checkpoint, slot, err := readState(state)
	if err != nil || checkpoint.Position <= base.Position() {
		return base, err
	}
	layers := base.GetLayers()
	isIncremental := len(layers) > 0
	if isIncremental {
		if isIncremental, err = hasChangeLogSince(state, base.Checkpoint); err != nil {
			return base, err
		}
	}
	isIncremental = isIncremental && len(layers) < maxLayerCount &&
		countStoredBytes(layers[1:]) <= countStoredBytes(layers[:1])/fullRewriteDivisor

	writer := x.newLayerWriter(ctx, checkpoint.Position)
	if isIncremental {
		err = writer.addChangedRows(state, slot, base.Position())
	} else {
		layers, err = nil, writer.addAllRows(state, slot, checkpoint.Digest)
	}
	if err := writer.finish(err); err != nil {
		return base, fmt.Errorf("write the snapshot at position %d: %w", checkpoint.Position, err)
	}
	body := record.Encode(&record.Snapshot{Checkpoint: checkpoint, Layers: append(slices.Clip(layers), writer.layer)})
	if err := x.putObject(ctx, latestKey, body, objectstore.ExpectETag(base.ETag)); err != nil {
		return base, err
	}
	return x.ReadLatestSnapshot(ctx)
}

// putObject ignores a failed condition, which an earlier attempt or a racing writer has caused.
func (x *Index) putObject(ctx context.Context, key string, body []byte, condition objectstore.Condition) error {
	err := x.retryRequest(ctx, func(ctx context.Context) error {
		_, err := x.config.Store.Put(ctx, key, body, condition)
		return err
	})
	if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return fmt.Errorf("put %s: %w", key, err)
	}
	return nil
}

// layerWriter cuts sorted rows into shards and uploads them in the background.
type layerWriter struct {
	index          *Index
	ctx            context.Context
	cancel         context.CancelFunc
	layer          *record.SnapshotLayer
	builder        shardBuilder
	compressor     shardCompressor
	shardStartTime time.Time
	permits        *platform.Semaphore
	uploads        *platform.Group
}

func (x *Index) newLayerWriter(ctx context.Context, position uint64) *layerWriter {
	runtime := x.config.Runtime
	ctx, cancel := runtime.WithCancel(ctx)
	return &layerWriter{
		index: x, ctx: ctx, cancel: cancel, layer: &record.SnapshotLayer{Position: position, Nonce: runtime.Uint64()},
		permits: platform.NewSemaphore(runtime, uploadConcurrency), uploads: platform.NewGroup(runtime), shardStartTime: runtime.Now(),
	}
}

func (w *layerWriter) addAllRows(state kv.Reader, slot slot, expectedDigest []byte) error {
	var sum digest
	var err error
	scanErr := state.Scan([]byte{byte(slot)}, []byte{byte(slot) + 1}, func(key, value []byte) bool {
		if value == nil {
			value = []byte{}
		}
		sum.add(hashRow(key[1:], value))
		err = w.addRow(key[1:], value)
		return err == nil
	})
	if err = cmp.Or(err, scanErr); err == nil && !bytes.Equal(sum.encode(), expectedDigest) {
		return fmt.Errorf("%w: its rows have digest %x, expected %x", ErrDiverged, sum.encode(), expectedDigest)
	}
	return err
}

// addChangedRows reads the change log once for each range of keys that fits in memory.
func (w *layerWriter) addChangedRows(state kv.Reader, slot slot, basePosition uint64) error {
	for startAfter := ""; ; {
		keys, hasMore, err := listChangedKeys(state, basePosition, startAfter, changedKeyMemoryFactor*w.index.config.ShardBytes)
		if err == nil {
			err = w.addRowsAt(state, slot, keys)
		}
		if err != nil || !hasMore {
			return err
		}
		startAfter = keys[len(keys)-1]
	}
}

func (w *layerWriter) addRowsAt(state kv.Reader, slot slot, keys []string) error {
	for group := range slices.Chunk(keys, parallelGroupSize) {
		rowKeys := make([][]byte, len(group))
		for index, key := range group {
			rowKeys[index] = append([]byte{byte(slot)}, key...)
		}
		values, err := kv.GetSorted(state, rowKeys)
		for index := 0; index < len(rowKeys) && err == nil; index++ {
			err = w.addRow(rowKeys[index][1:], values[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *layerWriter) addRow(key, value []byte) error {
	if w.builder.addRow(key, value); len(w.builder.data) < w.index.config.ShardBytes {
		return nil
	}
	return w.startUpload()
}

// startUpload compresses on the task that reads the rows, so that a snapshot uses one processor at most.
func (w *layerWriter) startUpload() error {
	runtime := w.index.config.Runtime
	key, object := formatShardKey(w.layer, len(w.layer.Shards)), w.compressor.compressShard(w.builder.data)
	hash := sha256.Sum256(object)
	shard := &record.SnapshotShard{FirstKey: w.builder.firstKey, RowCount: w.builder.rowCount, Hash: hash[:], StoredSize: int64(len(object))}
	w.layer.Shards, w.builder = append(w.layer.Shards, shard), shardBuilder{data: w.builder.data[:0]}
	resumeTime := runtime.Now().Add(min(pauseFactor*runtime.Now().Sub(w.shardStartTime), maxPause))
	if err := cmp.Or(w.ctx.Err(), w.permits.Acquire(w.ctx)); err != nil {
		return err
	}
	w.uploads.Go(func() error {
		defer w.permits.Release()
		err := w.index.putObject(w.ctx, key, object, objectstore.Condition{IfAbsent: true})
		if err != nil && w.ctx.Err() == nil {
			w.cancel()
			return err
		}
		return nil
	})
	var err error
	if pause := resumeTime.Sub(runtime.Now()); pause >= minPause && !w.index.config.DisableSnapshotPacing {
		err = platform.Sleep(w.ctx, runtime, pause)
	}
	w.shardStartTime = runtime.Now()
	return err
}

// finish waits for the uploads. addErr is the error, if any, that ended the adding of rows.
func (w *layerWriter) finish(addErr error) error {
	defer w.cancel()
	if addErr == nil && w.builder.rowCount > 0 {
		addErr = w.startUpload()
	}
	if addErr != nil {
		w.cancel()
	}
	return cmp.Or(w.uploads.Wait(), addErr, w.ctx.Err())
}

// DeleteSupersededSnapshots deletes the shards that neither snapshot nor a successor can refer to,
// and the noncurrent versions of the other objects. A load of an older snapshot then has to restart.
// While a backup runs, the shards stay for a later call.
func (x *Index) DeleteSupersededSnapshots(ctx context.Context, snapshot StoredSnapshot) error {
	backups, err := backuphold.ReadLimit(ctx, x.config.Runtime, x.config.Store)
	if err != nil {
		return err
	}
	// A successor has only layers of snapshot and layers at higher positions.
	endKey := formatLayerPrefix(&record.SnapshotLayer{Position: snapshot.Position() + 1})
	isInUse := map[string]bool{}
	for _, layer := range snapshot.GetLayers() {
		isInUse[formatLayerPrefix(layer)] = true
	}
	for options := (objectstore.ListOptions{Prefix: SnapshotPrefix}); ; {
		var page objectstore.Page
		err := x.retryRequest(ctx, func(ctx context.Context) (err error) {
			page, err = x.config.Store.ListVersions(ctx, options)
			return err
		})
		if err != nil {
			return fmt.Errorf("list %s: %w", SnapshotPrefix, err)
		}
		for _, object := range page.Objects {
			isSuperseded := !object.IsLatest
			if layerPrefix, _ := path.Split(object.Key); strings.HasPrefix(layerPrefix, shardPrefix) {
				isSuperseded = object.Key < endKey && !isInUse[layerPrefix] && !backups.IsHeld()
			}
			if !isSuperseded {
				continue
			}
			err := x.retryRequest(ctx, func(ctx context.Context) error { return x.config.Store.Delete(ctx, object.Key, object.VersionID) })
			if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				return fmt.Errorf("delete %s: %w", object.Key, err)
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return nil
		}
	}
}
