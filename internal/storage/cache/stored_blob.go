package cache

import (
	"context"
	"errors"
	"io"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/record"
)

// An open file keeps its blobs after a version with their bytes is stored. That version replaces a damaged range.

// storedForm is the last stored version that has bytes of a blob.
type storedForm struct {
	content *record.Content
	// extents are those of the local content that became content.
	extents extentList
}

// recordStoredForm follows the promotion of local to stored.
func recordStoredForm(local *localContent, stored *record.Content) {
	form := &storedForm{stored, local.extents}
	for _, b := range local.blobs {
		b.storedForm.Store(form)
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
		if errors.Is(err, ErrDamaged) {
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
