package cache

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

const (
	// A window of the size of a pack is read, cut, and then hashed by up to hashTaskCount tasks.
	hashTaskCount = 8
	// A prediction starts with minPredictedCount chunks and doubles up to maxPredictedBytes.
	minPredictedCount = 16
	maxPredictedBytes = 7 << 20
	// parallelHashBytes is the least work that is worth a task.
	parallelHashBytes = 512 << 10
)

// piece is a chunk of the content being split. data is nil for a chunk that is known without reading it.
type piece struct {
	chunk     *record.Chunk
	offset    int64
	data      []byte
	checksums blockfile.Checksums
	// isPrehashed pieces have checksums, but data only after loadPiece.
	isPrehashed bool
	// previousHash is that of the chunk that ends at offset, or nil.
	previousHash []byte
}

// splitter cuts content into chunks. It reads only what it must: an unchanged run of a base has the
// base's chunks, and a run of zeros repeats one chunk.
type splitter struct {
	cache   *Cache
	extents extentList
	// views has the bases whose chunks may be reused.
	views      map[*record.Content]*view
	zeroChunks map[int64]*record.Chunk
	prehashed  []prehashedChunk
	buffer     []byte
	// isPartial is set if the content may continue after extents.
	isPartial bool
	// onHashed, if not nil, receives runs of chunks that have been cut from written bytes, before they are visited.
	onHashed func([]*record.Chunk)

	// previous is the version that the content probably resembles, or nil. The next predictedCount
	// chunks are expected to be its chunks from predictedIndex on.
	previous                       *view
	previousIndexes                map[slab.Key]int
	predictedIndex, predictedCount int
}

// split visits the chunks in order. piece.data is valid during the call.
func (s *splitter) split(ctx context.Context, visit func(piece) error) error {
	defer func() { s.cache.buffers.put(s.buffer) }()
	s.reportHashed(len(s.prehashed), func(index int) *record.Chunk {
		return &record.Chunk{Hash: s.prehashed[index].hash, Size: s.prehashed[index].size}
	})
	var previousHash []byte
	for offset := int64(0); offset < s.extents.getSize(); {
		if err := ctx.Err(); err != nil {
			return err
		}
		pieces, err := s.findNextPieces(ctx, offset)
		if err != nil {
			return err
		}
		for _, next := range pieces {
			next.offset, next.previousHash, previousHash = offset, previousHash, next.chunk.Hash
			if err := visit(next); err != nil {
				return err
			}
			offset += next.chunk.Size
		}
	}
	return nil
}

func (s *splitter) findNextPieces(ctx context.Context, offset int64) (pieces []piece, err error) {
	if chunk := s.findKnownChunk(offset); chunk != nil {
		s.predictedCount = 0
		return []piece{{chunk: chunk}}, nil
	}
	if next, isFound := s.findPrehashedPiece(offset); isFound {
		s.predictedCount = 0
		return []piece{next}, nil
	}
	if pieces, err = s.checkPrediction(ctx, offset); len(pieces) > 0 || err != nil {
		return pieces, err
	}
	if pieces, err = s.splitWindow(ctx, offset); err == nil {
		s.startPrediction(pieces[len(pieces)-1].chunk)
		s.reportHashed(len(pieces), func(index int) *record.Chunk { return pieces[index].chunk })
	}
	return pieces, err
}

func (s *splitter) reportHashed(chunkCount int, getChunk func(index int) *record.Chunk) {
	if s.onHashed == nil {
		return
	}
	chunks := make([]*record.Chunk, chunkCount)
	for index := range chunks {
		chunks[index] = getChunk(index)
	}
	s.onHashed(chunks)
}

// startPrediction expects the chunks that follow last in s.previous, if it has that chunk.
func (s *splitter) startPrediction(last *record.Chunk) {
	if s.previous == nil {
		return
	}
	if s.previousIndexes == nil {
		s.previousIndexes = make(map[slab.Key]int, len(s.previous.chunks))
		for index := range s.previous.chunks {
			s.previousIndexes[s.previous.getChunkKey(index)] = index
		}
	}
	if index, exists := s.previousIndexes[slab.Key(last.Hash)]; exists {
		s.predictedIndex, s.predictedCount = index+1, minPredictedCount
	}
}

// checkPrediction returns the predicted chunks, as far as the bytes have their hashes. Equal bytes
// end at the same boundary, so this needs no search for boundaries and runs wholly in parallel.
func (s *splitter) checkPrediction(ctx context.Context, offset int64) ([]piece, error) {
	var pieces []piece
	length, part := int64(0), s.extents[s.extents.findIndex(offset)]
	for index := s.predictedIndex; len(pieces) < s.predictedCount && part.blob != nil && length < maxPredictedBytes; index++ {
		if index == len(s.previous.chunks) || !s.canReuseChunk(s.previous, index, offset+length) ||
			offset+length+s.previous.chunks[index].Size > s.extents.findWrittenEnd(offset+length, offset+length+s.previous.chunks[index].Size) {
			break
		}
		pieces = append(pieces, piece{chunk: &record.Chunk{Size: s.previous.chunks[index].Size}, offset: offset + length})
		length += s.previous.chunks[index].Size
	}
	data := s.getBuffer(length)
	err := s.visitInParallel(pieces, length, func(next *piece) error {
		next.data = data[next.offset-offset:][:next.chunk.Size]
		defer next.computeHashes()
		return s.cache.readExtents(ctx, s.extents.getRange(next.offset, next.offset+next.chunk.Size), next.data)
	})
	matchCount := 0
	for err == nil && matchCount < len(pieces) && bytes.Equal(pieces[matchCount].chunk.Hash, s.previous.chunks[s.predictedIndex].Hash) {
		matchCount, s.predictedIndex = matchCount+1, s.predictedIndex+1
	}
	if s.predictedCount = 2 * matchCount; matchCount < len(pieces) {
		s.predictedCount = 0
	}
	return pieces[:matchCount], err
}

