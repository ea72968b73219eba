package namespace

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// A site that was cut off can bring a file back after another file has taken its name, or after its tombstone
// was collected. So the revocations of a file outlive it, under its file ID and under its document and name.
// From format version 4 on its lineage keeps them instead. Those of earlier versions are in no lineage, so Resolve
// still reads these rows and the renamed document.

func getRevocationRule(state FileReader) merge.RevocationRule {
	return merge.RevocationRule{IncludesOwner: state.GetFormatVersion() >= FormatVersion3, KeepsInheritance: state.GetFormatVersion() >= FormatVersion5}
}

func getDocumentNameID(metadata *record.Metadata, key Key) uint64 {
	return ^DeriveFileID(merge.GetDocumentID(metadata), key)
}

// keepRevocations stores the revocations of metadata, a state of the file at key, unless successor has them.
// Either may be nil.
func (a applier) keepRevocations(key Key, metadata, successor *record.Metadata) {
	if !merge.IsSameDocument(metadata, successor) {
		successor = nil
	}
	// A stale change at other names finds a revocation only by its file ID.
	losesFileID := successor.GetFileId() != metadata.GetFileId() && merge.HasOwnRevocation(metadata)
	if !losesFileID && !getRevocationRule(a).IsLacking(successor, metadata) {
		return
	}
	if a.GetFormatVersion() >= FormatVersion4 && !a.isSaveStep(key, metadata) {
		a.shareRevocations(key, metadata, unknownSite, true)
		return
	}
	ids := []uint64{metadata.FileId, getDocumentNameID(metadata, key)}
	if id := getDocumentLocationID(metadata); a.GetFormatVersion() >= FormatVersion3 && a.GetFileLocation(id) == key {
		ids = append(ids, id)
	}
	for _, id := range ids {
		merged, _ := merge.Metadata(metadata, a.GetRevocations(id), true)
		a.PutRevocations(id, merge.CopyForIndex(merged))
	}
}

// applyRevocations returns metadata, whose document has its file ID at none of names, without what has been revoked at
// any of them.
func applyRevocations(state FileReader, names []Key, metadata *record.Metadata) *record.Metadata {
	metadata = getRevocationRule(state).Apply(metadata, state.GetRevocations(metadata.GetFileId()))
	for _, name := range names {
		version := GetLastLive(state.GetEntry(name).GetVersion())
		if isBackup := version.GetRenamedFrom() != ""; isBackup { // Each save replaces it with a separate file.
			continue
		}
		stored := version.GetMetadata()
		if !merge.IsSameDocument(metadata, stored) {
			stored = state.GetRevocations(getDocumentNameID(metadata, name))
		}
		metadata = getRevocationRule(state).Apply(metadata, stored)
	}
	return metadata
}

// restrictRevivedDocument returns metadata without what has been revoked since its document was renamed, unless the
// document is still stored at one of names, and so has become a separate file there.
func restrictRevivedDocument(state FileReader, names []Key, metadata *record.Metadata) *record.Metadata {
	for _, name := range names {
		stored := state.GetEntry(name).GetVersion()
		if !IsLive(stored) || stored.RenamedFrom != "" || !merge.IsSameDocument(stored.Metadata, metadata) {
			continue
		}
		if !isRenameSource(state, name, stored) {
			return metadata
		}
	}
	rule := getRevocationRule(state)
	metadata = rule.Apply(metadata, state.GetRevocations(getDocumentLocationID(metadata)))
	return rule.Apply(metadata, getStoredMetadata(state, FindRenamedDocument(state, metadata)))
}

// restrictRenamedDocument gives the revocations of metadata, a state of the file at source that may be nil, to the
// name that its document was renamed to.
func (a applier) restrictRenamedDocument(source Key, metadata *record.Metadata) {
	if a.GetFormatVersion() < FormatVersion3 {
		return
	}
	if key := FindRenamedDocument(a, metadata); key != (Key{}) && key != source {
		a.restrictEntry(key, metadata)
	}
}

// restrictPreviousNames gives the revocations of metadata, a change at key, to its document at previousNames, where a
// save that races the rename can keep it. The revocations of a backup stay with the backup.
func (a applier) restrictPreviousNames(key Key, previousNames []*record.FileName, metadata *record.Metadata) {
	if a.GetFormatVersion() < FormatVersion3 || len(metadata.GetAccessChanges()) == 0 || IsTemporary(key.Name) {
		return
	}
	for _, name := range previousNames {
		source := GetNameKey(name)
		isBackup := source.DirectoryID == key.DirectoryID && IsBackupName(key.Name, source.Name)
		if source != key && !isBackup && merge.IsSameDocument(getStoredMetadata(a, source), metadata) {
			a.restrictEntry(source, metadata)
		}
	}
}

// restrictEntry gives the revocations of metadata to the last live version of key, which must exist.
func (a applier) restrictEntry(key Key, metadata *record.Metadata) {
	entry, stored := a.GetEntry(key), getStoredMetadata(a, key)
	if restricted := getRevocationRule(a).Apply(stored, metadata); restricted != stored {
		a.PutEntry(key, replaceVersion(entry, WithMetadata(entry.Version, merge.CopyForIndex(restricted)), entry.Sequence))
	}
}

// isRenameSource reports whether stored, the head of name, has been renamed and only awaits its tombstone.
func isRenameSource(state FileReader, name Key, stored *record.Version) bool {
	if stored.Metadata.DocumentId == 0 { // A rename would have taken its file ID.
		return false
	}
	location := FindRenamedDocument(state, stored.Metadata)
	return location != (Key{}) && location != name && HaveSameContent(stored, state.GetEntry(location).Version)
}

// restrictConflictCopy returns metadata, that of version at key, without what has been revoked at the original name
// or at the copy that it supersedes, if version is a new conflict copy.
func restrictConflictCopy(state FileReader, key Key, version *record.Version, metadata *record.Metadata) *record.Metadata {
	if version.ConflictOf == "" || metadata == nil {
		return metadata
	}
	superseded := state.GetEntry(key).GetVersion()
	keepsData := state.GetFormatVersion() >= FormatVersion3 && IsLive(superseded) && GetDataID(superseded) == GetDataID(version)
	if GetLastLive(superseded).GetSaveId() == version.SaveId || keepsData {
		return metadata
	}
	restricted := proto.CloneOf(metadata)
	original := getStoredMetadata(state, NewKey(key.DirectoryID, version.ConflictOf))
	for _, limit := range [...]*record.Metadata{original, getStoredMetadata(state, FindRenamedDocument(state, original))} {
		if getRevocationRule(state).IsLacking(metadata, limit) {
			restricted.SecurityDescriptor = getRevocationRule(state).Restrict(restricted.SecurityDescriptor, limit.SecurityDescriptor)
		}
	}
	if IsLive(superseded) && superseded.ConflictOf != "" && GetAuthor(superseded).GetUser() == GetAuthor(version).GetUser() {
		restricted.SecurityDescriptor = getRevocationRule(state).Restrict(restricted.SecurityDescriptor, superseded.Metadata.GetSecurityDescriptor())
	}
	return restricted
}
