package namespace

import (
	"slices"

	"sitefs/internal/merge"
	"sitefs/internal/record"
)

// From format version 2 on, the functions of this file keep these invariants:
//   - At most one name holds a file ID, in its live version or in the one that its tombstone replaced.
//   - If a rename gave a name its file ID, GetFileLocation returns that name.

// getDocumentLocationID returns the ID under which GetFileLocation finds a renamed document, whatever its file ID.
func getDocumentLocationID(metadata *record.Metadata) uint64 { return ^merge.GetDocumentID(metadata) }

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
		a.forgetLocations(key, old, nil)
		return head
	}
	result := Resolve(a, key, live)
	if result.HasAccessConflict {
		a.reportAccessConflict(key.DirectoryID, head.Name, head.Site, head.User, result.Metadata)
	}
	// A change of metadata that shares a put with a save or a delete also follows a racing rename.
	if result.Holder == (Key{}) && len(live.Metadata.Ancestors) > 0 && !head.IsRenamed {
		if renamed := a.GetFileLocation(live.Metadata.FileId); renamed != (Key{}) && renamed != key {
			a.changeMetadata(renamed, &record.MetadataChange{Metadata: live.Metadata, MayBeRepeated: true})
		}
	}
	isMoved := result.Holder != Key{} && result.Holder != key
	if head.IsTombstone && result.Holder != key { // The ID belongs to the name that the file was renamed to, if any.
		result.Metadata = ReplaceFileID(a, key, result.Metadata)
	} else if isMoved {
		a.takeFileID(result.Holder)
	}
	metadata := merge.CopyForIndex(result.Metadata)
	a.forgetLocations(key, old, metadata)
	if len(head.PreviousNames) > 0 {
		a.PutFileLocation(metadata.FileId, key)
	}
	// The document stays at its name during a save, although its old content moves.
	if isSaveStep := head.RenamedFrom != "" || IsTemporary(head.Name); isMoved && IsLive(head) && !isSaveStep {
		a.PutFileLocation(getDocumentLocationID(metadata), key)
	}
	return WithMetadata(head, metadata)
}

// takeFileID gives the source of a rename another ID. Its tombstone comes later, or never if a save races it.
func (a applier) takeFileID(source Key) {
	entry := a.GetEntry(source)
	metadata := ReplaceFileID(a, source, GetLastLive(entry.Version).Metadata)
	a.PutEntry(source, replaceVersion(entry, WithMetadata(entry.Version, metadata), entry.Sequence))
}

// forgetLocations removes the locations that point to key for old, unless they still hold for metadata.
func (a applier) forgetLocations(key Key, old *record.Version, metadata *record.Metadata) {
	oldMetadata := GetLastLive(old).GetMetadata()
	if oldMetadata == nil {
		return
	}
	for _, getID := range []func(*record.Metadata) uint64{(*record.Metadata).GetFileId, getDocumentLocationID} {
		if id := getID(oldMetadata); id != getID(metadata) && a.GetFileLocation(id) == key {
			a.PutFileLocation(id, Key{})
		}
	}
}

// listMetadataTargets returns the names that now have the file that a metadata change of key was made to.
func (a applier) listMetadataTargets(key Key, metadata *record.Metadata) []Key {
	isLive := IsLive(a.GetEntry(key).GetVersion())
	if a.GetFormatVersion() < FormatVersion2 {
		if !isLive {
			return nil
		}
		return []Key{key}
	}
	stored := getStoredMetadata(a, key)
	if stored != nil && stored.FileId == merge.GetDocumentID(metadata) {
		return []Key{key}
	}
	candidates := []Key{key, a.GetFileLocation(metadata.FileId)}
	if renamed := a.GetFileLocation(getDocumentLocationID(metadata)); renamed != (Key{}) {
		// The source of a rename is the same file until its tombstone arrives. A racing save makes it another one.
		isSource := HaveSameContent(a.GetEntry(key).GetVersion(), a.GetEntry(renamed).GetVersion()) && candidates[1] != key
		if isSource || !isLive || !merge.IsSameDocument(stored, metadata) {
			candidates = append(candidates, renamed)
		}
	}
	slices.SortFunc(candidates, CompareKeys)
	return slices.DeleteFunc(slices.Compact(candidates), func(candidate Key) bool {
		return candidate == Key{} || !merge.IsSameDocument(getStoredMetadata(a, candidate), metadata)
	})
}

func (a applier) reportAccessConflict(directoryID uint64, name, site, user string, metadata *record.Metadata) {
	id := merge.GetDocumentID(metadata) // A file has one such report at a time.
	a.PutReport(id, &record.Report{
		Id: id, Kind: record.Report_KIND_ACCESS_CONFLICT, Site: site, User: user, Time: metadata.SecurityStamp, DirectoryId: directoryID, Name: name,
		Detail: "two sites changed the access rights at once, so only what both grant is granted",
	})
}
