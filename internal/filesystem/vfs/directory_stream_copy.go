package vfs

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// streamCopy is a directory's named stream with its unflushed writes. It changes under both locks of its node.
type streamCopy struct {
	data    []byte // Copied on write.
	writers []*directoryHandle
	// changes tracks the refused changes, whose cause is refusalErr. data stands for its content.
	changes    *openfile.Session
	refusalErr error
}

// getStreamCopy returns nil if the handle's stream has no unflushed writes.
func (h *directoryHandle) getStreamCopy() *streamCopy {
	name := namespace.FoldName(h.getStream())
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.node.streamCopies[name]
}

// getUnstoredData returns what the handle sees in place of the directory's record, if anything.
func (h *directoryHandle) getUnstoredData() (data []byte, exists bool) {
	copied := h.getStreamCopy()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	switch {
	case h.pinned != nil:
		return *h.pinned, true
	case copied != nil && h.sharesCopy:
		return copied.data, true
	}
	return nil, false
}

// editData resizes the handle's stream to getSize of its size, and writes data at offset.
func (h *directoryHandle) editData(ctx context.Context, getSize func(size int64) int64, data []byte, offset int64) error {
	_ = h.node.operationLock.Acquire(context.Background()) // Even a cancelled write leaves a gap.
	defer h.node.operationLock.Release()
	copied := h.getStreamCopy()
	if copied == nil {
		stored, err := h.getStreamData()
		if err != nil {
			return err
		}
		copied = &streamCopy{data: stored}
		copied.changes, _ = openfile.NewStream(int64(len(stored))).Open()
	}
	name, oldSize := h.getStream(), int64(len(copied.data))
	size := getSize(oldSize)
	err := cmp.Or(h.validateStreamSize(offset, size), h.volume.WaitForBacklog(ctx, h.client, false))
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	isEmptying := data == nil && size == 0
	if h.isInterrupted && !isEmptying {
		h.lostWriteErr = ErrIncompleteSave
	}
	if h.lostWriteErr != nil {
		return h.lostWriteErr
	}
	if isEmptying && err == nil {
		h.interruptOtherSaves(copied, name)
	}
	if h.node.streamCopies == nil {
		h.node.streamCopies = map[string]*streamCopy{}
	}
	h.node.streamCopies[namespace.FoldName(name)], h.pinned, h.sharesCopy = copied, nil, true
	if !slices.Contains(copied.writers, h) {
		copied.writers = append(copied.writers, h)
	}
	if !copied.changes.IsIncomplete() {
		copied.refusalErr = err
	}
	switch written := newWrite(offset, int64(len(data))).Range; {
	case err != nil && data == nil:
		copied.changes.RefuseResize(size)
	case err != nil:
		copied.changes.RefuseWrite(written)
	default:
		edited := make([]byte, size)
		copy(edited, copied.data)
		copy(edited[offset:], data)
		if copied.data = edited; data == nil {
			copied.changes.RecordResize(size)
		} else {
			copied.changes.RecordWrite(written)
		}
	}
	return err
}

// validateStreamSize checks size for the handle's stream together with the directory's other streams.
func (h *directoryHandle) validateStreamSize(offset, size int64) error {
	name := h.getStream()
	return h.volume.read(func(view *replica.View) error {
		directory, err := h.getDirectory(view)
		limit := int64(MaxDirectoryStreamBytes)
		for _, stream := range directory.GetStreams() {
			if !namespace.IsSameName(stream.Name, name) {
				limit -= int64(len(stream.Data))
			}
		}
		if err == nil && (offset < 0 || size < offset || size > limit) {
			err = fmt.Errorf("%w: directory stream of %d bytes, expected at most %d", ErrStreamLimit, size, limit)
		}
		return err
	})
}

// saveStreamCopy puts the unflushed writes to the handle's stream into the directory's record. It does not sync.
func (h *directoryHandle) saveStreamCopy() error {
	_ = h.node.operationLock.Acquire(context.Background())
	defer h.node.operationLock.Release()
	copied := h.getStreamCopy()
	if copied == nil || h.lostWriteErr != nil {
		return h.lostWriteErr
	}
	if copied.changes.IsIncomplete() {
		return copied.refusalErr
	}
	for _, writer := range copied.writers {
		if writer.lostWriteErr != nil {
			return writer.lostWriteErr
		}
	}
	name := h.getStream()
	err := h.editStreams(func(streams []*record.InlineStream, index int) ([]*record.InlineStream, error) {
		if index < 0 { // Another site has removed it.
			return append(streams, &record.InlineStream{Name: name, Data: copied.data}), nil
		}
		streams[index] = &record.InlineStream{Name: streams[index].Name, Data: copied.data}
		return streams, nil
	})
	if err != nil {
		return err
	}
	for _, writer := range copied.writers {
		writer.hasWritten.Store(true)
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	delete(h.node.streamCopies, namespace.FoldName(name))
	return nil
}

// discardStreamCopy drops the unflushed writes to the handle's stream. Their writers get cause from Flush and Close.
func (h *directoryHandle) discardStreamCopy(cause error) {
	_ = h.node.operationLock.Acquire(context.Background())
	defer h.node.operationLock.Release()
	name := namespace.FoldName(h.getStream())
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if copied := h.node.streamCopies[name]; copied != nil {
		for _, writer := range copied.writers {
			writer.lostWriteErr = cause
		}
	}
	delete(h.node.streamCopies, name)
}

// getWriteState reports whether the handle has unflushed writes, and why it has lost any.
func (h *directoryHandle) getWriteState() (isWriter bool, lostWriteErr error) {
	copied := h.getStreamCopy()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return copied != nil && slices.Contains(copied.writers, h), h.lostWriteErr
}

func (h *directoryHandle) setSaving(isSaving bool) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.node.streamSavers = slices.DeleteFunc(h.node.streamSavers, func(saver *directoryHandle) bool { return saver == h })
	if isSaving {
		h.node.streamSavers = append(h.node.streamSavers, h)
	}
}

// interruptOtherSaves precedes the emptying of the handle's stream, which has name. The other devices' handles with
// unflushed writes to copied fail from now on, and those that have flushed fail if their save goes on. It needs both
// locks of the node.
func (h *directoryHandle) interruptOtherSaves(copied *streamCopy, name string) {
	isOtherDevice := func(other *directoryHandle) bool { return !other.client.IsSameDevice(h.client) }
	for _, writer := range copied.writers {
		if isOtherDevice(writer) {
			writer.lostWriteErr = ErrIncompleteSave
			copied.changes.ForgetRefusals()
		}
	}
	copied.writers = slices.DeleteFunc(copied.writers, isOtherDevice)
	for _, saver := range h.node.streamSavers {
		saver.isInterrupted = saver.isInterrupted || isOtherDevice(saver) && namespace.IsSameName(saver.getStream(), name)
	}
	if h.isInterrupted = false; !slices.Contains(h.node.streamSavers, h) {
		h.node.streamSavers = append(h.node.streamSavers, h)
	}
}
