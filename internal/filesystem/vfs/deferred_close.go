package vfs

import (
	"context"
	"slices"
)

// Linux sends a descriptor's writes through any handle of the file, and may send a CLOSE long after the application's.

// recordCacheWriter precedes a change through h. It needs node.mu.
func (h *fileHandle) recordCacheWriter() {
	for _, other := range h.node.handles {
		if other.canWrite && h.sharesCacheWith(other) {
			other.cacheWriter = h
		}
	}
}

func (h *fileHandle) CloseDeferred(ctx context.Context) error {
	h.node.mu.Lock()
	laterHandles := slices.Clone(h.node.handles[slices.Index(h.node.handles, h)+1:])
	h.node.mu.Unlock()
	return h.finish(ctx, func(ctx context.Context) error {
		h.node.mu.Lock()
		s := h.session
		for _, later := range laterHandles {
			isOverwriting := s.hasEmptied && h.sharesCacheWith(later) && slices.Contains(s.writers, later)
			if isOverwriting && h.lostWriteErr == nil {
				s.writers = slices.DeleteFunc(s.writers, func(writer *fileHandle) bool { return writer == h })
			}
		}
		h.cacheWriter = nil
		h.node.mu.Unlock()
		return h.saveOnClose(ctx)
	})
}
