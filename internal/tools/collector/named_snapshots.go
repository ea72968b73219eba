package collector

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A named snapshot shows either the current entry of a name, or one that the batch which replaced it has preserved. So a
// version that is neither current nor preserved, when they are read in that order, is in no snapshot, nor in a later one.

// selectSnapshotVersions reports which versions of an entry object hold one of preserved, or its content.
func (c *Collector) selectSnapshotVersions(ctx context.Context, preserved []index.PreservedFile, versions []objectstore.ObjectInfo) ([]bool, error) {
	isShown := make([]bool, len(versions))
	for index := 0; index < len(versions) && len(preserved) > 0; index++ {
		summary, err := c.loadSummary(ctx, versions[index])
		if err != nil {
			return nil, err
		}
		for _, file := range preserved { // A copy of the bucket has other version IDs.
			isShown[index] = isShown[index] || file.Generation == summary.Generation || slices.Contains(listNamedVersions(file.Entry), versions[index].VersionID)
		}
	}
	return isShown, nil
}

// listSnapshotVersionIDs returns the versions of the entry object of key that named snapshots refer to.
func (c *Collector) listSnapshotVersionIDs(key namespace.Key) (versionIDs []string, _ error) {
	preserved, err := c.config.Index.ListPreservedFiles(key)
	for _, file := range preserved {
		versionIDs = append(versionIDs, listNamedVersions(file.Entry)...)
	}
	return versionIDs, err
}

// cleanUpNamedSnapshots removes what released snapshots have left, other than versions and packs.
func (c *Collector) cleanUpNamedSnapshots(ctx context.Context) error {
	if err := c.deleteSnapshotCopies(ctx); err != nil || c.config.IsDryRun {
		return err
	}
	return c.pruneSnapshotRows(ctx)
}

// pruneSnapshotRows removes from every index what only released snapshots have needed. The apply function decides that again.
func (c *Collector) pruneSnapshotRows(ctx context.Context) error {
	for startAfter := []byte(nil); ; {
		keys, err := c.config.Index.ListPrunableKeys(startAfter, planPageSize)
		if len(keys) == 0 || err != nil {
			return err
		}
		var records []*record.Record
		for _, startAfter = range keys {
			records = append(records, namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_PrunedKey{PrunedKey: startAfter}}))
		}
		if err := c.config.Feed.Publish(ctx, records...); err != nil {
			return err
		}
	}
}

var snapshotCopyPattern = regexp.MustCompile(`^` + record.SnapshotCopyPrefix + `[0-9a-f]{64}(` + regexp.QuoteMeta(record.PlainCopySuffix) + `)?$`)

func (c *Collector) visitSnapshotCopies(ctx context.Context, visit func(context.Context, []objectstore.ObjectInfo) error) error {
	const maxConcurrency = 32 // With more, VisitKeys lists 16 prefixes, and most volumes have no copy.
	return objectstore.VisitKeys(ctx, c.config.Runtime, c.config.Store, record.SnapshotCopyPrefix, min(c.config.Concurrency, maxConcurrency), func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		if !snapshotCopyPattern.MatchString(versions[0].Key) {
			return nil
		}
		return visit(ctx, versions)
	})
}

// keepPacksOfSnapshotCopies removes packs from the plan. In a restored backup, only those copies name them.
func (c *Collector) keepPacksOfSnapshotCopies(ctx context.Context) error {
	return c.visitSnapshotCopies(ctx, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		if strings.HasSuffix(versions[0].Key, record.PlainCopySuffix) {
			return nil
		}
		entry, err := history.ReadEntry(ctx, c.config.Store, versions[0].Key, "")
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		return c.keepPacks(listPackIDs(entry.Header))
	})
}

// deleteSnapshotCopies deletes the old copies of content that no named snapshot has preserved.
func (c *Collector) deleteSnapshotCopies(ctx context.Context) error {
	err := c.config.Index.VisitPreservedFiles(func(file index.PreservedFile) error {
		if file.Version.Content == nil {
			return nil
		}
		return c.setRow(tableCopies+record.FormatSnapshotCopyKey(file.Version.Content), &record.CondemnedVersion{})
	})
	if err != nil {
		return err
	}
	return c.visitSnapshotCopies(ctx, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		row, err := c.config.KV.Get([]byte(tableCopies + strings.TrimSuffix(versions[0].Key, record.PlainCopySuffix)))
		if row != nil || err != nil || !versions[0].LastModified.Before(c.cutoff) {
			return err
		}
		for _, version := range versions {
			if err := c.deleteVersion(ctx, version.Key, version.VersionID); err != nil {
				return err
			}
			c.updateProgress(func(progress *Progress) { progress.OtherCount++ })
		}
		return nil
	})
}
