package vfs

import (
	"context"
	"fmt"
	"math"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

const (
	copyBufferBytes         = 1 << 20
	verificationBufferBytes = 256 << 10
)

// segment is the position of one stream in a content.
type segment struct {
	// index is that of a named stream, or -1 for the unnamed stream.
	index        int
	offset, size int64
}

func findSegment(dataSize int64, streams []*record.Stream, name string) (segment, error) {
	if name == "" {
		return segment{-1, 0, dataSize}, nil
	}
	offset := dataSize
	for index, stream := range streams {
		if isSameName(stream.Name, name) {
			return segment{index, offset, stream.Size}, nil
		}
		offset += stream.Size
	}
	return segment{}, fmt.Errorf("stream %q: %w", name, ErrNotFound)
}

// clip returns the part of buffer that a read at offset fills.
func (s segment) clip(buffer []byte, offset int64) []byte {
	if offset < 0 || offset >= s.size {
		return nil
	}
	return buffer[:min(int64(len(buffer)), s.size-offset)]
}

// The methods of workingCopy in this file need node.operationLock.

func (w *workingCopy) findSegment(name string) (segment, error) {
	return findSegment(w.dataSize, w.streams, name)
}

func (w *workingCopy) setLayout(dataSize int64, streams []*record.Stream) {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	if dataSize < w.dataSize {
		w.markWritten(dataSize, w.dataSize)
	}
	w.dataSize, w.streams = dataSize, streams
}

func (w *workingCopy) setSegmentSize(s segment, size int64) {
	if s.index < 0 {
		w.setLayout(size, w.streams)
		return
	}
	streams := slices.Clone(w.streams)
	streams[s.index] = &record.Stream{Name: streams[s.index].Name, Size: size, WriteId: streams[s.index].WriteId}
	w.setLayout(w.dataSize, streams)
}

// renewWriteID tells merges that a named stream has other bytes. It needs node.mu too.
func (w *workingCopy) renewWriteID(s segment, writeID uint64) {
	if s.index >= 0 {
		w.streams = slices.Clone(w.streams)
		w.streams[s.index] = &record.Stream{Name: w.streams[s.index].Name, Size: s.size, WriteId: writeID}
	}
}

func (w *workingCopy) getTotalSize() int64 {
	size := w.dataSize
	for _, stream := range w.streams {
		size += stream.Size
	}
	return size
}

func (w *workingCopy) validateSize(s segment, size int64) error {
	limit := int64(MaxFileSize)
	if s.index >= 0 {
		limit = MaxStreamBytes - (w.getTotalSize() - w.dataSize - s.size)
	}
	if size < 0 || size > limit {
		return fmt.Errorf("%w: stream of %d bytes, expected 0 to %d", ErrTooLarge, size, limit)
	}
	return nil
}

func (w *workingCopy) readRange(ctx context.Context, offset, length int64) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	data := make([]byte, length)
	_, err := w.content.ReadAt(ctx, data, offset)
	return data, err
}

// editSegment gives a stream a new size and calls edit, if it is not nil, to write it.
func (w *workingCopy) editSegment(ctx context.Context, s segment, size int64, edit func() error) error {
	if err := w.validateSize(s, size); err != nil {
		return err
	}
	if size == s.size {
		if edit == nil {
			return nil
		}
		return edit()
	}
	oldEnd, end := s.offset+s.size, s.offset+size
	isAppend := edit != nil && oldEnd == w.getTotalSize()
	if !isAppend {
		if err := w.content.MoveTail(ctx, oldEnd, end); err != nil {
			return err
		}
	}
	if edit != nil {
		if err := edit(); err != nil {
			_ = w.content.MoveTail(context.Background(), end, oldEnd) // A failure here is caught by the size check at sealing.
			return err
		}
	}
	w.setSegmentSize(s, size)
	return nil
}

type changeKind int

const (
	changeWrite changeKind = iota
	changeResize
	// changeReset is the emptying of the data by an open.
	changeReset
)

