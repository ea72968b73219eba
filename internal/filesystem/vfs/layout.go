package vfs

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// The content of a version is its data followed by its named streams.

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
		if namespace.IsSameName(stream.Name, name) {
			return segment{index, offset, stream.Size}, nil
		}
		offset += stream.Size
	}
	return segment{}, fmt.Errorf("stream %q: %w", name, ErrNotFound)
}

func findVersionSegment(version *record.Version, name string) (segment, error) {
	return findSegment(namespace.DataSize(version), version.Streams, name)
}

// clip returns the part of buffer that a read at offset fills.
func (s segment) clip(buffer []byte, offset int64) []byte {
	if offset < 0 || offset >= s.size {
		return nil
	}
	return buffer[:min(int64(len(buffer)), s.size-offset)]
}

// haveSameStream reports whether the named stream is from the same write in a and b, or in neither.
func haveSameStream(a, b []*record.Stream, name string) bool {
	findStream := func(streams []*record.Stream) *record.Stream {
		if s, err := findSegment(0, streams, name); err == nil {
			return &record.Stream{Name: streams[s.index].Name, Size: s.size, WriteId: streams[s.index].WriteId}
		}
		return nil
	}
	return proto.Equal(findStream(a), findStream(b))
}

// streamSource is a stream whose bytes begin at offset of content.
type streamSource struct {
	stream  *record.Stream
	content *record.Content
	offset  int64
}

// layout lists the data of a file, as a stream without a name, and then its named streams.
type layout []streamSource

func newLayout(version *record.Version) layout {
	offset := namespace.DataSize(version)
	l := layout{{&record.Stream{Size: offset}, version.Content, 0}}
	for _, stream := range version.Streams {
		l = append(l, streamSource{stream, version.Content, offset})
		offset += stream.Size
	}
	return l
}

// findIndex returns len(l) if there is no such stream.
func (l layout) findIndex(name string) (index int) {
	for index < len(l) && !namespace.IsSameName(l[index].stream.Name, name) {
		index++
	}
	return index
}

// setStream adds source, or replaces the stream with its name.
func (l layout) setStream(source streamSource) layout {
	if index := l.findIndex(source.stream.Name); index < len(l) {
		l[index] = source
		return l
	}
	return append(l, source)
}

// sealLayout returns a version with only the streams and the retained content of l. It moves no bytes. If data is not
// nil, it has the data, and the content inherits the hashes and the streamed packs of that buffer.
func (v *Volume) sealLayout(ctx context.Context, l layout, data *cache.WorkingCopy) (sealed *record.Version, err error) {
	sealed, appended := &record.Version{}, l[1:]
	if data == nil {
		data, appended = v.config.Cache.NewWorkingCopy(nil), l
		defer data.Close()
	} else if size := l[0].stream.Size; data.Size() != size {
		return nil, fmt.Errorf("buffer has %d bytes, expected %d", data.Size(), size)
	} else if len(appended) > 0 {
		defer func() { err = errors.Join(err, data.Truncate(context.Background(), size)) }()
	}
	for _, source := range appended {
		if err := data.CopyFrom(ctx, source.content, source.offset, data.Size(), source.stream.Size); err != nil {
			return nil, err
		}
	}
	for _, source := range l[1:] {
		sealed.Streams = append(sealed.Streams, source.stream)
	}
	sealed.Content, err = data.Seal(ctx)
	return sealed, err
}
