package history

import (
	"context"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ListSavesSince implements vfs.History.
func (r *Reader) ListSavesSince(ctx context.Context, key namespace.Key, since time.Time) (saves []*record.Version, err error) {
	timeline, err := r.readNameTimeline(ctx, key, since)
	for _, version := range timeline.Versions {
		if !version.IsTombstone && !version.IsExpired {
			saves = append(saves, version.Version)
		}
	}
	return saves, err
}
