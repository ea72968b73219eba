package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// AddNotice reports to every site that a change by actor may have discarded an edit in replaced, a version in directoryID.
func (t *Transaction) AddNotice(kind conflict.Notice, actor *record.Author, directoryID uint64, replaced *record.Version) {
	report, description := newNotice(actor.User, directoryID, replaced), describeReplaced(replaced)
	// A report replaces an earlier one with its ID, so that the frequent kinds take one row for each file.
	computeID := func(deviceID uint64) uint64 {
		return xxhash.Sum64String(fmt.Sprint(kind, "/", deviceID, "/", directoryID, "/", namespace.FoldName(replaced.Name)))
	}
	switch kind {
	case conflict.NoticeVersion:
		report.Detail = "this save may not include " + description + ", which `sitefs versions` lists"
	case conflict.NoticeDelete:
		report.Detail = "this delete, from a computer that had only an older version, removed " + description + ", which `sitefs versions` lists"
	case conflict.NoticeOwnSaves:
		report.Id = computeID(actor.DeviceId)
		report.Detail = "if two programs on this computer had the file open, this save may not include " + description + " or an earlier one, which `sitefs versions` lists"
	case conflict.NoticeAuxiliary:
		report.Id, report.Kind = computeID(0), record.Report_KIND_REPLACED_AUXILIARY_FILE
		report.Detail = description + " got no conflict copy, because the file is named like a lock file, a cache or a backup; look for it with `sitefs versions`"
	}
	t.stageReport(report, actor.Site)
}

// AddInterruptedSaveNotice reports to every site that a save by user, which may be incomplete, has replaced a version in directoryID.
func (t *Transaction) AddInterruptedSaveNotice(user string, directoryID uint64, replaced *record.Version) {
	report := newNotice(user, directoryID, replaced)
	report.Detail = "this save may be incomplete, because its handle was lost; it replaced " + describeReplaced(replaced) + ", which `sitefs versions` lists"
	t.Report(report)
}

// AddStreamNotice reports to every site that user has removed an unread named stream with replaced, a version in directoryID.
func (t *Transaction) AddStreamNotice(user string, directoryID uint64, replaced *record.Version) {
	report := newNotice(user, directoryID, replaced)
	report.Detail = fmt.Sprintf("this change, from a computer that had not read it, removed a named stream (such as a tag or comment) of the version that %q saved at %q at %s, which `sitefs versions` lists",
		replaced.User, replaced.Site, time.Unix(0, replaced.SaveTime).UTC().Format(time.RFC3339))
	t.Report(report)
}

// HasStagedCopyOrNotice reports whether the transaction has made a conflict copy, or a listed notice for replaced.
func (t *Transaction) HasStagedCopyOrNotice(replaced *record.Version) bool {
	return slices.ContainsFunc(t.changes, func(change *record.Change) bool {
		report := change.GetReport()
		return change.GetFile().GetIsConflictCopy() || report.GetKind() == record.Report_KIND_POSSIBLY_OVERWRITTEN && report.Id == replaced.SaveId
	})
}

// AddTreeNotice is AddNotice for replaced and all further files that user has discarded unread with one directory.
func (t *Transaction) AddTreeNotice(user string, directoryID uint64, replaced *record.Version) {
	report := newNotice(user, directoryID, replaced)
	report.Detail = "its directory was replaced without " + describeReplaced(replaced) + ", and perhaps other files, by a computer that had not read them; `sitefs versions` lists them"
	t.Report(report)
}

// AddMovedTreeNotice is AddNotice for deleted and furtherCount other files, which user has deleted while another site made move.
func (t *Transaction) AddMovedTreeNotice(user string, directoryID uint64, deleted *record.Version, furtherCount int, move *record.Directory) {
	report := newNotice(user, directoryID, deleted)
	report.Detail = fmt.Sprintf("%s and %d more were deleted while site %q moved their directory to %q; `sitefs restore` brings them back",
		describeReplaced(deleted), furtherCount, move.Site, move.Name)
	t.Report(report)
}

func newNotice(user string, directoryID uint64, replaced *record.Version) *record.Report {
	isNamedByColleague := namespace.GetAuthor(replaced).User != replaced.User
	return &record.Report{
		Id: replaced.SaveId, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, User: user, DirectoryId: directoryID, Name: replaced.Name,
		DocumentId: merge.GetDocumentID(replaced.Metadata), BranchId: replaced.Metadata.GetBranchId(), ReplacedSaveId: replaced.SaveId,
		IsNameConfidential: isNamedByColleague && merge.HasRevocation(replaced.Metadata),
	}
}

// describeReplaced names the author of the data, which a rename, a tag or a resolution does not change.
func describeReplaced(replaced *record.Version) string {
	author := namespace.GetAuthor(replaced)
	return fmt.Sprintf("the version that %q saved at %q at %s", author.User, author.Site, time.Unix(0, replaced.SaveTime).UTC().Format(time.RFC3339))
}
