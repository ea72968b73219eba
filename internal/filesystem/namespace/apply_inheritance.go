package namespace

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// From format version 5 on, a new file or directory gets each revocation on its directory that raced its creation. Whichever of
// the two the feed has second carries that out. One that comes back after its removal gets those that it has missed.

// isCreation reports whether version, the successor of old, is the first of a file that has inherited its descriptor.
func (a applier) isCreation(version, old *record.Version) bool {
	return version.Metadata.GetInheritance() != nil && a.GetFormatVersion() >= FormatVersion5 && !merge.IsSameDocument(old.GetMetadata(), version.Metadata)
}

// restrictNewFile returns metadata, that of version at key after old, without the revocations that its site had not seen.
func (a applier) restrictNewFile(key Key, version, old *record.Version, metadata *record.Metadata) *record.Metadata {
	if !a.isCreation(version, old) {
		return metadata
	}
	// The file has inherited where it was created. A temporary directory may never be stored.
	parentID := ListNames(key, version.PreviousNames)[0].DirectoryID
	if a.GetDirectory(parentID) == nil {
		parentID = key.DirectoryID
	}
	return merge.InheritUnseenRevocations(metadata, merge.FindInheritedAccess(parentID, a.GetDirectory), version.Metadata.Inheritance, version.Site, false)
}

// restrictRevivedFile returns metadata, that of the live version at key, without the revocations that its document has missed
// while it was deleted or had another name. It reports whether version brings that document back.
func (a applier) restrictRevivedFile(key Key, version *record.Version, metadata *record.Metadata) (_ *record.Metadata, isRevived bool) {
	names := ListNames(key, slices.Concat(version.DocumentNames, version.PreviousNames))
	if version.ConflictOf != "" {
		names = append(names, NewKey(key.DirectoryID, version.ConflictOf))
	}
	isNewCopy := version.ConflictOf != "" && !merge.IsSameDocument(getStoredMetadata(a, key), version.Metadata)
	for index, name := range names {
		entry := a.GetEntry(name)
		stored := entry.GetVersion()
		isUnseen := stored.GetSite() != version.Site && entry.GetSequence() > version.SeenSequence
		// The SeenSequence of a copy is that of the gateway which made it, and its access rights are those of its older content.
		isUnseen = isUnseen || isNewCopy && index == len(names)-1 && stored.GetIsTombstone()
		isOfDocument := slices.Contains(merge.ListLineageIDs(version.Metadata), merge.GetDocumentID(GetLastLive(stored).GetMetadata()))
		isDeleted := stored.GetIsTombstone() && !stored.IsRenamed && isOfDocument
		if hasLeftName := stored.GetIsTombstone() == isOfDocument; isDeleted || isUnseen && hasLeftName {
			isRevived = true
			for id := name.DirectoryID; ; {
				metadata = merge.InheritMissedRevocations(metadata, merge.FindInheritedAccess(id, a.GetDirectory), stored.SaveTime, false)
				directory := a.GetDirectory(id)
				if !directory.GetIsRemoved() || merge.IsProtected(directory.Metadata.GetSecurityDescriptor()) {
					break
				}
				id = directory.ParentId // A removed directory has missed the revocations too.
			}
		}
	}
	return metadata, isRevived
}

// restrictRevivedDirectory returns the metadata with which the removed directory comes back.
func (a applier) restrictRevivedDirectory(directory *record.Directory) *record.Metadata {
	if len(directory.Metadata.GetSecurityDescriptor()) == 0 || a.GetFormatVersion() < FormatVersion5 {
		return directory.Metadata
	}
	parent := merge.FindInheritedAccess(directory.ParentId, a.GetDirectory)
	metadata := merge.CopyForIndex(merge.InheritMissedRevocations(directory.Metadata, parent, directory.RemovalTime, true))
	metadata.CreationSequence = a.sequence
	return metadata
}

// findCreationSequence returns Metadata.creation_sequence for version at key after old.
func (a applier) findCreationSequence(key Key, version, old *record.Version) uint64 {
	if a.GetFormatVersion() < FormatVersion5 {
		return 0
	}
	if a.isCreation(version, old) {
		return a.sequence
	}
	for _, name := range slices.Backward(ListNames(key, slices.Concat(version.DocumentNames, version.PreviousNames))) {
		if stored := getStoredMetadata(a, name); merge.IsSameDocument(stored, version.Metadata) {
			return stored.CreationSequence
		}
	}
	if version.ConflictOf != "" { // Whoever has not received the original cannot restrict its lineage.
		return getStoredMetadata(a, NewKey(key.DirectoryID, version.ConflictOf)).GetCreationSequence()
	}
	return 0
}

// restrictNewDirectory returns the metadata that the make operation gives its directory.
func (a applier) restrictNewDirectory(operation *record.DirectoryOperation) *record.Metadata {
	inheritance := operation.Metadata.GetInheritance()
	if inheritance == nil || a.GetFormatVersion() < FormatVersion5 {
		return operation.Metadata
	}
	metadata := merge.CopyForIndex(merge.InheritUnseenRevocations(operation.Metadata, merge.FindInheritedAccess(operation.ParentId, a.GetDirectory), inheritance, a.site, true))
	metadata.CreationSequence = a.sequence
	return metadata
}

// restrictUnseenChildren gives the changes that directory has gained since it had previous to the files and directories
// beneath it that their authors had not received.
func (a applier) restrictUnseenChildren(directory *record.Directory, previous *record.Metadata) {
	changes := merge.ListAddedChanges(previous, directory.Metadata)
	if len(changes) == 0 || a.GetFormatVersion() < FormatVersion5 {
		return
	}
	seenSequence := a.sequence
	for _, change := range changes {
		seenSequence = min(seenSequence, change.SeenSequence)
	}
	for _, key := range a.ListChildren(directory.Id, seenSequence) {
		if id := a.GetSubdirectoryID(key); id != 0 {
			child := CopyDirectory(a.GetDirectory(id))
			stored := child.Metadata
			if restricted := merge.InheritLateChanges(stored, directory.Metadata, changes, child.Site, true); restricted != stored {
				child.Metadata = merge.CopyForIndex(restricted)
				a.PutDirectory(child)
				a.restrictUnseenChildren(child, stored)
			}
		} else if entry := a.GetEntry(key); IsLive(entry.GetVersion()) {
			stored := entry.Version.Metadata
			if restricted := merge.InheritLateChanges(stored, directory.Metadata, changes, entry.Version.Site, false); restricted != stored {
				a.PutEntry(key, replaceVersion(entry, WithMetadata(entry.Version, merge.CopyForIndex(restricted)), entry.Sequence))
			}
		}
	}
}
