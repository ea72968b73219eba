package vfs

import (
	"context"

	"sitefs/internal/filesystem/namespace"
)

// For open(O_TRUNC), Linux 6.18 empties the file through a cached handle, closes that, and only then overwrites the file.
// `truncate -s 0` sends the first two requests too, so that close is as durable as any. But it makes only a draft, which
// the overwrite replaces before another site sees it.

// EmptyingCloser is implemented by the handles of live files.
type EmptyingCloser interface {
	// CloseBeforeOverwrite is Close for a client that may overwrite the file next, if the handle has only emptied it.
	CloseBeforeOverwrite(ctx context.Context) error
}

func (h *fileHandle) CloseBeforeOverwrite(ctx context.Context) error {
	return h.finish(ctx, func(ctx context.Context) error {
		if !h.hasOnlyEmptied() {
			return h.saveOnOwnClose(ctx)
		}
		if h.session.commitWrites(ctx, commitAsDraft) != nil {
			return h.saveOnOwnClose(ctx) // It meets the same error, and ends the save.
		}
		return h.volume.sync(ctx)
	})
}

// hasOnlyEmptied reports whether the closing handle h is the last of its file, and has emptied a document that it did not
// open to overwrite. It needs the operationLock.
func (h *fileHandle) hasOnlyEmptied() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	s, b := h.session, h.branch
	isAlone := len(h.node.handles) == 0 && len(h.node.branches) == 1 && b.flushed == nil
	isEmptied := s.isOverwriter() && s.state.GetContentSize() == 0 && !s.evidence.wasTruncated && s.unfinished.base == nil && h.lostWriteErr == nil
	return isAlone && isEmptied && !b.isNew && isRestorable(h.openedKey, namespace.DataSize(b.base.version))
}

// continueEmptying precedes an overwrite through h. If the draft is its device's emptying of the file, the loss of h reports
// the version before that. It needs both locks of the node.
func (h *fileHandle) continueEmptying() {
	s, b := h.session, h.branch
	isOwnEmptying := b.flushedOverwriter != nil && b.flushedOverwriter.isSameDevice(h.client) && namespace.DataSize(b.flushed.GetVersion()) == 0
	if isOwnEmptying && b.flushedBy.isClosed && s.unfinished.base == nil && !b.isNew && isRestorable(h.openedKey, namespace.DataSize(b.base.version)) {
		s.unfinished = unfinishedSave{writer: h, base: b.base.version, isOverwrite: true}
	}
}
