package cache

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// readAhead follows the sequential reader of a view.
type readAhead struct {
	// The reader has consumed [runStart, runEnd), in requests that may arrive somewhat out of order.
	runStart, runEnd int64
	// hasMissed is set by a cache miss. Reading cached content looks nothing up in advance.
	hasMissed bool
	// isSpeculative is set while the reader is scanning.
	isSpeculative bool
	// The chunks from nextIndex to endIndex are still to be requested, by one task at a time.
	nextIndex, endIndex int
	isRunning           bool
}

// ReadAt reads verified bytes of content, like io.ReaderAt.
func (c *Cache) ReadAt(ctx context.Context, content *record.Content, buffer []byte, offset int64) (int, error) {
	buffer, endErr := clipRead(buffer, offset, content.GetSize())
	if len(buffer) == 0 {
		return 0, endErr
	}
	var err error
	if local := c.acquireLocal(content); local != nil {
		defer c.releaseLocal(local.id)
		err = c.readExtents(ctx, local.extents.getRange(offset, offset+int64(len(buffer))), buffer)
	} else if content, err = c.requireStored(content); err == nil {
		getReader(ctx).recordRead(content, offset, int64(len(buffer)))
		if err = c.readStored(ctx, content, buffer, offset); err == nil {
			c.indexRead(content, buffer, offset)
		}
	}
	if err != nil {
		return 0, err
	}
	return len(buffer), endErr
}

func (c *Cache) readStored(ctx context.Context, content *record.Content, buffer []byte, offset int64) error {
	v := c.findView(content)
	if v == nil {
		return c.readThroughEntry(ctx, content, buffer, offset)
	}
	err := c.readView(ctx, v, buffer, offset, nil)
	if errors.Is(err, errEntryNeeded) {
		return c.readThroughEntry(ctx, content, buffer, offset)
	}
	return c.observeError(content, err)
}

func (c *Cache) readThroughEntry(ctx context.Context, content *record.Content, buffer []byte, offset int64) error {
	loaded, err := c.loadEntryForRead(objectstore.WithForeground(ctx), content, offset+int64(len(buffer)))
	if err != nil {
		return err
	}
	return c.observeError(content, c.readView(ctx, loaded.view, buffer, offset, loaded))
}

// readView reads from the cache, from the inline chunks of entry if that is not nil, and from packs.
func (c *Cache) readView(ctx context.Context, v *view, buffer []byte, offset int64, entry *flight) error {
	end := offset + int64(len(buffer))
	getPart := func(index int) (target []byte, chunkOffset int64) {
		start := max(offset, v.offsets[index])
		return buffer[start-offset : min(end, v.offsets[index+1])-offset], start - v.offsets[index]
	}
	var missing []int
	for index := v.findChunk(offset); v.offsets[index] < end; index++ {
		target, chunkOffset := getPart(index)
		if data := entry.getChunk(v.getChunkKey(index)); data != nil {
			copy(target, data[chunkOffset:])
			c.missBytes.Add(int64(len(target)))
		} else if c.items.ReadAt(v.getChunkKey(index), target, chunkOffset, getUse(ctx)) {
			c.hitBytes.Add(int64(len(target)))
		} else if v.isInline(index) {
			return errEntryNeeded
		} else {
			missing = append(missing, index)
		}
	}
	var flights []*flight
	if len(missing) > 0 {
		// A prefetch of the content does not lower the priority of its reader.
		workBytes := min(v.requestedBytes.Load(), v.missedBytes.Add(int64(len(buffer)))-int64(len(buffer)))
		flights = c.requestChunks(v, missing, workBytes, nil, isSpeculation(ctx))
	}
	c.advanceReadAhead(v, offset, end, len(missing) > 0 && !getReader(ctx).IsReadingHeader(), isSpeculation(ctx))
	for position, index := range missing {
		if err := c.waitForFlight(objectstore.WithForeground(ctx), flights[position]); err != nil {
			return err
		}
		target, chunkOffset := getPart(index)
		copy(target, flights[position].getChunk(v.getChunkKey(index))[chunkOffset:])
		c.missBytes.Add(int64(len(target)))
	}
	return nil
}

