package cache

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// A database has tens of thousands of extents, and changes a few between two flushes. So the record of a
// content lists only the ranges that differ from an earlier record, its parent. Records of similar size
// merge like the digits of a binary counter, which keeps a chain and the bytes written logarithmic.

const (
	// minParentExtentCount is the size of the smallest complete record that is worth depending on.
	minParentExtentCount = 64
	// parentBaseNumber marks an extent that the parent describes. A reader without parents refuses it.
	parentBaseNumber = math.MaxUint32
)

type byteRange struct{ start, end int64 }

// contentRecord is a live record.LocalContent in the journal.
type contentRecord struct {
	id      journal.ID
	localID uint64
	parent  *contentRecord
	// changed has the sorted ranges that differ from parent. extentCount is the length of the record.
	changed     []byteRange
	extentCount int
	// referenceCount counts its content, its children and a working copy. Guarded by Cache.mu.
	referenceCount int
}

// planRecord returns the record of a content that differs from that of previous, which may be nil, in changed.
func planRecord(previous *contentRecord, changed []byteRange) *contentRecord {
	// A changed range takes about two extents: itself and the unchanged range before it.
	for changed = mergeRanges(changed); previous != nil && previous.extentCount <= 4*len(changed)+1; previous = previous.parent {
		changed = mergeRanges(slices.Concat(changed, previous.changed))
	}
	if previous == nil {
		changed = nil
	}
	return &contentRecord{parent: previous, changed: changed, referenceCount: 1}
}

// mergeRanges sorts ranges in place and joins those that touch.
func mergeRanges(ranges []byteRange) []byteRange {
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// extentEncoder numbers the bases of the extents of one record.
type extentEncoder struct {
	bases       []*record.Content
	baseNumbers map[*record.Content]uint32
}

func (e *extentEncoder) appendExtents(encoded []*record.Extent, parts []extent) []*record.Extent {
	for _, part := range parts {
		if part.base != nil && e.baseNumbers[part.base] == 0 {
			if e.baseNumbers == nil {
				e.baseNumbers = map[*record.Content]uint32{}
			}
			e.bases = append(e.bases, part.base)
			e.baseNumbers[part.base] = uint32(len(e.bases))
		}
		next := &record.Extent{Size: part.size, SourceOffset: part.sourceOffset, BaseNumber: e.baseNumbers[part.base]}
		if part.blob != nil {
			next.BlobId = part.blob.id
		}
		encoded = append(encoded, next)
	}
	return encoded
}

// decodeExtent returns part, an extent of a record that has bases, at offset.
func decodeExtent(part *record.Extent, offset int64, bases []*record.Content, getBlob func(id uint64) *blob) (extent, error) {
	if int(part.BaseNumber) > len(bases) || part.Size <= 0 || part.SourceOffset < 0 {
		return extent{}, fmt.Errorf("the extent at offset %d is invalid: %w", offset, record.ErrCorrupt)
	}
	decoded := extent{offset: offset, size: part.Size, sourceOffset: part.SourceOffset, blob: getBlob(part.BlobId)}
	if part.BaseNumber > 0 {
		decoded.base = bases[part.BaseNumber-1]
	}
	return decoded, nil
}

// encode completes r for local.
func (r *contentRecord) encode(local *localContent) journal.Record {
	message, size := &record.LocalContent{LocalId: local.id}, local.extents.getSize()
	if local.account != nil {
		message.WriterDevice, message.WriterUser = local.account.writer.Device[:], []byte(local.account.writer.User)
	}
	changed := []byteRange{{0, size}}
	if r.parent != nil {
		message.ParentLocalId = r.parent.localID
		changed = append(slices.Clip(r.changed), byteRange{size, size})
	}
	encoder, offset := extentEncoder{}, int64(0)
	for _, span := range changed {
		if start := min(span.start, size); start > offset {
			message.Extents = append(message.Extents, &record.Extent{Size: start - offset, BaseNumber: parentBaseNumber})
		}
		offset = min(span.end, size)
		message.Extents = encoder.appendExtents(message.Extents, local.extents.getRange(span.start, span.end))
	}
	message.Bases = encoder.bases
	r.localID = local.id
	r.extentCount = len(message.Extents)
	return journal.Record{Kind: journal.KindContent, Data: record.Encode(message)}
}

// recoverContent skips a record whose parent is damaged, so that reading its content reports ErrDamaged.
func (c *Cache) recoverContent(id journal.ID, data []byte, getBlob func(id uint64) *blob) error {
	var message record.LocalContent
	if err := record.Decode(data, &message); err != nil {
		return fmt.Errorf("decode content record %d: %w", id, err)
	}
	local := &localContent{id: message.LocalId, record: &contentRecord{id: id, referenceCount: 1}}
	var inherited extentList
	if parent := c.contents[message.ParentLocalId]; parent != nil {
		inherited = parent.extents
		local.record.parent = parent.record
		parent.record.referenceCount++
	} else if message.ParentLocalId != 0 {
		c.config.Journal.Retire(id)
		return nil
	}
	for _, part := range message.Extents {
		offset := local.extents.getSize()
		if part.BaseNumber == parentBaseNumber && part.Size <= inherited.getSize()-offset {
			local.extents = append(local.extents, inherited.getRange(offset, offset+part.Size)...)
			continue
		}
		decoded, err := decodeExtent(part, offset, message.Bases, getBlob)
		if err != nil {
			return fmt.Errorf("content record %d: %w", id, err)
		}
		local.extents = append(local.extents, decoded)
	}
	local.blobs = c.retainBlobs(local.extents)
	if len(message.WriterDevice) == len(Writer{}.Device) {
		local.account = c.getAccount(Writer{[16]byte(message.WriterDevice), string(message.WriterUser)})
		c.chargeAccount(local.account, 1, 0, 1)
	}
	c.addContent(local)
	return nil
}

// releaseRecord drops a reference to r, which may be nil.
func (c *Cache) releaseRecord(r *contentRecord) {
	var retired []journal.ID
	c.mu.Lock()
	for ; r != nil; r = r.parent {
		if r.referenceCount--; r.referenceCount > 0 {
			break
		}
		retired = append(retired, r.id)
	}
	c.mu.Unlock()
	if len(retired) > 0 {
		c.config.Journal.Retire(retired...)
	}
}

// setLastRecord makes r, which may be nil, the record that w differs from in w.changed. It takes over a
// reference to r, and requires w.modifying.
func (w *WorkingCopy) setLastRecord(r *contentRecord) {
	w.cache.releaseRecord(w.lastRecord)
	w.lastRecord = r
	w.changed = nil
}

// recordChange requires w.modifying.
func (w *WorkingCopy) recordChange(start, end int64) {
	if w.log != nil {
		w.log.recordChange(start, end)
	}
	if len(w.changed) > len(w.extents) { // A complete record is shorter.
		w.setLastRecord(nil)
	} else if w.lastRecord != nil {
		w.changed = append(w.changed, byteRange{start, end})
	}
}
