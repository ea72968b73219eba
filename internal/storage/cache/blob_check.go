package cache

import (
	"errors"

	"sitefs/internal/storage/record"
)

// maxVerifiedBytes bounds the time that FindDamage adds to a start or takeover for one file.
const maxVerifiedBytes = 64 << 20

// FindDamage returns ErrDamaged if bytes of local contents or of copies are damaged in the journal. Beyond
// maxVerifiedBytes it reads only the last byte of each extent, which finds a missing or truncated file.
func (c *Cache) FindDamage(contents []*record.Content, copies []*WorkingCopy) error {
	var parts []extent
	for _, w := range copies {
		w.mu.Lock()
		parts = append(parts, w.extents...)
		w.mu.Unlock()
	}
	for _, content := range contents {
		if local := c.acquireLocal(content); local != nil {
			defer c.releaseLocal(local.id)
			parts = append(parts, local.extents...)
		}
	}
	buffer := c.buffers.get(c.config.InlineBytes)
	defer c.buffers.put(buffer)
	remainingBytes := int64(maxVerifiedBytes)
	for _, part := range parts {
		for done := int64(0); part.blob != nil && done < part.size; {
			if remainingBytes <= 0 {
				done = part.size - 1
			}
			data := buffer[:min(int64(len(buffer)), part.size-done)]
			if err := c.readBlob(part.blob, data, part.sourceOffset+done); errors.Is(err, ErrDamaged) {
				return err
			}
			done, remainingBytes = done+int64(len(data)), remainingBytes-int64(len(data))
		}
	}
	return nil
}
