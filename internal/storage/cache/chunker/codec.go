package chunker

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"

	"sitefs/internal/storage/record"
)

const (
	// MaxChunkBytes is the largest chunk of the format.
	MaxChunkBytes = 64 * DefaultAverageBytes
	// minCompressedBytes is the smallest chunk that is worth a compression attempt.
	minCompressedBytes = 256
	entropySampleBytes = 2048
)

// The codecs hold no state between calls. Their options are constant, so creation cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(8))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxChunkBytes), zstd.WithDecoderConcurrency(8))
		return decoder
	})
)

// AppendChunk appends the stored form of data to output, and describes it in chunk.
func AppendChunk(output, data []byte, chunk *record.Chunk) []byte {
	start := len(output)
	if isCompressible(data) {
		output = getEncoder().EncodeAll(data, output)
		chunk.IsCompressed = len(output)-start < len(data)-len(data)/16
	}
	if !chunk.IsCompressed {
		output = append(output[:start], data...)
	}
	chunk.Offset, chunk.StoredSize = int64(start), int64(len(output)-start)
	return output
}

// isCompressible samples the byte entropy at the start, middle and end of data.
func isCompressible(data []byte) bool {
	if len(data) < minCompressedBytes {
		return false
	}
	length := min(len(data), entropySampleBytes)
	for _, offset := range [...]int{0, (len(data) - length) / 2, len(data) - length} {
		if compress.ShannonEntropyBits(data[offset:offset+length]) < length*15/2 {
			return true
		}
	}
	return false
}

// DecodeChunk returns the verified bytes of chunk. object is the part of its pack or payload that
// starts at objectOffset. The result may alias object.
func DecodeChunk(object []byte, objectOffset int64, chunk *record.Chunk) ([]byte, error) {
	start := chunk.Offset - objectOffset
	if start < 0 || chunk.StoredSize < 0 || chunk.StoredSize > int64(len(object))-start {
		return nil, fmt.Errorf("chunk %x is outside the %d bytes received: %w", chunk.Hash, len(object), record.ErrCorrupt)
	}
	data := object[start : start+chunk.StoredSize]
	if chunk.IsCompressed {
		var err error
		if data, err = getDecoder().DecodeAll(data, nil); err != nil {
			return nil, fmt.Errorf("decompress chunk %x: %w: %w", chunk.Hash, record.ErrCorrupt, err)
		}
	}
	if sum := sha256.Sum256(data); int64(len(data)) != chunk.Size || !bytes.Equal(sum[:], chunk.Hash) {
		return nil, fmt.Errorf("chunk %x has hash %x: %w", chunk.Hash, sum, record.ErrCorrupt)
	}
	return data, nil
}

// IsValidChunk reports whether the sizes and the offset of chunk are possible.
func IsValidChunk(chunk *record.Chunk) bool {
	return len(chunk.Hash) == sha256.Size && chunk.Size <= MaxChunkBytes && chunk.StoredSize > 0 && chunk.StoredSize <= chunk.Size && chunk.Offset >= 0
}

// ValidateManifest checks that the chunks of manifest add up to its size and hash.
func ValidateManifest(manifest *record.Manifest) error {
	size := int64(0)
	for _, chunk := range manifest.Chunks {
		if !IsValidChunk(chunk) {
			return fmt.Errorf("manifest %x has an invalid chunk at offset %d: %w", manifest.Hash, size, record.ErrCorrupt)
		}
		size += chunk.Size
	}
	if manifest.Adopted == nil && (size != manifest.Size || !bytes.Equal(HashContent(manifest.Chunks), manifest.Hash)) {
		return fmt.Errorf("manifest %x does not match its chunks: %w", manifest.Hash, record.ErrCorrupt)
	}
	return nil
}
