package vfs

import (
	"math"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

func (t *transaction) reportCutOffSave(draft *record.Draft, user, detail string) {
	t.Report(&record.Report{
		Id: draft.Id, Kind: record.Report_KIND_CUT_OFF_SAVE, User: user, DirectoryId: draft.DirectoryId, Name: draft.Version.Name, Detail: detail,
		DocumentId: merge.GetDocumentID(draft.Version.Metadata), BranchId: draft.Version.Metadata.GetBranchId(),
	})
}

// RepeatLostReports reports each cut-off save again that has no report among stored, and no pending one. A restored backup
// lacks the later reports.
func (v *Volume) RepeatLostReports(stored []*record.Report) error {
	drafts, err := v.listDrafts(localstate.CutOffTable)
	if err != nil || len(drafts) == 0 {
		return err
	}
	return v.update(func(t *transaction) error {
		isReported := map[uint64]bool{}
		for _, report := range stored {
			isReported[report.Id] = true
		}
		for _, change := range t.ListPending(math.MaxInt) {
			isReported[change.GetReport().GetId()] = true
		}
		t.AllowOverflow()
		for _, draft := range drafts {
			if !isReported[draft.Id] {
				t.reportCutOffSave(draft, draft.Version.User, "a save that did not end; this bucket lacks its first report, and perhaps its content")
			}
		}
		return nil
	})
}
