package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/record"
)

// This file turns the requests that acknowledge changes into drafts and versions. Except for the methods of Handle, its
// functions need the node's operationLock.

type commitMode int

const (
	commitAsDraft commitMode = iota
	commitAsVersionUnlessHidden
	commitAsVersion
)

func (h *fileHandle) HasUnsavedChanges() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.session.isDirty()
}

func (h *fileHandle) Flush(ctx context.Context) error {
	h.renewJournalDraft(ctx)
	h.publishEarlierDrafts(ctx, openfile.TriggerUpdateBoundary)
	return h.runExclusive(ctx, func() error {
		h.node.mu.Lock()
		b, lostWriteErr := cmp.Or(h.branch, h.node.getDirtyBranch()), h.lostWriteErr
		h.node.mu.Unlock()
		if b == nil || lostWriteErr != nil || h.skipFlush() {
			return lostWriteErr
		}
		if err := h.holdEmptyDraft(ctx, b); err != nil {
			return err
		}
		h.adoptEmptyData()
		h.recordFlushedOverwrite()
		if err := h.flushWrites(ctx, b); err != nil {
			return err
		}
		h.finishSave()
		if h.node.deleter != nil {
			h.node.publishStreamDrafts(ctx)
		}
		// The timer may never find a busy file between a flush and the next write.
		if h.volume.now().Sub(b.firstFlushTime) >= openfile.MaxDraftAge {
			_ = b.publishIfDue(ctx, openfile.TriggerTimer) // The timer retries, and logs the error.
		}
		err := h.volume.sync(ctx)
		b.isSynced = err == nil
		return err
	})
}

// flushWrites adds what the handle's device has written to its stream in b to the draft. It does not sync.
func (h *fileHandle) flushWrites(ctx context.Context, b *branch) error {
	h.node.mu.Lock()
	s := cmp.Or(h.session, b.findDeviceSession(h.stream, h.client))
	h.node.mu.Unlock()
	return s.commitWrites(ctx, commitAsDraft)
}

// commitWrites commits the unflushed changes of s, which may be nil, together with the draft. It does not sync.
func (s *session) commitWrites(ctx context.Context, mode commitMode) error {
	if !s.isDirty() {
		return nil
	}
	h, b := s.writers[len(s.writers)-1], s.stream.branch
	h.node.mu.Lock()
	s.refuseSkippedWritesOfSave()
	exclusions, err := b.listExclusions(s.stream.name), s.getFailure()
	h.node.mu.Unlock()
	if err != nil {
		return err
	}
	if err := h.publishReplacedDraft(ctx, len(exclusions) > 0); err != nil {
		return err
	}
	c, err := s.planFlush(ctx)
	if err != nil {
		return err
	}
	defer c.end()
	if err := h.sealSession(ctx, c); err != nil {
		return err
	}
	if err := h.volume.config.Cache.FindDeferredDamage(ctx, c.draft.Version.Content); err != nil {
		return errors.Join(ErrIncompleteSave, err)
	}
	if c.hasDiverged() {
		return b.saveDiverged(ctx, c)
	}
	return b.storeCommit(ctx, c, mode, exclusions)
}

// storeCommit makes c a version or the draft. exclusions hide the changes that it adds to the draft.
func (b *branch) storeCommit(ctx context.Context, c *commit, mode commitMode, exclusions []*exclusion) error {
	isPublished := mode == commitAsVersion
	if mode == commitAsVersionUnlessHidden {
		c.change.isClosed = true
		state := b.getDraftState(c)
		state.IsExcluded = state.IsExcluded || len(exclusions) > 0
		isPublished, c.isDelayedAppend = openfile.ShouldPublish(openfile.TriggerClose, state), state.IsAppendLimited
	}
	if isPublished {
		return b.saveCommit(ctx, c)
	}
	if b.repeatsOutdatedData(ctx, c) {
		c.draft.IsDataModified, c.draft.Version.Author = false, namespace.GetAuthor(c.draft.Base)
	}
	if err := b.recordDraft(c, exclusions); err != nil {
		return err
	}
	return b.applyDeferredMetadata(c, false)
}

