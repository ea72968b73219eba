package vfs

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/cache"
)

// change is a write of a range or, with isResize, a change of the size to End.
type change struct {
	openfile.Range
	isResize bool
}

func newWrite(offset, length int64) change {
	return change{Range: openfile.Range{Start: offset, End: offset + length}}
}

func newResize(size int64) change {
	return change{Range: openfile.Range{Start: size, End: size}, isResize: true}
}

// modify is the entry of every change that a client makes to a stream. It calls apply under the operationLock.
func (h *fileHandle) modify(c change, apply func(*session) error) error {
	// Even a write that is cancelled while it waits leaves a gap.
	isApplied := false
	err := h.runExclusive(context.Background(), func() error {
		h.node.mu.Lock()
		s, err := h.session, ErrReadOnly
		if h.canWrite {
			err = h.branch.requireStream(h.stream)
		}
		if err != nil {
			h.node.mu.Unlock()
			return err
		}
		writeTime := h.beginChange(c)
		err = h.branch.validateSize(h.stream, c.End)
		h.node.mu.Unlock()
		if err == nil {
			err = h.volume.WaitForBacklog(context.Background(), h.client, false)
		}
		if err != nil {
			h.refuseChange(c, err)
			return err
		}
		if err = translateError(apply(s)); err == nil {
			err = s.appendToLog(writeTime)
		}
		if err != nil {
			h.refuseChange(c, partialChangeError{err})
			return err
		}
		isApplied = true
		h.flushFinishedJournal()
		return nil
	})
	if err != nil && isApplied { // The client counts the change as failed.
		h.recordRefusal(c)
	}
	return err
}

// requireStream fails if the named stream has been removed. It needs node.mu.
func (b *branch) requireStream(name string) error {
	if name == "" || b.hasWriter(name) {
		return nil
	}
	_, err := findVersionSegment(b.getCommitted(), name)
	return err
}

// validateSize needs node.mu.
func (b *branch) validateSize(name string, size int64) error {
	limit, limitErr := int64(MaxFileSize), ErrTooLarge
	if name != "" {
		sizes := map[string]int64{}
		for _, stream := range b.getCommitted().Streams {
			sizes[namespace.FoldName(stream.Name)] = stream.Size
		}
		for _, s := range b.listDirtySessions() {
			other := namespace.FoldName(s.stream.name)
			sizes[other] = max(sizes[other], s.state.Size())
		}
		delete(sizes, "")
		delete(sizes, namespace.FoldName(name))
		limit, limitErr = MaxStreamBytes, ErrStreamLimit
		for _, otherSize := range sizes {
			limit -= otherSize
		}
	}
	if size < 0 || size > limit {
		return fmt.Errorf("%w: stream of %d bytes, expected 0 to %d", limitErr, size, limit)
	}
	return nil
}

// beginChange makes h a writer of its session, and returns the file's new write time, or zero if it keeps its own.
// It needs both locks of the node, and may release node.mu meanwhile.
func (h *fileHandle) beginChange(c change) (writeTime time.Time) {
	b, s, now := h.branch, h.session, h.volume.now()
	if revision, exists := s.stream.loadedRevisions[getWriter(h.client)]; exists {
		delete(s.stream.loadedRevisions, getWriter(h.client))
		s.stream.performEffects(s.state.Load(revision))
	}
	h.supersedeReadPasses(c)
	if !s.isDirty() && !h.hasClientLocked() {
		h.pinOtherReaders(!c.isResize && c.End > s.state.Size())
	}
	h.addWriter()
	h.hasOwnChanges, s.isUpdateFinished = true, false
	h.node.endOverwriteStart()
	h.advanceCache()
	h.recordCacheWriter()
	if b.useTime = now; !h.isDataStream() {
		s.stream.writeID = h.volume.config.Runtime.Uint64()
	}
	h.guardWrite(c, now)
	if h.keepWriteTime {
		return time.Time{}
	}
	s.times.WriteTime, s.times.ChangeTime = toFileTime(now), toFileTime(now)
	return now
}

// addWriter needs both locks of the node.
func (h *fileHandle) addWriter() {
	b, s := h.branch, h.session
	if !s.isDirty() {
		s.times = withContentTimes(nil, b.metadata)
		if namespace.IsLockFile(h.openedKey.Name) {
			b.startTimer()
		}
	}
	if !slices.Contains(s.writers, h) {
		s.writers = append(s.writers, h)
	}
	h.hasWritten, h.node.writerSpelling = true, h.spelling
}

