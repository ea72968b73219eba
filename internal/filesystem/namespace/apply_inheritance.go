package namespace

import (
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// From format version 5 on, a new file or directory gets the revocations that its directory has and its site had not seen.

// restrictNewFile returns metadata, that of version at key after old, without such revocations.
func (a applier) restrictNewFile(key Key, version, old *record.Version, metadata *record.Metadata) *record.Metadata {
	inheritedStamp := version.Metadata.GetInheritedStamp()
	if inheritedStamp == 0 || a.GetFormatVersion() < FormatVersion5 || merge.IsSameDocument(old.GetMetadata(), metadata) {
		return metadata
	}
	// The file has inherited where it was created. A temporary directory may never be stored.
	parent := a.GetDirectory(ListNames(key, version.PreviousNames)[0].DirectoryID)
	if parent == nil {
		parent = a.GetDirectory(key.DirectoryID)
	}
	return merge.InheritRacingRevocations(metadata, parent.GetMetadata(), inheritedStamp, version.Site, false)
}

// restrictNewDirectory returns the metadata that the make operation gives its directory.
func (a applier) restrictNewDirectory(operation *record.DirectoryOperation) *record.Metadata {
	inheritedStamp := operation.Metadata.GetInheritedStamp()
	if inheritedStamp == 0 || a.GetFormatVersion() < FormatVersion5 {
		return operation.Metadata
	}
	return merge.CopyForIndex(merge.InheritRacingRevocations(operation.Metadata, a.GetDirectory(operation.ParentId).GetMetadata(), inheritedStamp, a.site, true))
}
