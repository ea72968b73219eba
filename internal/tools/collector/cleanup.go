package collector

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/references"
	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	probePrefix = "probes/"
	alertPrefix = "alerts/"
	// A probe is used for seconds. An alert's claim keeps a webhook from being sent twice.
	minProbeAge = 24 * time.Hour
	minAlertAge = 30 * 24 * time.Hour
	// A load record is renewed once a day.
	minLoadBatchAge = loads.Lifetime + 24*time.Hour
)

// cleanUp does the deleting that gateways leave behind because their credentials forbid it.
func (c *Collector) cleanUp(ctx context.Context) error {
	errs := []error{c.updateDraftReports(ctx)}
	for _, prefix := range []string{"sites/", "feed-floor", record.AcknowledgementPrefix, record.PairPrefix, loads.Prefix, references.Prefix, backuphold.Prefix} {
		errs = append(errs, c.deleteObjects(ctx, prefix, func(versions []objectstore.ObjectInfo) []objectstore.ObjectInfo { return versions[1:] }))
	}
	selectOlder := func(age time.Duration) func([]objectstore.ObjectInfo) []objectstore.ObjectInfo {
		return func(versions []objectstore.ObjectInfo) []objectstore.ObjectInfo {
			if c.startTime.Sub(versions[0].LastModified) < age {
				return nil
			}
			return versions
		}
	}
	errs = append(errs, c.deleteObjects(ctx, probePrefix, selectOlder(minProbeAge)), c.deleteObjects(ctx, alertPrefix, selectOlder(minAlertAge)))
	errs = append(errs, c.deleteObjects(ctx, loads.Prefix, selectOlder(minLoadBatchAge)), c.deleteObjects(ctx, references.Prefix, selectOlder(references.Lifetime)))
	if !c.config.IsDryRun {
		errs = append(errs, c.deleteSnapshots(ctx), c.deleteTrimmedFeed(ctx))
	}
	return errors.Join(errs...)
}

// deleteObjects deletes what selectVersions returns of each key's versions, which must be the oldest ones.
func (c *Collector) deleteObjects(ctx context.Context, prefix string, selectVersions func([]objectstore.ObjectInfo) []objectstore.ObjectInfo) error {
	return objectstore.VisitVersions(ctx, c.config.Runtime, c.config.Store, prefix, func(keys [][]objectstore.ObjectInfo) error {
		backups, err := c.readBackupLimit(ctx)
		if err != nil {
			return err
		}
		err = platform.ForEach(ctx, c.config.Runtime, len(keys), c.config.Concurrency, func(ctx context.Context, index int) error {
			if keys[index] = omitHeldVersions(backups, keys[index], selectVersions(keys[index])); len(keys[index]) == 0 {
				return nil
			}
			isOwn, err := c.isOwnObject(ctx, keys[index][0])
			if !isOwn {
				keys[index] = nil
			}
			return err
		})
		if err != nil {
			return err
		}
		selected := slices.Concat(keys...)
		return platform.ForEach(ctx, c.config.Runtime, len(selected), c.config.Concurrency, func(ctx context.Context, index int) error {
			err := c.deleteVersion(ctx, selected[index].Key, selected[index].VersionID)
			if err == nil {
				c.updateProgress(func(progress *Progress) { progress.OtherCount++ })
			}
			return err
		})
	})
}

func (c *Collector) deleteTrimmedFeed(ctx context.Context) error {
	log := c.config.Feed.Log()
	if hasTrimmed, err := log.HasTrimmed(ctx); !hasTrimmed {
		return err
	}
	deletedCount, err := log.DeleteTrimmed(ctx)
	c.updateProgress(func(progress *Progress) { progress.OtherCount += int64(deletedCount) })
	return err
}

// deleteSnapshots deletes what was superseded by the last snapshot that is SnapshotRetention old.
func (c *Collector) deleteSnapshots(ctx context.Context) error {
	return objectstore.VisitVersions(ctx, c.config.Runtime, c.config.Store, index.SnapshotPrefix+"latest", func(keys [][]objectstore.ObjectInfo) error {
		// A delete marker is an administrator's request for a new snapshot.
		if len(keys) == 0 || keys[0][0].IsDeleteMarker {
			return nil
		}
		var kept *record.Snapshot
		var newerLayers []*record.SnapshotLayer
		for _, version := range keys[0] {
			if version.IsDeleteMarker {
				continue
			}
			object, err := c.config.Store.Get(ctx, version.Key, objectstore.GetOptions{VersionID: version.VersionID})
			if errors.Is(err, objectstore.ErrNotFound) {
				return nil // Another cleanup is running.
			}
			if kept = new(record.Snapshot); err == nil {
				err = record.Decode(object.Body, kept)
			}
			if err != nil {
				return err
			}
			if kept.Layers = slices.Concat(kept.Layers, newerLayers); c.startTime.Sub(version.LastModified) > c.config.SnapshotRetention {
				return c.config.Index.DeleteSupersededSnapshots(ctx, index.StoredSnapshot{Snapshot: kept})
			}
			newerLayers = kept.Layers
		}
		return nil
	})
}
