package vfs

import (
	"cmp"
	"context"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// InterruptedOverwriteReporter is implemented by the handles of live files.
type InterruptedOverwriteReporter interface {
	// ReportInterruptedOverwrite precedes the Close of a handle whose client may have given up a write. If that would save
	// an overwrite that has a hole, or is shorter than the version that it replaces, it reports that version.
	ReportInterruptedOverwrite(ctx context.Context) error
}

func (h *fileHandle) ReportInterruptedOverwrite(ctx context.Context) error {
	return h.runExclusive(ctx, func() error {
		h.node.mu.Lock()
		s, b := h.session, h.branch
		isOverwrite := s.isDirty() && h.isDataStream() && !b.isNew && s.getFailure() == nil && (s.hasEmptied || s.unfinished.isOverwrite)
		if !isOverwrite {
			h.node.mu.Unlock()
			return nil
		}
		held := heldVersion{s, cmp.Or(s.unfinished.base, b.base.Version), record.HeldVersion_CAUSE_OTHER_CLOSE}
		size := namespace.DataSize(held.version)
		mayBeIncomplete := isRestorable(h.openedKey, size) && (s.state.HasHole() || s.state.GetContentSize() < size)
		h.node.mu.Unlock()
		if !mayBeIncomplete {
			return nil
		}
		return b.updateAttached(func(t *transaction, directoryID uint64) error {
			return t.keepHeldVersion(directoryID, h.node.name, held.describe())
		})
	})
}
