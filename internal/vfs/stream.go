package vfs

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"sitefs/internal/record"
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
		working, err := h.joinWithoutFetch()
		if err != nil {
			return err
		}
		stream := h.getStream()
		if _, err := working.findSegment(stream); err == nil {
			return nil
		}
		if len(working.streams) >= MaxStreamCount {
			return fmt.Errorf("%w: a file has at most %d named streams", ErrTooLarge, MaxStreamCount)
		}
		h.wasCreated = true
		h.recordWrite(working, false, changeResize, byteRange{})
		working.setLayout(working.dataSize, append(slices.Clip(working.streams), &record.Stream{Name: stream}))
		return nil
	})
}

// adoptEmptyData precedes a flush of working through h. If the device of h has created the file by opening a named stream,
// the empty data has no writer, so h becomes one. It needs the operationLock.
func (h *fileHandle) adoptEmptyData(working *workingCopy) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	isCreator := func(writer *fileHandle) bool { return writer.client.isSameDevice(h.client) }
	// After a delete, empty data is no complete save.
	isUnflushedFile := working.isNew && working.flushed == nil && working.deleted == nil && !working.hasDataWriter()
	if isUnflushedFile && h.working == working && h.canWrite && h.isDataStream() && slices.ContainsFunc(working.writers, isCreator) {
		working.addWriter(h)
	}
}

// editStreams applies edit to the file's working copy and saves it durably. It needs the
// operationLock.
func (h *fileHandle) editStreams(ctx context.Context, edit func(*workingCopy, segment) error) error {
	working, err := h.joinWithoutFetch()
	if err != nil {
		return err
	}
	s, err := working.findSegment(h.getStream())
	if err != nil {
		return err
	}
	if err := edit(working, s); err != nil {
		return err
	}
	if err := h.saveWrites(ctx, working); err != nil {
		return err
	}
	h.previousStream = h.stream
	return h.volume.sync(ctx)
}

// dropSegment removes a named stream, or empties the unnamed one.
func (h *fileHandle) dropSegment(ctx context.Context, working *workingCopy, s segment) error {
	if err := working.editSegment(ctx, s, 0, nil); err != nil {
		return err
	}
	h.recordWrite(working, s.index < 0, changeResize, byteRange{})
	if s.index >= 0 {
		working.setLayout(working.dataSize, slices.Delete(slices.Clone(working.streams), s.index, s.index+1))
	}
	return nil
}

func (h *fileHandle) removeStream(ctx context.Context) error {
	return h.editStreams(ctx, func(working *workingCopy, s segment) error { return h.dropSegment(ctx, working, s) })
}

func (h *fileHandle) RenameStream(ctx context.Context, newName string, replace bool) error {
	if err := validateStreamName(newName); err != nil {
		return err
	}
	return h.runExclusive(ctx, func() error {
		return h.editStreams(ctx, func(working *workingCopy, source segment) error {
			target, err := working.findSegment(newName)
			exists := err == nil
			switch {
			case exists && target.index != source.index && !replace:
				return ErrExists
			case source.index >= 0 && (!exists || target.index == source.index):
				streams := slices.Clone(working.streams)
				streams[source.index] = &record.Stream{Name: newName, Size: source.size, WriteId: h.volume.config.Runtime.Uint64()}
				h.recordWrite(working, false, changeResize, byteRange{})
				working.setLayout(working.dataSize, streams)
			case !exists || target.index != source.index:
				if err := h.moveStreamData(ctx, working, source, newName); err != nil {
					return err
				}
			}
			h.node.mu.Lock()
			defer h.node.mu.Unlock()
			for _, other := range h.node.handles { // Those that read another version keep the name that it has.
				sharesStream := other.working == working || other.getSnapshot() == nil
				if other != h && sharesStream && !h.isDataStream() && isSameName(other.stream, h.stream) {
					other.stream, other.previousStream = newName, newName
				}
			}
			h.stream = newName
			return nil
		})
	})
}

// moveStreamData moves the bytes of source to the stream newName, which it creates or replaces.
func (h *fileHandle) moveStreamData(ctx context.Context, working *workingCopy, source segment, newName string) error {
	if source.size > MaxStreamBytes || len(working.streams) >= MaxStreamCount && source.index < 0 {
		return fmt.Errorf("%w: a file has at most %d named streams of %d bytes", ErrTooLarge, MaxStreamCount, MaxStreamBytes)
	}
	data, err := working.readRange(ctx, source.offset, source.size)
	if err != nil {
		return err
	}
	if err := h.dropSegment(ctx, working, source); err != nil {
		return err
	}
	if _, err := working.findSegment(newName); err != nil {
		working.setLayout(working.dataSize, append(slices.Clip(working.streams), &record.Stream{Name: newName}))
	}
	target, _ := working.findSegment(newName)
	h.recordWrite(working, target.index < 0, changeResize, byteRange{})
	h.node.mu.Lock()
	working.renewWriteID(target, h.volume.config.Runtime.Uint64())
	h.node.mu.Unlock()
	err = working.editSegment(ctx, target, source.size, nil)
	if err == nil && len(data) > 0 {
		err = working.content.WriteAt(ctx, data, target.offset)
	}
	if err != nil {
		working.refusal.recordFailure(newName, 0, source.size, translateError(err))
	}
	return err
}
