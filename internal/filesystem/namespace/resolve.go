package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// FileReader is the part of the shared state that Resolve reads.
type FileReader interface {
	GetFormatVersion() uint32
	GetEntry(key Key) *record.Entry
	// GetFileLocation returns the name that a rename has moved a file ID to, or the zero Key.
	GetFileLocation(id uint64) Key
	// GetRevocations returns the last access rights of a file that has left the state, or nil.
	GetRevocations(id uint64) *record.Metadata
	// GetLineageRevocations returns a lineage without its members, of which a contested file can have thousands, or nil.
	GetLineageRevocations(id uint64) *record.Lineage
}

// Resolution is the merge of a change's metadata and identity with the shared state.
type Resolution struct {
	Metadata *record.Metadata
	// Holder is the name that stores the file ID of Metadata, or the zero Key if the ID is new.
	Holder Key
	// HasAccessConflict is set if the descriptor grants less than racing changes intended.
	HasAccessConflict bool
}

// Resolve merges version, a live change of key, with what other sites have done to its file under any
// name. The apply function stores the result, and the local view shows it until then.
func Resolve(state FileReader, key Key, version *record.Version) Resolution {
	result := Resolution{Metadata: version.Metadata}
	id := version.Metadata.GetFileId()
	// Races can leave one document under several names. The source is the one that version derives from.
	var source, location Key
	names := ListNames(key, version.PreviousNames)
	for _, name := range names {
		stored := getStoredMetadata(state, name)
		if stored != nil && stored.FileId == id {
			result.Holder = name
		}
		if merge.IsSameDocument(version.Metadata, stored) && (source == Key{} || result.Holder == name) {
			source = name
		}
	}
	claim := merge.Claim{IsHeld: result.Holder != Key{}, WasStored: version.HasStoredFileId}
	if !claim.IsHeld {
		location = state.GetFileLocation(id)
		claim.IsTaken = location != Key{}
	}
	for _, name := range [...]Key{source, location} {
		stored := getStoredMetadata(state, name)
		if !merge.IsSameDocument(version.Metadata, stored) {
			continue
		}
		if merge.HasSeparateChange(version.Metadata, stored) {
			result.Metadata = getRevocationRule(state).Apply(result.Metadata, stored)
		} else {
			merged, isExact := mergeMetadata(result.Metadata, stored, false, state.GetFormatVersion())
			result.Metadata = merged
			result.HasAccessConflict = result.HasAccessConflict || !isExact
		}
	}
	if isHeldByDocument := claim.IsHeld && source == result.Holder; !isHeldByDocument { // A temporary file can hold the ID.
		result.Metadata = applyRevocations(state, names, getRevocationRule(state).Apply(result.Metadata, getStoredMetadata(state, location)))
	}
	if state.GetFormatVersion() >= FormatVersion3 {
		for _, name := range version.DocumentNames {
			result.Metadata = applyRevocations(state, []Key{GetNameKey(name)}, result.Metadata)
		}
		result.Metadata = restrictRevivedDocument(state, names, result.Metadata)
		result.Metadata = restrictConflictCopy(state, key, version, result.Metadata)
	}
	// The deleted file that a restore replaces may have got a revocation since.
	if replaced := getStoredMetadata(state, key); slices.Contains(version.Metadata.GetRestoredDocumentIds(), merge.GetDocumentID(replaced)) && state.GetFormatVersion() >= FormatVersion5 {
		result.Metadata = getLineageRule(state).Apply(result.Metadata, replaced)
	}
	// A save in place has just been merged with the member that it continues.
	isSaveInPlace := result.Holder == key && source == key && IsLive(state.GetEntry(key).GetVersion())
	if state.GetFormatVersion() >= FormatVersion4 && !isSaveInPlace {
		result.Metadata = restrictByLineages(state, names, version, result.Metadata)
	}
	if !merge.KeepsFileID(claim) {
		result.Metadata = ReplaceFileID(state, key, version.SaveId, result.Metadata)
	}
	return result
}

// mergeMetadata is merge.Metadata with the rules of formatVersion.
func mergeMetadata(local, remote *record.Metadata, mayBeRepeated bool, formatVersion uint32) (merged *record.Metadata, isExact bool) {
	merged, isExact = merge.Metadata(local, remote, mayBeRepeated)
	if formatVersion >= FormatVersion3 {
		if attributes, isMerged := merge.ExtendedAttributes(local, remote, mayBeRepeated, FoldName); isMerged {
			merged.ExtendedAttributes = attributes
		}
	}
	return merged, isExact || formatVersion >= FormatVersion4 && merge.DropsOnlyOwnerOfSave(local, remote)
}

// ListNames returns the keys of previousNames, and then key.
func ListNames(key Key, previousNames []*record.FileName) []Key {
	names := make([]Key, 0, len(previousNames)+1)
	for _, previous := range previousNames {
		names = append(names, GetNameKey(previous))
	}
	return append(names, key)
}

// getStoredMetadata returns the metadata of the last live version of key, which may be the zero Key, or nil.
func getStoredMetadata(state FileReader, key Key) *record.Metadata {
	if key == (Key{}) {
		return nil
	}
	return GetLastLive(state.GetEntry(key).GetVersion()).GetMetadata()
}

