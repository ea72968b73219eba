package packdelta

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta/deltapb"
	"sitefs/internal/storage/record"
)

// ErrBaseMissing means that the receiver of a delta lacks a chunk that it refers to.
var ErrBaseMissing = errors.New("a base of the delta is missing")

// BaseReader returns the bytes of the base at index, or an error.
type BaseReader func(index int) ([]byte, error)

// Pack is the parsed delta of a pack. It is safe for concurrent use.
type Pack struct {
	message      deltapb.Pack
	instructions [][]byte
	workBytes    int64
}

// IsDelta tells a result of Encoder.Encode from a pack object.
func IsDelta(body []byte) bool { return bytes.HasPrefix(body, []byte(packMagic)) }

// Parse checks the sizes and indexes in a result of Encoder.Encode.
func Parse(encoded []byte) (*Pack, error) {
	p := &Pack{}
	if !IsDelta(encoded) || proto.Unmarshal(encoded[len(packMagic):], &p.message) != nil {
		return nil, fmt.Errorf("%d bytes are not the delta of a pack: %w", len(encoded), record.ErrCorrupt)
	}
	instructions, err := getInstructionDecoder().DecodeAll(p.message.Instructions, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress the instructions of a delta: %w: %w", record.ErrCorrupt, err)
	}
	var baseBytes, partBytes int64
	for index, base := range p.message.Bases {
		if !chunker.IsValidChunk(base) || len(base.PackId) == 0 {
			return nil, fmt.Errorf("base %d of a delta is invalid: %w", index, record.ErrCorrupt)
		}
		baseBytes += base.Size
	}
	for index, part := range p.message.Parts {
		if !p.isValidPart(part, int64(len(instructions))) {
			return nil, fmt.Errorf("part %d of a delta is invalid: %w", index, record.ErrCorrupt)
		}
		p.instructions, instructions = append(p.instructions, instructions[:part.InstructionBytes]), instructions[part.InstructionBytes:]
		partBytes += part.Size
	}
	if p.workBytes = max(baseBytes, partBytes); p.workBytes > MaxWorkBytes {
		return nil, fmt.Errorf("a delta stands for %d bytes, expected at most %d: %w", p.workBytes, MaxWorkBytes, record.ErrCorrupt)
	}
	return p, nil
}

func (p *Pack) isValidPart(part *deltapb.Part, maxInstructionBytes int64) bool {
	var sourceBytes int64
	for _, index := range part.BaseIndexes {
		if int(index) >= len(p.message.Bases) {
			return false
		}
		sourceBytes += p.message.Bases[index].Size
	}
	return sourceBytes <= MaxWorkBytes && part.Size >= 0 && part.Size <= chunker.MaxChunkBytes &&
		part.InstructionBytes >= 0 && part.InstructionBytes <= maxInstructionBytes
}

// Bases returns the stored chunks that the delta refers to.
func (p *Pack) Bases() []*record.Chunk { return p.message.Bases }

// FindBaseObject returns the object that holds base, or nil if that is its pack.
func (p *Pack) FindBaseObject(base *record.Chunk) *record.Location {
	for _, object := range p.message.BaseObjects {
		if bytes.Equal(object.PackId, base.PackId) {
			return object.Location
		}
	}
	return nil
}

// ChunkCount returns the number of chunks in the pack.
func (p *Pack) ChunkCount() int { return len(p.message.Parts) }

// WorkBytes returns the total size of the bases, or of the chunks that are made from them if that is more.
func (p *Pack) WorkBytes() int64 { return p.workBytes }

func (p *Pack) applyPart(index int, readBase BaseReader) ([]byte, error) {
	var bases [][]byte
	for _, baseIndex := range p.message.Parts[index].BaseIndexes {
		base, err := readBase(int(baseIndex))
		if err != nil {
			return nil, err
		}
		bases = append(bases, base)
	}
	return applyInstructions(p.instructions[index], bytes.Join(bases, nil), p.message.Parts[index].Size)
}

// DecodeChunk returns the verified bytes of chunk, which is at index in the pack.
func (p *Pack) DecodeChunk(index int, chunk *record.Chunk, readBase BaseReader) ([]byte, error) {
	if index >= p.ChunkCount() {
		return nil, fmt.Errorf("a delta has %d chunks, expected more than %d: %w", p.ChunkCount(), index, record.ErrCorrupt)
	}
	if stored := p.message.Parts[index].Stored; len(stored) > 0 {
		return chunker.DecodeChunk(stored, chunk.Offset, chunk)
	}
	data, err := p.applyPart(index, readBase)
	if err != nil {
		return nil, err
	}
	return chunker.DecodeChunk(data, 0, &record.Chunk{Hash: chunk.Hash, Size: chunk.Size, StoredSize: int64(len(data))})
}

// BuildStoredChunk returns the stored form of the chunk at index, which only JoinChunks verifies.
func (p *Pack) BuildStoredChunk(index int, readBase BaseReader) ([]byte, error) {
	if stored := p.message.Parts[index].Stored; len(stored) > 0 {
		return stored, nil
	}
	data, err := p.applyPart(index, readBase)
	if err != nil {
		return nil, err
	}
	return chunker.AppendChunk(nil, data, &record.Chunk{}), nil
}

// JoinChunks returns exactly the pack object that was encoded, from the results of BuildStoredChunk. It fails if this
// release compresses chunks differently.
func (p *Pack) JoinChunks(storedChunks [][]byte) ([]byte, error) {
	object := bytes.Join(slices.Concat([][]byte{p.message.Header}, storedChunks), nil)
	if sum := sha256.Sum256(object); !bytes.Equal(sum[:], p.message.Hash) {
		return nil, fmt.Errorf("the delta of a pack gives hash %x, expected %x: %w", sum, p.message.Hash, record.ErrCorrupt)
	}
	return object, nil
}
