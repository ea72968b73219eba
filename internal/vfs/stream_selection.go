package vfs

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// All streams of a file share one working copy, but each is flushed, closed and rolled back by itself.
// Otherwise tagging a file would save half of another handle's update of its data.
// The functions in this file need the node's operationLock.

// streamFilter selects streams by name. The data is the stream "".
type streamFilter func(stream string) bool

func allStreams(string) bool { return true }
func noStreams(string) bool  { return false }

// selectOwnStreams selects the streams that h may have changed. Overwriting the data removes the named
// streams, so those that nobody is writing go with the data.
func (h *fileHandle) selectOwnStreams(working *workingCopy) streamFilter {
	var others []string
	for _, writer := range working.writers {
		if !isSameName(writer.stream, h.stream) && !isSameName(writer.stream, h.previousStream) {
			others = append(others, writer.stream)
		}
	}
	switch {
	case len(others) == 0:
		return allStreams
	case slices.Contains(others, ""):
		return func(stream string) bool { return isSameName(stream, h.stream) || isSameName(stream, h.previousStream) }
	}
	return func(stream string) bool {
		return !slices.ContainsFunc(others, func(other string) bool { return isSameName(stream, other) })
	}
}

func (w *workingCopy) listWriters(isSelected streamFilter) []*fileHandle {
	return slices.DeleteFunc(slices.Clone(w.writers), func(writer *fileHandle) bool { return !isSelected(writer.stream) })
}

// hasDataWriter reports whether the data has unflushed writes. It needs node.mu or the operationLock.
func (w *workingCopy) hasDataWriter() bool {
	return slices.ContainsFunc(w.writers, (*fileHandle).isDataStream)
}

// hasModifiedData reports whether the data that sealStreams returns differs from the base. It needs node.mu.
func (w *workingCopy) hasModifiedData(isSelected streamFilter) bool {
	if isSelected("") {
		return w.isDataModified
	}
	return w.isNew || w.flushed.GetIsDataModified()
}

// sealStreams returns the metadata, streams and retained content of working, with the unflushed writes of
// the selected streams only. It cannot fail if it selects none.
func (v *Volume) sealStreams(ctx context.Context, working *workingCopy, isSelected streamFilter) (*record.Version, error) {
	contents, selectedCount := v.config.Cache, len(working.listWriters(isSelected))
	working.node.mu.Lock()
	committed, metadata := working.getCommitted(), cloneMetadata(working.metadata)
	if selectedCount > 0 && selectedCount == len(working.writers) {
		working.node.mu.Unlock()
		return v.sealCurrent(ctx, working, metadata)
	}
	contents.Retain(committed.Content)
	working.node.mu.Unlock()
	if selectedCount == 0 && len(working.writers) > 0 || !isSelected("") && working.hasDataWriter() { // The times belong to the writes that are left out.
		metadata = withContentTimes(metadata, committed.Metadata)
	}
	if selectedCount == 0 {
		return &record.Version{Metadata: metadata, Content: committed.Content, Streams: committed.Streams}, nil
	}
	defer contents.Release(committed.Content)
	current, err := v.sealCurrent(ctx, working, metadata)
	if err != nil {
		return nil, err
	}
	defer contents.Release(current.Content)
	return v.combineStreams(ctx, current, committed, isSelected)
}

func (v *Volume) sealCurrent(ctx context.Context, working *workingCopy, metadata *record.Metadata) (*record.Version, error) {
	content, err := working.content.Seal(ctx)
	if err != nil {
		return nil, err
	}
	if expectedSize := working.getTotalSize(); content.GetSize() != expectedSize {
		v.config.Cache.Release(content)
		return nil, fmt.Errorf("working copy has %d bytes, expected %d", content.GetSize(), expectedSize)
	}
	return &record.Version{Metadata: metadata, Content: content, Streams: working.streams}, nil
}

// combineStreams seals the selected streams of current with the others of committed. It moves no bytes.
func (v *Volume) combineStreams(ctx context.Context, current, committed *record.Version, isSelected streamFilter) (*record.Version, error) {
	combined, content := &record.Version{Metadata: current.Metadata}, v.config.Cache.NewWorkingCopy(nil)
	defer content.Close()
	appendStream := func(source *record.Version, name string) error {
		s, err := findSegment(namespace.DataSize(source), source.Streams, name)
		if err != nil {
			return err
		}
		return content.CopyFrom(ctx, source.Content, s.offset, content.Size(), s.size)
	}
	data := committed
	if isSelected("") {
		data = current
	}
	err := appendStream(data, "")
	for _, source := range []*record.Version{committed, current} {
		for _, stream := range source.Streams {
			if err == nil && isSelected(stream.Name) == (source == current) {
				combined.Streams = append(combined.Streams, stream)
				err = appendStream(source, stream.Name)
			}
		}
	}
	if err == nil {
		combined.Content, err = content.Seal(ctx)
	}
	return combined, err
}
