// Package chunker defines how content is cut into chunks, hashed and compressed. Cutting and hashing
// are part of the bucket format: equal bytes must have an equal content hash at every site.
package chunker

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"sitefs/internal/storage/record"
)

// DefaultAverageBytes is the format's chunk size. Only tests and the simulation use another.
const DefaultAverageBytes = 64 << 10

// gear[b] is the first 8 bytes, little-endian, of the SHA-256 of the byte b.
var gear = func() (table [256]uint64) {
	for index := range table {
		sum := sha256.Sum256([]byte{byte(index)})
		table[index] = binary.LittleEndian.Uint64(sum[:])
	}
	return table
}()

// Sizes selects chunk sizes. AverageBytes is a power of two.
type Sizes struct{ AverageBytes int64 }

// getAverageBytes grows with offset, so that the manifest of a huge file stays small. A boundary of
// a larger size is also one of the smaller sizes.
func (s Sizes) getAverageBytes(offset int64) int64 {
	switch {
	case offset < s.AverageBytes<<12:
		return s.AverageBytes
	case offset < s.AverageBytes<<15:
		return s.AverageBytes << 2
	default:
		return s.AverageBytes << 4
	}
}

// GetMaxBytes returns the largest size of a chunk that starts at offset.
func (s Sizes) GetMaxBytes(offset int64) int64 { return 4 * s.getAverageBytes(offset) }

// IsSingleChunk reports whether content of size is not cut at all.
func (s Sizes) IsSingleChunk(size int64) bool { return size <= s.GetMaxBytes(0) }

// FindBoundary returns the size of the chunk that starts at offset in its content. data holds the
// content from offset on: at least GetMaxBytes(offset) bytes, or all that remain.
func (s Sizes) FindBoundary(data []byte, offset int64) int {
	data = data[:min(int64(len(data)), s.GetMaxBytes(offset))]
	minimum := int(s.getAverageBytes(offset) / 2)
	// The top bits of the hash depend on the last 64 bytes. They are zero once in minimum bytes.
	limit := uint64(1) << (64 - bits.TrailingZeros(uint(minimum)))
	hash, table := uint64(0), &gear
	for _, value := range data[min(len(data), max(0, minimum-64)):min(len(data), minimum)] {
		hash = hash<<1 + table[value]
	}
	index := minimum
	// Two bytes per step halve the dependency chain through hash.
	for ; index+2 <= len(data); index += 2 {
		pair := data[index : index+2]
		first := table[pair[0]]
		if hash<<1+first < limit {
			return index + 1
		}
		if hash = hash<<2 + (first<<1 + table[pair[1]]); hash < limit {
			return index + 2
		}
	}
	return len(data)
}

// HashContent returns the content hash: the SHA-256 of each chunk's hash and 8-byte size, in order.
func HashContent(chunks []*record.Chunk) []byte {
	digest := sha256.New()
	var size [8]byte
	for _, chunk := range chunks {
		binary.LittleEndian.PutUint64(size[:], uint64(chunk.Size))
		digest.Write(chunk.Hash)
		digest.Write(size[:])
	}
	return digest.Sum(nil)
}
