package maintenance

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// requestKey holds the ETag of a snapshot manifest that must be replaced by a full snapshot. It is not
// a feed record, because a site that cannot load the snapshot cannot follow the feed.
const requestKey = index.SnapshotPrefix + "request"

// RequestFullSnapshot asks the gateways to replace the latest snapshot, or to write the first.
func RequestFullSnapshot(ctx context.Context, state *index.Index, store objectstore.Store) error {
	snapshot, err := state.ReadLatestSnapshot(ctx)
	if errors.Is(err, record.ErrCorrupt) { // Each round finds that by itself.
		return nil
	}
	isRequested := false
	if err == nil {
		isRequested, err = isFullSnapshotRequested(ctx, store, snapshot)
	}
	if err == nil && !isRequested {
		_, err = store.Put(ctx, requestKey, []byte(snapshot.ETag), objectstore.Condition{})
	}
	if err != nil {
		return fmt.Errorf("request a full snapshot: %w", err)
	}
	return nil
}

func isFullSnapshotRequested(ctx context.Context, store objectstore.Store, latest index.StoredSnapshot) (bool, error) {
	request, err := store.Get(ctx, requestKey, objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil && string(request.Body) == latest.ETag, err
}

// readLatestSnapshot returns a snapshot with only its ETag if the manifest is corrupt.
func (t *Task) readLatestSnapshot(ctx context.Context) (snapshot index.StoredSnapshot, isDamaged bool, err error) {
	if snapshot, err = t.config.Index.ReadLatestSnapshot(ctx); errors.Is(err, record.ErrCorrupt) {
		return snapshot, true, nil
	} else if err != nil {
		return snapshot, false, err
	}
	ctx, cancel := t.config.Runtime.WithTimeout(ctx, t.config.CheckInterval)
	defer cancel()
	isDamaged, _ = isFullSnapshotRequested(ctx, t.config.Store, snapshot) // The next round asks again.
	return snapshot, isDamaged, nil
}
