package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A save that deletes its file, or moves it aside, and creates it again continues the document, as a save by temporary file
// does. A change of the document's access rights that races the save therefore reaches the new file.

// continueRecreatedFile returns the metadata from which version, a change of key, derives if it is the new file of such a
// save. Otherwise it returns nil. tombstone is what key shows, and may also be a file or nil.
func (t *Transaction) continueRecreatedFile(key namespace.Key, version *record.Version, tombstone *record.Version) (*record.Metadata, error) {
	original := tombstone.GetReplaced().GetMetadata()
	isOwnRemoval := tombstone.GetIsTombstone() && tombstone.Site == version.Site && tombstone.User == version.User && !isRenamedToOrdinaryName(tombstone)
	if !isOwnRemoval || !merge.IsRecreated(version, original.GetCreationTime()) || merge.IsSameDocument(original, version.Metadata) ||
		version.Metadata.FileId == original.FileId || namespace.IsEphemeral(key.Name) || namespace.IsTemporary(key.Name) {
		return nil, nil
	}
	continued := merge.CopyMetadata(version.Metadata)
	// A stored tombstone also has the changes that arrived while the new file was open.
	hasUnseenChange := continued.Inheritance != nil && continued.Inheritance.ReplacedSecurityStamp != original.SecurityStamp
	hasUnseenChange = hasUnseenChange || slices.ContainsFunc(original.AccessChanges, func(change *record.AccessChange) bool { return change.GetStamp() > tombstone.SaveTime })
	if hasUnseenChange {
		continued = merge.Continue(continued, original)
	}
	parent, err := t.ResolveDirectoryDescriptor(key.DirectoryID)
	if err != nil {
		return nil, err
	}
	isInherited := merge.HasInheritedFileDACL(continued, parent)
	if len(original.SecurityDescriptor) == 0 && isInherited { // Storing an inherited DACL is no change.
		original = proto.CloneOf(original)
		original.SecurityDescriptor = continued.SecurityDescriptor
	}
	if !merge.HaveSameEntries(continued, original) {
		// An application can still copy the DACL from its backup. Otherwise the new file is another document.
		if !isInherited || tombstone.MovedTo == nil {
			return t.joinReplacedLineage(key, version.Metadata, original, hasUnseenChange), nil
		}
		continued.BranchId = continued.FileId
	}
	// The backup shares the document's earlier names until it is stored, and its revocations reach those.
	documentNames := t.listDocumentNames(key, tombstone.Replaced)
	if tombstone.MovedTo != nil && len(documentNames) > 0 && t.FormatVersion() >= namespace.FormatVersion4 {
		continued.BranchId = continued.FileId
	}
	continued.CopiedDocumentId, continued.WinnerDocumentId = original.CopiedDocumentId, original.WinnerDocumentId
	version.Metadata, version.DocumentNames = continued, documentNames
	return original, nil
}

// joinReplacedLineage returns the metadata from which created derives, a new document at key that gets the racing revocations
// of original, as a restored file does. Its application can still set the old DACL. Below format version 5 it returns nil.
func (t *Transaction) joinReplacedLineage(key namespace.Key, created, original *record.Metadata, hasUnseenChange bool) *record.Metadata {
	if t.FormatVersion() < namespace.FormatVersion5 {
		return nil
	}
	seen := original
	if hasUnseenChange {
		seen = nil
	}
	origin := merge.JoinLineage(created, merge.GetDocumentID(original), seen)
	origin.Inheritance = cmp.Or(created.Inheritance, t.DescribeInheritance(key.DirectoryID, created, nil))
	return origin
}

// separateInheritedDACL keeps the DACL that the new file of metadata has inherited from reaching the versions of original,
// the result of continueRecreatedFile. Nobody has granted or revoked the difference on those. Derive has made metadata.
func separateInheritedDACL(metadata, original *record.Metadata) {
	if original != nil && !merge.HaveSameEntries(metadata, original) {
		metadata.AccessChanges[len(metadata.AccessChanges)-1].SeparateBranchIds = []uint64{original.BranchId}
	}
}
