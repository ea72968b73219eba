package bucketcopy

import (
	"hash/crc32"
	"strings"
)

// The low bits of an ETag hash.
const (
	flagKnown = 1 << iota
	flagSinglePart
	flagCount = iota
)

// HashETag returns the value of record.Location.EtagHash: 0 if etag is empty.
func HashETag(etag string) uint32 {
	if etag = strings.Trim(etag, `"`); etag == "" {
		return 0
	}
	hash := crc32.ChecksumIEEE([]byte(etag))<<flagCount | flagKnown
	if !strings.Contains(etag, "-") {
		hash |= flagSinglePart
	}
	return hash
}

// IsSameETag reports whether two ETag hashes show that their objects have the same bytes.
func IsSameETag(importedHash, copiedHash uint32) bool {
	return importedHash != 0 && importedHash == copiedHash
}

// HasOtherBytes reports whether the ETag hashes show that an object of this bucket is no copy of an imported
// one. The ETag of a multipart upload depends on its part size too, so a difference shows nothing.
func (o Origin) HasOtherBytes(importedHash, copiedHash uint32) bool {
	areBothSinglePart := importedHash&copiedHash&flagSinglePart != 0
	return o.PreservesETags && areBothSinglePart && importedHash != copiedHash
}
