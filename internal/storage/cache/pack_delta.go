package cache

import (
	"fmt"
	"slices"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// A new chunk usually resembles the part of the previous version that it replaces, so its pack crosses the links as a
// delta. The bucket gets the whole pack, and no manifest names a base. So any cached manifest may serve as one: if its
// packs are gone, the relay fails and the pack is sent whole.

const (
	// The search radius is ChunkBytes/nearRadiusDivisor after a match, and ChunkBytes*farRadiusFactor after a miss.
	nearRadiusDivisor, farRadiusFactor = 8, 8
	// maxSkippedChunkCount bounds the backoff between searches in data that resembles no base.
	maxSkippedChunkCount = 255
	// Until something has matched, a search is far only after minFarMissCount misses, when the backoff makes it rare.
	minFarMissCount = 3
	// maxDeltaBaseCount bounds the bases that one search tries.
	maxDeltaBaseCount = 8
	// A stream may have one imported base for each file that it could replace.
	maxUnpackedBaseCount = 32
)

// deltaBase is a content that the new one may resemble.
type deltaBase struct {
	*view
	// shift is the offset in the base less that in the new content, where they last matched.
	shift int64
	// matchOffset is the offset in the new content of the last chunk that a search has matched.
	matchOffset int64
	// indexes has the index of each chunk. It is nil until it is needed.
	indexes map[slab.Key]int
	// unpacked is nil if the chunks are in packs.
	unpacked *unpackedBase
}

// differ finds the bases of the new chunks of one content, which it gets in order.
type differ struct {
	cache *Cache
	// bases has the last one that matched first.
	bases         []*deltaBase
	unpackedCount int
	// missCount searches in a row have failed, and the next skipCount chunks get none.
	missCount, skipCount int
	hasMatched           bool
	// endOffset is the end of the previous new chunk.
	endOffset int64
}

func (d *differ) addBases(views ...*view) {
	for _, v := range views {
		if v.manifest.Adopted == nil && !d.hasBase(v) && len(d.bases)-d.unpackedCount < maxDeltaBaseCount {
			d.bases = append(d.bases, &deltaBase{view: v})
		}
	}
}

func (d *differ) hasBase(v *view) bool {
	return slices.ContainsFunc(d.bases, func(base *deltaBase) bool { return base.key == v.key })
}

func (d *differ) addSources(set *sourceSet) {
	if set != nil {
		for _, found := range set.sources {
			d.addBases(found.view)
		}
	}
}

// addChunk adds the delta of next, which is the last chunk of target, if it has one.
func (d *differ) addChunk(target *pack, next piece) {
	if len(d.bases) == 0 || !d.cache.config.CanSendDeltas() {
		return
	}
	if next.offset != d.endOffset && next.previousHash != nil {
		d.alignAfterChunk(slab.Key(next.previousHash), next.offset)
	}
	if first := d.bases[0]; first.unpacked != nil && d.missCount > 0 && (d.hasMatched || len(d.bases) == 1) && d.alignAtChunk(first, next) {
		d.recordMatch(0)
	}
	if d.endOffset = next.offset + next.chunk.Size; d.skipCount > 0 {
		d.skipCount--
		return
	}
	for index, base := range d.bases {
		radius := d.cache.config.ChunkBytes / nearRadiusDivisor
		if index == 0 && (d.hasMatched && d.missCount > 0 || d.missCount >= minFarMissCount) {
			radius = d.cache.config.ChunkBytes * farRadiusFactor
		}
		if d.searchBase(target, next, base, radius) {
			d.recordMatch(index)
			return
		}
	}
	exponent := min(d.missCount, 8)
	if d.missCount++; !d.hasMatched {
		exponent++
	}
	d.skipCount = min(1<<(2*exponent)-1, maxSkippedChunkCount)
}

func (d *differ) recordMatch(baseIndex int) {
	d.bases[0], d.bases[baseIndex] = d.bases[baseIndex], d.bases[0]
	d.missCount, d.skipCount, d.hasMatched = 0, 0, true
}

// alignAfterChunk takes the shift from a base that has the chunk that ends at offset.
func (d *differ) alignAfterChunk(key slab.Key, offset int64) {
	for index, base := range d.bases {
		if chunkIndex, exists := base.findChunkIndex(key, offset); exists {
			base.shift = base.offsets[chunkIndex+1] - offset
			d.recordMatch(index)
			return
		}
	}
}

// findChunkIndex prefers the occurrence of a repeated chunk that leaves the shift as it is.
func (b *deltaBase) findChunkIndex(key slab.Key, endOffset int64) (index int, exists bool) {
	if index = b.findChunk(endOffset + b.shift - 1); index >= 0 && index < len(b.chunks) && b.getChunkKey(index) == key {
		return index, true
	}
	if b.indexes == nil {
		b.indexes = make(map[slab.Key]int, len(b.chunks))
		for index := range b.chunks {
			b.indexes[b.getChunkKey(index)] = index
		}
	}
	index, exists = b.indexes[key]
	return index, exists
}

// searchBase compares next with the cached chunks of base that are within radius of its expected position.
func (d *differ) searchBase(target *pack, next piece, base *deltaBase, radius int64) (isSimilar bool) {
	c, start := d.cache, next.offset+base.shift
	first := base.findChunk(max(0, start-radius))
	end := min(len(base.chunks), base.findChunk(max(0, start+next.chunk.Size+radius))+1)
	if first >= end {
		return false
	}
	buffer := c.buffers.get(base.offsets[end] - base.offsets[first])
	defer c.buffers.put(buffer)
	window := packdelta.Window{Data: buffer[:0], Offset: start - base.offsets[first]}
	for index := first; index < end; index++ {
		chunk, length := base.chunks[index], int64(len(window.Data))
		if base.unpacked != nil {
			chunk, window.Object = base.unpacked.locateChunk(chunk), base.unpacked.object
		}
		if len(chunk.PackId) > 0 && c.items.ReadAt(base.getChunkKey(index), buffer[length:][:chunk.Size], 0, slab.UseNone) {
			window.Chunks, window.Data = append(window.Chunks, chunk), buffer[:length+chunk.Size]
		} else if base.offsets[index+1] <= start {
			window.Offset -= chunk.Size
		}
	}
	if len(window.Chunks) == 0 {
		return false
	}
	offset, isSimilar := target.delta.AddChunk(next.chunk, next.data, window)
	if isSimilar {
		base.shift += offset - window.Offset
		base.matchOffset = next.offset
	}
	return isSimilar
}

// newPushDecoder returns a function that verifies the chunk at index of a pushed pack, or of its delta.
func (c *Cache) newPushDecoder(body []byte) (func(index int, chunk *record.Chunk) ([]byte, error), error) {
	if !packdelta.IsDelta(body) {
		return func(_ int, chunk *record.Chunk) ([]byte, error) { return chunker.DecodeChunk(body, 0, chunk) }, nil
	}
	parsed, err := packdelta.Parse(body)
	if err != nil {
		return nil, err
	}
	readBase := func(index int) ([]byte, error) {
		base := parsed.Bases()[index]
		data := make([]byte, base.Size)
		if !c.items.ReadAt(slab.Key(base.Hash), data, 0, slab.UseNone) {
			return nil, fmt.Errorf("chunk %x: %w", base.Hash, packdelta.ErrBaseMissing)
		}
		return data, nil
	}
	return func(index int, chunk *record.Chunk) ([]byte, error) {
		return parsed.DecodeChunk(index, chunk, readBase)
	}, nil
}
