package namespace

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// From format version 2 on, the functions of this file keep these invariants:
//   - At most one name holds a file ID, in its live version or in the one that its tombstone replaced.
//   - If a rename gave a name its file ID, GetFileLocation returns that name.

// getDocumentLocationID returns the ID under which GetFileLocation finds a renamed document, whatever its file ID.
func getDocumentLocationID(metadata *record.Metadata) uint64 { return ^merge.GetDocumentID(metadata) }

// GetSourceLocationID returns the ID under which GetFileLocation finds the source of a rename that awaits its tombstone.
func GetSourceLocationID(metadata *record.Metadata) uint64 {
	return DeriveFileID(merge.GetDocumentID(metadata), Key{})
}

// GetCopyLocationID returns the ID under which GetFileLocation finds the latest conflict copy of documentID.
func GetCopyLocationID(documentID uint64) uint64 { return DeriveFileID(^documentID, Key{}) }

// FindRenamedDocument returns the name that the document of metadata, which may be nil, was last renamed to, or the zero Key.
func FindRenamedDocument(state FileReader, metadata *record.Metadata) Key {
	if metadata == nil {
		return Key{}
	}
	if location := state.GetFileLocation(getDocumentLocationID(metadata)); merge.IsSameDocument(getStoredMetadata(state, location), metadata) {
		return location
	}
	return Key{}
}

// WithMetadata returns version with other metadata in its last live version.
func WithMetadata(version *record.Version, metadata *record.Metadata) *record.Version {
	version = CopyVersion(version)
	if version.IsTombstone {
		version.Replaced = WithMetadata(version.Replaced, metadata)
	} else {
		version.Metadata = metadata
	}
	return version
}

// resolveHead returns the form of head, the successor of old at key, that the state keeps.
func (a applier) resolveHead(key Key, head, old *record.Version) *record.Version {
	live := GetLastLive(head)
	if live.GetMetadata() == nil {
		a.releaseFile(key, old, nil)
		return head
	}
	result := Resolve(a, key, live)
	if result.HasAccessConflict {
		a.reportAccessConflict(key.DirectoryID, head.Name, head.Site, head.User, result.Metadata)
	}
	isMoved := result.Holder != Key{} && result.Holder != key
	if head.IsTombstone && result.Holder != key { // The ID belongs to the name that the file was renamed to, if any.
		result.Metadata = ReplaceFileID(a, key, live.SaveId, result.Metadata)
	} else if isMoved {
		a.recordRenameSource(result.Holder, head)
		a.takeFileID(result.Holder)
	}
	isRevived := false
	if IsLive(head) && a.GetFormatVersion() >= FormatVersion5 {
		result.Metadata, isRevived = a.restrictRevivedFile(key, live, result.Metadata)
	}
	metadata := merge.CopyForIndex(a.restrictNewFile(key, live, old, result.Metadata))
	if metadata.CreationSequence = a.findCreationSequence(key, live, old); isRevived {
		metadata.CreationSequence = a.sequence
	}
	a.releaseFile(key, old, metadata)
	if len(head.PreviousNames) > 0 {
		a.PutFileLocation(metadata.FileId, key)
	}
	// The document stays at its name during a save, although its old content moves.
	if isSaveStep := head.RenamedFrom != "" || IsTemporary(head.Name); IsLive(head) && !isSaveStep {
		if isMoved || a.movesDocument(key, head, old) {
			a.PutFileLocation(getDocumentLocationID(metadata), key)
		}
		if metadata.CopiedDocumentId != 0 && !merge.IsSameDocument(old.GetMetadata(), metadata) && a.GetFormatVersion() >= FormatVersion3 {
			a.PutFileLocation(GetCopyLocationID(metadata.CopiedDocumentId), key)
		}
	}
	return WithMetadata(head, metadata)
}

// movesDocument reports whether head, the successor of old, brings its document to key from another name, whatever
// file ID a save by temporary file has given it.
func (a applier) movesDocument(key Key, head, old *record.Version) bool {
	if a.GetFormatVersion() < FormatVersion3 || merge.IsSameDocument(old.GetMetadata(), head.Metadata) {
		return false
	}
	return slices.ContainsFunc(slices.Concat(head.DocumentNames, head.PreviousNames), func(name *record.FileName) bool {
		source := GetNameKey(name)
		if source == key || !merge.IsSameDocument(getStoredMetadata(a, source), head.Metadata) {
			return false
		}
		location := FindRenamedDocument(a, head.Metadata) // A racing rename keeps the row.
		return location == Key{} || location == source
	})
}