// advanceReadAhead records a read of [start, end), and extends the range that is fetched in advance
// in proportion to the length of the sequential run, so that random reads fetch little extra.
func (c *Cache) advanceReadAhead(v *view, start, end int64, hasMissed, isSpeculative bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	tolerance := 8 * (end - start)
	if start < v.runEnd-tolerance || start > v.runEnd+tolerance {
		v.readAhead = readAhead{runStart: start, runEnd: start, isRunning: v.isRunning}
	}
	isSequential := v.runEnd > v.runStart || start == 0
	v.runEnd, v.hasMissed, v.isSpeculative = max(v.runEnd, end), v.hasMissed || hasMissed, isSpeculative
	if !v.hasMissed || !isSequential {
		return
	}
	distance := min(readAheadFactor*(v.runEnd-v.runStart), 2*c.config.TransferWindowBytes, c.config.MaxCacheBytes/8)
	v.nextIndex, v.endIndex = max(v.nextIndex, v.findChunk(v.runEnd)), v.findChunk(v.runEnd+distance)
	// Waiting for a full request's worth of chunks keeps the requests large.
	isWorthwhile := v.endIndex == len(v.chunks) || v.offsets[v.endIndex]-v.offsets[v.nextIndex] >= min(distance/2, c.config.FetchBytes)
	if !v.isRunning && v.nextIndex < v.endIndex && isWorthwhile {
		v.isRunning = true
		c.startTask(func() { c.runReadAhead(v) })
	}
}

// readAheadFactor makes a reader of 1 MiB requests fill a long link after one round trip.
const readAheadFactor = 32

func (c *Cache) runReadAhead(v *view) {
	for {
		v.mu.Lock()
		first, end := v.nextIndex, v.findBatchEnd(v.nextIndex, v.endIndex, c.config.FetchBytes)
		v.nextIndex = end
		v.isRunning = first < end && c.lifetime.Err() == nil && c.config.IsStoreReachable()
		isRunning, ctx := v.isRunning, c.lifetime
		if v.isSpeculative {
			ctx = WithSpeculation(ctx)
		}
		v.mu.Unlock()
		if !isRunning {
			return
		}
		_, _ = c.prefetchChunks(priority.AddWork(ctx, v.requestedBytes.Load()), v, first, end, v.manifest.Size-v.offsets[first]) // A reader that needs the chunks retries.
	}
}

// findBatchEnd returns the end of the chunks from first on that fill requestBytes, at most limit.
func (v *view) findBatchEnd(first, limit int, requestBytes int64) int {
	if first >= limit {
		return first
	}
	return min(limit, max(first+1, v.findChunk(v.offsets[first]+requestBytes)))
}

// prefetchChunks requests the uncached chunks from first to end, as bulk traffic.
func (c *Cache) prefetchChunks(ctx context.Context, v *view, first, end int, remainingBytes int64) ([]*flight, error) {
	isCached := func(index int) bool { return c.items.Contains(v.getChunkKey(index)) }
	var missing []int
	size := int64(0)
	for index := first; index < end; index++ {
		if !v.isInline(index) && !isCached(index) {
			missing, size = append(missing, index), size+getCostBytes(v.chunks[index])
		}
	}
	if len(missing) == 0 {
		return nil, nil
	}
	if objectstore.IsForeground(ctx) && priority.GetWorkBytes(ctx) <= c.config.PackBytes { // Prefetches may hold the whole window.
		return c.requestChunks(v, missing, 0, nil, isSpeculation(ctx)), nil
	}
	window := c.selectDownloadWindow()
	if err := window.Acquire(ctx, size, remainingBytes); err != nil {
		return nil, err
	}
	missing = slices.DeleteFunc(missing, isCached) // Reads and pushes have gone on during the wait.
	return c.requestChunks(v, missing, priority.GetWorkBytes(ctx), &windowShare{window, size}, isSpeculation(ctx)), nil
}

// Fetch brings all of content into the cache, as far as the cache can hold it.
func (c *Cache) Fetch(ctx context.Context, content *record.Content) error {
	return c.visitStoredRanges(content, func(stored *record.Content, start, end int64) error {
		err := errEntryNeeded
		if v := c.findView(stored); v != nil && !c.isInlineMissing(v) {
			err = c.fetchRange(ctx, v, start, end)
		}
		if !errors.Is(err, errEntryNeeded) {
			return c.observeError(stored, err)
		}
		loaded, err := c.loadEntryOrPush(ctx, stored)
		if err != nil {
			return err
		}
		return c.observeError(stored, c.fetchRange(ctx, loaded.view, start, end))
	})
}

func (c *Cache) isInlineMissing(v *view) bool {
	for index := range v.chunks {
		if v.isInline(index) && !c.items.Contains(v.getChunkKey(index)) {
			return true
		}
	}
	return false
}

// chooseRequestBytes returns the size of the next request of a fetch of fetchBytes. Connections share
// a link equally, so fewer and larger requests leave more of it to small files. Slow requests may
// instead be limited per connection, and a short fetch still gets two (journal/full-sizes.md).
func (c *Cache) chooseRequestBytes(fetchBytes int64) int64 {
	if c.selectDownloadWindow().HasShrunk() {
		return c.config.FetchBytes
	}
	return max(min(fetchBytes/2, c.config.PackBytes), c.config.FetchBytes)
}

