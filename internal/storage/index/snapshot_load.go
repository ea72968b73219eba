package index

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// SnapshotPrefix holds every object of the snapshots.
	SnapshotPrefix = "snapshots/"
	latestKey      = SnapshotPrefix + "latest"
	shardPrefix    = SnapshotPrefix + "shards/"

	downloadConcurrency = 16
	verifyConcurrency   = 8
	// requestTimeout bounds one attempt, and allows for a slow link that all downloads share.
	requestTimeout = 5 * time.Minute
)

// ErrNoSnapshot means that the bucket has no snapshot after the position of the index.
var ErrNoSnapshot = errors.New("no snapshot after the position of the index")

// StoredSnapshot is one version of the bucket's snapshot manifest. The zero value means none.
type StoredSnapshot struct {
	*record.Snapshot
	ETag string
}

// Position returns the feed position of the snapshot, or 0 if there is none.
func (s StoredSnapshot) Position() uint64 { return s.GetCheckpoint().GetPosition() }

func formatLayerPrefix(layer *record.SnapshotLayer) string {
	return fmt.Sprintf("%s%020d-%016x/", shardPrefix, layer.Position, layer.Nonce)
}

func formatShardKey(layer *record.SnapshotLayer, shardIndex int) string {
	return fmt.Sprintf("%s%06d", formatLayerPrefix(layer), shardIndex)
}

func (x *Index) retryRequest(ctx context.Context, request func(context.Context) error) error {
	return objectstore.Retry(ctx, x.config.Runtime, func(ctx context.Context) error {
		ctx, cancel := x.config.Runtime.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return request(ctx)
	})
}

func (x *Index) getObject(ctx context.Context, key string) (object objectstore.Object, err error) {
	err = x.retryRequest(ctx, func(ctx context.Context) error {
		object, err = x.config.Store.Get(ctx, key, objectstore.GetOptions{})
		return err
	})
	return object, err
}

// ReadLatestSnapshot returns the manifest of the latest snapshot, or the zero value. A corrupt one still has its ETag.
func (x *Index) ReadLatestSnapshot(ctx context.Context) (StoredSnapshot, error) {
	object, err := x.getObject(ctx, latestKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		return StoredSnapshot{}, nil
	}
	snapshot := new(record.Snapshot)
	if err == nil {
		err = record.Decode(object.Body, snapshot)
	}
	if err == nil {
		err = checkRowFormat(snapshot.Checkpoint)
	}
	if err == nil && len(snapshot.Layers) == 0 {
		err = fmt.Errorf("%w: manifest has no layers", record.ErrCorrupt)
	}
	if err != nil {
		return StoredSnapshot{ETag: object.ETag}, fmt.Errorf("read %s: %w", latestKey, err)
	}
	return StoredSnapshot{snapshot, object.ETag}, nil
}

// PrepareSnapshot loads the latest snapshot beside the current state, verifies its digest and
// switches to it in one durable write. After an error or a crash the current state remains.
func (x *Index) PrepareSnapshot(ctx context.Context) (*Update, error) {
	if x.prepareErr != nil {
		return nil, x.prepareErr
	}
	snapshot, err := x.ReadLatestSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if snapshot.Position() <= x.Position() {
		return nil, ErrNoSnapshot
	}
	start, target := x.config.Runtime.Now(), x.published.Load().getOther()
	x.config.Logger.Info("loading a snapshot", "position", snapshot.Position(), "bytes", countStoredBytes(snapshot.Layers))
	if err := x.loadLayers(ctx, snapshot.Snapshot, target); err != nil {
		return nil, errors.Join(fmt.Errorf("load the snapshot at position %d: %w", snapshot.Position(), err), x.discardSlot(target))
	}
	if err := x.config.Replicate(snapshot.Position(), nil, nil)(); err != nil {
		return nil, err
	}
	var writes kv.Batch
	intents, err := readIntentRows(x.config.KV, target)
	if err := errors.Join(err, x.logSnapshotMoves(&writes, snapshot.Position(), target), x.clearSlot(&writes, x.published.Load().slot)); err != nil {
		return nil, err
	}
	writes.DeleteRange(formatChangeLogKey(0), formatChangeLogKey(snapshot.Position()))
	writes.Set(formatChangeLogKey(snapshot.Position()), snapshot.Checkpoint.Digest)
	if err := x.commit(&writes, snapshot.Checkpoint, target); err != nil {
		return nil, err
	}
	x.config.Logger.Info("loaded a snapshot", "position", snapshot.Position(), "duration", x.config.Runtime.Now().Sub(start))
	return &Update{IsSnapshot: true, index: x, checkpoint: snapshot.Checkpoint, intents: intents}, nil
}

