package openfile

import (
	"math"
	"slices"
	"sort"

	"sitefs/internal/filesystem/statecodec"
)

// A writeMap keeps its last encoding in chunks, so that the next one visits only the extents near a change.

// maxChunkLength is the number of extents at which the encoding begins another chunk.
const maxChunkLength = 256

// encodedChunk has the extents that end after the lastEnd of the previous chunk, up to its own.
type encodedChunk struct {
	lastEnd int64
	// data is immutable, and nil if one of those extents has changed.
	data []byte
}

// invalidateChunk accompanies the insertion or removal of e.
func (m writeMap) invalidateChunk(e extent) {
	chunks := *m.chunks
	if index := sort.Search(len(chunks), func(index int) bool { return chunks[index].lastEnd >= e.End }); index < len(chunks) {
		chunks[index].data = nil
	}
}

// encodeChangedChunks gives every extent a chunk with data.
func (m writeMap) encodeChangedChunks() {
	if len(*m.chunks) == 0 {
		*m.chunks = []encodedChunk{{lastEnd: math.MaxInt64}}
	}
	for index, previousEnd := 0, int64(0); index < len(*m.chunks); index++ {
		if chunk := (*m.chunks)[index]; chunk.data == nil {
			*m.chunks = slices.Replace(*m.chunks, index, index+1, m.encodeChunks(previousEnd, chunk.lastEnd)...)
		}
		previousEnd = (*m.chunks)[index].lastEnd
	}
}

// encodeChunks returns at least one chunk for the extents that end after previousEnd, up to lastEnd.
func (m writeMap) encodeChunks(previousEnd, lastEnd int64) (chunks []encodedChunk) {
	var extents []extent
	for e := range m.listOverlapping(Range{Start: previousEnd, End: lastEnd}) {
		if e.End <= lastEnd {
			extents = append(extents, e)
		}
	}
	addChunk := func(part []extent, end int64) {
		chunks = append(chunks, encodedChunk{end, statecodec.EncodeFragment(func(c *statecodec.Codec) { visitExtents(&part, nil, c) })})
	}
	for ; len(extents) > maxChunkLength; extents = extents[maxChunkLength/2:] {
		addChunk(extents[:maxChunkLength/2], extents[maxChunkLength/2-1].End)
	}
	addChunk(extents, lastEnd)
	return chunks
}

// visitExtents names each session by its number, which unlike a pointer does not depend on the rest of the state.
// Decoding finds it in vector.
func visitExtents(extents *[]extent, vector versionVector, c *statecodec.Codec) {
	var offset int64
	var id writeID
	statecodec.Slice(c, extents, func(e *extent, _ *statecodec.Codec) {
		if c.Range(&e.Start, &e.End, &offset); c.IsPresent(e.id != id) {
			if id = e.id; c.IsDecoding() {
				id.session = &Session{}
			}
			number := id.session.number
			if statecodec.Integer(c, &number, &id.counter); c.IsDecoding() {
				id.session.number = number
				if index, isFound := vector.findSession(id.session); c.Require(isFound, "an extent whose session is not in its vector") {
					id.session = vector[index].session
				}
			}
		}
		if c.IsDecoding() && c.Require(id.session != nil, "an extent without a session") {
			e.id = id
		}
	})
}

// visit follows the visit of vector, which is that of the state of m.
func (m *writeMap) visit(vector versionVector, c *statecodec.Codec) {
	if c.IsDecoding() {
		*m = newWriteMap()
	} else {
		m.encodeChangedChunks()
	}
	chunkCount := len(*m.chunks)
	statecodec.Integer(c, &chunkCount) // Outside the section, a new chunk changes only its own bytes there.
	c.Section(func() {
		if !c.IsDecoding() {
			c.AppendFragments(chunkCount, func(index int) []byte { return (*m.chunks)[index].data })
			return
		}
		for ; chunkCount > 0 && c.IsValid(); chunkCount-- {
			var extents []extent
			if visitExtents(&extents, vector, c); c.IsValid() {
				for _, e := range extents {
					m.insert(e)
				}
			}
		}
	})
}
