package admin

import (
	"cmp"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// followsRenames reports whether report is about an edit of a file, and not about a name.
func followsRenames(report *record.Report) bool {
	switch report.Kind {
	case record.Report_KIND_POSSIBLY_OVERWRITTEN, record.Report_KIND_CUT_OFF_SAVE, record.Report_KIND_DRAFT, record.Report_KIND_UNPROVEN_SAVE:
		return true
	default:
		return false
	}
}

// getReportedDocumentID returns 0 if report does not identify its document.
func getReportedDocumentID(report *record.Report) uint64 {
	return cmp.Or(report.DocumentId, merge.GetDocumentID(report.Version.GetMetadata()))
}

// findReportedFile returns the name that the file of report has now, or was deleted at. It returns the name of report
// with an error.
func (s *Service) findReportedFile(view *replica.View, report *record.Report) (*record.FileName, error) {
	name, documentID := &record.FileName{DirectoryId: report.DirectoryId, Name: report.Name}, getReportedDocumentID(report)
	if !followsRenames(report) {
		return name, nil
	}
	// A file that takes the name soon after a rename continues the document in another branch.
	isReportedFile := func(file originalFile) bool {
		metadata := namespace.GetLastLive(file.Version).GetMetadata()
		return merge.GetDocumentID(metadata) == documentID && metadata.GetBranchId() == cmp.Or(report.BranchId, report.Version.GetMetadata().GetBranchId())
	}
	file, err := followRenames(view, name)
	if err != nil {
		return name, err
	}
	if documentID == 0 || isReportedFile(file) {
		if name = file.name; file.Version.GetMovedTo() == nil { // Otherwise its next name has been reused.
			return name, nil
		}
	}
	lineage, err := s.site.Index.GetLineage(documentID)
	for _, member := range lineage.GetMembers() {
		if file, err = followRenames(view, member); err != nil {
			return name, err
		}
		if namespace.IsLive(file.Version) && file.Version.RenamedFrom == "" && !namespace.IsTemporary(file.Version.Name) && isReportedFile(file) {
			return &record.FileName{DirectoryId: file.name.DirectoryId, Name: file.Version.Name}, nil
		}
	}
	return name, err
}