// markDirty gives the session of h a change of no bytes, so that its flush saves the stream. It needs both locks of the node.
func (h *fileHandle) markDirty() {
	s := h.session
	s.stream.queueEffects(s.state.PrepareWrite(openfile.Range{}))
	s.stream.queueEffects(s.state.RecordWrite(openfile.Range{}))
	h.addWriter()
}

// writeRange calls write to change length bytes at offset of the handle's stream. data has those bytes, or is nil.
func (h *fileHandle) writeRange(ctx context.Context, offset, length int64, data []byte, write func(*cache.WorkingCopy) error) error {
	if offset < 0 || length < 0 || offset > math.MaxInt64-length {
		return fmt.Errorf("%w: write of %d bytes at offset %d", ErrTooLarge, length, offset)
	}
	if length == 0 {
		return nil
	}
	h.flushEarlierTransactions()
	c := newWrite(offset, length)
	return h.modify(c, func(*session) error {
		h.pinFollowersBeforeRewrite(ctx, offset, data)
		return h.writeToSession(c, write)
	})
}

// writeToSession needs the operationLock.
func (h *fileHandle) writeToSession(c change, write func(*cache.WorkingCopy) error) error {
	s := h.session
	stream := s.stream
	var target openfile.ContentID
	stream.execute(func() openfile.Effects {
		stream.isWriting, target = true, s.state.Content()
		return s.state.PrepareWrite(c.Range)
	})
	buffer, err := stream.getBuffer(target)
	if err == nil {
		buffer.SetWriter(getWriter(h.client))
		err = write(buffer)
	}
	stream.execute(func() openfile.Effects {
		if stream.isWriting = false; err == nil {
			stream.queueEffects(s.state.RecordWrite(c.Range))
			s.recordWrittenRange(c.Start, c.End)
		}
		for _, other := range stream.sessions {
			if other.hasPendingLock {
				other.recordLock()
			}
		}
		return nil
	})
	return err
}

func (h *fileHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if offset == 0 && len(data) > 0 {
		h.recordJournalHeader(ctx, data)
	}
	return h.writeRange(ctx, offset, int64(len(data)), data, func(buffer *cache.WorkingCopy) error { return buffer.WriteAt(ctx, data, offset) })
}

func (h *fileHandle) ZeroRange(ctx context.Context, offset, length int64) error {
	return h.writeRange(ctx, offset, length, nil, func(buffer *cache.WorkingCopy) error { return buffer.ZeroRange(ctx, offset, length) })
}

func (h *fileHandle) Truncate(ctx context.Context, size int64) error {
	if size == 0 {
		h.flushEndingTransaction(ctx)
	}
	withdrawn, err := h.withdrawEmptyDraft(ctx, size)
	if err != nil {
		return err
	}
	h.flushEarlierTransactions()
	return h.modify(newResize(size), func(*session) error {
		if err := h.checkGrowth(size); err != nil {
			return err
		}
		h.pinFollowersBeforeRewrite(ctx, size, nil)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		if withdrawn != nil && size == 0 && !withdrawn.handle.isClosed {
			h.node.repeatWithdrawal(withdrawn)
		}
		return h.resizeStream(size)
	})
}

// resizeStream needs both locks of the node, and releases node.mu meanwhile.
func (h *fileHandle) resizeStream(size int64) error {
	s := h.session
	s.recordWrittenRange(size, s.state.Size())
	if size == 0 {
		s.hasEmptied = true
		h.pinOtherReaders(false)
	}
	s.stream.performEffects(s.state.RecordResize(size))
	return s.stream.contents[s.state.Content()].err
}

// overwriteStream begins a new save of the handle's stream. That of the data removes the named streams.
func (h *fileHandle) overwriteStream(ctx context.Context) error {
	if h.getStream() != "" {
		return h.Truncate(ctx, 0)
	}
	err := h.modify(newResize(0), func(s *session) error {
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		for _, writer := range s.writers {
			writer.hasOwnChanges = writer == h
		}
		s.state.ForgetRefusals() // They belong to the previous save.
		s.removedStreams, s.evidence.wasTruncated = h.branch.getCommitted().Streams, true
		h.node.overwriteStart = &overwriteStart{handle: h}
		h.continueEmptying()
		return h.resizeStream(0)
	})
	if err != nil {
		return err
	}
	return h.withdrawClosedEmptying(ctx)
}
