package vfs

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// The named streams of a directory are small, and live in the directory's record.

func (h *directoryHandle) getStream() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stream
}

func findInlineStream(streams []*record.InlineStream, name string) int {
	return slices.IndexFunc(streams, func(stream *record.InlineStream) bool { return isSameName(stream.Name, name) })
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
		totalBytes := 0
		for _, stream := range streams {
			totalBytes += len(stream.Data)
		}
		if totalBytes > MaxDirectoryStreamBytes || len(streams) > MaxStreamCount {
			return fmt.Errorf("%w: %d directory streams of %d bytes, expected at most %d and %d", ErrTooLarge, len(streams), totalBytes, MaxStreamCount, MaxDirectoryStreamBytes)
		}
		h.hasWritten.Store(true)
		h.emit(t, EventMetadataChanged, directory)
		return t.SetDirectoryMetadata(directory.Id, directory.Metadata, streams, h.client.User)
	})
}

// editData resizes a copy of the handle's stream to getSize of its size, and writes data at offset.
func (h *directoryHandle) editData(getSize func(size int64) int64, data []byte, offset int64) error {
	return h.editStreams(func(streams []*record.InlineStream, index int) ([]*record.InlineStream, error) {
		if index < 0 {
			return nil, ErrNotFound
		}
		size := getSize(int64(len(streams[index].Data)))
		if offset < 0 || size < offset || size > MaxDirectoryStreamBytes {
			return nil, fmt.Errorf("%w: directory stream of %d bytes, expected at most %d", ErrTooLarge, size, MaxDirectoryStreamBytes)
		}
		edited := make([]byte, size)
		copy(edited, streams[index].Data)
		copy(edited[offset:], data)
		streams[index] = &record.InlineStream{Name: streams[index].Name, Data: edited}
		return streams, nil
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
	_, err := h.getStreamData()
	return err
}

func (h *directoryHandle) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	data, err := h.getStreamData()
	return readBytesAt(data, buffer, offset), err
}

func readBytesAt(data, buffer []byte, offset int64) int {
	if offset < 0 || offset >= int64(len(data)) {
		return 0
	}
	return copy(buffer, data[offset:])
}

func (h *directoryHandle) WriteAt(_ context.Context, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	return h.editData(func(size int64) int64 { return max(size, offset+int64(len(data))) }, data, offset)
}

func (h *directoryHandle) Truncate(_ context.Context, size int64) error {
	return h.editData(func(int64) int64 { return size }, nil, 0)
}

func (h *directoryHandle) ZeroRange(ctx context.Context, offset, length int64) error {
	return h.WriteAt(ctx, make([]byte, max(0, min(length, MaxDirectoryStreamBytes+1))), offset)
}

func (h *directoryHandle) LockRange(uint64, uint64)                    {}
func (h *directoryHandle) UnlockRange(context.Context, uint64, uint64) {}

func (h *directoryHandle) CopyRange(ctx context.Context, source Handle, sourceOffset, offset, length int64) error {
	return copyThroughBuffer(ctx, h, source, sourceOffset, offset, length)
}

func (h *directoryHandle) removeStream(ctx context.Context) error {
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