func (k changeKind) emptiesStream(end int64) bool {
	return k == changeReset || k == changeResize && end == 0
}

// modify runs change on the handle's stream and marks the handle as a writer. A failure makes the
// range from start to end missing or, with changeResize, the change of the size to end.
func (h *fileHandle) modify(start, end int64, kind changeKind, change func(*workingCopy, segment, string) error) error {
	// Even a write that is cancelled while it waits leaves a gap.
	return h.runExclusive(context.Background(), func() error {
		h.node.mu.Lock()
		working, canWrite := h.working, h.canWrite
		h.node.mu.Unlock()
		if !canWrite {
			return ErrReadOnly
		} else if err := h.admitChange(working, kind, start, end); err != nil {
			return err
		}
		return h.applyChange(working, start, end, kind, change)
	})
}

// applyChange is modify for a change that has been admitted. It needs the operationLock.
func (h *fileHandle) applyChange(working *workingCopy, start, end int64, kind changeKind, change func(*workingCopy, segment, string) error) error {
	stream, isResize := h.getStream(), kind == changeResize
	s, err := working.findSegment(stream)
	if err != nil {
		return err
	}
	if kind.emptiesStream(end) {
		if err := h.judgeHandedOverSaves(context.Background(), working); err != nil {
			return err
		}
	}
	h.flushEarlierTransactions(working)
	h.recordWrite(working, s.index < 0, kind, byteRange{start, end})
	if err = h.volume.WaitForBacklog(context.Background(), h.client, false); err == nil {
		err = translateError(h.trackDeviceSave(context.Background(), working, kind, start, end))
	}
	if err == nil {
		if s.index < 0 {
			h.recordUpdate(working, start, end, isResize)
		}
		err = translateError(change(working, s, stream))
	}
	if err != nil && isResize {
		working.refusal.recordFailedResize(stream, s.size, end, err)
	} else if err != nil {
		working.refusal.recordFailure(stream, start, end, err)
	} else {
		h.flushFinishedJournal(working)
	}
	return err
}

func (h *fileHandle) recordWrite(working *workingCopy, isData bool, kind changeKind, written byteRange) {
	writeTime := h.volume.now()
	now := toFileTime(writeTime)
	working.content.SetWriter(h.client.getWriter())
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.hasEmptied = h.hasEmptied && slices.Contains(working.writers, h)
	writesStream := func(writer *fileHandle) bool { return isSameName(writer.stream, h.stream) }
	if s, err := working.findSegment(h.stream); err == nil && h.canWrite && !slices.ContainsFunc(working.writers, writesStream) && !h.hasClientLocked() {
		h.pinOtherReaders(kind == changeWrite && written.end > s.size)
	}
	working.addWriter(h)
	h.node.endOverwriteStart()
	for _, other := range h.node.handles {
		if other.canWrite && h.sharesCacheWith(other) {
			other.cacheWriter = h
		}
		if isData && !other.client.isSameDevice(h.client) {
			other.pattern.currentReads = nil
		}
	}
	h.node.writerSpelling = h.spelling
	working.useTime = writeTime
	h.guardWrite(working, written.start, written.end, writeTime)
	if isData {
		working.markWritten(written.start, written.end)
		h.pattern.recordChange(kind, written.start, written.end, working.dataSize)
		h.update.isSave = h.update.isSave || h.beginsSave ||
			written.start < min(working.dataSize, namespace.DataSize(working.getCommitted()))
	}
	if s, err := working.findSegment(h.stream); err == nil && s.index >= 0 {
		working.renewWriteID(s, h.volume.config.Runtime.Uint64())
	}
	if !h.keepWriteTime {
		working.metadata.WriteTime, working.metadata.ChangeTime = now, now
	}
}