func (c *Cache) fetchRange(ctx context.Context, v *view, start, end int64) error {
	missingBytes := int64(0)
	for index := v.findChunk(start); v.offsets[index] < end; index++ {
		if !c.items.Contains(v.getChunkKey(index)) {
			missingBytes += v.chunks[index].StoredSize
		}
	}
	ctx = priority.AddWork(ctx, missingBytes)
	var pending []*flight
	for first, limit := v.findChunk(start), v.findChunk(end-1)+1; first < limit || len(pending) > 0; {
		// A finished flight holds its bytes, so it is dropped as soon as possible.
		if len(pending) > 0 && (first == limit || pending[0].isFinished.Load()) {
			if err := c.waitForFlight(ctx, pending[0]); err != nil {
				return err
			}
			pending[0], pending = nil, pending[1:]
			continue
		}
		batchEnd := v.findBatchEnd(first, limit, c.chooseRequestBytes(end-start))
		flights, err := c.prefetchChunks(ctx, v, first, batchEnd, min(missingBytes, end-v.offsets[first]))
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(f *flight) bool { return f.isFinished.Load() && f.err == nil })
		pending, first = append(pending, slices.Compact(flights)...), batchEnd
	}
	return nil
}

// IsCached reports whether all of content can be read without the store.
func (c *Cache) IsCached(content *record.Content) bool {
	return nil == c.visitStoredRanges(content, func(stored *record.Content, start, end int64) error {
		if !c.isRangeCached(stored, start, end) {
			return ErrUnavailable
		}
		return nil
	})
}

// CountMissingBytes returns the uncompressed size of the chunks of content that are not cached.
func (c *Cache) CountMissingBytes(content *record.Content) (missingBytes int64) {
	_ = c.visitStoredRanges(content, func(stored *record.Content, start, end int64) error { // A fetch reports the error.
		v := c.findView(stored)
		if v == nil {
			missingBytes += end - start
			return nil
		}
		for index := v.findChunk(start); v.offsets[index] < end; index++ {
			if !c.items.Contains(v.getChunkKey(index)) {
				missingBytes += v.chunks[index].Size
			}
		}
		return nil
	})
	return missingBytes
}

func (c *Cache) isRangeCached(stored *record.Content, start, end int64) bool {
	v := c.findView(stored)
	if v == nil {
		return false
	}
	for index := v.findChunk(start); v.offsets[index] < end; index++ {
		if !c.items.Contains(v.getChunkKey(index)) {
			return false
		}
	}
	return true
}

// SyncContent makes whatever is cached of content survive a crash. It costs no I/O unless some of that
// was cached within the last SyncInterval. A failure only costs a later fetch.
func (c *Cache) SyncContent(ctx context.Context, content *record.Content) {
	mayLackManifest := c.hasDroppedItems.Load()
	if !mayLackManifest && !c.items.HasUnsyncedItems() {
		return
	}
	_ = c.visitStoredRanges(content, func(stored *record.Content, _, _ int64) error { // Absent content needs no sync.
		if v := c.findView(stored); v != nil {
			if mayLackManifest && v.manifest.Adopted == nil && !c.items.Contains(v.key) {
				c.cacheItems(v.encodeItem())
			}
			c.syncView(ctx, v, content.LocalId)
		}
		return nil
	})
}

func (c *Cache) syncView(ctx context.Context, v *view, localID uint64) {
	if err := c.items.SyncItems(ctx, listItemKeys(v, localID)); err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("cannot sync the cache index", "error", err)
	}
}

// visitStoredRanges visits the ranges of stored content that content consists of.
func (c *Cache) visitStoredRanges(content *record.Content, visit func(stored *record.Content, start, end int64) error) error {
	if content.GetSize() == 0 {
		return nil
	}
	parts := extentList{{size: content.Size, base: content}}
	if local := c.acquireLocal(content); local != nil {
		defer c.releaseLocal(local.id)
		parts = local.extents
	}
	for _, part := range parts {
		if part.base == nil {
			continue
		}
		stored, err := c.requireStored(part.base)
		if err == nil {
			err = visit(stored, part.sourceOffset, part.sourceOffset+part.size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadCached returns all of content, or nil if that needs the store.
func (c *Cache) ReadCached(ctx context.Context, content *record.Content) []byte {
	if !c.IsCached(content) {
		return nil
	}
	ctx, cancel := c.config.Runtime.WithCancel(ctx)
	cancel() // A chunk that is evicted meanwhile is not waited for.
	data := make([]byte, content.Size)
	if count, _ := c.ReadAt(ctx, content, data, 0); count < len(data) {
		return nil
	}
	return data
}
