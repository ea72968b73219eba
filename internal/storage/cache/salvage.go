package cache

import (
	"context"
	"errors"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/record"
)

// salvageBlockBytes is the unit in which Salvage gives up stored bytes.
const salvageBlockBytes = 256 << 10

// Salvage returns a retained copy of local content, with zeros in place of the lostBytes that its
// damaged stored bases and blobs cannot supply.
func (c *Cache) Salvage(ctx context.Context, content *record.Content) (salvaged *record.Content, lostBytes int64, err error) {
	w, buffer := c.NewWorkingCopy(content), make([]byte, salvageBlockBytes)
	defer w.Close()
	lacksManifest := map[*record.Content]bool{}
	for _, part := range w.extents.getRange(0, content.Size) {
		zeroedBytes, err := c.zeroDamagedBlocks(ctx, w, part)
		if lostBytes += zeroedBytes; err != nil {
			return nil, 0, err
		}
		for offset := int64(0); part.base != nil && offset < part.size; offset += salvageBlockBytes {
			block := buffer[:min(salvageBlockBytes, part.size-offset)]
			if !lacksManifest[part.base] {
				if _, err := c.ReadAt(ctx, part.base, block, part.sourceOffset+offset); err == nil {
					continue
				} else if !IsStoredDamage(err) {
					return nil, 0, err
				}
				lacksManifest[part.base] = !c.HasManifest(part.base)
			}
			if err := w.ZeroRange(ctx, part.offset+offset, int64(len(block))); err != nil {
				return nil, 0, err
			}
			lostBytes += int64(len(block))
		}
	}
	salvaged, err = w.Seal(ctx)
	return salvaged, lostBytes, err
}

// zeroDamagedBlocks replaces the unreadable blocks of the blob of part, if it has one, by zeros in w.
func (c *Cache) zeroDamagedBlocks(ctx context.Context, w *WorkingCopy, part extent) (zeroedBytes int64, err error) {
	buffer := make([]byte, min(part.size, blockfile.BlockBytes))
	for done := int64(0); part.blob != nil && done < part.size && err == nil; {
		block := buffer[:min(part.size-done, blockfile.BlockBytes-(part.sourceOffset+done)%blockfile.BlockBytes)]
		if err = c.readBlobOrStoredForm(ctx, part.blob, block, part.sourceOffset+done); errors.Is(err, ErrDamaged) {
			err = w.ZeroRange(ctx, part.offset+done, int64(len(block)))
			zeroedBytes += int64(len(block))
		}
		done += int64(len(block))
	}
	return zeroedBytes, err
}
