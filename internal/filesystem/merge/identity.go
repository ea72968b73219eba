package merge

import (
	"cmp"
	"slices"

	"sitefs/internal/storage/record"
)

// GetDocumentID identifies a file through its renames, its saves by temporary file and its changes of file ID.
func GetDocumentID(metadata *record.Metadata) uint64 {
	return cmp.Or(metadata.GetDocumentId(), metadata.GetFileId())
}

// IsSameDocument reports whether a and b describe one file. Only then may they be merged.
func IsSameDocument(a, b *record.Metadata) bool {
	return a != nil && b != nil && GetDocumentID(a) == GetDocumentID(b)
}

// IsRecreated reports whether version, which may be nil, was created in place of the file with creationTime. A save that
// removes its file and creates it again inherits that time, also where it makes a new document. A file that is renamed
// to the name inherits it too, but is another file.
func IsRecreated(version *record.Version, creationTime int64) bool {
	return creationTime != 0 && version.GetMetadata().GetCreationTime() == creationTime && version.GetMovedFrom() == nil
}

// ListRevokingDocumentIDs returns the documents whose revocations can reach the file of metadata, which may be nil.
func ListRevokingDocumentIDs(metadata *record.Metadata) []uint64 {
	ids := ListLineageIDs(metadata)
	for _, id := range metadata.GetRestoredDocumentIds() {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// appendRestoredDocumentID returns the restored documents of source, which may be nil, followed by id. The first is never dropped.
func appendRestoredDocumentID(source *record.Metadata, id uint64) []uint64 {
	const maxCount = 8
	ids := append(slices.Clone(source.GetRestoredDocumentIds()), id)
	if len(ids) > maxCount {
		return slices.Delete(ids, 1, 2)
	}
	return ids
}

// NewRestoredOrigin returns the metadata from which restored, a new file with the content of the document of source, derives.
// It lists the access changes of source, which therefore count as seen.
func NewRestoredOrigin(restored, source *record.Metadata) *record.Metadata {
	origin := CopyMetadata(restored)
	origin.DocumentId, origin.RestoredDocumentIds = 0, appendRestoredDocumentID(source, GetDocumentID(source))
	copySecurity(origin, source)
	return origin
}

// JoinLineage returns metadata, that of a new file, as a member of the lineage of documentID. Its descriptor must account for the
// access changes of seen, which may be nil.
func JoinLineage(metadata *record.Metadata, documentID uint64, seen *record.Metadata) *record.Metadata {
	joined := CopyMetadata(metadata)
	copySecurity(joined, AccessRights(metadata, seen))
	joined.SecurityDescriptor, joined.RestoredDocumentIds = metadata.SecurityDescriptor, appendRestoredDocumentID(seen, documentID)
	return joined
}

// ListLineageIDs returns the document of metadata, which may be nil, and, if it began as a conflict copy, the one that was copied.
func ListLineageIDs(metadata *record.Metadata) []uint64 {
	return slices.DeleteFunc([]uint64{GetDocumentID(metadata), metadata.GetCopiedDocumentId()}, func(id uint64) bool { return id == 0 })
}

// Claim describes the file ID of a local change.
type Claim struct {
	// IsHeld is set if the ID is stored at the name of the change, or at one that the file has left.
	IsHeld bool
	// IsTaken is set if a rename has moved the ID to some other name.
	IsTaken bool
	// WasStored is set if the base had stored the ID. Otherwise the change creates it.
	WasStored bool
}

// KeepsFileID reports whether the change keeps its file ID. Otherwise it gets a new one, as does a name
// that it takes the ID from. So each ID is created once and then only moves, and no two files share it.
func KeepsFileID(claim Claim) bool {
	if claim.IsHeld {
		return true
	}
	// Another change may have the same right to an ID that is stored nowhere any more.
	return !claim.WasStored && !claim.IsTaken
}
