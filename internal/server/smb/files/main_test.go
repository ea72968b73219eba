package files

import (
	"crypto/sha256"
	"log"
	"testing"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

// TestMain first uses the process-wide zstd codecs, whose channels must not belong to a synctest bubble.
func TestMain(m *testing.M) {
	data := make([]byte, 64<<10)
	hash := sha256.Sum256(data)
	chunk := &record.Chunk{Hash: hash[:], Size: int64(len(data))}
	if _, err := chunker.DecodeChunk(chunker.AppendChunk(nil, data, chunk), 0, chunk); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
