package replica

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ReportSinceVersion4 is Report for a kind that format version 4 has added. Until then, the report is a notice.
func (t *Transaction) ReportSinceVersion4(report *record.Report) {
	if t.FormatVersion() < namespace.FormatVersion4 {
		report.Kind = record.Report_KIND_POSSIBLY_OVERWRITTEN
	}
	t.Report(report)
}

// AddNotice reports to every site that a change by actor may have discarded an edit in replaced, a version in directoryID.
func (t *Transaction) AddNotice(kind conflict.Notice, actor *record.Author, directoryID uint64, replaced *record.Version) {
	report := &record.Report{Id: replaced.SaveId, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, User: actor.User, DirectoryId: directoryID, Name: replaced.Name}
	description := describeReplaced(replaced)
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
		if t.FormatVersion() < namespace.FormatVersion4 { // Earlier releases would take it for a conflict that needs action.
			return
		}
		report.Id, report.Kind = computeID(0), record.Report_KIND_REPLACED_AUXILIARY_FILE
		report.Detail = description + " got no conflict copy, because the file is named like a lock file, a cache or a backup; look for it with `sitefs versions`"
	}
	t.Report(report)
}

// AddInterruptedSaveNotice reports to every site that a save by user, which may be incomplete, has replaced a version in directoryID.
func (t *Transaction) AddInterruptedSaveNotice(user string, directoryID uint64, replaced *record.Version) {
	t.Report(&record.Report{
		Id: replaced.SaveId, Kind: record.Report_KIND_POSSIBLY_OVERWRITTEN, User: user, DirectoryId: directoryID, Name: replaced.Name,
		Detail: "this save may be incomplete, because its handle was lost; it replaced " + describeReplaced(replaced) + ", which `sitefs versions` lists",
	})
}

func describeReplaced(replaced *record.Version) string {
	return fmt.Sprintf("the version that %q saved at %q at %s", replaced.User, replaced.Site, time.Unix(0, replaced.SaveTime).UTC().Format(time.RFC3339))
}
