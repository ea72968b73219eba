package cache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"sort"

	"sitefs/internal/storage/record"
)

// A hole is an extent of zeros in the journal, or a stored chunk of zeros. Neither takes space of its own.

// DataRange is a range of a content that is not in a hole.
type DataRange struct{ Start, End int64 }

// AppendDataRange adds next to sorted ranges, none of which starts after it, and merges it with the last if they touch.
func AppendDataRange(ranges []DataRange, next DataRange) []DataRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End >= next.Start {
		ranges[last].End = max(ranges[last].End, next.End)
		return ranges
	}
	return append(ranges, next)
}

// GetMaxUnstoredBytes returns how much one writer can add to a journal that has drained.
func (c *Cache) GetMaxUnstoredBytes() int64 {
	diskBytes := c.getJournalBytes() + max(0, c.getFreeBytes()-c.config.MinFreeBytes+c.items.GetEvictableBytes())
	return min(c.config.MaxJournalBytes, diskBytes) * maxPercent / 100
}

// Layout holds the extents of a content at one moment, without their bytes.
type Layout struct{ extents extentList }

// GetLayout does not block.
func (w *WorkingCopy) GetLayout() Layout {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Layout{w.extents.getRange(0, w.extents.getSize())}
}

// GetLayout returns the layout of the first size bytes of content.
func (c *Cache) GetLayout(content *record.Content, size int64) Layout {
	c.mu.Lock()
	defer c.mu.Unlock()
	if local := c.contents[content.GetLocalId()]; local != nil {
		return Layout{local.extents.getRange(0, size)}
	}
	return Layout{extentList{{size: size, base: content}}.getRange(0, size)}
}

// ListDataRanges returns the parts of layout outside its holes. A base counts as data if its manifest is unavailable
// or, unless mayLoad is set, not in memory.
func (c *Cache) ListDataRanges(ctx context.Context, layout Layout, mayLoad bool) (ranges []DataRange) {
	rangesByBase := map[*record.Content][]DataRange{}
	for _, base := range layout.extents.listBases() {
		rangesByBase[base] = c.listStoredDataRanges(ctx, base, mayLoad)
	}
	for _, part := range layout.extents {
		if part.blob != nil {
			ranges = AppendDataRange(ranges, DataRange{part.offset, part.getEnd()})
		}
		source, shift := rangesByBase[part.base], part.offset-part.sourceOffset
		index := sort.Search(len(source), func(index int) bool { return source[index].End > part.sourceOffset })
		for ; index < len(source) && source[index].Start+shift < part.getEnd(); index++ {
			ranges = AppendDataRange(ranges, DataRange{max(part.offset, source[index].Start+shift), min(part.getEnd(), source[index].End+shift)})
		}
	}
	return ranges
}

func (c *Cache) listStoredDataRanges(ctx context.Context, content *record.Content, mayLoad bool) []DataRange {
	var v *view
	if stored := c.findStored(content); stored != nil && mayLoad {
		v, _ = c.loadView(ctx, stored) // A read reports the error.
	} else if stored != nil {
		c.mu.Lock()
		v = c.views.Get(makeViewKey(stored))
		c.mu.Unlock()
	}
	if v == nil {
		return []DataRange{{0, content.Size}}
	}
	if v.dataRanges.Load() == nil {
		v.dataRanges.Store(new(c.computeDataRanges(v)))
	}
	return *v.dataRanges.Load()
}

// computeDataRanges recognizes chunks of zeros by their hash. Zeros have no boundary, so such a chunk has the
// largest size or is the last.
func (c *Cache) computeDataRanges(v *view) (ranges []DataRange) {
	zeroHashes := map[int64][]byte{}
	for index, chunk := range v.chunks {
		mayBeZeros := chunk.Size == c.sizes.GetMaxBytes(v.offsets[index]) || index == len(v.chunks)-1
		if mayBeZeros && zeroHashes[chunk.Size] == nil {
			hash := sha256.Sum256(make([]byte, min(chunk.Size, c.sizes.GetMaxBytes(v.offsets[index]))))
			zeroHashes[chunk.Size] = hash[:]
		}
		if !mayBeZeros || !bytes.Equal(chunk.Hash, zeroHashes[chunk.Size]) {
			ranges = AppendDataRange(ranges, DataRange{v.offsets[index], v.offsets[index+1]})
		}
	}
	return ranges
}
