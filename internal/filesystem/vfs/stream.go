package vfs

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func (h *fileHandle) openStream(ctx context.Context, shouldCreate bool) error {
	if _, hasStream, err := h.describe(); err != nil || hasStream {
		return err
	}
	if !shouldCreate {
		return ErrNotFound
	}
	if err := cmp.Or(h.volume.requireSpace(), h.volume.WaitForBacklog(ctx, h.client, true)); err != nil {
		return err
	}
	return h.runExclusive(ctx, func() error {
		if err := h.joinWithoutFetch(); err != nil {
			return err
		}
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		info := Info{Streams: h.branch.describeStreams(h.client)}
		if info.SelectStream(h.stream) {
			return nil
		} else if len(info.Streams) >= MaxStreamCount {
			return fmt.Errorf("%w: a file has at most %d named streams", ErrStreamLimit, MaxStreamCount)
		}
		h.wasCreated = true
		h.beginChange(newResize(0))
		h.session.stream.writeID = 0
		return h.resizeStream(0) // The device's overwrite may be hiding an earlier stream of that name.
	})
}

// predictStreams returns a list with the named stream as the close of its writer will leave it. It needs node.mu.
func (b *branch) predictStreams(name string) []*record.Stream {
	if writer := b.findSession(name, (*session).isDirty); writer != nil {
		return []*record.Stream{{Name: writer.stream.name, Size: writer.state.Size(), WriteId: writer.stream.writeID}}
	}
	return b.getCommitted().Streams
}

// adoptEmptyData precedes a flush through h. If the device of h has created the file by opening a named stream,
// the empty data has no writer, so h becomes one. It needs the operationLock.
func (h *fileHandle) adoptEmptyData() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if !h.canWrite || !h.isDataStream() {
		return
	}
	b := h.branch
	isCreator := func(s *session) bool { return s.client.IsSameDevice(h.client) }
	// After a delete, empty data is no complete save.
	if b.isBeingCreated("") && b.deleted == nil && !b.hasWriter("") && slices.ContainsFunc(b.listDirtySessions(), isCreator) {
		h.markDirty()
	}
}

// editStreams applies edit, which changes the streams with names, to the file's layout, and saves the result durably.
// It needs the operationLock.
func (h *fileHandle) editStreams(ctx context.Context, names []string, edit func(layout) (layout, error)) error {
	v, b := h.volume, h.branch
	committed := b.retainCommitted()
	defer v.config.Cache.Release(committed.Content)
	edited, err := edit(newLayout(committed))
	if err != nil {
		return err
	}
	data, changesData := b.findCommittedData(), slices.Contains(names, "")
	if changesData {
		data = nil
	}
	sealed, err := v.sealLayout(ctx, edited, data)
	if err != nil {
		return err
	}
	c := &commit{restartedStreams: names}
	h.node.mu.Lock()
	if sealed.Metadata = cloneMetadata(b.metadata); !h.keepWriteTime {
		sealed.Metadata.WriteTime, sealed.Metadata.ChangeTime = toFileTime(v.now()), toFileTime(v.now())
	}
	if c.describeDraft(h, sealed, changesData); changesData {
		c.change.written = byterange.Set{{Start: 0, End: MaxFileSize}}
	}
	h.hasWritten, h.node.writerSpelling = true, h.spelling
	h.node.endOverwriteStart()
	h.node.mu.Unlock()
	defer c.end()
	if err := b.storeCommit(ctx, c, commitAsVersionUnlessHidden, nil); err != nil {
		return err
	}
	return v.sync(ctx)
}

// prepareStreamEdit gives h a session, and fails unless its stream exists. It needs the operationLock.
func (h *fileHandle) prepareStreamEdit(ctx context.Context) error {
	if err := h.joinWithoutFetch(); err != nil {
		return err
	}
	h.node.mu.Lock()
	err := h.branch.requireStream(h.stream)
	h.node.mu.Unlock()
	if err != nil {
		return err
	}
	return h.publishReplacedDraft(ctx, false)
}

// removeStream also drops the unflushed changes of the stream. It needs the operationLock.
func (h *fileHandle) removeStream(ctx context.Context) error {
	if err := h.attach(&selection{options: DataOptions{ShareWorkingCopy: true}, isForRemoval: true}); err != nil {
		return err
	}
	if err := h.prepareStreamEdit(ctx); err != nil {
		return err
	}
	return h.editStreams(ctx, []string{h.stream}, func(l layout) (layout, error) {
		return slices.DeleteFunc(l, func(source streamSource) bool { return namespace.IsSameName(source.stream.Name, h.stream) }), nil
	})
}

func (h *fileHandle) RenameStream(ctx context.Context, newName string, replace bool) error {
	if err := validateStreamName(newName); err != nil {
		return err
	}
	return h.runExclusive(ctx, func() error {
		if err := h.prepareStreamEdit(ctx); err != nil {
			return err
		}
		h.node.mu.Lock()
		b, oldName := h.branch, h.stream
		isTaken := !namespace.IsSameName(oldName, newName) && b.requireStream(newName) == nil
		sessions := slices.DeleteFunc(b.listDirtySessions(), func(s *session) bool { return s.stream != h.session.stream })
		h.node.mu.Unlock()
		if isTaken && !replace {
			return ErrExists
		}
		for _, s := range sessions {
			if err := s.commitWrites(ctx, commitAsDraft); err != nil {
				return err
			}
		}
		if err := h.editStreams(ctx, []string{oldName, newName}, func(l layout) (layout, error) {
			return l.renameStream(oldName, newName, h.volume.config.Runtime.Uint64())
		}); err != nil {
			return err
		}
		h.followStreamRename(newName)
		return nil
	})
}

// renameStream replaces any stream with newName. A rename of the data leaves that empty.
func (l layout) renameStream(oldName, newName string, writeID uint64) (layout, error) {
	index := l.findIndex(oldName)
	if index == len(l) {
		return nil, fmt.Errorf("stream %q: %w", oldName, ErrNotFound)
	}
	moved := l[index]
	moved.stream = &record.Stream{Name: newName, Size: moved.stream.Size, WriteId: writeID, Data: moved.stream.Data}
	switch {
	case index == 0 && newName != "" && (moved.stream.Size > MaxStreamBytes || len(l) > MaxStreamCount):
		return nil, fmt.Errorf("%w: a file has at most %d named streams of %d bytes", ErrStreamLimit, MaxStreamCount, MaxStreamBytes)
	case index == 0:
		l[0].stream = &record.Stream{}
	case l.findIndex(newName) == len(l):
		l[index] = moved
	default:
		l = slices.Delete(l, index, index+1)
	}
	return l.setStream(moved), nil
}

// followStreamRename moves h to the stream newName, with the other handles of its named stream. Those that read another
// version keep the name that it has. It needs the operationLock.
func (h *fileHandle) followStreamRename(newName string) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	b, oldName := h.branch, h.stream
	for _, other := range h.node.handles {
		sharesStream := oldName != "" && namespace.IsSameName(other.stream, oldName) && (other.branch == b || other.getSnapshot() == nil)
		if other != h && !sharesStream {
			continue
		}
		if other.stream = newName; other.branch == b {
			other.session.releaseHandle()
			other.joinSession()
		}
	}
}
