package namespace

import (
	"bytes"
	"cmp"
	"fmt"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// The functions of this file keep these invariants:
//   - Parent IDs form a tree under the root, removed directories included.
//   - The parent of a live file or directory is live.
//   - A name holds at most one of a live file and a live directory.

// NewRoot returns the root directory of an empty volume.
func NewRoot() *record.Directory {
	return &record.Directory{Id: RootID, Metadata: &record.Metadata{FileId: RootID}}
}

// CopyDirectory returns a shallow copy of directory.
func CopyDirectory(directory *record.Directory) *record.Directory {
	return &record.Directory{
		Id: directory.Id, ParentId: directory.ParentId, Name: directory.Name, Metadata: directory.Metadata,
		IsRemoved: directory.IsRemoved, LastMoveId: directory.LastMoveId, Streams: directory.Streams, Site: directory.Site,
		RemovalTime: directory.RemovalTime, RemovedBy: directory.RemovedBy, MoveTime: directory.MoveTime,
		PreviousMoveId: directory.PreviousMoveId, MoveSeenSequence: directory.MoveSeenSequence, IsRemovedByMover: directory.IsRemovedByMover,
	}
}

func (a applier) applyDirectoryOperation(operation *record.DirectoryOperation) {
	if operation.GetDirectoryId() == 0 {
		return
	}
	if id := operation.RequiredDirectoryId; id != 0 && a.GetDirectory(id) == nil {
		return
	}
	directory := a.GetDirectory(operation.DirectoryId)
	if directory == nil {
		if operation.Kind == record.DirectoryOperation_KIND_MAKE && a.isValidDestination(operation) &&
			(operation.OperationId == 0 || !a.HasOperationID(operation.OperationId)) {
			a.makeDirectory(operation)
		}
		return
	}
	directory = CopyDirectory(directory)
	switch operation.Kind {
	case record.DirectoryOperation_KIND_MOVE:
		if directory.Id != RootID && a.isValidDestination(operation) && a.AddOperationID(operation.OperationId) {
			a.moveDirectory(directory, operation)
		}
	case record.DirectoryOperation_KIND_REMOVE:
		if directory.Id != RootID && a.AddOperationID(operation.OperationId) {
			a.removeDirectory(directory, operation)
		}
	case record.DirectoryOperation_KIND_SET_METADATA:
		a.reportRacingStreams(directory, operation)
		earlierStreams := directory.Streams
		previous := directory.Metadata
		directory, isExact := ChangeDirectoryMetadata(directory, operation, a.GetFormatVersion())
		if directory.IsRemoved {
			a.reportRemovedStreams(directory, earlierStreams, operation.Time)
		}
		if !isExact {
			a.reportAccessConflict(directory.ParentId, directory.Name, a.site, operation.User, directory.Metadata)
		}
		a.PutDirectory(directory)
		a.restrictUnseenChildren(directory, previous)
	}
}

func (a applier) removeDirectory(directory *record.Directory, operation *record.DirectoryOperation) {
	isByMover := directory.LastMoveId != 0 && operation.PreviousMoveId == directory.LastMoveId && directory.Site == a.site
	if isByMover && a.GetFormatVersion() >= FormatVersion5 {
		directory.IsRemovedByMover = true
		a.PutDirectory(CopyDirectory(directory))
	}
	if directory.IsRemoved || a.HasChildren(directory.Id) {
		return
	}
	directory.IsRemoved, directory.RemovalTime, directory.RemovedBy = true, operation.Time, operation.User
	a.PutDirectory(directory)
	a.reportRemovedStreams(directory, operation.Streams, operation.Time)
	if operation.PreviousMoveId != directory.LastMoveId && directory.Site != a.site {
		a.reportRemovedMove(directory)
	}
}

func (a applier) isValidDestination(operation *record.DirectoryOperation) bool {
	return isValidName(operation.ParentId, operation.Name) && a.GetDirectory(operation.ParentId) != nil
}

func (a applier) makeDirectory(operation *record.DirectoryOperation) {
	name := a.selectSpelling(operation.ParentId, operation.Name)
	if id := a.GetSubdirectoryID(NewKey(operation.ParentId, name)); id != 0 && !operation.NeverMerge && a.canMergeDirectories(operation.Metadata, a.GetDirectory(id)) {
		// A late duplicate must stay void. A make that applied needs no record, because its ID exists.
		if operation.OperationId != 0 {
			a.AddOperationID(operation.OperationId)
		}
		return
	}
	a.linkDirectory(&record.Directory{
		Id: operation.DirectoryId, ParentId: operation.ParentId, Name: name,
		Metadata: a.restrictNewDirectory(operation), Streams: operation.Streams, Site: a.site,
	}, a.site)
}

// selectSpelling returns name, or from format version 3 its variant if a directory with a distinct name has its folded form.
func (a applier) selectSpelling(parentID uint64, name string) string {
	if id := a.GetSubdirectoryID(NewKey(parentID, name)); id != 0 && a.GetFormatVersion() >= FormatVersion3 && AreDistinctNames(name, a.GetDirectory(id).GetName()) {
		return FormatVariantName(name)
	}
	return name
}

func (a applier) canMergeDirectories(made *record.Metadata, existing *record.Directory) bool {
	getDescriptor := func(directory *record.Directory) []byte { return directory.GetMetadata().GetSecurityDescriptor() }
	if a.GetFormatVersion() < FormatVersion3 {
		return bytes.Equal(getDescriptor(existing), made.GetSecurityDescriptor())
	}
	// A gateway makes the directory of a share without a descriptor, and would have used any that existed.
	if len(made.GetSecurityDescriptor()) == 0 {
		return true
	}
	if len(getDescriptor(existing)) > 0 {
		return merge.HaveSameDACL(made, existing.Metadata)
	}
	ancestor := existing
	for len(getDescriptor(ancestor)) == 0 && ancestor.GetParentId() != 0 {
		ancestor = a.GetDirectory(ancestor.ParentId)
	}
	return merge.HasInheritedDACL(made, getDescriptor(ancestor))
}

func (a applier) moveDirectory(directory *record.Directory, operation *record.DirectoryOperation) {
	reason := ""
	if operation.PreviousMoveId != directory.LastMoveId {
		reason = "it was renamed or moved at another site first"
	}
	for id := operation.ParentId; id != 0 && reason == ""; id = a.GetDirectory(id).GetParentId() {
		if id == directory.Id {
			reason = "the destination was moved into it first"
		}
	}
	if reason != "" {
		a.PutReport(operation.OperationId, &record.Report{
			Id: operation.OperationId, Kind: record.Report_KIND_VOID_MOVE, Site: a.site, User: operation.User, Time: operation.Time,
			DirectoryId: directory.ParentId, Name: directory.Name,
			Detail: "directory was not moved to \"" + operation.Name + "\": " + reason,
		})
		return
	}
	if a.GetFormatVersion() >= FormatVersion2 && NewKey(operation.ParentId, operation.Name) != GetDirectoryKey(directory) {
		location := &record.FormerLocation{
			DirectoryId: directory.Id, ParentId: directory.ParentId, Name: directory.Name, MovedBy: operation.User,
			StartTime: directory.MoveTime, EndTime: max(operation.Time, directory.MoveTime+1),
		}
		a.PutFormerLocation(location)
		directory.MoveTime = location.EndTime
	}
	directory.ParentId, directory.Name, directory.LastMoveId, directory.Site = operation.ParentId, operation.Name, operation.OperationId, a.site
	if a.GetFormatVersion() >= FormatVersion5 {
		directory.PreviousMoveId, directory.MoveSeenSequence, directory.IsRemovedByMover = operation.PreviousMoveId, operation.SeenSequence, operation.PrecedesRemoval
	}
	if directory.IsRemoved {
		a.PutDirectory(directory) // A later save inside brings it back under the new name.
		a.reportRemovedMove(directory)
		return
	}
	a.linkDirectory(directory, a.site)
}

// RemovedMoveDetail is the detail of the report that a directory's removal has raced its last move. The gateway that undoes the
// removal replaces that report.
const RemovedMoveDetail = "directory was deleted while another site moved it here; if it does not come back, `sitefs restore` has its files"

// reportRemovedMove reports that race, with the user and time of the removal. Under a temporary name, the moving site is deleting
// the directory too.
func (a applier) reportRemovedMove(directory *record.Directory) {
	isDeletedByMover := directory.IsRemovedByMover || IsTemporaryDirectory(a.GetDirectory(directory.ParentId).GetName(), directory.Name)
	if a.GetFormatVersion() < FormatVersion5 || directory.LastMoveId == 0 || isDeletedByMover {
		return
	}
	a.PutReport(directory.LastMoveId, &record.Report{
		Id: directory.LastMoveId, Kind: record.Report_KIND_VOID_MOVE, Site: a.site, User: directory.RemovedBy, Time: directory.RemovalTime,
		DirectoryId: directory.ParentId, Name: directory.Name, Detail: RemovedMoveDetail,
	})
}

// linkDirectory stores a live directory for a change of site, under a conflict name if its name is taken.
func (a applier) linkDirectory(directory *record.Directory, site string) {
	nameSite := directory.Site
	if a.GetFormatVersion() >= FormatVersion5 {
		nameSite = cmp.Or(site, nameSite)
	}
	a.reviveDirectory(directory.ParentId, site)
	if !a.isNameFree(directory, directory.Name) {
		directory.Name = a.findConflictName(directory, nameSite)
	}
	a.PutDirectory(directory)
}

func (a applier) isNameFree(directory *record.Directory, name string) bool {
	key := NewKey(directory.ParentId, name)
	if id := a.GetSubdirectoryID(key); id != 0 {
		return id == directory.Id
	}
	return !IsLive(a.GetEntry(key).GetVersion())
}

func (a applier) findConflictName(directory *record.Directory, site string) string {
	for number := 1; ; number++ {
		// A name at the length limit can be its own conflict name.
		name := ConflictDirectoryName(directory.Name, site, number)
		if FoldName(name) != FoldName(directory.Name) && a.isNameFree(directory, name) {
			return name
		}
	}
}

// reviveDirectory makes a directory and its ancestors live for a change of site. An unknown ID, which no correct gateway
// sends, appears in the root rather than hiding a file.
func (a applier) reviveDirectory(id uint64, site string) {
	if a.IsDirectoryLive(id) {
		return
	}
	switch directory := a.GetDirectory(id); {
	case directory == nil:
		a.linkDirectory(&record.Directory{
			Id: id, ParentId: RootID, Name: fmt.Sprintf("recovered %016x", id), Metadata: &record.Metadata{FileId: id}, Site: a.site,
		}, site)
	case directory.IsRemoved:
		a.reviveDirectory(directory.ParentId, site)
		directory = CopyDirectory(directory)
		directory.Metadata = a.restrictRevivedDirectory(directory)
		directory.IsRemoved, directory.RemovalTime, directory.RemovedBy = false, 0, ""
		a.linkDirectory(directory, site)
	}
}

// displaceDirectory gives the live directory at key, if any, a conflict name.
func (a applier) displaceDirectory(key Key) {
	if id := a.GetSubdirectoryID(key); id != 0 {
		if directory := a.GetDirectory(id); directory != nil {
			directory = CopyDirectory(directory)
			directory.Name = a.findConflictName(directory, directory.Site)
			a.PutDirectory(directory)
		}
	}
}
