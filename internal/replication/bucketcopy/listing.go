package bucketcopy

import (
	"bytes"
	"fmt"
	"sort"

	"sitefs/internal/storage/record"
)

// Listing holds the entries of a manifest in memory. It tells whether a version was current when that was written.
type Listing []byte

// ParseListing returns nil if manifest is empty.
func ParseListing(manifest []byte) (Listing, error) {
	if len(manifest) == 0 {
		return nil, nil
	}
	entries, hasHeader := bytes.CutPrefix(manifest, []byte(manifestHeader))
	if !hasHeader || len(entries)%entryBytes != 0 {
		return nil, fmt.Errorf("%w: expected the output of `sitefs copy-manifest`", record.ErrCorrupt)
	}
	return entries, nil
}

// Omits reports whether l is not nil and lacks the version versionID of key.
func (l Listing) Omits(key, versionID string) bool {
	entry := encodeEntry(hashText(key), hashText(versionID))
	_, isFound := sort.Find(len(l)/entryBytes, func(index int) int { return bytes.Compare(entry[:], l[index*entryBytes:][:entryBytes]) })
	return l != nil && !isFound
}

func encodeEntry(keyHash, versionHash truncatedHash) [entryBytes]byte {
	return [entryBytes]byte(append(keyHash[:], versionHash[:]...))
}
