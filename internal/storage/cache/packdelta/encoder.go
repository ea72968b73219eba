// Package packdelta encodes a pack as its difference from chunks that the other end of a link has or can read. The bucket
// always holds whole packs. It performs no I/O.
package packdelta

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/cache/packdelta/deltapb"
	"sitefs/internal/storage/record"
)

const (
	// packMagic starts the delta of a pack. No pack starts with it.
	packMagic = "SFDIFF\x00\x01"
	// MaxWorkBytes bounds the total size of the bases of one pack, and that of the chunks that are made from them.
	MaxWorkBytes = 64 << 20
)

// The codecs hold no state between calls. Their options are constant, so creation cannot fail.
var (
	getInstructionEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	getInstructionDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxWorkBytes), zstd.WithDecoderConcurrency(2))
		return decoder
	})
)

// Window is stored content that a new chunk may resemble.
type Window struct {
	// Data is the concatenation of Chunks, which are in packs unless Object is set.
	Chunks []*record.Chunk
	Data   []byte
	Object *deltapb.BaseObject
	// Offset is where in Data the new chunk is expected to start.
	Offset int64
}

// Encoder collects the deltas of some chunks of one pack. The zero value is ready for use.
type Encoder struct {
	parts        map[*record.Chunk]*deltapb.Part
	bases        []*record.Chunk
	baseObjects  []*deltapb.BaseObject
	baseIndexes  map[string]uint32
	instructions []byte
	// baseBytes is the total size of bases, and partBytes that of parts.
	baseBytes, partBytes int64
}

// AddChunk describes chunk, whose bytes are data, by window if a quarter of it is there. Calls are in the order of the
// pack. offset is where in window.Data the chunk starts, to judge by its longest match.
func (e *Encoder) AddChunk(chunk *record.Chunk, data []byte, window Window) (offset int64, isSimilar bool) {
	matches := findMatches(data, window.Data, int(window.Offset))
	// Shorter matches are those that compression finds too.
	matchedBytes := 0
	for _, next := range matches {
		matchedBytes += max(0, next.length-minMatchBytes)
	}
	if 4*matchedBytes < len(data) {
		return 0, false
	}
	longest := slices.MaxFunc(matches, func(first, second match) int { return cmp.Compare(first.length, second.length) })
	if max(e.baseBytes+int64(len(window.Data)), e.partBytes+chunk.Size) <= MaxWorkBytes {
		e.addPart(chunk, data, dropUnusedChunks(window.Chunks, matches), matches)
		if window.Object != nil && !slices.Contains(e.baseObjects, window.Object) {
			e.baseObjects = append(e.baseObjects, window.Object)
		}
	}
	return int64(longest.sourceOffset - longest.targetOffset), true
}

// dropUnusedChunks returns the chunks that matches copy from, and makes their offsets relative to those.
func dropUnusedChunks(chunks []*record.Chunk, matches []match) (used []*record.Chunk) {
	start := 0
	for _, chunk := range chunks {
		size := int(chunk.Size)
		if slices.ContainsFunc(matches, func(m match) bool { return m.sourceOffset < start+size && m.sourceOffset+m.length > start }) {
			used, start = append(used, chunk), start+size
			continue
		}
		for index := range matches {
			if matches[index].sourceOffset >= start {
				matches[index].sourceOffset -= size
			}
		}
	}
	return used
}

func (e *Encoder) addPart(chunk *record.Chunk, data []byte, bases []*record.Chunk, matches []match) {
	if e.parts == nil {
		e.parts, e.baseIndexes = map[*record.Chunk]*deltapb.Part{}, map[string]uint32{}
	}
	start := len(e.instructions)
	e.instructions = appendInstructions(e.instructions, data, matches)
	part := &deltapb.Part{Size: chunk.Size, InstructionBytes: int64(len(e.instructions) - start)}
	for _, base := range bases {
		index, exists := e.baseIndexes[string(base.Hash)]
		if !exists {
			index = uint32(len(e.bases))
			e.bases, e.baseIndexes[string(base.Hash)], e.baseBytes = append(e.bases, base), index, e.baseBytes+base.Size
		}
		part.BaseIndexes = append(part.BaseIndexes, index)
	}
	e.parts[chunk], e.partBytes = part, e.partBytes+chunk.Size
}

// Encode returns the delta of the pack object that consists of a header and chunks, or nil unless that is less than half
// as large.
func (e *Encoder) Encode(object []byte, chunks []*record.Chunk) []byte {
	if len(e.parts) == 0 {
		return nil
	}
	message := &deltapb.Pack{Header: object[:chunks[0].Offset], Bases: e.bases, BaseObjects: e.baseObjects}
	for _, chunk := range chunks {
		message.Parts = append(message.Parts, cmp.Or(e.parts[chunk], &deltapb.Part{Stored: object[chunk.Offset:][:chunk.StoredSize]}))
	}
	if proto.Size(message) >= len(object)/2 {
		return nil
	}
	if message.Instructions = getInstructionEncoder().EncodeAll(e.instructions, nil); proto.Size(message) >= len(object)/2 {
		return nil
	}
	sum := sha256.Sum256(object)
	message.Hash = sum[:]
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte(packMagic), message)
	if err != nil {
		return nil
	}
	return encoded
}
