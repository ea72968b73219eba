package history

import (
	"context"
	"slices"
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

// HasStoredChange reports whether the name of entry, which may be nil, has or had a version that isMatch accepts. The search
// ends with the one that was current at saveTime, or with an error of the store.
func (r *Reader) HasStoredChange(ctx context.Context, entry *record.Entry, saveTime int64, isMatch func(*record.Version) bool) bool {
	if isCurrent := isMatch(entry.GetVersion()); isCurrent || entry.GetVersion().GetSaveTime() <= saveTime {
		return isCurrent
	}
	timeline, _ := r.ReadTimeline(ctx, entry, time.Unix(0, saveTime))
	return slices.ContainsFunc(timeline.Versions, func(version Version) bool { return isMatch(version.Version) })
}
