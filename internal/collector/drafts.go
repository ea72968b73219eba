package collector

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/history"
	"sitefs/internal/objectstore"
	"sitefs/internal/record"
)

// visitDrafts calls visit with the listed versions and the current object of each draft, which may be newer.
func (c *Collector) visitDrafts(ctx context.Context, visit func(ctx context.Context, versions []objectstore.ObjectInfo, current history.StoredEntry) error) error {
	const maxConcurrency = 32 // With more, VisitKeys expects a hexadecimal digit after the prefix.
	return objectstore.VisitKeys(ctx, c.config.Runtime, c.config.Store, record.DraftPrefix, min(c.config.Concurrency, maxConcurrency), func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		current, err := history.ReadEntry(ctx, c.config.Store, versions[0].Key, "")
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		return visit(ctx, versions, current)
	})
}

// keepDraftPacks removes the packs that drafts name from the plan. It must precede the scan of the
// entries, because a draft is removed only after its content is in one.
func (c *Collector) keepDraftPacks(ctx context.Context) error {
	return c.visitDrafts(ctx, func(_ context.Context, _ []objectstore.ObjectInfo, current history.StoredEntry) error {
		return c.keepPacks(listPackIDs(current.Header))
	})
}

// deleteOldDrafts deletes the superseded states of each draft. The tombstone of a removed draft stays for
// the retention period, because it is what makes a delayed first put fail.
func (c *Collector) deleteOldDrafts(ctx context.Context) error {
	return c.visitDrafts(ctx, func(ctx context.Context, versions []objectstore.ObjectInfo, current history.StoredEntry) error {
		isExpired := current.VersionID == versions[0].VersionID && current.Header.Head.IsTombstone && versions[0].LastModified.Before(c.cutoff)
		if !isExpired {
			versions = versions[1:]
		}
		for _, version := range slices.Backward(versions) { // An older state must never become current.
			if err := c.deleteVersion(ctx, version.Key, version.VersionID); err != nil {
				return err
			}
			c.updateProgress(func(progress *Progress) { progress.OtherCount++ })
		}
		return nil
	})
}
