package collector

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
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
		// An earlier state that deleteOldDrafts has left is in use, or newer than its plan. A dry run has left them all.
		if err := c.keepPacks(listPackIDs(draft.current.Header)); err != nil || c.config.IsDryRun && !draft.isReported {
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

// planOldDrafts returns the versions to delete of each draft, newest first. No gateway refers to those of superseded.
//
// A removed draft keeps its tombstone for the retention period, because that makes a delayed first put fail. Its last state may be
// the content of an open file that was recovered from it, so both are in expired, which needs the gateways' holds.
func (c *Collector) planOldDrafts(ctx context.Context) (superseded, expired [][]objectstore.ObjectInfo, err error) {
	var mu sync.Mutex
	var drafts []storedDraft
	err = c.visitDrafts(ctx, func(_ context.Context, draft storedDraft) error {
		mu.Lock()
		defer mu.Unlock()
		drafts = append(drafts, draft)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	backups, err := c.readBackupLimit(ctx)
	for _, draft := range drafts {
		plan, garbage := &superseded, draft.versions[1:]
		if isRemoved := draft.current.Header.Head.IsTombstone; isRemoved && draft.current.VersionID == draft.versions[0].VersionID {
			if garbage = garbage[min(1, len(garbage)):]; draft.versions[0].LastModified.Before(c.cutoff) {
				plan, garbage = &expired, draft.versions
			}
		}
		if garbage = omitHeldVersions(backups, draft.versions, garbage); len(garbage) > 0 && !draft.isReported {
			*plan = append(*plan, garbage)
		}
	}
	return superseded, expired, err
}

// deleteOldDrafts skips the drafts that a gateway holds, as it does for an open file that was recovered from one.
func (c *Collector) deleteOldDrafts(ctx context.Context, plan [][]objectstore.ObjectInfo, holds holdSet) error {
	return platform.ForEach(ctx, c.config.Runtime, len(plan), c.config.Concurrency, func(ctx context.Context, index int) error {
		if holds[record.HashHold(plan[index][0].Key, "")] {
			c.updateProgress(func(progress *Progress) { progress.HeldCount++ })
			return nil
		}
		for _, version := range slices.Backward(plan[index]) { // An older state must never become current.
			if err := c.deleteVersion(ctx, version.Key, version.VersionID); err != nil {
				return err
			}
			c.updateProgress(func(progress *Progress) { progress.OtherCount++ })
		}
		return nil
	})
}
