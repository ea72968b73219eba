package vfs

import (
	"context"
	"fmt"

	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

const (
	copyBufferBytes         = 1 << 20
	verificationBufferBytes = 256 << 10
)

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
		file.getReader().RecordCopyBack(h.getReader())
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
	if err := h.copyFromContent(ctx, content, s.offset+sourceOffset, offset, length); err != nil {
		return err
	}
	return file.recordCopy(ctx, h)
}

// copyFromContent is WriteAt with length bytes at sourceOffset of content. It moves no bytes.
func (h *fileHandle) copyFromContent(ctx context.Context, content *record.Content, sourceOffset, offset, length int64) error {
	return h.writeRange(ctx, offset, length, nil, func(buffer *cache.WorkingCopy) error {
		return buffer.CopyFrom(ctx, content, sourceOffset, offset, length)
	})
}

// verifyCopySource downloads a range of content before it is copied. The copy may replace a version, now or by a rename, and
// that must neither give way to data that is damaged in the store nor become unreadable in an outage.
func (h *fileHandle) verifyCopySource(ctx context.Context, content *record.Content, offset, length int64) error {
	buffer := make([]byte, min(length, verificationBufferBytes))
	for end := offset + length; offset < end; offset += int64(len(buffer)) {
		if _, err := h.volume.config.Cache.ReadAt(ctx, content, buffer[:min(int64(len(buffer)), end-offset)], offset); err != nil {
			return translateError(err)
		}
	}
	return nil
}

// retainUnmodifiedContent returns the content that the handle reads, or nil if that may differ from its version.
func (h *fileHandle) retainUnmodifiedContent() (*record.Content, segment, error) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if err := h.checkReadable(); err != nil || h.branch != nil && (h.branch.isDirty() || h.branch.isNew || len(h.session.stream.copyLineIDs) > 0) {
		return nil, segment{}, err
	}
	version := h.getSnapshot().Version
	if h.branch == nil {
		version = h.getPinnedData()
	}
	s, err := findVersionSegment(version, h.stream)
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
