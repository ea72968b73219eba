package cache

import (
	"context"
	"slices"
	"sort"

	"sitefs/internal/storage/record"
)

// extent maps size bytes at offset to sourceOffset in blob or base. With neither they are zeros.
type extent struct {
	offset, size, sourceOffset int64
	blob                       *blob
	// base is stored content, or local content that was missing when the extent was made.
	base *record.Content
}

func (e extent) getEnd() int64 { return e.offset + e.size }

func (e extent) isZero() bool { return e.blob == nil && e.base == nil }

// extentList covers a content from offset 0, in order and without gaps or empty extents.
type extentList []extent

func (l extentList) getSize() int64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].getEnd()
}

// findIndex returns the index of the extent that holds offset, or len(l).
func (l extentList) findIndex(offset int64) int {
	return sort.Search(len(l), func(index int) bool { return l[index].getEnd() > offset })
}

// getRange returns copies of the extents that overlap [start, end), cut to that range.
func (l extentList) getRange(start, end int64) []extent {
	var parts []extent
	for index := l.findIndex(start); start < end && index < len(l) && l[index].offset < end; index++ {
		part := l[index]
		skipped := max(0, start-part.offset)
		part.offset, part.sourceOffset, part.size = part.offset+skipped, part.sourceOffset+skipped, min(part.getEnd(), end)-part.offset-skipped
		parts = append(parts, part)
	}
	return parts
}

// resize cuts the list to size, or extends it with zeros.
func (l extentList) resize(size int64) extentList {
	if current := l.getSize(); size > current {
		return appendMerged(l, extent{offset: current, size: size - current})
	}
	if size == 0 {
		return nil
	}
	last := l.findIndex(size - 1)
	l[last].size = size - l[last].offset
	return l[:last+1]
}

// overwrite replaces a range by parts, which are contiguous and not empty.
func (l extentList) overwrite(parts ...extent) extentList {
	start, end := parts[0].offset, parts[len(parts)-1].getEnd()
	l = l.resize(max(l.getSize(), end))
	first, last := l.findIndex(max(0, start-1)), min(l.findIndex(end), len(l)-1)
	var merged extentList
	for _, part := range slices.Concat(l.getRange(l[first].offset, start), parts, l.getRange(end, l[last].getEnd())) {
		merged = appendMerged(merged, part)
	}
	return slices.Replace(l, first, last+1, merged...)
}

func appendMerged(l extentList, next extent) extentList {
	if len(l) > 0 {
		last := &l[len(l)-1]
		if last.blob == next.blob && last.base == next.base && (next.isZero() || last.sourceOffset+last.size == next.sourceOffset) {
			last.size += next.size
			return l
		}
	}
	return append(l, next)
}

// rebase returns l with stored, whose extents are storedExtents, in place of the bytes that both share.
func (l extentList) rebase(storedExtents extentList, stored *record.Content) (rebased extentList) {
	for _, part := range l {
		for _, other := range storedExtents.getRange(part.offset, part.getEnd()) {
			piece := extent{other.offset, other.size, part.sourceOffset + other.offset - part.offset, part.blob, part.base}
			if piece == other && !piece.isZero() {
				piece = extent{offset: piece.offset, size: piece.size, sourceOffset: piece.offset, base: stored}
			}
			rebased = appendMerged(rebased, piece)
		}
	}
	return append(rebased, l.getRange(storedExtents.getSize(), l.getSize())...)
}

// listBlobs returns the distinct blobs of extents, in order of appearance.
func listBlobs(extents []extent) []*blob {
	var blobs []*blob
	isListed := map[*blob]bool{}
	var previous *blob // Most extents of a database repeat it, and need no lookup.
	for _, part := range extents {
		if part.blob == nil || part.blob == previous {
			continue
		}
		if previous = part.blob; !isListed[part.blob] {
			blobs, isListed[part.blob] = append(blobs, part.blob), true
		}
	}
	return blobs
}

// listBases returns the distinct bases of the extents, in order of appearance.
func (l extentList) listBases() (bases []*record.Content) {
	for _, part := range l {
		if part.base != nil && !slices.Contains(bases, part.base) {
			bases = append(bases, part.base)
		}
	}
	return bases
}

// retainBlobs adds a reference to each blob of extents, which the caller keeps alive meanwhile.
func (c *Cache) retainBlobs(extents []extent) []*blob {
	blobs := listBlobs(extents)
	c.addBlobReferences(blobs...)
	return blobs
}

func (c *Cache) addBlobReferences(blobs ...*blob) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range blobs {
		b.referenceCount++
	}
}

// readExtents fills buffer from contiguous parts.
func (c *Cache) readExtents(ctx context.Context, parts []extent, buffer []byte) (err error) {
	for _, part := range parts {
		switch target := buffer[part.offset-parts[0].offset:][:part.size]; {
		case part.blob != nil:
			err = c.readBlobOrStoredForm(ctx, part.blob, target, part.sourceOffset)
		case part.base != nil:
			_, err = c.ReadAt(ctx, part.base, target, part.sourceOffset)
		default:
			clear(target)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
