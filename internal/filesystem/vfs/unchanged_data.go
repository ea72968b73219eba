package vfs

import (
	"bytes"
	"context"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file tells whether writes have left the data of their base as it was.

const (
	// maxStampBytes bounds the writes that are compared with the base at every save. Larger ones are
	// compared only if they race another change, or rewrite the whole file.
	maxStampBytes = 64 << 10
	// maxHeaderBytes bounds the read that a branch keeps in memory.
	maxHeaderBytes = 4 << 10
)

// headerRead is a small read of the data with dataID. The cache may not have those bytes any more when the
// client writes them back.
type headerRead struct {
	dataID uint64
	offset int64
	data   []byte
}

// rememberHeader keeps the first small read of the data with dataID.
func (h *fileHandle) rememberHeader(dataID uint64, offset int64, data []byte) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if b := h.branch; b != nil && len(data) <= maxHeaderBytes && b.header.dataID != dataID {
		b.header = headerRead{dataID, offset, slices.Clone(data)}
	}
}

// restoresData reports whether the writes of c have left its base's data as it was, as when a viewer
// stamps a header and restores it, or a program saves an unchanged document. It never waits for the store, and needs
// the operationLock.
func (b *branch) restoresData(c *commit) bool {
	v, draft := b.volume, c.draft
	size := namespace.DataSize(draft.Version)
	if draft.IsNew || !draft.IsDataModified || size != namespace.DataSize(draft.Base) || size == 0 {
		return false
	}
	b.node.mu.Lock()
	written, header := c.change.written.Clip(size), b.header
	b.node.mu.Unlock()
	isChanged := func(r byterange.Range) bool {
		saved, original := make([]byte, r.End-r.Start), make([]byte, r.End-r.Start)
		isInHeader := header.dataID == namespace.GetDataID(draft.Base) && r.Start >= header.offset && r.End <= header.offset+int64(len(header.data))
		if isInHeader {
			copy(original, header.data[r.Start-header.offset:])
		} else if !v.config.Cache.ReadCachedAt(draft.Base.Content, original, r.Start) {
			return true
		}
		return !v.config.Cache.ReadCachedAt(draft.Version.Content, saved, r.Start) || !bytes.Equal(saved, original)
	}
	writtenBytes := written.CountBytes()
	// A larger write must update the load record, unless that names the base already.
	if writtenBytes > min(size/2, maxStampBytes) && (writtenBytes != size || size > comparison.MaxAwaitedBytes || !v.hasLoadedBase(b.node, draft)) {
		return false
	}
	for _, r := range written {
		for start := r.Start; start < r.End; start += maxStampBytes {
			if isChanged(byterange.Range{Start: start, End: min(start+maxStampBytes, r.End)}) {
				return false
			}
		}
	}
	return true
}

// hasLoadedBase reports whether the client of draft has the version that file shows, which is its base, and no other.
func (v *Volume) hasLoadedBase(file *node, draft *record.Draft) (hasLoaded bool) {
	_ = v.readNode(file, func(view *replica.View) error { // After an error the draft counts as an edit.
		shown, err := file.lookup(view)
		if err != nil || shown.Version.GetSaveId() != draft.Base.GetSaveId() {
			return err
		}
		found, err := v.staleness.FindOwnRecord(view, file.getKey(view), localstate.DecodeClient(draft.Client), draft.Base)
		hasLoaded = found.State == conflict.RecordCurrent
		return err
	})
	return hasLoaded
}

// repeatsOutdatedData reports whether the writes of c have left the data of a base that is no longer shown.
func (b *branch) repeatsOutdatedData(ctx context.Context, c *commit) bool {
	v, draft := b.volume, c.draft
	if draft.IsNew || !draft.IsDataModified || namespace.DataSize(draft.Version) != namespace.DataSize(draft.Base) {
		return false
	}
	isOutdated := false
	_ = v.readNode(b.node, func(view *replica.View) error { // After an error the draft counts as an edit.
		shown, err := b.node.lookup(view)
		isOutdated = err == nil && namespace.IsLive(shown.Version) && !v.haveSameData(draft.Base, shown.Version)
		return err
	})
	return isOutdated && (b.restoresData(c) || v.contents.HasEqualData(ctx, draft.Version, draft.Base))
}
