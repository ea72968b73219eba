package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// For open(O_TRUNC), Linux overwrites the file, flushes it and sets its size to 0. That flush saves nothing, but
// a program that empties a file on purpose sends the same first two requests. So the flush makes a durable draft,
// which the third request withdraws. For at most openfile.IdleInterval, the draft is neither published nor read.
// If the client is known to send all three, the flush is skipped, so that a failure after it empties nothing.
// Any other client may have meant its flush, so the timer repeats that unless a write follows.

// overwriteStart is an overwrite, or a create after a delete, that no write has followed yet. It changes under both locks of its node.
type overwriteStart struct {
	handle *fileHandle
	// isRepeated is set after a withdrawal. Linux also flushes before every other change of the size.
	isRepeated bool
	// isFlushSkipped is set once skipFlush has applied.
	isFlushSkipped bool
	// isFlushOwed is set after the withdrawal of a flush that an application may have asked for.
	isFlushOwed bool
	// The other fields are set by the first flush. deleted is branch.deleted, with retained content.
	deleted  *record.Draft
	deadline time.Time
	ended    platform.Event
}

// getRemainingTime is positive while the draft of the overwrite is held back. start may be nil.
func (start *overwriteStart) getRemainingTime(now time.Time) time.Duration {
	if start == nil || start.ended == nil || start.deadline.Sub(now) > openfile.IdleInterval { // The clock has been set back.
		return 0
	}
	return start.deadline.Sub(now)
}

// endOverwriteStart makes a flush of the emptied file an ordinary one. It needs both locks.
func (n *node) endOverwriteStart() {
	if start := n.overwriteStart; start != nil && start.ended != nil {
		start.ended.Set()
		start.handle.volume.config.Cache.Release(start.deleted.GetVersion().GetContent())
	}
	n.overwriteStart = nil
}

// skipFlush reports whether a flush through h is only a step of its client's open. That depends only on the requests of
// that client, and holds for a replay after a reconnect too. It needs the operationLock.
func (h *fileHandle) skipFlush() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	s := h.session
	if !s.isDirty() {
		return false
	}
	isOpening := func(writer *fileHandle) bool {
		return writer.repeatsTruncation && !writer.isClosed && h.isSameWriter(writer)
	}
	replacesData := s.evidence.wasTruncated || h.branch.deleted != nil
	if !replacesData || s.state.GetContentSize() > 0 || !slices.ContainsFunc(s.writers, isOpening) {
		h.endTruncatingOpens()
		return false
	}
	if start := h.node.overwriteStart; start != nil && isOpening(start.handle) {
		start.isFlushSkipped = true
	}
	return true
}

// repeatWithdrawal follows the change of the size to 0 that has withdrawn the flush of withdrawn. It needs both locks.
func (n *node) repeatWithdrawal(withdrawn *overwriteStart) {
	isFlushOwed := withdrawn.isFlushOwed || !withdrawn.isRepeated && !withdrawn.isFlushSkipped
	n.overwriteStart = &overwriteStart{handle: withdrawn.handle, isRepeated: true, isFlushOwed: isFlushOwed}
	if isFlushOwed {
		withdrawn.handle.branch.startTimer()
	}
}

// isFlushOwed needs node.mu.
func (b *branch) isFlushOwed() bool {
	start := b.node.overwriteStart
	return start != nil && start.isFlushOwed && start.ended == nil && start.handle.branch == b
}

// repeatOwedFlush restores a withdrawn flush that no write has followed for openfile.IdleInterval. It needs the operationLock.
func (b *branch) repeatOwedFlush(ctx context.Context) error {
	b.node.mu.Lock()
	if !b.isFlushOwed() || b.volume.now().Sub(b.useTime).Abs() < openfile.IdleInterval {
		b.node.mu.Unlock()
		return nil
	}
	h := b.node.overwriteStart.handle
	b.node.endOverwriteStart()
	b.node.mu.Unlock()
	h.recordFlushedOverwrite()
	if err := h.flushWrites(ctx, b); err != nil {
		return err
	}
	return b.volume.sync(ctx)
}

// endTruncatingOpens makes every later flush of the handle's session one that an application has asked for. It needs node.mu.
func (h *fileHandle) endTruncatingOpens() {
	for _, other := range h.node.handles {
		other.repeatsTruncation = other.repeatsTruncation && other.session != h.session
	}
}

