package cache

import (
	"bytes"
	"context"
	"slices"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

// ReadCachedAt fills buffer from offset of content, and reports whether it could do so without the store.
func (c *Cache) ReadCachedAt(content *record.Content, buffer []byte, offset int64) bool {
	extents := extentList{{size: content.GetSize(), base: c.findStored(content)}}
	if local := c.acquireLocal(content); local != nil {
		defer c.releaseLocal(local.id)
		extents = local.extents
	} else if extents[0].base == nil {
		return false
	}
	end := offset + int64(len(buffer))
	parts := extents.getRange(offset, end)
	return end <= content.Size && c.areExtentsCached(parts) && c.readExtentsNow(parts, buffer) == nil
}

// CountSharedBytes returns how many bytes of content are known, without reading them, to be those of source.
// After content has left the journal, that is all or none.
func (c *Cache) CountSharedBytes(content, source *record.Content) int64 {
	if c.haveSameHash(content, source) {
		return content.GetSize()
	}
	local := c.acquireLocal(content)
	if local == nil {
		return 0
	}
	defer c.releaseLocal(local.id)
	return c.countSharedBytes(local.extents, source)
}

// CountSharedBytes is Cache.CountSharedBytes for the current content of w.
func (w *WorkingCopy) CountSharedBytes(source *record.Content) int64 {
	w.mu.Lock()
	extents := slices.Clone(w.extents)
	w.mu.Unlock()
	return w.cache.countSharedBytes(extents, source)
}

func (c *Cache) haveSameHash(a, b *record.Content) bool {
	hash := c.GetHash(a)
	return len(hash) > 0 && bytes.Equal(hash, c.GetHash(b))
}

func (c *Cache) countSharedBytes(extents extentList, source *record.Content) (sharedBytes int64) {
	var sourceExtents extentList
	if localSource := c.acquireLocal(source); localSource != nil {
		defer c.releaseLocal(localSource.id)
		sourceExtents = localSource.extents
	}
	for _, part := range extents {
		if part.base != nil && c.haveSameHash(part.base, source) {
			sharedBytes += part.size
			continue
		}
		for _, other := range sourceExtents.getRange(part.offset, part.getEnd()) {
			if !other.isZero() && other == (extent{other.offset, other.size, part.sourceOffset + other.offset - part.offset, part.blob, part.base}) {
				sharedBytes += other.size
			}
		}
	}
	return sharedBytes
}

func (c *Cache) areExtentsCached(parts extentList) bool {
	return !slices.ContainsFunc(parts, func(part extent) bool {
		return part.base != nil && (part.base.LocalId != 0 || !c.isRangeCached(part.base, part.sourceOffset, part.sourceOffset+part.size))
	})
}

// readExtentsNow is readExtents, except that it fails instead of waiting for a chunk that was just evicted.
func (c *Cache) readExtentsNow(parts extentList, buffer []byte) error {
	ctx, cancel := c.config.Runtime.WithCancel(context.Background())
	cancel()
	return c.readExtents(ctx, parts, buffer)
}

// ComputeHash is GetHash, except that it reads local content that is not promoted yet.
func (c *Cache) ComputeHash(ctx context.Context, content *record.Content) ([]byte, error) {
	local := c.acquireLocal(content)
	if local == nil {
		return c.GetHash(content), nil
	}
	defer c.releaseLocal(local.id)
	source := &splitter{cache: c, extents: local.extents, zeroChunks: map[int64]*record.Chunk{}}
	var chunks []*record.Chunk
	err := source.split(ctx, func(next piece) error {
		chunks = append(chunks, next.chunk)
		return nil
	})
	return chunker.HashContent(chunks), err
}
