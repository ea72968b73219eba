package index

import (
	"context"

	"sitefs/internal/storage/record"
)

// Follower makes an Index a feed.StateMachine, for programs that have no pending changes on top.
type Follower struct{ *Index }

// ApplyBatches prepares and publishes batches.
func (f Follower) ApplyBatches(_ context.Context, batches []*record.Batch, lastHash []byte) error {
	return publishUpdate(f.Prepare(batches, lastHash))
}

// LoadSnapshot prepares and publishes the latest snapshot.
func (f Follower) LoadSnapshot(ctx context.Context) error {
	return publishUpdate(f.PrepareSnapshot(ctx))
}

func publishUpdate(update *Update, err error) error {
	if err == nil {
		update.Publish()
	}
	return err
}
