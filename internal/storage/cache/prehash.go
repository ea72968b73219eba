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

// These bound the work of one write in a fragmented file.
const maxUnhashedRangeCount, maxScannedExtentCount = 32, 4096

// prehashedChunk is a chunk that was cut and hashed while its file was being written. Blobs are
// append-only, so it is valid in any content that has the same parts at the same offset.
type prehashedChunk struct {
	hash      []byte
	size      int64
	checksums blockfile.Checksums
	parts     []extent
}

// prehasher holds the chunks of the written runs of a working copy, in the order of their hashing.
type prehasher struct {
	mu     sync.Mutex
	chunks []prehashedChunk
	// unhashed has the ranges that no chunk starts in, in order. The last one has no end.
	unhashed  []unhashedRange
	isRunning bool
}

type unhashedRange struct{ start, end int64 }

func newPrehasher() *prehasher { return &prehasher{unhashed: []unhashedRange{{0, MaxContentBytes}}} }

// listPrehashedChunks returns the chunks by offset.
func (c *Cache) listPrehashedChunks(local *localContent) []prehashedChunk {
	c.mu.Lock()
	p := c.prehashers.Get(local.id)
	c.mu.Unlock()
	if p == nil {
		return nil
	}
	return slices.SortedStableFunc(slices.Values(p.listChunks()), func(first, second prehashedChunk) int {
		return cmp.Compare(first.parts[0].offset, second.parts[0].offset)
	})
}

func (p *prehasher) listChunks() []prehashedChunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clip(p.chunks)
}

// shareHashesAndPacks lets the Prepare of local use what was done during the writes. It requires Cache.mu.
func (w *WorkingCopy) shareHashesAndPacks(local *localContent) {
	if c, size := w.cache, local.extents.getSize(); size > c.config.InlineBytes {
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

// skipHoleBefore lets hashing resume after a hole, once Config.PackBytes have been written from there to endOffset.
// Boundaries depend on the content, so those that are cut from there soon meet the final ones.
func (w *WorkingCopy) skipHoleBefore(endOffset int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.prehasher
	p.mu.Lock()
	defer p.mu.Unlock()
	rangeIndex := slices.IndexFunc(p.unhashed, func(part unhashedRange) bool { return part.start < endOffset && endOffset <= part.end })
	if rangeIndex < 0 || len(p.unhashed) == maxUnhashedRangeCount || len(p.chunks) >= maxPrehashedChunks {
		return
	}
	part, last := p.unhashed[rangeIndex], w.extents.findIndex(endOffset-1)
	first := last
	for w.extents[first].offset > part.start && w.extents[first-1].blob != nil {
		if first--; last-first == maxScannedExtentCount {
			return
		}
	}
	if runStart := w.extents[first].offset; runStart > part.start && endOffset-runStart >= w.cache.config.PackBytes {
		p.unhashed = slices.Replace(p.unhashed, rangeIndex, rangeIndex+1, unhashedRange{part.start, runStart}, unhashedRange{runStart, part.end})
	}
}

// claimPrehashWindow returns the extents of the next window and their retained blobs, or nil.
func (w *WorkingCopy) claimPrehashWindow(isOwner bool) (extentList, []*blob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c, p := w.cache, w.prehasher
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isRunning && !isOwner {
		return nil, nil
	}
	if p.isRunning = false; len(p.chunks) >= maxPrehashedChunks {
		return nil, nil
	}
	for _, part := range p.unhashed {
		// A window reaches one chunk into the hashed run that follows, so its last chunk is whole.
		limit := min(part.start+c.getWindowBytes(part.start), part.end+c.sizes.GetMaxBytes(part.end))
		minBytes := 2 * c.sizes.GetMaxBytes(part.start)
		if len(p.chunks) == 0 { // Until then the bytes may still move from the journal's segments to a file.
			minBytes = max(minBytes, c.config.InlineBytes+1)
		}
		if end := w.extents.findWrittenEnd(part.start, limit); end >= min(part.start+minBytes, limit) {
			p.isRunning = true
			parts := w.extents.getRange(part.start, end)
			return parts, c.retainBlobs(parts)
		}
	}
	return nil, nil
}

// findWrittenEnd returns where the run of written bytes at offset ends, or limit if that is less.
func (l extentList) findWrittenEnd(offset, limit int64) int64 {
	for index := l.findIndex(offset); index < len(l) && l[index].blob != nil && offset < limit; index++ {
		offset = l[index].getEnd()
	}
	return min(offset, limit)
}

func (w *WorkingCopy) prehashWindow(extents extentList) (isHashed bool) {
	source, startOffset := &splitter{cache: w.cache, extents: extents, isPartial: true}, extents[0].offset
	defer func() { w.cache.buffers.put(source.buffer) }()
	pieces, err := source.splitWindow(w.cache.lifetime, startOffset)
	if err != nil || w.cache.lifetime.Err() != nil {
		return false
	}
	p, offset := w.prehasher, startOffset
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range pieces {
		p.chunks = append(p.chunks, prehashedChunk{next.chunk.Hash, next.chunk.Size, next.checksums, extents.getRange(offset, offset+next.chunk.Size)})
		offset += next.chunk.Size
	}
	index := slices.IndexFunc(p.unhashed, func(part unhashedRange) bool { return part.start == startOffset })
	if p.unhashed[index].start = offset; offset >= p.unhashed[index].end {
		p.unhashed = slices.Delete(p.unhashed, index, index+1)
	}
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