// recordRenameSource makes source the location of GetSourceLocationID if head is its duplicate, and no step of a save. The
// source of an earlier rename keeps that location.
func (a applier) recordRenameSource(source Key, head *record.Version) {
	if a.GetFormatVersion() < FormatVersion3 || head.RenamedFrom != "" || IsTemporary(head.Name) || IsTemporary(source.Name) {
		return
	}
	stored, id := a.GetEntry(source).Version, GetSourceLocationID(head.Metadata)
	if HaveSameContent(stored, head) && merge.IsSameDocument(stored.Metadata, head.Metadata) && a.GetFileLocation(id) == (Key{}) {
		a.PutFileLocation(id, source)
	}
}

// takeFileID gives the source of a rename another ID. Its tombstone comes later, or never if a save races it.
func (a applier) takeFileID(source Key) {
	entry := a.GetEntry(source)
	live := GetLastLive(entry.Version)
	metadata := ReplaceFileID(a, source, live.SaveId, live.Metadata)
	a.PutEntry(source, replaceVersion(entry, WithMetadata(entry.Version, metadata), entry.Sequence))
}

// releaseFile runs when old leaves key, which then has metadata or nothing. It removes the locations that no longer hold.
func (a applier) releaseFile(key Key, old *record.Version, metadata *record.Metadata) {
	oldMetadata := GetLastLive(old).GetMetadata()
	if oldMetadata == nil {
		return
	}
	a.keepRevocations(key, oldMetadata, metadata)
	if hasReplacedFileID := oldMetadata.DocumentId != 0; hasReplacedFileID && a.GetFormatVersion() >= FormatVersion3 {
		if id := GetSourceLocationID(oldMetadata); a.GetFileLocation(id) == key {
			a.PutFileLocation(id, Key{})
		}
	}
	if copiedID := oldMetadata.CopiedDocumentId; copiedID != 0 && copiedID != metadata.GetCopiedDocumentId() {
		if id := GetCopyLocationID(copiedID); a.GetFileLocation(id) == key {
			a.PutFileLocation(id, Key{})
		}
	}
	for _, getID := range []func(*record.Metadata) uint64{(*record.Metadata).GetFileId, getDocumentLocationID} {
		if id := getID(oldMetadata); id != getID(metadata) && a.GetFileLocation(id) == key {
			a.PutFileLocation(id, Key{})
		}
	}
}

// listMetadataTargets returns the names that now have the file that change, of the name key, was made to.
func (a applier) listMetadataTargets(key Key, change *record.MetadataChange) (targets []Key) {
	head, metadata := a.GetEntry(key).GetVersion(), change.Metadata
	if a.GetFormatVersion() < FormatVersion2 {
		if !IsLive(head) {
			return nil
		}
		return []Key{key}
	}
	if AppliesToName(change, head) {
		targets = append(targets, key)
		if hasOriginalID := metadata.DocumentId == 0 && GetLastLive(head).Metadata.FileId == metadata.FileId; hasOriginalID {
			return targets
		}
	}
	location := a.GetFileLocation(metadata.FileId)
	for _, name := range ListNames(location, change.PreviousNames) {
		stored := getStoredMetadata(a, name)
		// A change of a temporary file is none of the document that it has joined since.
		hasJoinedDocument := stored.GetDocumentId() != 0 && !merge.IsSameDocument(stored, metadata)
		if stored != nil && stored.FileId == metadata.FileId && !hasJoinedDocument {
			targets = append(targets, name)
		}
	}
	if renamed := a.GetFileLocation(getDocumentLocationID(metadata)); renamed != key && merge.IsSameDocument(getStoredMetadata(a, renamed), metadata) {
		// The source of a rename is the same file until its tombstone arrives. A racing save makes it another one.
		isSource := HaveSameContent(head, a.GetEntry(renamed).Version) && location != key
		hasLeftKey := !IsLive(head) || !merge.IsSameDocument(head.Metadata, metadata)
		if isSource || hasLeftKey && (a.isRacing(key, change) || a.isRacing(renamed, change)) {
			targets = append(targets, renamed)
		}
	}
	slices.SortFunc(targets, CompareKeys)
	return slices.Compact(targets)
}

// isRacing reports whether another gateway has stored a version at key since change was accepted.
func (a applier) isRacing(key Key, change *record.MetadataChange) bool {
	entry := a.GetEntry(key)
	return entry.GetSequence() > change.SeenSequence && (entry.Version.Site != a.site || change.IsDiverged && a.GetFormatVersion() >= FormatVersion3)
}

func (a applier) reportAccessConflict(directoryID uint64, name, site, user string, metadata *record.Metadata) {
	id := merge.GetDocumentID(metadata) // A file has one such report at a time.
	a.PutReport(id, &record.Report{
		Id: id, Kind: record.Report_KIND_ACCESS_CONFLICT, Site: site, User: user, Time: metadata.SecurityStamp, DirectoryId: directoryID, Name: name,
		Detail: "two sites changed the access rights at once, so only what both grant is granted",
	})
}
