package cache

import (
	"crypto/sha256"

	"sitefs/internal/storage/cache/packdelta/deltapb"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// No manifest can name the chunks of an imported file or of a small one. So the first large version after one uploads all
// its chunks, but as deltas: the relay reads the base beside the bucket.

const (
	// After a miss, a base is indexed for ChunkBytes*minLookaheadFactor beyond the last match, and missedBytesFactor times
	// the bytes that have not matched since.
	minLookaheadFactor, missedBytesFactor = 32, 16
	packIDBytes                           = 16
)

// unpackedBase is the part of a deltaBase whose chunks are not in packs.
type unpackedBase struct {
	object *deltapb.BaseObject
	// offsets has the offset, by makeHashKey, of the chunks that have been cut from its bytes before indexedEnd.
	offsets    map[uint64]int64
	indexedEnd int64
}

// addUnpackedBases adds those of contents that are stored, cached and either imported or small.
func (d *differ) addUnpackedBases(contents ...*record.Content) {
	c := d.cache
	for _, content := range contents {
		stored := c.findStored(content)
		if stored.GetSize() == 0 || stored.Location == nil || d.unpackedCount == maxUnpackedBaseCount || !c.config.CanSendDeltas() {
			continue
		}
		v := c.findView(stored)
		if v == nil || v.manifest.Adopted == nil && !v.isInline(0) || d.hasBase(v) || !c.items.Contains(v.getChunkKey(0)) {
			continue
		}
		object := &deltapb.BaseObject{PackId: v.key[:packIDBytes], Location: stored.Location}
		if v.manifest.Adopted != nil {
			object.Location = &record.Location{Key: v.manifest.Adopted.Key, VersionId: v.manifest.Adopted.VersionId, IsAdopted: true}
		}
		d.bases = append(d.bases, &deltaBase{view: v, unpacked: &unpackedBase{object: object, offsets: map[uint64]int64{}}})
		d.unpackedCount++
	}
}

// HasAdoptedStart reports whether content is an imported object whose first block is cached.
func (c *Cache) HasAdoptedStart(content *record.Content) bool {
	return content.GetLocation().GetIsAdopted() && c.items.Contains(makeAdoptedKey(content.Location, "b", 0))
}

// locateChunk returns chunk as a delta names it.
func (b *unpackedBase) locateChunk(chunk *record.Chunk) *record.Chunk {
	return &record.Chunk{Hash: chunk.Hash, Size: chunk.Size, PackId: b.object.PackId, Offset: chunk.Offset, StoredSize: chunk.StoredSize}
}

// alignAtChunk sets the shift of base if it has the bytes of next as a chunk.
func (d *differ) alignAtChunk(base *deltaBase, next piece) (isFound bool) {
	start := max(0, base.matchOffset+base.shift)
	d.indexChunks(base, start, start+minLookaheadFactor*d.cache.config.ChunkBytes+missedBytesFactor*(next.offset-base.matchOffset))
	offset, isFound := base.unpacked.offsets[makeHashKey(next.chunk.Hash)]
	if isFound {
		base.shift = offset - next.offset
	}
	return isFound
}

// indexChunks cuts the cached bytes of base from start to end, as far as it has not done so.
func (d *differ) indexChunks(base *deltaBase, start, end int64) {
	c, unpacked := d.cache, base.unpacked
	offset := max(start, unpacked.indexedEnd)
	var data []byte
	for index := base.findChunk(offset); index < len(base.chunks) && offset < end; index++ {
		block := make([]byte, base.offsets[index+1]-offset-int64(len(data)))
		if !c.items.ReadAt(base.getChunkKey(index), block, base.chunks[index].Size-int64(len(block)), slab.UseNone) {
			data, offset = nil, base.offsets[index+1]
			continue
		}
		for data = append(data, block...); int64(len(data)) >= c.sizes.GetMaxBytes(offset) || index == len(base.chunks)-1 && len(data) > 0; {
			size := c.sizes.FindBoundary(data, offset)
			hash := sha256.Sum256(data[:size])
			unpacked.offsets[makeHashKey(hash[:])] = offset
			data, offset = data[size:], offset+int64(size)
		}
	}
	unpacked.indexedEnd = offset
}