// clearSlot adds the deletion of the rows of slot to writes, unless it has none: a needless range
// deletion would keep ingested tables out of the lowest level.
func (x *Index) clearSlot(writes *kv.Batch, slot slot) error {
	start, end := []byte{byte(slot)}, []byte{byte(slot) + 1}
	return x.config.KV.Scan(start, end, func(_, _ []byte) bool {
		writes.DeleteRange(start, end)
		return false
	})
}

func (x *Index) discardSlot(slot slot) error {
	var writes kv.Batch
	return errors.Join(x.clearSlot(&writes, slot), x.config.KV.Write(&writes))
}

func (x *Index) loadLayers(ctx context.Context, snapshot *record.Snapshot, target slot) error {
	if err := x.discardSlot(target); err != nil {
		return err
	}
	for _, layer := range snapshot.Layers {
		err := platform.ForEach(ctx, x.config.Runtime, len(layer.Shards), downloadConcurrency, func(ctx context.Context, shardIndex int) error {
			key := formatShardKey(layer, shardIndex)
			if err := x.loadShard(ctx, key, layer.Shards[shardIndex], target); err != nil {
				return fmt.Errorf("shard %s: %w", key, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	actual, err := x.computeDigest(ctx, target, snapshot.Layers[0].Shards)
	if err == nil && !bytes.Equal(actual, snapshot.Checkpoint.Digest) {
		return fmt.Errorf("%w: digest is %x, expected %x", record.ErrCorrupt, actual, snapshot.Checkpoint.Digest)
	}
	if err != nil {
		return err
	}
	return x.estimateDirectoryTimes(ctx, estimationPass{x.config.KV, target, x.Position(), directoryTimesPrefix, verifyConcurrency})
}

func (x *Index) loadShard(ctx context.Context, key string, shard *record.SnapshotShard, target slot) error {
	object, err := x.getObject(ctx, key)
	if err != nil {
		return err
	}
	if hash := sha256.Sum256(object.Body); !bytes.Equal(hash[:], shard.Hash) {
		return fmt.Errorf("%w: hash is %x, expected %x", record.ErrCorrupt, hash, shard.Hash)
	}
	rows, err := decodeShard(object.Body, target)
	if err != nil {
		return err
	}
	return x.config.KV.Ingest(rows)
}

// computeDigest reads the rows of slot back, in parallel between the first keys of shards.
func (x *Index) computeDigest(ctx context.Context, slot slot, shards []*record.SnapshotShard) ([]byte, error) {
	boundaries := [][]byte{{byte(slot)}}
	for _, shard := range shards {
		if boundary := append([]byte{byte(slot)}, shard.FirstKey...); bytes.Compare(boundary, boundaries[len(boundaries)-1]) > 0 {
			boundaries = append(boundaries, boundary)
		}
	}
	boundaries = append(boundaries, []byte{byte(slot) + 1})
	var mu sync.Mutex
	var total digest
	err := platform.ForEach(ctx, x.config.Runtime, len(boundaries)-1, verifyConcurrency, func(_ context.Context, index int) error {
		var sum digest
		err := x.config.KV.Scan(boundaries[index], boundaries[index+1], func(key, value []byte) bool {
			sum.add(hashRow(key[1:], value))
			return true
		})
		mu.Lock()
		defer mu.Unlock()
		total.add(sum)
		return err
	})
	return total.encode(), err
}

func countStoredBytes(layers []*record.SnapshotLayer) (storedBytes int64) {
	for _, layer := range layers {
		for _, shard := range layer.Shards {
			storedBytes += shard.StoredSize
		}
	}
	return storedBytes
}
