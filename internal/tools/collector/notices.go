package collector

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// noticeSet has the listed notices by the save ID of their version.
type noticeSet map[uint64][]*record.Report

func (c *Collector) listNotices() (noticeSet, error) {
	reports, _, err := c.config.Index.SelectReports((*record.Report).IsListedNotice)
	notices := noticeSet{}
	for _, report := range reports {
		notices[report.FindReplacedSaveID()] = append(notices[report.FindReplacedSaveID()], report)
	}
	return notices, err
}

// selectCondemnedNotices returns the notices whose version is in an object of plan, which must not be deleted yet.
func (c *Collector) selectCondemnedNotices(ctx context.Context, notices noticeSet, objectKey string, plan *record.CondemnedEntry) (selected []*record.Report, _ error) {
	if len(notices) == 0 || c.config.IsDryRun {
		return nil, nil
	}
	for _, object := range plan.Versions {
		summary, err := c.loadSummary(ctx, objectstore.ObjectInfo{Key: objectKey, Version: objectstore.Version{VersionID: object.VersionId}})
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return nil, err
		}
		for _, version := range summary.GetVersions() {
			selected = append(selected, notices[version.SaveId]...)
		}
	}
	return selected, nil
}

// dismissExpiredNotices returns a dismissal for each of notices whose version the history of its name no longer has.
func (c *Collector) dismissExpiredNotices(ctx context.Context, notices []*record.Report) (dismissals []*record.Record, _ error) {
	for _, notice := range notices {
		entry, err := c.config.Index.GetEntry(namespace.NewKey(notice.DirectoryId, notice.Name))
		if err != nil {
			return nil, err
		}
		timeline, err := c.history.ReadTimeline(ctx, entry, time.Time{})
		if err != nil {
			c.config.Logger.Warn("keeping a notice whose history is unreadable", "name", notice.Name, "error", err)
			continue
		}
		current, err := c.config.Index.GetReport(notice.Id) // A later notice may have taken its ID.
		if err != nil {
			return nil, err
		}
		isReadable := slices.ContainsFunc(timeline.Versions, func(version history.Version) bool {
			return version.SaveId == notice.FindReplacedSaveID() && !version.IsExpired
		})
		if !isReadable && current.GetTime() == notice.Time {
			dismissals = append(dismissals, &record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: notice.Id}})
		}
	}
	return dismissals, nil
}
