package cache

import (
	"bytes"
	"context"

	"sitefs/internal/cache/chunker"
	"sitefs/internal/record"
)

// CountKeptBytes returns how many of the first sizeBytes of base were not written again in content, which
// was sealed from a working copy of base. It reads no bytes.
func (c *Cache) CountKeptBytes(content, base *record.Content, sizeBytes int64) (keptBytes int64) {
	local := c.acquireLocal(content)
	if local == nil {
		return 0
	}
	defer c.releaseLocal(local.id)
	var baseExtents extentList
	if localBase := c.acquireLocal(base); localBase != nil {
		defer c.releaseLocal(localBase.id)
		baseExtents = localBase.extents
	}
	baseHash := c.GetHash(base)
	for _, part := range local.extents.getRange(0, sizeBytes) {
		if len(baseHash) > 0 && bytes.Equal(part.base.GetHash(), baseHash) && part.sourceOffset == part.offset {
			keptBytes += part.size
			continue
		}
		for _, basePart := range baseExtents.getRange(part.offset, part.getEnd()) {
			hasSameSource := basePart.blob == part.blob && basePart.base == part.base && !part.isZero()
			if hasSameSource && basePart.sourceOffset-basePart.offset == part.sourceOffset-part.offset {
				keptBytes += basePart.size
			}
		}
	}
	return keptBytes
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
