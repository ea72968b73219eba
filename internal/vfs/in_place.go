package vfs

import (
	"bytes"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// This file tells how the writes to a working copy relate to the data of its base.

const (
	// maxStampBytes bounds the writes that are compared with the base at every save. Larger ones are
	// compared only if they race another change.
	maxStampBytes = 64 << 10
	// maxHeaderBytes bounds the read that a working copy keeps in memory.
	maxHeaderBytes = 4 << 10
)

// headerRead is a small read of the data with dataID. The cache may not have those bytes any more when the
// client writes them back.
type headerRead struct {
	dataID uint64
	offset int64
	data   []byte
}

// markWritten records that the data from start to end may no longer be that of the base. It needs node.mu.
func (w *workingCopy) markWritten(start, end int64) {
	if !w.isDataModified {
		w.written = w.written[:0]
	}
	w.isDataModified = true
	w.written.add(start, end)
}

// countKeptBytes returns how much of the base's data has not been written since. It needs node.mu.
func (w *workingCopy) countKeptBytes() int64 {
	if w.isNew {
		return 0
	}
	size := namespace.DataSize(w.base.version)
	return size - w.written.clip(size).countBytes()
}

// rememberHeader keeps the first small read of the data of content, if that is still the base.
func (w *workingCopy) rememberHeader(content *record.Content, offset int64, data []byte) {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	dataID := namespace.GetDataID(w.base.version)
	if len(data) <= maxHeaderBytes && w.header.dataID != dataID && w.base.version.Content == content {
		w.header = headerRead{dataID, offset, slices.Clone(data)}
	}
}

// restoresData reports whether the writes of draft have left its base's data as it was, as when a viewer
// stamps a header and restores it. It never waits for the store, and needs the operationLock.
func (v *Volume) restoresData(working *workingCopy, draft *record.Draft) bool {
	size := namespace.DataSize(draft.Version)
	if draft.IsNew || !draft.IsDataModified || size != namespace.DataSize(draft.Base) || size == 0 {
		return false
	}
	working.node.mu.Lock()
	written, header := working.written.clip(size), working.header
	working.node.mu.Unlock()
	isChanged := func(r byteRange) bool {
		saved, original := make([]byte, r.end-r.start), make([]byte, r.end-r.start)
		isInHeader := header.dataID == namespace.GetDataID(draft.Base) && r.start >= header.offset && r.end <= header.offset+int64(len(header.data))
		if isInHeader {
			copy(original, header.data[r.start-header.offset:])
		} else if !v.config.Cache.ReadCachedAt(draft.Base.Content, original, r.start) {
			return true
		}
		return !v.config.Cache.ReadCachedAt(draft.Version.Content, saved, r.start) || !bytes.Equal(saved, original)
	}
	return written.countBytes() <= min(size/2, maxStampBytes) && !slices.ContainsFunc(written, isChanged)
}
