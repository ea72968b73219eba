package index

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// CheckSnapshotShardsExist returns objectstore.ErrNotFound if store lacks a shard that snapshot names.
func CheckSnapshotShardsExist(ctx context.Context, runtime platform.Runtime, store objectstore.Store, snapshot *record.Snapshot) error {
	store = objectstore.WithRetries(store, runtime)
	for _, layer := range snapshot.Layers {
		err := platform.ForEach(ctx, runtime, len(layer.Shards), downloadConcurrency, func(ctx context.Context, shardIndex int) error {
			key := formatShardKey(layer, shardIndex)
			if _, err := store.Get(ctx, key, objectstore.GetOptions{Length: 1}); err != nil && !errors.Is(err, objectstore.ErrInvalidRange) {
				return fmt.Errorf("read %s: %w", key, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
