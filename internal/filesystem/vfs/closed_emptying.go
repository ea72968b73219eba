package vfs

import (
	"context"

	"sitefs/internal/filesystem/namespace"
)

// For open(O_TRUNC), Linux 6.18 empties the file through a cached handle, closes that, and only then overwrites the file.
// `truncate -s 0` sends the first two requests too, so that close is as durable as any. But it makes only a draft, which
// an overwrite by that device withdraws, unless it has been published or read.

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
		h.node.mu.Lock()
		h.branch.unreadEmptying = h.branch.flushed
		h.node.mu.Unlock()
		return h.volume.sync(ctx)
	})
}

// confirmClosedEmptying precedes an open that may read the data of n. The caller holds no lock.
func (n *node) confirmClosedEmptying() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, b := range n.branches {
		b.unreadEmptying = nil
	}
}

// withdrawClosedEmptying follows an overwrite through h. The caller holds no lock.
func (h *fileHandle) withdrawClosedEmptying(ctx context.Context) error {
	isWithdrawable := func() bool {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		b := h.branch
		return b != nil && b.unreadEmptying != nil && b.unreadEmptying == b.flushed && h.session.unfinished.writer == h && h.repeatsTruncation
	}
	if !isWithdrawable() {
		return nil
	}
	return h.runExclusive(ctx, func() error {
		if !isWithdrawable() {
			return nil
		}
		return h.withdrawDraft(ctx, nil, func() { h.branch.unreadEmptying = nil })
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
	return isAlone && isEmptied && !b.isNew && isRestorable(h.openedKey, namespace.DataSize(b.base.Version))
}

// continueEmptying precedes an overwrite through h. If the draft is its device's emptying of the file, the loss of h reports
// the version before that. It needs both locks of the node.
func (h *fileHandle) continueEmptying() {
	s, b := h.session, h.branch
	isOwnEmptying := b.flushedOverwriter != nil && b.flushedOverwriter.IsSameDevice(h.client) && namespace.DataSize(b.flushed.GetVersion()) == 0
	if isOwnEmptying && b.flushedBy.isClosed && s.unfinished.base == nil && !b.isNew && isRestorable(h.openedKey, namespace.DataSize(b.base.Version)) {
		s.unfinished = unfinishedSave{writer: h, base: b.base.Version, isOverwrite: true}
	}
}
