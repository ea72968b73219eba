package vfs

import (
	"context"
	"math"
	"slices"

	"sitefs/internal/cache"
	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// Devices that write in place without locks share one working copy, in which each can replace the other's bytes before
// they are saved. This file tracks each device's save and preserves those bytes. overlapping_save.go saves them.

// maxConcurrentSaveCount bounds deviceSave.concurrentSaves.
const maxConcurrentSaveCount = 8

// deviceSave describes one device's changes to the data of a working copy. Unlike unflushedUpdate, it outlasts flushes and
// other devices' versions. It changes under both locks of the node, except that hasReloaded and readRanges need only node.mu.
type deviceSave struct {
	// handle made the last change.
	handle  *fileHandle
	written rangeSet
	// firstSaveID is that of the last flush or version before the first change.
	firstSaveID uint64
	// followsWholeFlush is set if that was the device's own rewrite, through a handle that is still open.
	followsWholeFlush bool
	// size is what the data would have without the changes of concurrentSaves.
	size int64
	// isAcknowledged is set from the device's flush or close until its next change. wasFlushedWhole is set once written
	// has covered size at such a request.
	isAcknowledged, wasFlushedWhole bool
	// needsCheckAtClose is set if the last flush found an overlap, but no conflict yet.
	needsCheckAtClose bool

	// concurrentSaves are the latest of the other devices' saves that have changed the data during this one.
	concurrentSaves []*deviceSave
	// replaced is the part of written that has their bytes now.
	replaced rangeSet
	// readRanges has the parts of written that each other device has read.
	readRanges map[cache.Writer]rangeSet
	// hasOverlap is set once this save or a concurrent one has ignored the other's bytes. hasConflict is set too, unless
	// the other has only extended the data, or this save was flushed whole before, as an initialized file of records is.
	hasOverlap, hasConflict bool
	// hasReloaded is set by a read after which the device builds on the shared data. The next change ends the save.
	hasReloaded bool
	// hasEnded is set once it has left workingCopy.deviceSaves.
	hasEnded bool

	// content has the data of base with the ranges in preserved. Both are nil until the first of those. base is retained.
	content   *cache.WorkingCopy
	base      *record.Version
	preserved rangeSet
	// finishedSaves are the acknowledged rewrites of concurrentSaves, with retained content. This save has changed the data
	// after the first overwrittenCount of them.
	finishedSaves    []*record.Version
	overwrittenCount int
	// nextLineID lets the next conflict copy of this save supersede the previous one, or is 0.
	nextLineID uint64
}

func (c Client) getWriter() cache.Writer { return cache.Writer{Device: c.GUID, User: c.User} }

// isRewriteOf reports whether the save has written too much of size bytes to be an update in place.
func (s *deviceSave) isRewriteOf(size int64) bool {
	return !conflict.KeepsOtherBytes(size-s.written.clip(size).countBytes(), size)
}

func (s *deviceSave) isWhole() bool { return s.size > 0 && len(s.written.listGaps(0, s.size)) == 0 }

func (s *deviceSave) isSequential() bool { return len(s.written) == 1 && s.written[0].start == 0 }

func (s *deviceSave) isContinuedAt(offset int64) bool {
	return offset == s.written.countBytes() && (offset == 0 || s.isSequential())
}

// isRewrite is false for appends to existing data, however large.
func (s *deviceSave) isRewrite() bool {
	return s.isWhole() || s.handle.pattern.isRandomAccess && s.isRewriteOf(s.size)
}

// findDeviceSave may return nil. It needs either lock of the node.
func (w *workingCopy) findDeviceSave(client Client) *deviceSave {
	for _, save := range w.deviceSaves {
		if save.handle.client.isSameDevice(client) {
			return save
		}
	}
	return nil
}

// endDeviceSaves stops tracking the selected saves. It needs both locks of the node.
func (w *workingCopy) endDeviceSaves(isSelected func(*deviceSave) bool) {
	w.deviceSaves = slices.DeleteFunc(w.deviceSaves, func(save *deviceSave) bool {
		if !isSelected(save) {
			return false
		}
		if save.content != nil {
			save.content.Close()
			save.handle.volume.config.Cache.Release(save.base.Content)
		}
		save.releaseFinishedSaves(0, len(save.finishedSaves))
		save.content, save.base, save.concurrentSaves, save.readRanges = nil, nil, nil, nil
		save.hasEnded = true
		return true
	})
}

// endSavesOfHandles is endDeviceSaves for those whose last change was through one of handles.
func (w *workingCopy) endSavesOfHandles(handles ...*fileHandle) {
	w.endDeviceSaves(func(save *deviceSave) bool { return slices.Contains(handles, save.handle) })
}

func (s *deviceSave) releaseFinishedSaves(startIndex, endIndex int) {
	for _, version := range s.finishedSaves[startIndex:endIndex] {
		s.handle.volume.config.Cache.Release(version.Content)
	}
	s.finishedSaves = slices.Delete(s.finishedSaves, startIndex, endIndex)
}

// recordReadDuringSaves follows a read from start to end through h.
func (h *fileHandle) recordReadDuringSaves(start, end int64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	for _, working := range h.node.copies {
		readsCommitted := h.working == nil && h.pinned != nil && h.pinned.version.GetSaveId() == working.getCommitted().GetSaveId()
		if !h.isDataStream() || h.working != working && !readsCommitted {
			continue
		}
		for _, save := range working.deviceSaves {
			if save.handle.client.isSameDevice(h.client) {
				isUnfinished := !save.isAcknowledged && (len(save.concurrentSaves) == 0 || save.hasConflict && save.isSequential())
				save.hasReloaded = save.hasReloaded || !isUnfinished
			} else if !readsCommitted || !slices.Contains(working.writers, save.handle) {
				save.recordOtherRead(h.client, start, end)
			}
		}
	}
}

func (s *deviceSave) recordOtherRead(reader Client, start, end int64) {
	ranges := s.readRanges[reader.getWriter()]
	for _, r := range s.written.intersect(start, end) {
		ranges.add(r.start, r.end)
	}
	if s.readRanges == nil {
		s.readRanges = map[cache.Writer]rangeSet{}
	}
	s.readRanges[reader.getWriter()] = ranges
}

// trackDeviceSave precedes a change of the data from start to end, or of its size to end. It needs the operationLock.
func (h *fileHandle) trackDeviceSave(ctx context.Context, working *workingCopy, kind changeKind, start, end int64) error {
	if !h.mayInterruptSave() {
		return nil
	}
	changed := byteRange{start, end}
	switch kind {
	case changeReset:
		changed = byteRange{0, math.MaxInt64}
	case changeResize:
		changed = byteRange{end, math.MaxInt64}
	}
	h.node.mu.Lock()
	previous := working.findDeviceSave(h.client)
	working.endDeviceSaves(func(save *deviceSave) bool { return h.endsDeviceSave(save, kind, changed) })
	h.node.mu.Unlock()
	own := working.findDeviceSave(h.client)
	for _, other := range working.deviceSaves {
		if other != own && len(other.listIntactRanges(changed)) > 0 {
			if err := other.preserveWrites(ctx, working); err != nil {
				return err
			}
		}
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if own == nil {
		own = &deviceSave{size: working.dataSize, firstSaveID: working.getCommitted().GetSaveId()}
		own.followsWholeFlush = previous != nil && previous.wasFlushedWhole && isWrittenBy(working.getCommitted(), h.client)
		working.deviceSaves = append(working.deviceSaves, own)
	}
	own.handle = h
	own.recordOwnChange(kind, changed)
	for _, other := range working.deviceSaves {
		if other != own {
			other.recordOtherChange(own, kind, changed)
		}
	}
	return nil
}

// endsDeviceSave reports whether a change through h shows that save is over, or is no save of a document. It needs both
// locks of the node.
func (h *fileHandle) endsDeviceSave(save *deviceSave, kind changeKind, changed byteRange) bool {
	writer, emptiesData := save.handle, kind != changeWrite && changed.start == 0
	switch {
	case save.hasReloaded, len(save.written) >= maxRangeCount, len(save.replaced) >= maxRangeCount:
		return true
	case writer.client.isSameDevice(h.client):
		// A header that follows the flush must not land in another device's document.
		isReplaced := save.hasOverlap && len(save.replaced) > 0 && slices.ContainsFunc(save.concurrentSaves, (*deviceSave).isWhole)
		return emptiesData || save.isAcknowledged && save.isWhole() && kind == changeWrite && changed.start < save.size && !isReplaced
	case h.working.journalWriter == h.client, h.hasClientLocked() && writer.hasClientLocked():
		return true
	case save.hasOverlap:
		return false
	case emptiesData: // cutOffInterruptedSaves handles all but a flushed part of a save in place.
		return writer.mayWriteWholeFile() || len(save.written) > 0 && (!save.isSequential() || save.wasReadBy(h.client, changed))
	}
	return !save.isSequential() && len(save.listIntactRanges(changed)) > 0 && save.wasReadBy(h.client, changed)
}

// listIntactRanges returns the parts of within where the working copy has bytes of the save.
func (s *deviceSave) listIntactRanges(within byteRange) rangeSet {
	return s.written.intersect(within.start, within.end).subtract(s.replaced)
}

// wasReadBy reports whether reader has read all intact bytes of the save in within. It needs node.mu.
func (s *deviceSave) wasReadBy(reader Client, within byteRange) bool {
	return len(s.listIntactRanges(within).subtract(s.readRanges[reader.getWriter()])) == 0
}

func (s *deviceSave) recordOwnChange(kind changeKind, changed byteRange) {
	isOverwritten := func(other *deviceSave) bool { return len(other.written.intersect(changed.start, changed.end)) > 0 }
	if len(s.replaced.intersect(0, 1)) > 0 || slices.ContainsFunc(s.concurrentSaves, isOverwritten) {
		s.hasOverlap, s.hasConflict = true, s.hasConflict || !s.wasFlushedWhole
	}
	if kind == changeWrite {
		s.written.add(changed.start, changed.end)
		s.size = max(s.size, changed.end)
	} else {
		s.written.remove(changed.start, changed.end)
		s.size = changed.start
	}
	s.replaced.remove(changed.start, changed.end)
	if s.preserved.remove(changed.start, changed.end); len(s.preserved) >= maxRangeCount {
		s.preserved = slices.Clone(s.replaced)
	}
	for reader, ranges := range s.readRanges {
		ranges.remove(changed.start, changed.end)
		s.readRanges[reader] = ranges
	}
	s.isAcknowledged, s.overwrittenCount = false, len(s.finishedSaves)
}

func (s *deviceSave) recordOtherChange(other *deviceSave, kind changeKind, changed byteRange) {
	if !slices.Contains(s.concurrentSaves, other) {
		s.concurrentSaves = append(s.concurrentSaves[max(0, len(s.concurrentSaves)+1-maxConcurrentSaveCount):], other)
	}
	client := other.handle.client
	resizesUnread := kind != changeWrite && changed.start != s.size && len(s.readRanges[client.getWriter()]) == 0
	continuesOverlap := other.hasOverlap && slices.Contains(other.concurrentSaves, s) && len(other.replaced.intersect(0, 1)) > 0
	s.hasOverlap = s.hasOverlap || resizesUnread
	if !s.wasReadBy(client, changed) || continuesOverlap {
		s.hasOverlap = true
		if !s.isAcknowledged || !s.wasFlushedWhole {
			s.hasConflict, other.hasOverlap, other.hasConflict = true, true, true
		}
	}
	for _, r := range s.listIntactRanges(changed) {
		s.replaced.add(r.start, r.end)
	}
}

// preserveWrites adds the save's bytes in working to its content. It moves no bytes, and needs the operationLock.
func (s *deviceSave) preserveWrites(ctx context.Context, working *workingCopy) error {
	contents := s.handle.volume.config.Cache
	if s.content == nil {
		working.node.mu.Lock()
		s.base = working.getCommitted()
		contents.Retain(s.base.Content)
		s.content = contents.NewWorkingCopy(s.base.Content)
		working.node.mu.Unlock()
		if err := s.content.MoveTail(ctx, s.content.Size(), namespace.DataSize(s.base)); err != nil {
			return err
		}
	}
	missing := s.written.clip(working.dataSize).subtract(s.preserved) // The rest has failed or was undone.
	if len(missing) == 0 {
		return nil
	}
	sealed, err := working.content.Seal(ctx)
	if err != nil {
		return err
	}
	defer contents.Release(sealed)
	for _, r := range missing {
		if err := s.content.CopyFrom(ctx, sealed, r.start, r.start, r.end-r.start); err != nil {
			return err
		}
	}
	s.preserved = slices.Clone(s.written)
	return nil
}
