package admin

import (
	"context"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// ConflictRecord is a conflict with the record that it describes, for a caller that checks a user's rights to it.
type ConflictRecord struct {
	api.Conflict
	// Report is nil for a conflict copy. It must not be modified.
	Report *record.Report
	// ReportedPath is Path before the renames that followed Report. Its content is recovered beside that.
	ReportedPath string
	// changeID is nonzero while Report is pending.
	changeID uint64
}

// SelectConflictRecords returns every conflict copy, and the reports that isSelected accepts, in the order of ListConflicts.
func (s *Service) SelectConflictRecords(isSelected func(*record.Report) bool) ([]ConflictRecord, error) {
	if err := s.requireIndex(); err != nil {
		return nil, err
	}
	conflicts, err := s.selectConflicts(isSelected)
	records := make([]ConflictRecord, len(conflicts))
	for index, item := range conflicts {
		records[index] = ConflictRecord{item.Conflict, item.report, item.reportedPath, item.changeID}
	}
	return records, err
}

// DismissNotices removes reports that hold no content at every site, with one submission to the feed.
func (s *Service) DismissNotices(ctx context.Context, notices []ConflictRecord) error {
	items := make([]conflict, len(notices))
	for index, notice := range notices {
		items[index] = conflict{Conflict: notice.Conflict, report: notice.Report, changeID: notice.changeID}
	}
	if err := s.removeReports(ctx, items...); err != nil {
		return err
	}
	for _, notice := range notices {
		s.Audit(ctx, api.AuditRecord{Action: "dismiss_report", Path: notice.Path, Detail: notice.Kind})
	}
	return nil
}
