package replica

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A temporary file that takes the old name of a renamed document continues that document, because a save sends the
// same requests. It may also be a new file beside an archived one. So it starts a branch, and a later change of the archived
// file's access rights excludes that. A racing edit of the original is in no such branch, and still gets the revocation.

// isRenamedToOrdinaryName reports whether version is the tombstone of a rename to neither a backup nor a temporary name.
func isRenamedToOrdinaryName(version *record.Version) bool {
	return version.GetMovedTo() != nil && !namespace.IsBackupTombstone(version) && !namespace.IsTemporary(version.MovedTo.Name)
}

// startBranch sets the branch ID of continued, which continues the document at key, if that has left by such a rename.
func (t *Transaction) startBranch(key namespace.Key, continued *record.Metadata) error {
	node, err := t.Lookup(key)
	if err == nil && isRenamedToOrdinaryName(node.Version) {
		continued.BranchId = continued.FileId
	}
	return err
}

// addSeparateBranches completes the access change that the staged version has just been given.
func (t *Transaction) addSeparateBranches(version *record.Version) error {
	metadata := version.Metadata
	for _, name := range slices.Concat(version.DocumentNames, version.PreviousNames) {
		node, err := t.Lookup(namespace.GetNameKey(name))
		if err != nil {
			return err
		}
		other := node.Version.GetMetadata()
		if merge.IsSameDocument(other, metadata) && other.BranchId != 0 && other.BranchId != metadata.BranchId {
			change := metadata.AccessChanges[len(metadata.AccessChanges)-1]
			change.SeparateBranchIds = append(change.SeparateBranchIds, other.BranchId)
		}
	}
	return nil
}
