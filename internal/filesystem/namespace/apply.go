package namespace

import (
	"fmt"

	"sitefs/internal/storage/record"
)

// State is the shared state that Apply changes. Getters return nil or zero for what is absent, and
// see earlier writes. An implementation that can fail keeps its first error for its own caller.
type State interface {
	SetFormatVersion(version uint32)
	FileReader
	// PutFileLocation deletes if location is the zero Key.
	PutFileLocation(id uint64, location Key)
	PutRevocations(id uint64, metadata *record.Metadata)
	// GetLineage returns a message that the caller may modify, or nil.
	GetLineage(id uint64) *record.Lineage
	PutLineage(id uint64, lineage *record.Lineage)
	// SetLineageMember appends key to the members unless it is one, or removes it. It deletes a lineage that becomes empty.
	SetLineageMember(id uint64, key Key, isMember bool)
	PutEntry(key Key, entry *record.Entry)
	DeleteTombstone(key Key)
	GetCollection() *record.Collection
	PutCollection(collection *record.Collection)
	GetDirectory(id uint64) *record.Directory
	// IsDirectoryLive is a shortcut for what GetDirectory would show.
	IsDirectoryLive(id uint64) bool
	PutDirectory(directory *record.Directory)
	PutFormerLocation(location *record.FormerLocation)
	// GetSubdirectoryID returns the ID of the live directory at key.
	GetSubdirectoryID(key Key) uint64
	// HasChildren reports whether a directory holds a live file or a live directory.
	HasChildren(id uint64) bool
	// ListChildren returns, in order, the keys of a directory's live subdirectories and of its live files whose entries are
	// newer than sequence. It may return other keys too.
	ListChildren(id, sequence uint64) []Key
	GetIntent(key Key) *record.Intent
	// PutIntent and PutReport delete if the message is nil.
	PutIntent(key Key, intent *record.Intent)
	PutReport(id uint64, report *record.Report)
	PutSite(status *record.SiteStatus)
	GetImportedObject(key string) *record.ImportedObject
	PutImportedObject(object *record.ImportedObject)
	HasOperationID(id uint64) bool
	// AddOperationID records a directory operation and reports whether it is new.
	AddOperationID(id uint64) bool
	GetLastApplied(writerID uint64) uint64
	SetLastApplied(writerID uint64, site string, number uint64)
}

// applier applies the records of one submission.
type applier struct {
	State
	sequence uint64
	site     string
}

// Apply applies one feed batch. It is deterministic, and skips invalid records. Its only error is
// record.ErrNewerFormat, after which state must be discarded.
func Apply(state State, batch *record.Batch) error {
	for _, submission := range batch.Submissions {
		if writerID := submission.GetWriterId(); writerID != 0 {
			if submission.Number != state.GetLastApplied(writerID)+1 {
				continue
			}
			state.SetLastApplied(writerID, submission.Site, submission.Number)
		}
		applier := applier{state, batch.Sequence, submission.GetSite()}
		for _, change := range submission.GetRecords() {
			if version := change.GetFormatVersion(); version > FormatVersion {
				return fmt.Errorf("%w: feed batch %d needs format version %d, maximum supported is %d",
					record.ErrNewerFormat, batch.Sequence, version, FormatVersion)
			}
			applier.applyRecord(change)
		}
	}
	return nil
}

func (a applier) applyRecord(change *record.Record) {
	if a.GetFormatVersion() < FormatVersion2 {
		change = convertToFormat1(change)
	}
	switch kind := change.GetKind().(type) {
	case *record.Record_FormatVersion:
		a.SetFormatVersion(max(a.GetFormatVersion(), kind.FormatVersion))
	case *record.Record_Intent:
		a.applyIntent(kind.Intent)
	case *record.Record_Outcome:
		a.applyOutcome(kind.Outcome)
	case *record.Record_Adoption:
		a.applyAdoption(kind.Adoption)
	case *record.Record_ImportedObject:
		if kind.ImportedObject.GetKey() != "" {
			a.PutImportedObject(kind.ImportedObject)
		}
	case *record.Record_Collection:
		a.applyCollection(kind.Collection)
	case *record.Record_CollectedTombstone:
		a.applyCollectedTombstone(kind.CollectedTombstone)
	case *record.Record_MetadataChange:
		a.applyMetadataChange(kind.MetadataChange)
	case *record.Record_DirectoryOperation:
		a.applyDirectoryOperation(kind.DirectoryOperation)
	case *record.Record_Report:
		if kind.Report.GetId() != 0 {
			a.PutReport(kind.Report.Id, kind.Report)
		}
	case *record.Record_DismissedReportId:
		a.PutReport(kind.DismissedReportId, nil)
	case *record.Record_SiteStatus:
		if kind.SiteStatus.GetSite() != "" {
			a.PutSite(kind.SiteStatus)
		}
	}
}
