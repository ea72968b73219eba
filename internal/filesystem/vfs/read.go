package vfs

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// checkReadable needs node.mu.
func (h *fileHandle) checkReadable() error {
	switch {
	case h.isClosed:
		return ErrClosed
	case h.isInvalidated:
		return ErrStaleHandle
	case h.getSnapshot() == nil:
		return errors.New("read from a handle before OpenData")
	}
	return h.checkEpoch()
}

func (h *fileHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at offset %d, expected at least 0", offset)
	}
	if ctx.Value(internalReadKey{}) != nil {
		return h.executePlannedRead(ctx, buffer, plannedRead{offset: min(offset, MaxFileSize)})
	}
	return h.PlanRead(buffer, offset)(ctx)
}

func (h *fileHandle) executePlannedRead(ctx context.Context, buffer []byte, plan plannedRead) (count int, err error) {
	readCtx, offset, isInternal := ctx, plan.offset, plan.sequence == 0
	if h.getStream() == "" {
		readCtx = cache.WithReader(ctx, h.reader)
	}
	if !isInternal {
		if count, isAnswered, err := h.readSupersededVersion(readCtx, buffer, plan); isAnswered {
			return count, err
		}
	}
	if count, err = h.readAndObserve(readCtx, buffer, offset); err != nil {
		return 0, errors.Join(err, h.recordFailedRead(ctx))
	}
	if !isInternal {
		h.node.mu.Lock()
		h.recordPassRead(plan, count)
		h.node.mu.Unlock()
	}
	if offset == 0 {
		h.recordJournalMagic(buffer[:count])
	}
	if err := h.trackRead(ctx, offset, int64(count)); err != nil {
		return 0, err
	}
	h.confirmChange()
	return count, nil
}

// readData waits for the operationLock only to merge other devices' writes. It holds no lock while it waits for the
// store, so cold reads overlap and delay no save.
func (h *fileHandle) readData(ctx context.Context, buffer []byte, offset int64) (int, error) {
	file, requested := h.node, openfile.Range{Start: offset, End: offset + int64(len(buffer))}
	for {
		file.mu.Lock()
		if err := h.checkReadable(); err != nil {
			file.mu.Unlock()
			return 0, err
		}
		b, s := h.branch, h.session
		if b == nil {
			if !h.hasAdvancedCache {
				h.advanceCache()
				file.refreshRecords()
			}
			version, stream := h.getPinnedData(), h.stream
			appended := h.appended.version.GetContent() // FollowAppends may release it meanwhile.
			h.volume.config.Cache.Retain(appended)
			file.mu.Unlock()
			count, err := h.volume.readVersion(ctx, version, stream, buffer, offset)
			h.volume.config.Cache.Release(appended)
			return count, err
		}
		if err := b.requireStream(h.stream); err != nil {
			file.mu.Unlock()
			return 0, err
		}
		if len(s.stream.pendingEffects) == 0 && !s.state.NeedsMerge() {
			parts, _ := s.state.Read(requested)
			captured := s.stream.captureParts(parts)
			base := b.base.Version
			isBaseData := h.isDataStream() && !b.isNew && len(captured) == 1 && captured[0].sealed == base.Content
			file.mu.Unlock()
			count, err := h.volume.readParts(ctx, captured, buffer)
			if err == nil && isBaseData {
				h.rememberHeader(namespace.GetDataID(base), offset, buffer[:count])
			}
			return count, err
		}
		b.referenceCount++
		file.mu.Unlock()
		captured, hasSession, err := h.mergeAndCapture(ctx, requested)
		if b.release(); err != nil {
			return 0, err
		} else if hasSession {
			return h.volume.readParts(ctx, captured, buffer)
		}
	}
}

// mergeAndCapture finds no session if the handle was pinned or closed during its wait for the operationLock.
func (h *fileHandle) mergeAndCapture(ctx context.Context, requested openfile.Range) (captured []capturedPart, hasSession bool, err error) {
	file := h.node
	if err := file.operationLock.Acquire(ctx); err != nil {
		return nil, false, err
	}
	defer file.operationLock.Release()
	file.mu.Lock()
	defer file.mu.Unlock()
	defer file.refreshRecords()
	for h.session != nil && !h.isClosed {
		stream := h.session.stream
		parts, effects := h.session.state.Read(requested)
		if stream.queueEffects(effects); len(stream.pendingEffects) == 0 {
			return stream.captureParts(parts), true, nil
		}
		stream.performEffects(nil)
	}
	return nil, false, nil
}

func (v *Volume) readVersion(ctx context.Context, version *record.Version, stream string, buffer []byte, offset int64) (int, error) {
	s, err := findVersionSegment(version, stream)
	if err != nil {
		return 0, err
	}
	if data := s.getInlineData(version); data != nil {
		return readBytesAt(data, buffer, offset), nil
	}
	return v.readSegment(ctx, version.Content, s, buffer, offset)
}

func (v *Volume) readSegment(ctx context.Context, content *record.Content, s segment, buffer []byte, offset int64) (int, error) {
	if buffer = s.clip(buffer, offset); len(buffer) == 0 {
		return 0, nil
	}
	count, err := v.config.Cache.ReadAt(ctx, content, buffer, s.offset+offset)
	if err == nil && offset+int64(count) == s.size {
		v.config.Cache.SyncContent(ctx, content) // A file that was read stays readable after a crash.
	}
	return count, translateError(err)
}
