package cache

import (
	"bytes"
	"context"
	"slices"

	"sitefs/internal/cache/chunker"
	"sitefs/internal/record"
)

// CountKeptBytes returns how many of the first sizeBytes of base were not written again in content, which
// was sealed from a working copy of base. It reads no bytes.
func (c *Cache) CountKeptBytes(content, base *record.Content, sizeBytes int64) (keptBytes int64) {
	c.visitExtents(content, base, sizeBytes, func(_ extent, partKeptBytes int64) { keptBytes += partKeptBytes })
	return keptBytes
}

// RestoresBase reports whether a few writes to the first sizeBytes of base have left them as they were in
// content. It reads only the written ranges, and returns false if they exceed maxWrittenBytes or a read fails.
func (c *Cache) RestoresBase(ctx context.Context, content, base *record.Content, sizeBytes, maxWrittenBytes int64) bool {
	var written []extent
	writtenBytes := sizeBytes
	c.visitExtents(content, base, sizeBytes, func(part extent, keptBytes int64) {
		if keptBytes == part.size {
			writtenBytes -= keptBytes
		} else {
			written = append(written, part)
		}
	})
	return writtenBytes <= maxWrittenBytes && !slices.ContainsFunc(written, func(part extent) bool {
		before, after := make([]byte, part.size), make([]byte, part.size)
		_, baseErr := c.ReadAt(ctx, base, before, part.offset)
		_, err := c.ReadAt(ctx, content, after, part.offset)
		return baseErr != nil || err != nil || !bytes.Equal(before, after)
	})
}

// visitExtents calls visit for each extent in the first sizeBytes of content, with the number of its bytes
// that come from the same offset of base.
func (c *Cache) visitExtents(content, base *record.Content, sizeBytes int64, visit func(part extent, keptBytes int64)) {
	local := c.acquireLocal(content)
	if local == nil {
		return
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
			visit(part, part.size)
			continue
		}
		var keptBytes int64
		for _, basePart := range baseExtents.getRange(part.offset, part.getEnd()) {
			hasSameSource := basePart.blob == part.blob && basePart.base == part.base && !part.isZero()
			if hasSameSource && basePart.sourceOffset-basePart.offset == part.sourceOffset-part.offset {
				keptBytes += basePart.size
			}
		}
		visit(part, keptBytes)
	}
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
