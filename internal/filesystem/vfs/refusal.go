package vfs

import "context"

func (h *fileHandle) RecordRefusedWrite(offset, length int64) {
	h.recordRefusal(newWrite(offset, length))
}
func (h *fileHandle) RecordRefusedResize(size int64) { h.recordRefusal(newResize(size)) }

func (h *fileHandle) recordRefusal(c change) {
	_ = h.runExclusive(context.Background(), func() error { // A closed handle has no save.
		h.refuseChange(c, ErrIncompleteSave)
		return nil
	})
}

// refuseChange makes the flushes of the handle's session fail with cause until c is repeated. It needs the operationLock.
func (h *fileHandle) refuseChange(c change, cause error) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if !h.canWrite {
		return
	}
	s := h.session
	if !s.state.IsIncomplete() {
		s.refusalErr = cause
	}
	if c.isResize {
		s.state.RefuseResize(c.End)
	} else {
		s.state.RefuseWrite(c.Range)
	}
}