// canReuseChunk reports whether the bytes of a chunk of v would be one chunk at offset too.
func (s *splitter) canReuseChunk(v *view, index int, offset int64) bool {
	sizes, size := s.cache.sizes, s.extents.getSize()
	// The last chunk of v ends where v does, not at a boundary.
	return !sizes.IsSingleChunk(size) && !sizes.IsSingleChunk(v.manifest.Size) && !v.isInline(index) &&
		sizes.GetMaxBytes(v.offsets[index]) == sizes.GetMaxBytes(offset) && (index < len(v.chunks)-1 || offset+v.chunks[index].Size == size)
}

func (s *splitter) getBuffer(length int64) []byte {
	if int64(cap(s.buffer)) < length {
		s.cache.buffers.put(s.buffer)
		s.buffer = s.cache.buffers.get(length)
	}
	return s.buffer[:length]
}

// findKnownChunk returns the chunk that cutting at offset would yield, if that needs no read.
func (s *splitter) findKnownChunk(offset int64) *record.Chunk {
	part, maxBytes := s.extents[s.extents.findIndex(offset)], s.cache.sizes.GetMaxBytes(offset)
	if part.isZero() && offset+maxBytes <= part.getEnd() {
		return s.zeroChunks[maxBytes]
	}
	v := s.views[part.base]
	if v == nil {
		return nil
	}
	sourceOffset := part.sourceOffset + offset - part.offset
	index := v.findChunk(sourceOffset)
	if v.offsets[index] != sourceOffset || offset+v.chunks[index].Size > part.getEnd() || !s.canReuseChunk(v, index, offset) {
		return nil
	}
	return v.chunks[index]
}

// loadPiece reads the data of a prehashed piece, into the buffer that the next piece reuses.
func (s *splitter) loadPiece(ctx context.Context, next *piece) error {
	if !next.isPrehashed {
		return nil
	}
	next.data = s.getBuffer(next.chunk.Size)
	return s.cache.readExtents(ctx, s.extents.getRange(next.offset, next.offset+next.chunk.Size), next.data)
}

func (c *Cache) getWindowBytes(offset int64) int64 {
	return max(c.config.PackBytes, 2*c.sizes.GetMaxBytes(offset))
}

func (s *splitter) splitWindow(ctx context.Context, offset int64) ([]piece, error) {
	sizes, size := s.cache.sizes, s.extents.getSize()
	part, maxBytes := s.extents[s.extents.findIndex(offset)], sizes.GetMaxBytes(offset)
	length := s.cache.getWindowBytes(offset)
	// Stop shortly after the written bytes, where known chunks are likely to resume.
	for _, next := range s.extents.getRange(offset, offset+length) {
		if (next.isZero() || s.views[next.base] != nil) && next.size >= 2*maxBytes {
			length = next.offset - offset + maxBytes
			break
		}
	}
	length = min(length, size-offset)
	data := s.getBuffer(length)
	if err := s.cache.readExtents(ctx, s.extents.getRange(offset, offset+length), data); err != nil {
		return nil, err
	}
	var pieces []piece
	for start, isLast := offset, offset+length == size && !s.isPartial; len(data) > 0; {
		chunkBytes := len(data)
		if !sizes.IsSingleChunk(size) {
			chunkBytes = sizes.FindBoundary(data, start)
		}
		if !isLast && chunkBytes == len(data) && int64(chunkBytes) < sizes.GetMaxBytes(start) { // The boundary is beyond the window.
			break
		}
		pieces = append(pieces, piece{chunk: &record.Chunk{Size: int64(chunkBytes)}, data: data[:chunkBytes]})
		data, start = data[chunkBytes:], start+int64(chunkBytes)
	}
	err := s.visitInParallel(pieces, length, func(next *piece) error {
		next.computeHashes()
		return nil
	})
	if part.isZero() && offset+maxBytes <= part.getEnd() {
		s.zeroChunks[maxBytes] = pieces[0].chunk
	}
	return pieces, err
}

func (p *piece) computeHashes() {
	sum := sha256.Sum256(p.data)
	p.chunk.Hash, p.checksums = sum[:], blockfile.Compute(p.data)
}

// visitInParallel uses one task for each parallelHashBytes of length, the total size of pieces.
func (s *splitter) visitInParallel(pieces []piece, length int64, visit func(*piece) error) error {
	taskCount := int(min(hashTaskCount, 1+length/parallelHashBytes))
	visitShare := func(first int) (err error) {
		for index := first; index < len(pieces) && err == nil; index += taskCount {
			err = visit(&pieces[index])
		}
		return err
	}
	tasks := platform.NewGroup(s.cache.config.Runtime)
	for first := 1; first < taskCount; first++ {
		tasks.Go(func() error { return visitShare(first) })
	}
	return cmp.Or(visitShare(0), tasks.Wait())
}
