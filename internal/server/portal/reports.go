package portal

import (
	"fmt"
	"net/http"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/storage/record"
)

// reportExplanations has the kinds of report that their authors see. The others need an administrator.
var reportExplanations = map[record.Report_Kind]string{
	record.Report_KIND_CUT_OFF_SAVE:              "This save did not finish, so the file kept its last version. What had arrived may be incomplete.",
	record.Report_KIND_DRAFT:                     "The office's gateway was lost during this save, so the file kept its last version. What had arrived may be incomplete.",
	record.Report_KIND_POSSIBLY_OVERWRITTEN:      "This save may not include the edits of the version that it replaced.",
	record.Report_KIND_UNPROVEN_SAVE:             "Saves from this computer, for up to a day after this one, may lack edits that another program or computer saved.",
	record.Report_KIND_REPLACED_AUXILIARY_FILE:   "Two offices saved this file at once. It is named like a lock file, a cache or a backup, so it got no conflict copy.",
	record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE: "This file was deleted, which may have been the first step of a save that could not go on.",
	record.Report_KIND_VOID_MOVE:                 "This directory was not renamed or moved, because another office had changed it first. Or it was deleted, and has come back because another office had moved it or saved in it. Or files were created in it by its former name.",
}

// reportRow is a cut-off save or a notice of which the user is an author.
type reportRow struct {
	admin.ConflictRecord
	Explanation string
	// Replaced is the other save of a notice, or zero.
	Replaced             replica.ReplacedSave
	IsOwn, IsReplacedOwn bool
	// Current is the file that a cut-off save did not replace, or nil.
	Current                *api.Version
	MayRecover, MayDismiss bool
}

func (r *userRequest) isOwnReport(report *record.Report) bool {
	return reportExplanations[report.Kind] != "" && (r.isUser(report.User) || r.isUser(replica.ParseReplacedSave(report.Detail).User))
}

func (r *userRequest) newReportRow(item admin.ConflictRecord) reportRow {
	row := reportRow{ConflictRecord: item, Explanation: reportExplanations[item.Report.Kind], Replaced: replica.ParseReplacedSave(item.Report.Detail)}
	row.IsOwn, row.IsReplacedOwn = r.isUser(item.User), r.isUser(row.Replaced.User)
	row.MayRecover = item.IsRecoverable && r.hasRights(getParent(item.ReportedPath), security.FileWriteData)
	// A report that holds content ends only by its recovery. A dismissal is for both authors, so it is up to the one
	// whose edit may be missing.
	row.MayDismiss = !item.HoldsUnsavedContent() && !item.IsRecoverable && (row.IsReplacedOwn || row.Replaced.User == "" || row.Replaced.User == api.AdministratorName)
	if item.HoldsUnsavedContent() {
		if node, _ := r.lookupPath(item.Path); node.IsLive() {
			row.Current = api.NewVersion(node.Version)
		}
	}
	return row
}

// findReport returns errNotFound unless the user sees the report with id.
func (r *userRequest) findReport(id string) (reportRow, error) {
	lists, err := r.listConflicts()
	if err != nil {
		return reportRow{}, err
	}
	for _, rows := range [][]reportRow{lists.cutOffSaves, lists.notices} {
		if index := slices.IndexFunc(rows, func(row reportRow) bool { return row.ID == id }); index >= 0 {
			return rows[index], nil
		}
	}
	return reportRow{}, errNotFound
}

type noticesPage struct {
	Rows              []reportRow
	HasDismissibleRow bool
	Pager             pager
}

func (r *userRequest) showNotices() error {
	lists, err := r.listConflicts()
	if err != nil {
		return err
	}
	var data noticesPage
	data.Rows, data.Pager = selectPage(r.request, lists.notices)
	data.HasDismissibleRow = slices.ContainsFunc(data.Rows, func(row reportRow) bool { return row.MayDismiss })
	return r.renderPage("notices", page{Tab: "notices", Title: "Notices", Data: data})
}

func (r *userRequest) recoverSave() error {
	row, err := r.findReport(r.request.PostForm.Get("id"))
	if err != nil {
		return err
	}
	source, err := r.openReportContent(row)
	if err != nil {
		return err
	}
	if source.release(); !row.MayRecover {
		return api.Errorf(http.StatusForbidden, "You may not add a file to that directory. Download the save instead.")
	}
	result, err := r.config.Admin.RecoverReport(r.ctx, api.IDRequest{ID: row.ID})
	if result.Path == "" {
		return err
	}
	return r.finishAction(outcome{Message: fmt.Sprintf("Recovered as %s. Delete that file on the share if you do not need it.", r.formatPath(result.Path))})
}

// dismissNotices takes the notice of a row's button, or else all those of the form.
func (r *userRequest) dismissNotices() error {
	ids := r.request.PostForm["id"]
	if len(ids) == 0 {
		ids = r.request.PostForm["shown"]
	}
	lists, err := r.listConflicts()
	if err != nil {
		return err
	}
	var records []admin.ConflictRecord
	for _, row := range lists.notices {
		if row.MayDismiss && slices.Contains(ids, row.ID) {
			records = append(records, row.ConflictRecord)
		}
	}
	if len(records) == 0 {
		return errNotFound
	}
	if err := r.config.Admin.DismissNotices(r.ctx, records); err != nil {
		return err
	}
	return r.finishAction(outcome{Message: fmt.Sprintf("Dismissed %s.", display.FormatCount(len(records), "notice"))})
}
