package vfs

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/replica"
)

// This file separates the unflushed writes of several handles to a file's data, for when one of them fails.

const (
	// maxUndoBytes bounds an undoLog, in which each range also counts rangeOverheadBytes.
	maxUndoBytes       = 256 << 10
	rangeOverheadBytes = 256
)

// undoLog has the unflushed bytes of one writer that another has overwritten, oldest first. It needs the operationLock.
type undoLog struct {
	ranges    []replacedRange
	sizeBytes int64
	// isIncomplete is set if ranges, or the written ranges of a writer, have reached their limit.
	isIncomplete bool
	// hasOrphanedWrites is set once the writes of a failed handle have stayed.
	hasOrphanedWrites bool
}

// unflushedUpdate describes the writes of one handle since the last flush or version. Its fields need the
// operationLock, except that the last four need node.mu.
type unflushedUpdate struct {
	// written has the bytes that no other handle has written since.
	written rangeSet
	// requiredSize is the end of its last byte. hasSetSize means that it has set the size itself.
	requiredSize int64
	hasSetSize   bool
	// isHandedOver is set once other writers may depend on the writes, as the users of a database do: one has
	// read them, or the handle has released a lock.
	isHandedOver bool
	// hasReleasedLock is set in the second case, which ends a transaction.
	hasReleasedLock bool
	// isSave is set once it has done more than append to existing data.
	isSave bool
	// isOverwriteOpen is set if it began with the open of the handle, which emptied the data.
	isOverwriteOpen bool
}

type replacedRange struct {
	writer *fileHandle
	offset int64
	data   []byte
}

// intersect returns the parts of s from start to end.
func (s rangeSet) intersect(start, end int64) (parts rangeSet) {
	for index := s.findFirst(start); index < len(s) && s[index].start < end; index++ {
		parts.add(max(start, s[index].start), min(end, s[index].end))
	}
	return parts
}

// listOtherDataWriters needs either lock of the node.
func (h *fileHandle) listOtherDataWriters(working *workingCopy) (others []*fileHandle) {
	for _, writer := range working.writers {
		if writer != h && writer.isDataStream() {
			others = append(others, writer)
		}
	}
	return others
}

// recordUpdate precedes a write to the data from start to end or, with isResize, a change of its size to end. It
// needs the operationLock.
func (h *fileHandle) recordUpdate(working *workingCopy, start, end int64, isResize bool) {
	update, log := &h.update, &working.undoLog
	if update.requiredSize = max(update.requiredSize, end); isResize {
		update.requiredSize, update.hasSetSize = end, true
		start, end = min(end, working.dataSize), max(end, working.dataSize)
	}
	for _, other := range h.listOtherDataWriters(working) {
		for _, r := range other.update.written.intersect(start, min(end, working.dataSize)) {
			log.sizeBytes += rangeOverheadBytes + r.end - r.start
			if log.isIncomplete = log.isIncomplete || log.sizeBytes > maxUndoBytes; !log.isIncomplete {
				data, err := working.readRange(context.Background(), r.start, r.end-r.start)
				log.ranges, log.isIncomplete = append(log.ranges, replacedRange{other, r.start, data}), err != nil
			}
		}
		other.update.written.remove(start, end)
	}
	log.isIncomplete = log.isIncomplete || len(update.written) >= maxRangeCount
	update.written.add(start, end)
}

// clientPageBytes is the size of a page in a client's cache. An append writes the old bytes of the last page again.
const clientPageBytes = 4096

// hasOnlyAppends reports whether the unflushed writes of h.cacheWriter may be those of another descriptor, and have only
// extended data that it did not begin. It needs the operationLock.
func (h *fileHandle) hasOnlyAppends(ctx context.Context, working *workingCopy) bool {
	h.node.mu.Lock()
	writer, committed := h.cacheWriter, working.getCommitted()
	size := namespace.DataSize(committed)
	start := max(0, size-clientPageBytes)
	mayBeAppend := writer != nil && writer.carriesOtherWrites && writer.isDataStream() && !writer.mayWriteWholeFile() && !writer.update.hasSetSize &&
		writer.update.requiredSize > size && len(writer.update.written.intersect(0, start)) == 0 && !working.isBeingOverwritten()
	h.node.mu.Unlock()
	if !mayBeAppend {
		return false
	}
	for _, r := range writer.update.written.intersect(start, size) {
		previous := make([]byte, r.end-r.start)
		_, previousErr := h.volume.readVersion(ctx, committed, "", previous, r.start)
		current, err := working.readRange(ctx, r.start, r.end-r.start)
		if previousErr != nil || err != nil || !bytes.Equal(previous, current) {
			return false
		}
	}
	return true
}

// recordSharedRead follows a read of working through h. It needs the operationLock.
func (h *fileHandle) recordSharedRead(working *workingCopy, start, end int64) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	for _, writer := range h.listOtherDataWriters(working) {
		if h.canWrite && h.isDataStream() && !h.isSameWriter(writer) && len(writer.update.written.intersect(start, end)) > 0 {
			writer.update.isHandedOver = true
		}
	}
}

