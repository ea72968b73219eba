package files

import (
	"crypto/sha256"
	"slices"
)

// An open that may only append gets an error for a write below the end of the file, which fails its save. A client replays
// the writes whose answers it has missed, so the open remembers its last ones. Comparing with the file would let it probe
// bytes that it may not read.

// maxRememberedAppendCount bounds open.recentAppends.
const maxRememberedAppendCount = 32

// appendDigest identifies a write.
type appendDigest struct {
	offset uint64
	hash   [sha256.Size]byte
}

// hasAppended reports whether o has recently written data at offset. The caller holds node.metadataMu.
func (o *open) hasAppended(data []byte, offset uint64) bool {
	return slices.Contains(o.recentAppends, appendDigest{offset, sha256.Sum256(data)})
}

// rememberAppend follows a successful write of an open that may only append. The caller holds node.metadataMu.
func (o *open) rememberAppend(data []byte, offset uint64) {
	if len(o.recentAppends) == maxRememberedAppendCount {
		o.recentAppends = slices.Delete(o.recentAppends, 0, 1)
	}
	o.recentAppends = append(o.recentAppends, appendDigest{offset, sha256.Sum256(data)})
}
