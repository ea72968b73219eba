package cache

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/record"
)

// An open file keeps its blobs after a version with their bytes is stored. That version replaces a damaged range.

// storedForm is the last stored version that has bytes of a blob.
type storedForm struct {
	content *record.Content
	// extents are those of the local content that became content.
	extents extentList
	// isAssumed means that extents are those of a later content. Bytes count only if they match the blob's checksums.
	isAssumed bool
}

// recordStoredForm follows the promotion of local to stored.
func recordStoredForm(local *localContent, stored *record.Content) {
	form := &storedForm{content: stored, extents: local.extents}
	for _, b := range local.blobs {
		b.storedForm.Store(form)
	}
}

// assumeStoredForm offers previous, the stored version that local replaces, for the blobs whose stored form a restart may
// have lost.
func (c *Cache) assumeStoredForm(local *localContent, previous *record.Content) {
	if !slices.ContainsFunc(local.blobs, func(b *blob) bool { return b.isRecovered }) {
		return
	}
	stored := c.findStored(previous)
	if stored.GetSize() == 0 {
		return
	}
	form := &storedForm{content: stored, extents: local.extents.getRange(0, stored.Size), isAssumed: true}
	for _, b := range local.blobs {
		if known := b.storedForm.Load(); b.isRecovered && (known == nil || known.isAssumed) {
			b.storedForm.CompareAndSwap(known, form)
		}
	}
}

// storedFormReader reads a blob from its disk, and then the ranges that its stored form has from that.
type storedFormReader struct {
	ctx   context.Context
	cache *Cache
	blob  *blob
	form  *storedForm
}

// readStoredRanges reports whether the stored form has all of the range.
func (r storedFormReader) readStoredRanges(buffer []byte, offset int64) (isComplete bool, err error) {
	var ranges []byteRange
	for _, part := range r.form.extents {
		start, end := max(offset, part.sourceOffset), min(offset+int64(len(buffer)), part.sourceOffset+part.size)
		if part.blob != r.blob || start >= end {
			continue
		}
		if _, err := r.cache.ReadAt(r.ctx, r.form.content, buffer[start-offset:end-offset], part.offset+start-part.sourceOffset); err != nil {
			return false, err
		}
		ranges = append(ranges, byteRange{start, end})
	}
	ranges = mergeRanges(ranges)
	return len(ranges) == 1 && ranges[0].end-ranges[0].start == int64(len(buffer)), nil
}

// ReadAt leaves errors of the disk to the caller's checksums.
func (r storedFormReader) ReadAt(buffer []byte, offset int64) (int, error) {
	var source io.ReaderAt = payloadReader{r.cache.config.Journal, r.blob.getState().payloadID}
	if r.blob.getState().isFile {
		file, err := r.cache.config.Disk.Open(r.cache.blobFiles.GetPath(r.blob.id))
		if err != nil {
			return 0, io.EOF
		}
		defer file.Close()
		source = file
	}
	_, _ = source.ReadAt(buffer, offset)
	_, err := r.readStoredRanges(buffer, offset)
	return len(buffer), err
}

// readAssumedBlock fills buffer, which lies in one block. A blob is append-only, so its stored bytes precede the unstored
// ones: each prefix of the block's extents is taken from the stored form in turn, until the checksum matches.
func (r storedFormReader) readAssumedBlock(buffer []byte, offset int64) error {
	start := offset - offset%blockfile.BlockBytes
	parts := slices.DeleteFunc(slices.Clone(r.form.extents), func(part extent) bool {
		return part.blob != r.blob || part.sourceOffset >= start+blockfile.BlockBytes || part.sourceOffset+part.size <= start
	})
	slices.SortFunc(parts, func(a, b extent) int { return cmp.Compare(a.sourceOffset, b.sourceOffset) })
	err := blockfile.ErrChecksum
	for count := len(parts); count > 0 && isBlobDamage(err); count-- {
		prefix := storedFormReader{r.ctx, r.cache, r.blob, &storedForm{content: r.form.content, extents: parts[:count]}}
		err = r.blob.getState().checksums.Read(prefix, 0, buffer, offset)
	}
	return err
}

// readBlobOrStoredForm is readBlob, except that it takes damaged bytes from the stored form of b.
func (c *Cache) readBlobOrStoredForm(ctx context.Context, b *blob, buffer []byte, offset int64) error {
	damage := c.readBlob(b, buffer, offset)
	reader := storedFormReader{ctx, c, b, b.storedForm.Load()}
	if !errors.Is(damage, ErrDamaged) || reader.form == nil {
		return damage
	}
	for len(buffer) > 0 {
		block := buffer[:min(int64(len(buffer)), blockfile.BlockBytes-offset%blockfile.BlockBytes)]
		err := c.readBlob(b, block, offset)
		if errors.Is(err, ErrDamaged) && reader.form.isAssumed {
			err = reader.readAssumedBlock(block, offset)
		} else if errors.Is(err, ErrDamaged) {
			var isComplete bool
			if isComplete, err = reader.readStoredRanges(block, offset); err == nil && !isComplete {
				err = b.getState().checksums.Read(reader, 0, block, offset)
			}
		}
		if isBlobDamage(err) || IsStoredDamage(err) {
			return damage
		} else if err != nil {
			return err
		}
		buffer, offset = buffer[len(block):], offset+int64(len(block))
	}
	return nil
}
