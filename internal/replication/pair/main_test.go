package pair

import (
	"crypto/sha256"
	"log"
	"testing"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

// TestMain first uses the zstd codecs, whose channels would otherwise belong to the first synctest bubble that stores zeros.
func TestMain(m *testing.M) {
	data := make([]byte, 4096)
	hash := sha256.Sum256(data)
	chunk := &record.Chunk{Hash: hash[:], Size: int64(len(data))}
	if _, err := chunker.DecodeChunk(chunker.AppendChunk(nil, data, chunk), 0, chunk); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
