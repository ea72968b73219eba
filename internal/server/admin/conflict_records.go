package admin

import (
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// ConflictRecord is a conflict with the record that it describes, for a caller that checks a user's rights to it.
type ConflictRecord struct {
	api.Conflict
	// Report is nil for a conflict copy. It must not be modified.
	Report *record.Report
}

// SelectConflictRecords returns every conflict copy, and the reports that isSelected accepts, in the order of ListConflicts.
func (s *Service) SelectConflictRecords(isSelected func(*record.Report) bool) ([]ConflictRecord, error) {
	if err := s.requireIndex(); err != nil {
		return nil, err
	}
	conflicts, err := s.selectConflicts(isSelected)
	records := make([]ConflictRecord, len(conflicts))
	for index, item := range conflicts {
		records[index] = ConflictRecord{item.Conflict, item.report}
	}
	return records, err
}