// publishReplacedDraft runs before the handle's writes join the draft. Another client's draft needs its
// own conflict check, and a complete update should not wait for the hidden one that follows it.
func (h *fileHandle) publishReplacedDraft(ctx context.Context, areWritesHidden bool) error {
	switch draft, writer := h.branch.getDraft(); {
	case draft == nil:
	case writer.client != h.client && h.isDataStream():
		return h.branch.publishIfDue(ctx, openfile.TriggerReplacement)
	case writer.client != h.client:
		return h.branch.publishIfDue(ctx, openfile.TriggerLaterChange)
	case areWritesHidden:
		return h.branch.publishIfDue(ctx, openfile.TriggerUpdateBoundary)
	}
	return nil
}

// saveBeforeRename makes a version of the draft of b and of the changes of the handle's device, because a rename is
// durable. Another device's update is not part of that, and follows the file, unless the file has no version without it.
func (h *fileHandle) saveBeforeRename(ctx context.Context, b *branch) error {
	h.node.mu.Lock()
	isHidden := slices.ContainsFunc(h.node.exclusions, func(e *exclusion) bool { return e.hides(b) && e.holder.client != h.client })
	sessions := slices.DeleteFunc(b.listDirtySessions(), func(s *session) bool { return !s.client.IsSameDevice(h.client) && !b.isBeingCreated("") })
	h.node.mu.Unlock()
	if isHidden && !b.isNew {
		return nil
	}
	for index, s := range sessions {
		mode := commitAsDraft
		if index == len(sessions)-1 {
			mode = commitAsVersion
		}
		if err := s.commitWrites(ctx, mode); err != nil {
			return err
		}
	}
	return b.publishDraft(ctx)
}

// refreshDrafts records the current name, base and metadata in the drafts of n. It does not sync.
func (n *node) refreshDrafts() error {
	for _, b := range n.listDirtyBranches() {
		n.mu.Lock()
		previous, c := b.flushed.GetVersion(), &commit{}
		if previous != nil {
			b.volume.config.Cache.Retain(previous.Content)
			c.describeDraft(b.flushedBy, &record.Version{Metadata: cloneMetadata(b.metadata), Content: previous.Content, Streams: previous.Streams}, false)
		}
		n.mu.Unlock()
		if previous == nil {
			continue
		}
		err := b.recordDraft(c, nil)
		if c.end(); err != nil {
			return err
		}
	}
	return nil
}

// prepareClose does nothing while another handle may continue the save.
func (s *session) prepareClose() {
	s.stream.execute(func() openfile.Effects {
		if s.handleCount > 1 || s.getFailure() != nil {
			return nil
		}
		return s.state.PrepareClose()
	})
}

// chooseCloseMode follows recordUnfinishedSave. A handle that has not written may be closed in the middle of another's
// save, so its close is only a flush: it is as durable, but is not published while that save goes on.
func (h *fileHandle) chooseCloseMode() commitMode {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if !h.hasWritten && h.session.unfinished.writer != nil {
		return commitAsDraft
	}
	return commitAsVersionUnlessHidden
}

// saveOnOwnClose is saveOnClose for a close that the application has asked for. That also saves the empty data of a
// file which the device has created through a named stream.
func (h *fileHandle) saveOnOwnClose(ctx context.Context) error {
	h.adoptEmptyData()
	return h.saveOnClose(ctx)
}

func (h *fileHandle) saveOnClose(ctx context.Context) error {
	h.node.mu.Lock()
	b, s, hasWritten, err := h.branch, h.session, h.hasWritten, h.lostWriteErr
	isWriter := slices.Contains(s.writers, h) || slices.Contains(s.writers, h.cacheWriter)
	if h.cacheWriter != nil {
		hasWritten, err, h.cacheWriter = true, cmp.Or(err, h.cacheWriter.lostWriteErr), nil
	}
	h.node.mu.Unlock()
	if !hasWritten {
		return nil
	}
	if !isWriter {
		h.finishSave()
		if err := cmp.Or(b.publishIfDue(ctx, openfile.TriggerClose), err); err != nil || b.isSynced {
			return err
		}
		return h.volume.sync(ctx)
	}
	if err == nil {
		s.prepareClose()
		h.recordUnfinishedSave()
		err = s.commitWrites(ctx, h.chooseCloseMode())
	}
	if err == nil {
		return h.volume.sync(ctx)
	}
	h.volume.counters.refusedSaves.Add(1)
	var keepErr error
	if errors.Is(err, ErrIncompleteSave) { // After any other error, the journal has no room for the changes.
		keepErr = h.keepCutOffSave(ctx, "a request of the save was refused after")
	}
	return errors.Join(err, keepErr, h.discardWrites(ctx, err))
}
