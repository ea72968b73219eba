package cache

import "context"

// MoveTail makes the bytes from oldOffset to the end begin at newOffset, by inserting zeros or removing the
// bytes before them. It reads and writes no content.
func (w *WorkingCopy) MoveTail(ctx context.Context, oldOffset, newOffset int64) error {
	return w.modify(ctx, newOffset, 0, func() error {
		tail := w.extents.getRange(oldOffset, w.extents.getSize())
		if len(tail) == 0 {
			w.resize(newOffset)
			return nil
		}
		size := w.extents.getSize() + newOffset - oldOffset
		if size > MaxContentBytes {
			return ErrTooLarge
		}
		w.recordChange(min(oldOffset, newOffset), size)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.extents = w.extents.resize(min(oldOffset, newOffset)).resize(newOffset)
		for _, part := range tail {
			part.offset += newOffset - oldOffset
			w.extents = appendMerged(w.extents, part)
		}
		return nil
	})
}
