package notify

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/storage/record"
)

// noticeKinds has the Notice.Kind of each report that is sent to an author.
var noticeKinds = map[record.Report_Kind]string{
	record.Report_KIND_POSSIBLY_OVERWRITTEN:      api.KindPossiblyOverwritten,
	record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE: api.KindPossiblyInterrupted,
	record.Report_KIND_CUT_OFF_SAVE:              api.KindCutOffSave,
	record.Report_KIND_DRAFT:                     api.KindCutOffSave,
}

// reportedFileKey identifies the reports that share a message. name is zero unless documentID is.
type reportedFileKey struct {
	// user is in lower case.
	user, kind           string
	documentID, branchID uint64
	name                 namespace.Key
}

// reportedFile lasts until all its reports are dismissed, or older than maxConflictAge.
type reportedFile struct {
	alert *alert
	// claimIDs has one for each report at the last scan.
	claimIDs map[string]bool
}

// getRecipient returns the account whose edit report may stand for.
func getRecipient(report *record.Report) string {
	return getAccountName(cmp.Or(replica.ParseReplacedSave(report.Detail).User, report.User))
}

// scanReports brings c.reportedFiles up to date.
func (c *channel) scanReports() (hasNewReports bool, err error) {
	reports, _, err := c.Site.Index.SelectReports(func(report *record.Report) bool {
		return noticeKinds[report.Kind] != "" && time.Since(time.Unix(0, report.Time)) <= maxConflictAge
	})
	if err != nil {
		return false, err
	}
	// Every gateway must take the same claim first.
	slices.SortFunc(reports, func(a, b *record.Report) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Id, b.Id)) })
	files := map[reportedFileKey]*reportedFile{}
	for _, report := range reports {
		user := getRecipient(report)
		if user == "" || user == api.AdministratorName {
			continue
		}
		key := reportedFileKey{user: strings.ToLower(user), kind: noticeKinds[report.Kind], documentID: report.DocumentId, branchID: report.BranchId}
		if key.documentID == 0 {
			key.name = namespace.NewKey(report.DirectoryId, report.Name)
		}
		// A report can replace one with its ID, also after a dismissal.
		claimID, known := fmt.Sprintf("%s-%s-%x", api.FormatID(report.Id), c.name, report.Time), cmp.Or(c.reportedFiles[key], &reportedFile{})
		file := cmp.Or(files[key], &reportedFile{alert: known.alert, claimIDs: map[string]bool{}})
		files[key], file.claimIDs[claimID] = file, true
		if known.claimIDs[claimID] || file.alert != nil && report.Site != c.SiteName { // Its own site marks a further claim as sent.
			continue
		}
		if file.alert == nil {
			file.alert, hasNewReports = &alert{user: user, dueTime: c.getDueTime(report.Site), notice: c.describeReport(claimID, report)}, true
		}
		file.alert.claims = append(file.alert.claims, webhook.NewClaim(c.Site.Store, claimID))
	}
	c.reportedFiles = files
	return hasNewReports, nil
}

// describeReport omits what its recipient may have lost the right to know, since the groups of a user are unknown here.
func (c *channel) describeReport(id string, report *record.Report) *Notice {
	notice := &Notice{ID: id, Kind: noticeKinds[report.Kind], ReportID: api.FormatID(report.Id), Time: time.Unix(0, report.Time), Site: report.Site}
	if !report.IsNameConfidential {
		notice.Name = report.Name
	}
	if report.Kind != record.Report_KIND_POSSIBLY_OVERWRITTEN {
		return notice
	}
	var shown replica.Node
	err := c.Site.Replica.Read(func(view *replica.View) (err error) {
		shown, err = view.Lookup(namespace.NewKey(report.DirectoryId, report.Name))
		return err
	})
	if metadata := namespace.GetLastLive(shown.Version).GetMetadata(); err != nil || metadata == nil || merge.HasRevocation(metadata) {
		notice.Site = ""
	} else {
		notice.OtherUser = getAccountName(report.User)
	}
	return notice
}
