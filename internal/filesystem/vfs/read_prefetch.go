package vfs

import "context"

// readPattern is what a handle's reads tell the prefetch engine.
type readPattern struct{}

// readAndObserve is readData for a client.
func (h *fileHandle) readAndObserve(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return h.readData(ctx, buffer, offset)
}
