package admin

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// maxFollowedRenameCount bounds the search for a renamed original, since racing renames can form a cycle.
const maxFollowedRenameCount = 64

// originalFile is the file that the resolution of a conflict copy keeps or replaces.
type originalFile struct {
	replica.Node
	name *record.FileName
	// isNameReused is set, and Node is zero, if name has a file that is not known to be part of the conflict.
	isNameReused bool
}

// findOriginal returns the document that copied, a conflict copy in directoryID, has lost its name to, at its current name.
func findOriginal(view *replica.View, directoryID uint64, copied replica.Node) (originalFile, error) {
	metadata := copied.Version.Metadata
	file, err := followRenames(view, &record.FileName{DirectoryId: directoryID, Name: copied.Version.ConflictOf})
	shown := namespace.GetLastLive(file.Version)
	if reuseID := file.Version.GetMetadata().GetNameReuseId(); reuseID != 0 && reuseID != metadata.GetNameReuseId() {
		return originalFile{name: file.name, isNameReused: true}, err
	}
	if err != nil || shareDocument(shown.GetMetadata(), metadata) || merge.IsRecreated(shown, metadata.GetCreationTime()) {
		return file, err
	}
	key, renamed, err := view.FindRenamedDocument(cmp.Or(metadata.GetWinnerDocumentId(), metadata.GetCopiedDocumentId()), nil)
	if err != nil || renamed.IsLive() {
		return originalFile{Node: renamed, name: &record.FileName{DirectoryId: key.DirectoryID, Name: renamed.Version.GetName()}}, err
	}
	// A copy that import has made, or from before format version 4, does not name its winner.
	isOlderThanCopy := !file.IsPending && (copied.IsPending || file.Sequence <= copied.Sequence)
	if !namespace.IsLive(file.Version) || metadata.GetWinnerDocumentId() == 0 && isOlderThanCopy {
		return file, nil
	}
	return originalFile{name: file.name, isNameReused: true}, nil
}

// shareDocument reports whether the files of a and b, which may be nil, are, were copied from or have lost to one document.
func shareDocument(a, b *record.Metadata) bool {
	ids := append(merge.ListLineageIDs(a), a.GetWinnerDocumentId())
	return slices.ContainsFunc(append(merge.ListLineageIDs(b), b.GetWinnerDocumentId()), func(id uint64) bool {
		return id != 0 && slices.Contains(ids, id)
	})
}

// followRenames returns what name shows. If it is vacant because its file was renamed, the result is that file at the
// name that it has now, or was deleted at.
func followRenames(view *replica.View, name *record.FileName) (originalFile, error) {
	node, err := view.Lookup(namespace.GetNameKey(name))
	for range maxFollowedRenameCount {
		tombstone := node.Version
		if err != nil || tombstone.GetMovedTo() == nil || namespace.IsBackupTombstone(tombstone) { // A backup is not the document.
			break
		}
		var destination replica.Node
		destination, err = view.Lookup(namespace.GetNameKey(tombstone.MovedTo))
		if !merge.IsSameDocument(tombstone.Replaced.GetMetadata(), namespace.GetLastLive(destination.Version).GetMetadata()) {
			break
		}
		name, node = tombstone.MovedTo, destination
	}
	return originalFile{Node: node, name: name}, err
}
