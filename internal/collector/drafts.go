package collector

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/history"
	"sitefs/internal/objectstore"
	"sitefs/internal/record"
)

// storedDraft is one key under record.DraftPrefix. current may be newer than the listed versions.
type storedDraft struct {
	versions []objectstore.ObjectInfo
	current  history.StoredEntry
	// isReported means that a report keeps every version. A gateway that was taken for lost may still write it.
	isReported bool
}

func (c *Collector) visitDrafts(ctx context.Context, visit func(context.Context, storedDraft) error) error {
	const maxConcurrency = 32 // With more, VisitKeys expects a hexadecimal digit after the prefix.
	isReported, err := c.listReportedKeys()
	if err != nil {
		return err
	}
	return objectstore.VisitKeys(ctx, c.config.Runtime, c.config.Store, record.DraftPrefix, min(c.config.Concurrency, maxConcurrency), func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		current, err := history.ReadEntry(ctx, c.config.Store, versions[0].Key, "")
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		return visit(ctx, storedDraft{versions, current, isReported[versions[0].Key]})
	})
}

// keepDraftPacks removes the packs that drafts name from the plan. It must precede the scan of the
// entries, because a draft is removed only after its content is in one.
func (c *Collector) keepDraftPacks(ctx context.Context) error {
	return c.visitDrafts(ctx, func(ctx context.Context, draft storedDraft) error {
		if err := c.keepPacks(listPackIDs(draft.current.Header)); err != nil || !draft.isReported {
			return err
		}
		return c.keepNamedPacks(ctx, draft.versions)
	})
}

// dismissIfRemoved dismisses the report that a draft's gateway was lost if that gateway has removed the draft since.
func (c *Collector) dismissIfRemoved(ctx context.Context, draft storedDraft) error {
	if !draft.current.Header.Head.IsTombstone {
		return nil
	}
	reports, err := c.config.Index.ListReports()
	for _, report := range reports {
		if report.Kind == record.Report_KIND_DRAFT && report.Version.GetContent().GetLocation().GetKey() == draft.versions[0].Key {
			return c.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: report.Id}})
		}
	}
	return err
}

// deleteOldDrafts deletes the superseded states of each draft. The tombstone of a removed draft stays for
// the retention period, because it is what makes a delayed first put fail.
func (c *Collector) deleteOldDrafts(ctx context.Context) error {
	return c.visitDrafts(ctx, func(ctx context.Context, draft storedDraft) error {
		if draft.isReported {
			return c.dismissIfRemoved(ctx, draft)
		}
		versions, current := draft.versions, draft.current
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
