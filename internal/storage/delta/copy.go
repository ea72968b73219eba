package delta

import (
	"crypto/sha256"
	"slices"

	"sitefs/internal/storage/record"
)

// IsBase reports whether content, which may be nil, is small and stored.
func IsBase(content *record.Content) bool {
	return content.GetSize() > 0 && content.Size <= MaxContentBytes && content.Location != nil
}

// HasInlineContent reports whether the payload of header is one small content.
func HasInlineContent(header *record.EntryHeader) bool {
	if len(header.Manifests) != 1 || header.Manifests[0].Size > MaxContentBytes || len(header.Manifests[0].Chunks) == 0 {
		return false
	}
	return !slices.ContainsFunc(header.Manifests[0].Chunks, func(chunk *record.Chunk) bool { return len(chunk.PackId) > 0 })
}

// EncodeCopy returns the delta of object, whose content equals its base, or nil if its payload has anything else. Such a
// delta has no Zstandard frame.
func EncodeCopy(object []byte) []byte {
	header, payload, err := record.DecodeEntryObject(object)
	if err != nil || !HasInlineContent(header) || !isOnlyContent(header, payload) {
		return nil
	}
	sum := sha256.Sum256(object)
	return append(sum[:], object[:len(object)-len(payload)]...)
}
