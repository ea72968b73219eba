package cache

import (
	"bytes"

	"sitefs/internal/storage/record"
)

const (
	comparisonBufferBytes = 64 << 10
	// minEqualRunBytes keeps the bytes that are equal by chance from splitting a range.
	minEqualRunBytes = 4
)

// IsAvailable reports whether content is stored or in the journal. Local content that was released unstored is neither.
func (c *Cache) IsAvailable(content *record.Content) bool {
	if local := c.acquireLocal(content); local != nil {
		c.releaseLocal(local.id)
		return true
	}
	return content.GetSize() == 0 || c.findStored(content) != nil
}

// VisitDifferences calls visit, in order, for the ranges of the first size bytes in which a and b are not known to be
// equal without reading them.
func (c *Cache) VisitDifferences(a, b *record.Content, size int64, visit func(start, end int64)) {
	if size == 0 || c.haveSameHash(a, b) {
		return
	}
	otherExtents := c.listExtents(b)
	for _, part := range c.listExtents(a).getRange(0, size) {
		for _, other := range otherExtents.getRange(part.offset, part.getEnd()) {
			own := extent{other.offset, other.size, part.sourceOffset + other.offset - part.offset, part.blob, part.base}
			if !c.haveSameSource(own, other) && !c.isUnmovedPartOf(own, b) && !c.isUnmovedPartOf(other, a) {
				visit(own.offset, own.getEnd())
			}
		}
	}
}

// VisitChangedBytes is VisitDifferences for the range from start to end, but reads what is cached of it.
func (c *Cache) VisitChangedBytes(a, b *record.Content, start, end int64, visit func(start, end int64)) {
	buffer := make([]byte, 2*min(end-start, comparisonBufferBytes))
	for ; start < end; start += comparisonBufferBytes {
		length := min(end-start, comparisonBufferBytes)
		own, other := buffer[:length], buffer[length:2*length]
		if !c.ReadCachedAt(a, own, start) || !c.ReadCachedAt(b, other, start) {
			visit(start, start+length)
		} else if !bytes.Equal(own, other) {
			visitUnequalRuns(own, other, start, visit)
		}
	}
}

// visitUnequalRuns calls visit for the ranges in which a and b differ. Both begin at offset.
func visitUnequalRuns(a, b []byte, offset int64, visit func(start, end int64)) {
	for index := 0; index < len(a); index++ {
		if a[index] == b[index] {
			continue
		}
		first, last := index, index
		for ; index < len(a) && index <= last+minEqualRunBytes; index++ {
			if a[index] != b[index] {
				last = index
			}
		}
		visit(offset+int64(first), offset+int64(last)+1)
		index = last
	}
}

// listExtents returns extents for comparison only, since it retains no blob.
func (c *Cache) listExtents(content *record.Content) extentList {
	if local := c.acquireLocal(content); local != nil {
		defer c.releaseLocal(local.id)
		return local.extents
	}
	return extentList{{size: content.Size, base: content}}
}

func (c *Cache) haveSameSource(a, b extent) bool {
	if a.base != nil && b.base != nil {
		return a.sourceOffset == b.sourceOffset && (c.haveSameHash(a.base, b.base) || haveSameLocation(a.base, b.base))
	}
	return a == b || a.isZero() && b.isZero()
}

func (c *Cache) isUnmovedPartOf(part extent, content *record.Content) bool {
	return part.base != nil && part.sourceOffset == part.offset && c.haveSameHash(part.base, content)
}
