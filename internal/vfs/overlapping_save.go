package vfs

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// This file keeps a deviceSave whole although another device has written the same bytes. Its functions need the node's
// operationLock.

// commitDeviceSave runs commit, which is a flush or close of h. Before that, the save of its device becomes the data of
// working again or a conflict copy, if it has to. The caller syncs.
func (h *fileHandle) commitDeviceSave(ctx context.Context, working *workingCopy, isClose bool, commit func() error) error {
	save := h.findUnacknowledgedSave(working, isClose)
	if save == nil {
		return commit()
	}
	// A flush in the middle of a rewrite leaves it to a later request.
	isRewrite := save.isWhole() || isClose && save.isRewrite()
	isMixed := len(save.replaced) > 0 || save.size != working.dataSize
	h.node.mu.Lock()
	needsSeparation, isOvertaken := isRewrite && save.conflictsAsRewrite(isClose) || save.isOverwrittenUpdate(), working.isOvertaken
	h.node.mu.Unlock()
	if needsSeparation || isRewrite && isOvertaken {
		var err error
		if isRewrite {
			err = h.copyOverwrittenSaves(working, save)
		}
		if err == nil && isMixed && needsSeparation {
			isMixed, err = h.separateSave(ctx, working, save)
		}
		if err != nil {
			h.node.mu.Lock()
			h.lostWriteErr = translateError(err)
			h.node.mu.Unlock()
			if isClose {
				_ = commit() // It discards the writes, and returns lostWriteErr.
			}
			return err
		}
	}
	if err := commit(); err != nil {
		return err
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	save.isAcknowledged = isRewrite || needsSeparation || len(save.replaced) == 0
	save.needsCheckAtClose = isMixed && save.hasOverlap && !needsSeparation
	save.wasFlushedWhole = save.wasFlushedWhole || save.isWhole()
	if isRewrite && !isMixed && !working.hasDataWriter() {
		working.recordFinishedSave(save)
	}
	return nil
}

// findUnacknowledgedSave returns the save that a successful flush or close of h acknowledges, or nil.
func (h *fileHandle) findUnacknowledgedSave(working *workingCopy, isClose bool) *deviceSave {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	save := working.findDeviceSave(h.client)
	if save == nil || save.hasReloaded || !h.isDataStream() || isClose && save.handle != h && save.handle != h.cacheWriter {
		return nil
	} else if save.isAcknowledged && (!isClose || !save.needsCheckAtClose) {
		return nil
	}
	if cmp.Or(h.lostWriteErr, h.getRefusalError(), save.handle.lostWriteErr, save.handle.getRefusalError()) != nil {
		return nil
	} else if slices.Contains(working.writers, save.handle) && working.refusal.affects(isDataStreamName) {
		return nil
	}
	return save
}

func isDataStreamName(stream string) bool { return stream == "" }

// conflictsAsRewrite reports whether the save, which is a rewrite, and the concurrent ones do not build on each other.
func (s *deviceSave) conflictsAsRewrite(isClose bool) bool {
	return s.hasConflict || s.hasOverlap && slices.ContainsFunc(s.concurrentSaves, func(other *deviceSave) bool {
		return other.isRewrite() || isClose && other.mayBecomeRewrite()
	})
}

func (s *deviceSave) mayBecomeRewrite() bool {
	return !s.hasEnded && (s.isSequential() || len(s.written) == 0)
}

// hasConflictingRewrite reports whether the writers of w are saving a document, and not sharing a database.
func (w *workingCopy) hasConflictingRewrite() bool {
	return slices.ContainsFunc(w.deviceSaves, func(save *deviceSave) bool { return save.hasConflict && save.isRewrite() })
}

// isOverwrittenUpdate reports whether the save is a partial one, whose bytes another device has replaced unread. The users
// of a database do that to free pages, but write several ranges and read some of each other's. It needs node.mu too.
func (s *deviceSave) isOverwrittenUpdate() bool {
	return s.hasConflict && len(s.replaced) > 0 && !s.isRewrite() && slices.ContainsFunc(s.concurrentSaves, func(other *deviceSave) bool {
		isUnreadRange := len(s.written) == 1 && len(s.readRanges[other.handle.client.getWriter()]) == 0 && len(other.written.intersect(s.written[0].start, s.written[0].end)) > 0
		return isUnreadRange || other.isRewrite() || !other.isAcknowledged && other.isSequential() && len(other.written.subtract(s.written)) > 0
	})
}

// recordFinishedSave tells the saves that began before the end of finished that it is the last flush or version. It needs
// node.mu too.
func (w *workingCopy) recordFinishedSave(finished *deviceSave) {
	for _, save := range w.deviceSaves {
		if save != finished && (save.hasOverlap || slices.Contains(save.concurrentSaves, finished)) {
			save.releaseFinishedSaves(save.overwrittenCount, len(save.finishedSaves)) // finished was judged against those.
			save.handle.volume.config.Cache.Retain(w.getCommitted().Content)
			save.finishedSaves = append(save.finishedSaves, w.getCommitted())
		}
	}
}

// recordUnloadedBase runs when a part of the save of client replaces a base that it may not have loaded. A concurrent save
// would end the patch that tracks this. It needs node.mu too.
func (w *workingCopy) recordUnloadedBase(client Client) {
	if save := w.findDeviceSave(client); save != nil && save.isSequential() && len(save.finishedSaves) < maxConcurrentSaveCount {
		save.handle.volume.config.Cache.Retain(w.base.version.Content)
		save.finishedSaves = slices.Insert(save.finishedSaves, 0, w.base.version)
		save.overwrittenCount++
	}
}

// copyOverwrittenSaves makes conflict copies of the finished saves that the rest of save was written into. By itself that
// rest may look like an update in place.
func (h *fileHandle) copyOverwrittenSaves(working *workingCopy, save *deviceSave) error {
	for _, version := range save.finishedSaves[:save.overwrittenCount] {
		if err := h.addConflictCopy(working, version); err != nil {
			return err
		}
	}
	save.releaseFinishedSaves(0, save.overwrittenCount)
	save.overwrittenCount = 0
	return nil
}

func (h *fileHandle) addConflictCopy(working *workingCopy, version *record.Version) error {
	working.isSynced = false
	return h.volume.updateNode(h.node, func(t *transaction) error {
		copied, directoryID := namespace.CopyVersion(version), h.node.getKey(t.View).DirectoryID
		copied.Name, copied.Site = h.node.name, h.volume.config.Replica.Site()
		if h.node.isDetached || namespace.IsDisposable(copied.Name, copied) {
			return nil
		}
		name, err := t.AddConflictCopy(directoryID, copied)
		if err != nil {
			return err
		}
		return t.announceCopy(directoryID, name)
	})
}

// separateSave makes save the data of working if that is a mix of whole saves, and otherwise a conflict copy. isMixed
// reports whether the data still differs from save.
func (h *fileHandle) separateSave(ctx context.Context, working *workingCopy, save *deviceSave) (isMixed bool, err error) {
	v, contents := h.volume, h.volume.config.Cache
	own, err := save.sealData(ctx, working)
	if err != nil {
		return true, err
	}
	defer contents.Release(own.Content)
	shared, err := h.seal(ctx, working, h.selectOwnStreams(working))
	if err != nil {
		return true, err
	}
	defer contents.Release(shared.Version.Content)
	switch {
	case v.hasEqualData(ctx, own, shared.Version):
		return false, nil
	case !save.isRewrite() && save.base.GetSaveId() == save.firstSaveID && v.hasEqualData(ctx, own, save.base):
		if save.followsWholeFlush {
			return true, h.addConflictCopy(working, save.base)
		}
		return true, nil // A viewer has written back what it read.
	case save.mayReplaceMix(working.dataSize):
		return false, save.handle.restoreData(ctx, working, own.Content)
	}
	combined, err := v.combineStreams(ctx, own, shared.Version, isDataStreamName)
	if err != nil {
		return true, err
	}
	defer contents.Release(combined.Content)
	copied := namespace.CopyVersion(shared.Version)
	copied.Content, copied.LineId = combined.Content, save.nextLineID
	copied.Author = namespace.NewAuthor(h.client.User, h.client.GUID, v.config.Replica.Site())
	save.nextLineID = namespace.GetLineID(copied) + 1
	return true, h.addConflictCopy(working, copied)
}

// hasEqualData is false if the comparison needs the store or exceeds comparisonTimeout.
func (v *Volume) hasEqualData(ctx context.Context, saved, other *record.Version) bool {
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	return v.findOrigin(ctx, &comparison{saved: getData(saved), newer: getData(other)}) == conflict.OriginNewer
}

// sealData returns a version that has only the retained content of the save.
func (s *deviceSave) sealData(ctx context.Context, working *workingCopy) (*record.Version, error) {
	if err := s.preserveWrites(ctx, working); err != nil {
		return nil, err
	}
	if err := s.content.MoveTail(ctx, s.content.Size(), s.size); err != nil {
		return nil, err
	}
	content, err := s.content.Seal(ctx)
	return &record.Version{Content: content}, err
}

// mayReplaceMix reports whether the shared data is a mix of this whole save and others, each of which is kept by
// itself. Any other data may hold updates that exist nowhere else.
func (s *deviceSave) mayReplaceMix(sharedSize int64) bool {
	hasOverwrittenOther := false
	for _, other := range s.concurrentSaves {
		if !other.isWhole() || !other.isAcknowledged && other.hasEnded {
			return false
		}
		hasOverwrittenOther = hasOverwrittenOther || len(s.listIntactRanges(byteRange{0, other.size})) > 0 || s.size == sharedSize && other.size != sharedSize
	}
	return hasOverwrittenOther && s.isWhole() && len(s.concurrentSaves) < maxConcurrentSaveCount
}

// restoreData replaces the data of working by content, as a resize and a write through h would.
func (h *fileHandle) restoreData(ctx context.Context, working *workingCopy, content *record.Content) error {
	size := content.Size
	err := h.applyChange(working, size-1, size, changeResize, func(w *workingCopy, s segment, _ string) error {
		return w.editSegment(ctx, s, size, nil)
	})
	if err != nil {
		return err
	}
	defer h.publishUnrequestedChange()
	return h.applyChange(working, 0, size, changeWrite, func(w *workingCopy, s segment, _ string) error {
		h.pinFollowersBeforeRewrite(ctx, s, 0, nil)
		return w.content.CopyFrom(ctx, content, 0, 0, size)
	})
}
