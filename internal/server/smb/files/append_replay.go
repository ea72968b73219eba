package files

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"sitefs/internal/server/smb/wire"
)

// An open that may only append gets an error for a write below the end of the file, which fails its save. A client replays
// the writes whose answers it has missed, so the open remembers its last ones. Comparing with the file would let it probe
// bytes that it may not read.

// maxRememberedAppendCount bounds open.recentAppends.
const maxRememberedAppendCount = 32

// appendDigestBytes is the size of the result of computeAppendDigest.
const appendDigestBytes = 16

func computeAppendDigest(data []byte, offset uint64) []byte {
	hash := sha256.New()
	hash.Write(wire.AppendUint64(nil, offset))
	hash.Write(data)
	return hash.Sum(nil)[:appendDigestBytes]
}

// hasAppended reports whether o has recently written data at offset. The caller holds node.metadataMu.
func (o *open) hasAppended(data []byte, offset uint64) bool {
	expected := computeAppendDigest(data, offset)
	for digest := range slices.Chunk(o.recentAppends, appendDigestBytes) {
		if bytes.Equal(digest, expected) {
			return true
		}
	}
	return false
}

// rememberAppend follows a successful write of an open that may only append. The caller holds node.metadataMu.
func (s *Server) rememberAppend(o *open, data []byte, offset uint64) {
	digest := computeAppendDigest(data, offset)
	o.node.mu.Lock()
	droppedBytes := max(0, len(o.recentAppends)-(maxRememberedAppendCount-1)*appendDigestBytes)
	o.recentAppends = append(slices.Delete(o.recentAppends, 0, droppedBytes), digest...)
	o.node.mu.Unlock()
	_ = s.storeRecord(o) // With an outdated record, only a replay fails.
}
