package cache

import (
	"cmp"
	"slices"
	"sync"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/record"
)

// maxPrehashedChunks limits the prehashed chunks of one working copy, and those of all sealed
// content together, at about 300 bytes each. Prepare hashes the rest.
const maxPrehashedChunks = 32 << 10

// prehashedChunk is a chunk that was cut and hashed while its file was being written. Blobs are
// append-only, so it is valid in any content that has the same parts at the same offset.
type prehashedChunk struct {
	hash      []byte
	size      int64
	checksums blockfile.Checksums
	parts     []extent
}

// prehasher holds the chunks of the written start of a working copy, in order and without gaps.
type prehasher struct {
	mu     sync.Mutex
	chunks []prehashedChunk
	// endOffset is the end of chunks.
	endOffset int64
	isRunning bool
}

func (c *Cache) listPrehashedChunks(local *localContent) []prehashedChunk {
	c.mu.Lock()
	p := c.prehashers.Get(local.id)
	c.mu.Unlock()
	if p == nil {
		return nil
	}
	return p.listChunks()
}

func (p *prehasher) listChunks() []prehashedChunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clip(p.chunks)
}

// shareHashesAndPacks lets the Prepare of local use what was done during the writes. It requires Cache.mu.
func (w *WorkingCopy) shareHashesAndPacks(local *localContent) {
	if c, size := w.cache, local.extents.getSize(); size > c.getWindowBytes(0) {
		c.prehashers.Put(local.id, w.prehasher, min(size/c.config.ChunkBytes, maxPrehashedChunks))
		local.stream = w.stream
	}
}

// startPrehashing starts a task that hashes the written bytes, if there are enough and none runs.
func (w *WorkingCopy) startPrehashing() {
	if extents, blobs := w.claimPrehashWindow(false); extents != nil {
		w.cache.startTask(func() {
			for extents != nil {
				isHashed := w.prehashWindow(extents)
				w.cache.releaseBlobs(blobs...)
				if !isHashed {
					return // isRunning stays set. Prepare meets the error again and reports it.
				}
				w.startStreaming()
				extents, blobs = w.claimPrehashWindow(true)
			}
		})
	}
}

// claimPrehashWindow returns the extents of the next window and their retained blobs, or nil.
func (w *WorkingCopy) claimPrehashWindow(isOwner bool) (extentList, []*blob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.prehasher
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isRunning && !isOwner {
		return nil, nil
	}
	p.isRunning = false
	// One more byte keeps the splitter from taking the end of the window for the end of the content.
	end := p.endOffset + w.cache.getWindowBytes(p.endOffset) + 1
	if w.extents.getSize() < end || len(p.chunks) >= maxPrehashedChunks {
		return nil, nil
	}
	for index := w.extents.findIndex(p.endOffset); index < len(w.extents) && w.extents[index].offset < end; index++ {
		if w.extents[index].blob == nil {
			return nil, nil
		}
	}
	p.isRunning = true
	parts := w.extents.getRange(p.endOffset, end)
	return parts, w.cache.retainBlobs(parts)
}

func (w *WorkingCopy) prehashWindow(extents extentList) (isHashed bool) {
	source, offset := &splitter{cache: w.cache, extents: extents}, extents[0].offset
	defer func() { w.cache.buffers.put(source.buffer) }()
	pieces, err := source.splitWindow(w.cache.lifetime, offset)
	if err != nil || w.cache.lifetime.Err() != nil {
		return false
	}
	p := w.prehasher
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range pieces {
		p.chunks = append(p.chunks, prehashedChunk{next.chunk.Hash, next.chunk.Size, next.checksums, extents.getRange(offset, offset+next.chunk.Size)})
		offset += next.chunk.Size
	}
	p.endOffset = offset
	return true
}

// findPrehashedPiece returns the chunk at offset, without its data, if it was hashed in advance.
func (s *splitter) findPrehashedPiece(offset int64) (next piece, isFound bool) {
	index, isFound := slices.BinarySearchFunc(s.prehashed, offset, func(chunk prehashedChunk, offset int64) int {
		return cmp.Compare(chunk.parts[0].offset, offset)
	})
	if !isFound || s.cache.sizes.IsSingleChunk(s.extents.getSize()) {
		return piece{}, false
	}
	found := s.prehashed[index]
	isUnchanged := slices.Equal(found.parts, s.extents.getRange(offset, offset+found.size))
	return piece{chunk: &record.Chunk{Hash: found.hash, Size: found.size}, checksums: found.checksums, isPrehashed: true}, isUnchanged
}
