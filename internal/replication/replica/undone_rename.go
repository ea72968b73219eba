package replica

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A file that is renamed away and back before any other site can have seen its name vacated has not been edited, so it gives way
// to a racing edit. It outranks a racing delete like a confirmation: a site that shows both names may delete one as a duplicate.

// FindUndoneRename returns the data ID of the file that changes, a prefix of a queue, only rename away and back.
func FindUndoneRename(changes []*record.Change) (dataID uint64, exists bool) {
	first := changes[0].GetFile()
	if !first.IsRenameSource || isTombstone(changes[len(changes)-1]) {
		return 0, false
	}
	original := first.Version.Replaced
	for _, change := range changes {
		file := change.GetFile()
		isUnseenRemoval := file.IsRenameSource && file.Attempt == nil
		hasOriginalContent := proto.Equal(file.Version.Content, original.Content) || namespace.HaveSameContent(file.Version, original)
		if !isUnseenRemoval && (!hasOriginalContent || !merge.IsSameDocument(file.Version.Metadata, original.Metadata)) {
			return 0, false
		}
	}
	return namespace.GetDataID(original), true
}