// holdEmptyDraft precedes a flush of b. It needs the operationLock.
func (h *fileHandle) holdEmptyDraft(ctx context.Context, b *branch) error {
	v, file, start := h.volume, h.node, h.node.overwriteStart
	if start == nil || !start.handle.client.IsSameDevice(h.client) {
		return nil
	}
	// Withdrawing the next draft must not take an earlier flush with it.
	if err := b.publishIfDue(ctx, openfile.TriggerReplacement); err != nil {
		return err
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	if start.ended == nil && b.flushed == nil && start.handle.branch == b {
		start.deadline, start.ended = v.now().Add(openfile.IdleInterval), v.config.Runtime.NewEvent()
		start.deleted = b.deleted
		v.config.Cache.Retain(start.deleted.GetVersion().GetContent())
	} else {
		file.endOverwriteStart()
	}
	return nil
}

// withdrawEmptyDraft precedes a change of the size.
func (h *fileHandle) withdrawEmptyDraft(ctx context.Context, size int64) (withdrawn *overwriteStart, err error) {
	err = h.runExclusive(context.Background(), func() error {
		file, start := h.node, h.node.overwriteStart
		file.mu.Lock()
		h.endTruncatingOpens()
		file.mu.Unlock()
		if start == nil || start.handle.client != h.client || !h.isDataStream() || size > 0 && !start.isRepeated {
			return nil
		}
		if draft, flusher := start.handle.branch.getDraft(); start.ended == nil || draft == nil || flusher.session != start.handle.session {
			if start.isFlushSkipped {
				withdrawn = start
			}
			return nil
		}
		return start.handle.withdrawDraft(ctx, start.deleted, func() {
			withdrawn = start
			file.endOverwriteStart()
		})
	})
	return withdrawn, err
}

// withdrawDraft durably removes the draft of the handle's branch, whose changes its session has too. deleted, which may
// be nil, was branch.deleted before the flush. onWithdrawn runs under both locks. It needs the operationLock.
func (h *fileHandle) withdrawDraft(ctx context.Context, deleted *record.Draft, onWithdrawn func()) error {
	err := h.volume.updateNode(h.node, func(t *transaction) error {
		t.AllowOverflow()
		if h.branch.isNew {
			t.beginRecreate(h.branch, deleted)
		}
		t.onCommit(func() {
			h.node.mu.Lock()
			defer h.node.mu.Unlock()
			h.withdrawFlush()
			onWithdrawn()
		})
		t.removeDraft(h.branch)
		return nil
	})
	if err != nil {
		return err
	}
	return h.volume.sync(ctx)
}

// withdrawFlush makes the emptying of the data through h unflushed again. It needs both locks.
func (h *fileHandle) withdrawFlush() {
	s := h.session
	for _, draft := range s.stream.state.ListDrafts() {
		s.stream.queueEffects(s.stream.state.Withdraw(draft.Content))
	}
	h.markDirty()
	b := h.branch
	s.hasEmptied, s.stream.committedBufferID = true, 0
	if s.unfinished.base == b.base.Version {
		s.unfinished = unfinishedSave{}
	}
	s.evidence.base, s.evidence.isNew = b.base.Version, b.isNew
	if !b.isNew {
		s.removedStreams, b.metadata = b.base.Version.Streams, withContentTimes(b.metadata, b.base.Version.Metadata)
	}
}

// attachAfterOverwriteStart is attach for a reader that must not get a draft which is about to be withdrawn.
func (h *fileHandle) attachAfterOverwriteStart(ctx context.Context, s *selection) error {
	if !s.options.Truncate {
		h.node.confirmClosedEmptying()
	}
	s.mayAwaitOverwrite = true
	err := h.attach(s)
	if s.mayAwaitOverwrite = false; err != nil || s.overwriteStart == nil {
		return err
	}
	waitContext, cancel := h.volume.config.Runtime.WithTimeout(ctx, s.overwriteStart.getRemainingTime(h.volume.now()))
	defer cancel()
	_ = s.overwriteStart.ended.Wait(waitContext) // After the timeout the file counts as emptied on purpose.
	return h.attach(s)
}