// withdrawUpdate removes h, whose update in place will not be completed, from the writers of a stream that has
// others. Its writes are undone, unless those may have built on them. It needs the operationLock.
func (h *fileHandle) withdrawUpdate(ctx context.Context, working *workingCopy) (err error) {
	update, isOwnStream := &h.update, h.selectOwnStreams(working)
	isReversible := h.isDataStream() && !working.undoLog.isIncomplete
	h.node.mu.Lock()
	committedSize, isKept := namespace.DataSize(working.getCommitted()), update.isHandedOver || working.undoLog.hasOrphanedWrites
	isAppend := len(update.written) > 0 && update.written[0].start >= committedSize
	for _, other := range working.listWriters(isOwnStream) {
		// Undoing an append to a log would leave zeros before the next one.
		hasAppendedBehind := isAppend && len(other.update.written.intersect(update.written[0].end, math.MaxInt64)) > 0
		isKept = isKept || other != h && (h.isSameWriter(other) || hasAppendedBehind || other.update.hasSetSize || other.hasLocked && !isReversible)
	}
	h.node.mu.Unlock()
	if !isKept && isReversible {
		err = h.undoUpdate(ctx, working)
	}
	if err != nil || !isKept && !isReversible {
		return errors.Join(err, h.rollBack(ctx, working, isOwnStream, ErrIncompleteSave))
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	working.undoLog.hasOrphanedWrites = working.undoLog.hasOrphanedWrites || isKept && h.isDataStream()
	working.removeWriters([]*fileHandle{h})
	return nil
}

// undoUpdate gives the data the bytes and the size that the other writers alone would have left. None of them has
// set the size.
func (h *fileHandle) undoUpdate(ctx context.Context, working *workingCopy) error {
	v, others := h.volume, h.listOtherDataWriters(working)
	h.node.mu.Lock()
	committed := working.getCommitted()
	v.config.Cache.Retain(committed.Content)
	h.node.mu.Unlock()
	defer v.config.Cache.Release(committed.Content)
	committedSize := namespace.DataSize(committed)
	size := committedSize
	for _, other := range others {
		size = max(size, other.update.requiredSize)
	}
	data, _ := working.findSegment("")
	if err := working.editSegment(ctx, data, size, nil); err != nil {
		return err
	}
	var err error
	for _, r := range h.update.written.intersect(0, min(size, committedSize)) {
		err = errors.Join(err, working.content.CopyFrom(ctx, committed.Content, r.start, r.start, r.end-r.start))
	}
	for _, r := range h.update.written.intersect(committedSize, size) {
		err = errors.Join(err, working.content.ZeroRange(ctx, r.start, r.end-r.start))
	}
	for _, replaced := range working.undoLog.ranges {
		if !slices.Contains(others, replaced.writer) {
			continue
		}
		for _, r := range h.update.written.intersect(replaced.offset, min(size, replaced.offset+int64(len(replaced.data)))) {
			err = errors.Join(err, working.content.WriteAt(ctx, replaced.data[r.start-replaced.offset:r.end-replaced.offset], r.start))
			for _, other := range others {
				other.update.written.remove(r.start, r.end)
			}
			replaced.writer.update.written.add(r.start, r.end)
		}
	}
	h.publishUnrequestedChange()
	return err
}

// publishUnrequestedChange tells all clients of a change of the data that none of them has sent.
func (h *fileHandle) publishUnrequestedChange() {
	h.volume.publishEvent(func(view *replica.View) Event {
		return Event{Kind: EventModified, Path: h.getPath(view), Node: h.node.id}
	})
}

// mayInterruptSave is false for transaction logs and lock files, which are truncated by agreement.
func (h *fileHandle) mayInterruptSave() bool {
	return h.isDataStream() && !namespace.IsEphemeral(h.openedKey.Name) && !isTransactionLog(h.openedKey)
}

// overlapsSave reports whether another device may be in the middle of a save through working. One that began by
// emptying the file lasts until its close, whatever it has flushed. It needs node.mu.
func (h *fileHandle) overlapsSave(working *workingCopy) bool {
	isSaving := func(other *fileHandle) bool {
		return other.working == working && other.beginsSave && other.isDataStream() && !other.client.isSameDevice(h.client)
	}
	return !working.isNew && h.mayInterruptSave() && (slices.ContainsFunc(h.node.handles, isSaving) || len(h.listInterruptedWriters(working)) > 0)
}

// publishForeignDraft precedes the emptying of the data through h. What another client has flushed becomes a version,
// even if it is hidden, as before a delete. It needs the operationLock.
func (h *fileHandle) publishForeignDraft(ctx context.Context, working *workingCopy) error {
	draft, flusher := working.getDraft()
	if !draft.GetIsDataModified() || flusher.client == h.client || !h.mayInterruptSave() || namespace.DataSize(draft.Version) == 0 {
		return nil
	}
	return working.publishDraft(ctx)
}

// publishForeignDrafts is publishForeignDraft for all working copies. The caller holds no lock.
func (h *fileHandle) publishForeignDrafts(ctx context.Context) error {
	return h.runExclusive(ctx, func() (err error) {
		for _, working := range h.node.listDirtyCopies() {
			err = errors.Join(err, h.publishForeignDraft(ctx, working))
		}
		return err
	})
}

// listInterruptedWriters returns the other devices' handles whose unflushed save would be lost if h emptied the data
// of working. It needs node.mu.
func (h *fileHandle) listInterruptedWriters(working *workingCopy) []*fileHandle {
	if !h.mayInterruptSave() {
		return nil
	}
	return slices.DeleteFunc(h.listOtherDataWriters(working), func(writer *fileHandle) bool {
		return writer.client.isSameDevice(h.client) || !writer.update.isSave || writer.update.isHandedOver
	})
}