// writeRange calls write with the content offset for length bytes at offset of the handle's stream. data has
// those bytes, or is nil.
func (h *fileHandle) writeRange(ctx context.Context, offset, length int64, data []byte, write func(w *workingCopy, contentOffset int64) error) error {
	if offset < 0 || length < 0 || offset > math.MaxInt64-length {
		return fmt.Errorf("%w: write of %d bytes at offset %d", ErrTooLarge, length, offset)
	}
	if length == 0 {
		return nil
	}
	return h.modify(offset, offset+length, changeWrite, func(w *workingCopy, s segment, stream string) error {
		h.pinFollowersBeforeRewrite(ctx, s, offset, data)
		err := w.editSegment(ctx, s, max(s.size, offset+length), func() error { return write(w, s.offset+offset) })
		if err == nil {
			w.refusal.recordWrite(stream, offset, offset+length)
			h.node.mu.Lock()
			defer h.node.mu.Unlock()
			h.updateRefusals(func(r *refusal) { r.recordWrite(stream, offset, offset+length) })
		}
		return err
	})
}

func (h *fileHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if offset == 0 && len(data) > 0 {
		h.recordJournalHeader(ctx, data)
	}
	return h.writeRange(ctx, offset, int64(len(data)), data, func(w *workingCopy, contentOffset int64) error {
		return w.content.WriteAt(ctx, data, contentOffset)
	})
}

func (h *fileHandle) ZeroRange(ctx context.Context, offset, length int64) error {
	return h.writeRange(ctx, offset, length, nil, func(w *workingCopy, contentOffset int64) error {
		return w.content.ZeroRange(ctx, contentOffset, length)
	})
}

func (h *fileHandle) Truncate(ctx context.Context, size int64) error {
	if size == 0 {
		h.flushEndingTransaction(ctx)
	}
	withdrawn, err := h.withdrawEmptyDraft(ctx, size)
	if err != nil {
		return err
	}
	return h.modify(max(0, size-1), size, changeResize, func(w *workingCopy, s segment, stream string) error {
		if size == 0 {
			if err := h.cutOffInterruptedSaves(ctx, w); err != nil {
				return err
			}
		}
		h.pinFollowersBeforeRewrite(ctx, s, size, nil)
		if err := w.editSegment(ctx, s, size, nil); err != nil {
			return err
		}
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		undoesAppend := stream == "" && size == namespace.DataSize(w.getCommitted()) && !w.isBeingOverwritten()
		w.refusal.recordResize(stream, size, undoesAppend)
		h.updateRefusals(func(r *refusal) { r.recordResize(stream, size, undoesAppend) })
		if size == 0 {
			h.hasEmptied, h.beginsSave = true, true
			h.pinOtherReaders(false)
		}
		if withdrawn != nil && size == 0 && !withdrawn.handle.isClosed {
			h.node.overwriteStart = &overwriteStart{handle: withdrawn.handle, isRepeated: true}
		}
		return nil
	})
}

// isBeingOverwritten reports whether the unflushed writes have emptied the data. It needs node.mu.
func (w *workingCopy) isBeingOverwritten() bool {
	return slices.ContainsFunc(w.writers, func(writer *fileHandle) bool { return writer.hasEmptied && writer.isDataStream() })
}

// resetStream begins a new save of the handle's stream. For the unnamed stream it drops the named ones that
// nobody is writing.
func (h *fileHandle) resetStream(ctx context.Context) error {
	if h.getStream() != "" {
		return h.Truncate(ctx, 0)
	}
	return h.modify(0, 1, changeReset, func(w *workingCopy, _ segment, _ string) error {
		if err := h.cutOffInterruptedSaves(ctx, w); err != nil {
			return err
		}
		var keptStreams []*record.Stream
		for _, stream := range slices.Concat([]*record.Stream{{}}, w.streams) {
			if stream.Name != "" && len(w.listWriters(func(name string) bool { return isSameName(name, stream.Name) })) > 0 {
				keptStreams = append(keptStreams, stream)
				continue
			}
			s, _ := w.findSegment(stream.Name)
			if err := w.editSegment(ctx, s, 0, nil); err != nil {
				return err
			}
		}
		w.setLayout(0, keptStreams)
		w.refusal = w.refusal.omitStreams(func(name string) bool {
			return !slices.ContainsFunc(keptStreams, func(kept *record.Stream) bool { return isSameName(kept.Name, name) })
		})
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		h.updateRefusals(func(r *refusal) { *r = refusal{} })
		h.pinOtherReaders(false)
		h.update.hasSetSize, h.update.requiredSize, h.update.isOverwriteOpen = true, 0, true
		h.hasEmptied, h.node.overwriteStart = true, &overwriteStart{handle: h}
		return nil
	})
}