// ReplaceFileID returns the metadata of the version saveID at key once its file ID has gone to another name.
// The new ID is the same at every site and in the local view, and no other version derives it.
func ReplaceFileID(state FileReader, key Key, saveID uint64, metadata *record.Metadata) *record.Metadata {
	replaced := merge.CopyMetadata(metadata)
	replaced.DocumentId = merge.GetDocumentID(metadata)
	replaced.Ancestors = metadata.GetAncestors()
	for {
		replaced.FileId = DeriveFileID(replaced.FileId^saveID, key)
		if location := state.GetFileLocation(replaced.FileId); location == (Key{}) || location == key {
			return replaced
		}
	}
}

// DeriveFileID returns a pseudo-random ID in the range of platform.NewID.
func DeriveFileID(id uint64, key Key) uint64 {
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id), key.DirectoryID)
	hash := sha256.Sum256(append(input, key.Name...))
	return binary.BigEndian.Uint64(hash[:])>>1 | 1<<32
}

// AppliesToName reports whether change is one of stored, the head of its name.
func AppliesToName(change *record.MetadataChange, stored *record.Version) bool {
	metadata := GetLastLive(stored).GetMetadata()
	return merge.IsSameDocument(metadata, change.Metadata) && (!change.HasLeftName || metadata.FileId == change.Metadata.FileId)
}

// ChangeMetadata returns stored with the attributes and the descriptor of change merged in. A deleted file gets
// them too, because a racing save can bring it back. isExact is that of merge.Metadata.
func ChangeMetadata(stored *record.Version, change *record.MetadataChange, formatVersion uint32) (changed *record.Version, isExact bool) {
	changed = CopyVersion(stored)
	if stored.IsTombstone {
		changed.Replaced, _ = ChangeMetadata(stored.Replaced, change, formatVersion)
		return changed, true
	}
	changed.Metadata, isExact = mergeIntoStored(stored.Metadata, change.Metadata, change.MayBeRepeated, formatVersion)
	hasSameVersion, changedFields := change.SaveId == stored.SaveId, ^uint32(0)
	if formatVersion >= FormatVersion3 {
		hasSameVersion = hasSameVersion || change.DataId == GetDataID(stored) && !change.MayBeRepeated
		changedFields = ^change.UnchangedFields
	}
	if hasSameVersion && FoldName(change.Name) == FoldName(stored.Name) {
		copyFields(changed, &record.Version{Name: change.Name, Metadata: change.Metadata}, changedFields)
		changed.Metadata.ChangeTime = change.Metadata.GetChangeTime()
	}
	return changed, isExact
}

// mergeIntoStored is merge.Metadata for a change that leaves the identity and the times of stored alone.
func mergeIntoStored(stored, change *record.Metadata, mayBeRepeated bool, formatVersion uint32) (merged *record.Metadata, isExact bool) {
	merged, isExact = mergeMetadata(change, stored, mayBeRepeated, formatVersion)
	return merge.CopyForIndex(merge.ByStamp(stored, merged)), isExact
}

// ChangeDirectoryMetadata returns directory after a set-metadata operation. isExact is that of merge.Metadata.
func ChangeDirectoryMetadata(directory *record.Directory, operation *record.DirectoryOperation, formatVersion uint32) (changed *record.Directory, isExact bool) {
	changed = CopyDirectory(directory)
	changed.Metadata, isExact = mergeIntoStored(directory.Metadata, operation.Metadata, operation.MayBeRepeated, formatVersion)
	isLater := operation.Metadata.GetAttributesStamp() > directory.Metadata.GetAttributesStamp()
	if isLater {
		merge.CopyTimes(changed.Metadata, operation.Metadata)
	}
	switch isFormat1 := len(operation.Metadata.GetAncestors()) == 0; {
	case isFormat1 && isLater:
		changed.Streams = operation.Streams
	case !isFormat1 && (isLater || !operation.MayBeRepeated):
		changedNames := listWinningStreamNames(directory, operation)
		isChanged := func(stream *record.InlineStream) bool {
			return slices.Contains(changedNames, FoldName(stream.GetName()))
		}
		written := slices.DeleteFunc(slices.Clone(operation.Streams), func(stream *record.InlineStream) bool { return !isChanged(stream) })
		changed.Streams = append(slices.DeleteFunc(slices.Clone(directory.Streams), isChanged), written...)
	}
	return changed, isExact
}

// listWinningStreamNames returns the changed streams of operation, except those that directory has from a later write.
func listWinningStreamNames(directory *record.Directory, operation *record.DirectoryOperation) []string {
	storedStamps, isOutdated := map[string]int64{}, map[string]bool{}
	for _, stream := range directory.Streams {
		storedStamps[FoldName(stream.GetName())] = stream.GetWriteStamp()
	}
	for _, stream := range operation.Streams {
		name := FoldName(stream.GetName())
		isOutdated[name] = stream.GetWriteStamp() < storedStamps[name]
	}
	return slices.DeleteFunc(slices.Clone(operation.ChangedStreams), func(name string) bool { return isOutdated[name] })
}
