package chunker

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"sitefs/internal/storage/record"
)

func makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func cutChunks(data []byte) (chunks []*record.Chunk) {
	for offset := 0; offset < len(data); {
		size := Sizes{DefaultAverageBytes}.FindBoundary(data[offset:], int64(offset))
		sum := sha256.Sum256(data[offset : offset+size])
		chunks, offset = append(chunks, &record.Chunk{Hash: sum[:], Size: int64(size)}), offset+size
	}
	return chunks
}

// A change of this hash is a change of the bucket format.
func TestContentHashIsFrozen(t *testing.T) {
	chunks := cutChunks(makeData(16 << 20))
	if len(chunks) < 230 || len(chunks) > 280 {
		t.Errorf("16 MiB has %d chunks, expected about 256", len(chunks))
	}
	if actual, expected := hex.EncodeToString(HashContent(chunks)), "c17803cd4c94f8c6fce28daacea4ea49a50b24814be2cea441b43c9c5cf46e51"; actual != expected {
		t.Errorf("content hash is %s, expected %s", actual, expected)
	}
}

func FuzzDecodeChunk(f *testing.F) {
	data := make([]byte, 1000)
	sum, chunk := sha256.Sum256(data), &record.Chunk{}
	f.Add(AppendChunk(nil, data, chunk), chunk.Offset, chunk.StoredSize, chunk.IsCompressed)
	f.Fuzz(func(t *testing.T, object []byte, offset, storedSize int64, isCompressed bool) {
		decoded, err := DecodeChunk(object, 0, &record.Chunk{Hash: sum[:], Size: 1000, Offset: offset, StoredSize: storedSize, IsCompressed: isCompressed})
		if err == nil && string(decoded) != string(data) {
			t.Fatalf("decoded %x, expected zeros", decoded)
		}
	})
}

func BenchmarkFindBoundary(b *testing.B) {
	data := makeData(16 << 20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		for offset := 0; offset < len(data); {
			offset += Sizes{DefaultAverageBytes}.FindBoundary(data[offset:], int64(offset))
		}
	}
}