func (h *fileHandle) CopyRange(ctx context.Context, source Handle, sourceOffset, offset, length int64) error {
	file, isFile := source.(*fileHandle)
	if !isFile {
		return copyThroughBuffer(ctx, h, source, sourceOffset, offset, length)
	}
	content, s, err := file.retainUnmodifiedContent()
	if err != nil {
		return err
	}
	if content == nil {
		file.recordCopyBack(h)
		return copyThroughBuffer(ctx, h, source, sourceOffset, offset, length)
	}
	defer h.volume.config.Cache.Release(content)
	if sourceOffset < 0 || length < 0 || sourceOffset > s.size-length {
		return fmt.Errorf("copy %d bytes at offset %d of a stream of %d bytes: %w", length, sourceOffset, s.size, ErrTooLarge)
	}
	if !h.volume.config.IsStoreReachable() && !h.volume.config.Cache.IsCached(content) { // The copy must be readable.
		return copyThroughBuffer(ctx, h, source, sourceOffset, offset, length)
	}
	if err := h.verifyCopySource(ctx, content, s.offset+sourceOffset, length); err != nil {
		h.RecordRefusedWrite(offset, length)
		return err
	}
	err = h.writeRange(ctx, offset, length, nil, func(w *workingCopy, contentOffset int64) error {
		return w.content.CopyFrom(ctx, content, s.offset+sourceOffset, contentOffset, length)
	})
	if err != nil {
		return err
	}
	return file.recordCopy(ctx, h)
}

// verifyCopySource reads a range of content before it is copied. The copy may replace a version, now or by a rename. That
// must not give way to data that is damaged in the store, or that an outage makes unreadable before the close.
func (h *fileHandle) verifyCopySource(ctx context.Context, content *record.Content, offset, length int64) error {
	buffer := make([]byte, min(length, verificationBufferBytes))
	for end := offset + length; offset < end; offset += int64(len(buffer)) {
		if _, err := h.volume.config.Cache.ReadAt(ctx, content, buffer[:min(int64(len(buffer)), end-offset)], offset); err != nil {
			return translateError(err)
		}
	}
	return nil
}

// retainUnmodifiedContent returns the content that the handle reads, or nil if that has unsaved
// changes.
func (h *fileHandle) retainUnmodifiedContent() (*record.Content, segment, error) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if err := h.checkReadable(); err != nil || h.working != nil && (h.working.isDirty() || h.working.isNew) {
		return nil, segment{}, err
	}
	version := h.getSnapshot().version
	s, err := findSegment(namespace.DataSize(version), version.Streams, h.stream)
	if err != nil {
		return nil, s, err
	}
	h.volume.config.Cache.Retain(version.Content)
	return version.Content, s, nil
}

func copyThroughBuffer(ctx context.Context, target, source Handle, sourceOffset, offset, length int64) error {
	buffer := make([]byte, max(0, min(length, copyBufferBytes)))
	for copied := int64(0); copied < length; copied += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), length-copied)]
		count, err := source.ReadAt(WithInternalReads(ctx), buffer, sourceOffset+copied)
		if err != nil {
			return err
		}
		if count < len(buffer) {
			return fmt.Errorf("copy %d bytes at offset %d, past the end of the source: %w", length, sourceOffset, ErrTooLarge)
		}
		if err := target.WriteAt(ctx, buffer, offset+copied); err != nil {
			return err
		}
	}
	return nil
}
