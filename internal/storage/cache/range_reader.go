package cache

import "context"

// RangeReader holds the bytes that a range of a WorkingCopy had at one moment.
type RangeReader struct {
	cache *Cache
	parts []extent
	blobs []*blob
	size  int64
}

// NewRangeReader captures length bytes at offset, or those up to the end. It does not block, so a caller can
// capture under its own lock and wait for the store after releasing it.
func (w *WorkingCopy) NewRangeReader(offset, length int64) RangeReader {
	w.mu.Lock()
	defer w.mu.Unlock()
	parts := w.extents.getRange(offset, offset+length)
	return RangeReader{w.cache, parts, w.cache.retainBlobs(parts), max(0, min(length, w.extents.getSize()-offset))}
}

// ReadAll copies the captured bytes to buffer, which has room for them, and returns their number.
func (r RangeReader) ReadAll(ctx context.Context, buffer []byte) (int, error) {
	return int(r.size), r.cache.readExtents(ctx, r.parts, buffer[:r.size])
}

// Close releases the captured bytes.
func (r RangeReader) Close() { r.cache.releaseBlobs(r.blobs...) }
