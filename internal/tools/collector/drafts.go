package collector

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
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
		if err := c.keepPacks(listPackIDs(draft.current.Header)); err != nil {
			return err
		}
		if draft.isReported {
			return c.keepNamedPacks(ctx, draft.versions)
		}
		if len(draft.versions) == 1 && draft.versions[0].VersionID == draft.current.VersionID {
			return nil
		}
		backups, err := c.readBackupLimit(ctx)
		if err != nil || !backups.IsHeld() {
			return err
		}
		return c.keepNamedPacks(ctx, draft.versions)
	})
}

// updateDraftReports handles the reports of drafts whose gateway was not lost after all. It dismisses those of
// removed drafts, and points the others to the current state.
func (c *Collector) updateDraftReports(ctx context.Context) error {
	reports, err := c.config.Index.ListReports()
	if err != nil || c.config.IsDryRun {
		return err
	}
	var records []*record.Record
	for _, report := range reports {
		location := report.Version.GetContent().GetLocation()
		if report.Kind != record.Report_KIND_DRAFT || location == nil {
			continue
		}
		current, err := history.ReadEntry(ctx, c.config.Store, location.Key, "")
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		if head := current.Header.GetHead(); !namespace.IsLive(head) {
			records = append(records, &record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: report.Id}})
		} else if current.VersionID != location.VersionId {
			report = proto.CloneOf(report)
			report.Version = head
			head.Content.Location = &record.Location{Key: location.Key, VersionId: current.VersionID}
			records = append(records, &record.Record{Kind: &record.Record_Report{Report: report}})
		}
	}
	return c.config.Feed.Publish(ctx, records...)
}

// deleteOldDrafts deletes the superseded states of each draft. The tombstone of a removed draft stays for
// the retention period, because it is what makes a delayed first put fail.
func (c *Collector) deleteOldDrafts(ctx context.Context) error {
	return c.visitDrafts(ctx, func(ctx context.Context, draft storedDraft) error {
		if draft.isReported {
			return nil
		}
		versions, current := draft.versions, draft.current
		isExpired := current.VersionID == versions[0].VersionID && current.Header.Head.IsTombstone && versions[0].LastModified.Before(c.cutoff)
		if !isExpired {
			versions = versions[1:]
		}
		if len(versions) == 0 {
			return nil
		}
		backups, err := c.readBackupLimit(ctx)
		if err != nil {
			return err
		}
		for _, version := range slices.Backward(omitHeldVersions(backups, draft.versions, versions)) { // An older state must never become current.
			if err := c.deleteVersion(ctx, version.Key, version.VersionID); err != nil {
				return err
			}
			c.updateProgress(func(progress *Progress) { progress.OtherCount++ })
		}
		return nil
	})
}
