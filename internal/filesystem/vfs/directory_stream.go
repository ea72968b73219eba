package vfs

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The named streams of a directory are small, and live in the directory's record.

func (h *directoryHandle) getStream() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stream
}

func findInlineStream(streams []*record.InlineStream, name string) int {
	return slices.IndexFunc(streams, func(stream *record.InlineStream) bool { return namespace.IsSameName(stream.Name, name) })
}

// editStreams replaces the list of streams by what edit makes of a copy. Index is that of the
// handle's stream, or -1.
func (h *directoryHandle) editStreams(edit func(streams []*record.InlineStream, index int) ([]*record.InlineStream, error)) error {
	name := h.getStream()
	if name == "" {
		return ErrIsDirectory
	}
	if err := h.volume.WaitForBacklog(context.Background(), h.client, false); err != nil {
		return err
	}
	return h.update(func(t *transaction, directory *record.Directory) error {
		streams, err := edit(slices.Clone(directory.Streams), findInlineStream(directory.Streams, name))
		if err != nil || slices.Equal(streams, directory.Streams) {
			return err
		}
		if err := validateInlineStreams(streams); err != nil {
			return err
		}
		if err := t.staleness.JudgeDirectoryStreams(h.client, directory, streams); err != nil {
			return err
		}
		h.hasWritten.Store(true)
		h.emit(t, EventMetadataChanged, directory)
		return t.SetDirectoryMetadata(directory.Id, directory.Metadata, streams, h.client.User)
	})
}

func (h *directoryHandle) openStream(_ context.Context, shouldCreate bool) error {
	if !shouldCreate {
		_, err := h.getStreamData()
		return err
	}
	return h.editStreams(func(streams []*record.InlineStream, index int) ([]*record.InlineStream, error) {
		if index >= 0 {
			return streams, nil
		}
		h.wasCreated = true
		h.setSaving(true)
		return append(streams, &record.InlineStream{Name: h.getStream()}), nil
	})
}

func (h *directoryHandle) getStreamData() (data []byte, err error) {
	name := h.getStream()
	if name == "" {
		return nil, ErrIsDirectory
	}
	err = h.volume.read(func(view *replica.View) error {
		directory, err := h.getDirectory(view)
		if err != nil {
			return err
		}
		index := findInlineStream(directory.Streams, name)
		if index < 0 {
			return ErrNotFound
		}
		data = directory.Streams[index].Data
		return nil
	})
	return data, err
}

func (h *directoryHandle) OpenData(ctx context.Context, options DataOptions) error {
	if options.Truncate {
		return h.Truncate(ctx, 0)
	}
	data, err := h.getStreamData()
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if options.Write || options.ShareWorkingCopy {
		h.pinned, h.sharesCopy = nil, true
	} else if !h.sharesCopy && h.pinned == nil {
		h.pinned = &data
	}
	return err
}

func (h *directoryHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (_ int, err error) {
	data, exists := h.getUnstoredData()
	if !exists {
		data, err = h.getStreamData()
	}
	if isWriter, _ := h.getWriteState(); err == nil && !isWriter {
		err = h.volume.recordStreamRead(ctx, h.opened.Id, localstate.StreamUse{Client: h.client, OwnerID: h.opened.Id, Name: h.getStream()}, localstate.HashStream(data), int64(len(data)))
	}
	return readBytesAt(data, buffer, offset), err
}

func readBytesAt(data, buffer []byte, offset int64) int {
	if offset < 0 || offset >= int64(len(data)) {
		return 0
	}
	return copy(buffer, data[offset:])
}

func (h *directoryHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	return h.editData(ctx, func(size int64) int64 { return max(size, offset+int64(len(data))) }, data, offset)
}

func (h *directoryHandle) Truncate(ctx context.Context, size int64) error {
	return h.editData(ctx, func(int64) int64 { return size }, nil, 0)
}

func (h *directoryHandle) ZeroRange(ctx context.Context, offset, length int64) error {
	return h.WriteAt(ctx, make([]byte, max(0, min(length, MaxDirectoryStreamBytes+1))), offset)
}

func (h *directoryHandle) LockRange(uint64, uint64) {}

func (h *directoryHandle) UnlockRange(context.Context, uint64, uint64) {}

func (h *directoryHandle) CopyRange(ctx context.Context, source Handle, sourceOffset, offset, length int64) error {
	return copyThroughBuffer(ctx, h, source, sourceOffset, offset, length)
}

func (h *directoryHandle) removeStream(ctx context.Context) error {
	h.discardStreamCopy(nil)
	err := h.editStreams(func(streams []*record.InlineStream, index int) ([]*record.InlineStream, error) {
		if index < 0 {
			return nil, ErrNotFound
		}
		return slices.Delete(streams, index, index+1), nil
	})
	if err != nil {
		return err
	}
	return h.Flush(ctx)
}

func (h *directoryHandle) RenameStream(ctx context.Context, newName string, replace bool) error {
	if newName == "" {
		return ErrIsDirectory
	}
	if err := validateStreamName(newName); err != nil {
		return err
	}
	if err := h.saveStreamCopy(); err != nil {
		return err
	}
	err := h.editStreams(func(streams []*record.InlineStream, index int) ([]*record.InlineStream, error) {
		if index < 0 {
			return nil, ErrNotFound
		}
		targetIndex := findInlineStream(streams, newName)
		streams[index] = &record.InlineStream{Name: newName, Data: streams[index].Data}
		if targetIndex < 0 || targetIndex == index {
			return streams, nil
		}
		if !replace {
			return nil, ErrExists
		}
		return slices.Delete(streams, targetIndex, targetIndex+1), nil
	})
	if err != nil {
		return err
	}
	h.mu.Lock()
	h.stream = newName
	h.mu.Unlock()
	return h.Flush(ctx)
}

func validateInlineStreams(streams []*record.InlineStream) error {
	totalBytes := 0
	for _, stream := range streams {
		totalBytes += len(stream.Data)
	}
	if totalBytes > MaxDirectoryStreamBytes || len(streams) > MaxStreamCount {
		return fmt.Errorf("%w: %d directory streams of %d bytes, expected at most %d and %d", ErrStreamLimit, len(streams), totalBytes, MaxStreamCount, MaxDirectoryStreamBytes)
	}
	return nil
}
