package vfs

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"sitefs/internal/cache"
	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// This file tells how the writes to a working copy relate to the data of its base.

const (
	// maxStampBytes bounds the writes that are compared with the base at every save. Larger ones are
	// compared only if they race another change, or rewrite the whole file.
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
	if w.patch != nil {
		for _, unread := range w.patch.read.listGaps(start, end) {
			w.patch.written.add(unread.start, unread.end)
		}
	}
}

// patch follows the writes of a working copy to a version that their client may not have loaded, across the
// versions that flushes make of them. Each of those is a partial write, but together they can be a whole save.
type patch struct {
	// client made every version since base. To any other device, those versions are edits to keep.
	client Client
	// base has retained content.
	base *record.Version
	// written omits the ranges that were read between two writes and before their own, as a database's pages are.
	written, read rangeSet
}

// trackPatch runs before the base of w changes, and starts, continues or ends its patch. It needs node.mu.
func (w *workingCopy) trackPatch(contents *cache.Cache, client Client, hasUnloadedData bool) {
	if w.patch != nil && (!hasUnloadedData || !w.patch.client.isSameDevice(client)) {
		contents.Release(w.patch.base.Content)
		w.patch = nil
	}
	if hasUnloadedData && w.patch == nil {
		contents.Retain(w.base.version.Content)
		w.patch = &patch{client: client, base: w.base.version, written: slices.Clone(w.written)}
		w.recordUnloadedBase(client)
	}
}

// recordBaseRead returns the parts of a read that no write to w has covered. The rest says nothing about the
// version that the writes replace. It needs node.mu.
func (w *workingCopy) recordBaseRead(start, end int64) (ranges rangeSet) {
	if w.isNew || !w.isDataModified && w.patch == nil {
		return nil
	}
	var written rangeSet
	if w.isDataModified {
		written = w.written
	}
	gaps := written.listGaps(start, min(end, namespace.DataSize(w.base.version)))
	if w.patch == nil {
		return gaps
	}
	for _, gap := range gaps {
		for _, unwritten := range w.patch.written.listGaps(gap.start, gap.end) {
			ranges = append(ranges, unwritten)
			w.patch.read.add(unwritten.start, unwritten.end)
		}
	}
	return ranges
}

// endedPatches holds the patches of closed working copies for removalLifetime, because a save may open its file
// again for each part.
type endedPatches struct {
	expiries *timerQueue[uint64]
	// byDataID maps the data ID of a patch's last version to the *patch.
	byDataID sync.Map
}

// suspendPatch runs when working is closed. It needs node.mu.
func (v *Volume) suspendPatch(working *workingCopy) {
	if working.patch == nil {
		return
	}
	dataID := namespace.GetDataID(working.base.version)
	if _, exists := v.endedPatches.byDataID.LoadOrStore(dataID, working.patch); exists {
		v.config.Cache.Release(working.patch.base.Content)
	}
	working.patch = nil
	v.endedPatches.expiries.add(dataID)
}

// resumePatch gives working the patch by which client made its base, if there is one. It needs node.mu.
func (v *Volume) resumePatch(working *workingCopy, client Client) {
	if working.patch != nil || working.isNew {
		return
	}
	dataID := namespace.GetDataID(working.base.version)
	ended, exists := v.endedPatches.byDataID.Load(dataID)
	if exists && ended.(*patch).isContinuedBy(working, client) && v.endedPatches.byDataID.CompareAndDelete(dataID, ended) {
		working.patch = ended.(*patch)
		for _, written := range working.written {
			working.patch.written.add(written.start, written.end)
		}
	}
}

// isContinuedBy reports whether the writes of client to working can be the next part of p. A rewrite that overlaps
// p.written is another save, which replaces those writes too. It needs node.mu.
func (p *patch) isContinuedBy(working *workingCopy, client Client) bool {
	written := working.written.subtract(rangeSet{{working.dataSize - 1, working.dataSize}}) // A resize marks the last byte.
	isOverwritten := func(r byteRange) bool { return len(written.intersect(r.start, r.end)) > 0 }
	isPartial := conflict.KeepsOtherBytes(working.countKeptBytes(), namespace.DataSize(working.base.version))
	return p.client.isSameDevice(client) && (isPartial || !slices.ContainsFunc(p.written, isOverwritten))
}

func (v *Volume) expirePatch(_ context.Context, dataID uint64) (isDone bool) {
	if ended, exists := v.endedPatches.byDataID.LoadAndDelete(dataID); exists {
		v.config.Cache.Release(ended.(*patch).base.Content)
	}
	return true
}

// getRewrittenBase returns the base once the writes of client no longer update it in place. p may be nil.
func (p *patch) getRewrittenBase(client Client) *record.Version {
	if p == nil || !p.client.isSameDevice(client) {
		return nil
	}
	if size := namespace.DataSize(p.base); conflict.KeepsOtherBytes(size-p.written.clip(size).countBytes(), size) {
		return nil
	}
	return p.base
}

// isPartialWrite reports whether draft carries the data of its base along.
func isPartialWrite(draft *record.Draft) bool {
	return !draft.IsDataModified || draft.RewrittenBase == nil && conflict.KeepsOtherBytes(draft.KeptBytes, namespace.DataSize(draft.Base))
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
// stamps a header and restores it, or a program saves an unchanged document. It never waits for the store, and needs
// the operationLock.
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
	writtenBytes := written.countBytes()
	// A larger write must update the load record, unless that names the base already.
	if writtenBytes > min(size/2, maxStampBytes) && (writtenBytes != size || size > maxAwaitedBytes || !v.hasLoadedBase(working.node, draft)) {
		return false
	}
	for _, r := range written {
		for start := r.start; start < r.end; start += maxStampBytes {
			if isChanged(byteRange{start, min(start+maxStampBytes, r.end)}) {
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
		found, err := v.findOwnRecord(view, file.getKey(view), decodeClient(draft.Client), draft.Base)
		hasLoaded = found.state == conflict.RecordCurrent
		return err
	})
	return hasLoaded
}

// recordJournalWriter runs when client opens the rollback journal at key for writing.
func (v *Volume) recordJournalWriter(client Client, key namespace.Key) {
	database := v.findFile(namespace.Key{DirectoryID: key.DirectoryID, Name: strings.TrimSuffix(key.Name, rollbackJournalSuffix)})
	if database == nil {
		return
	}
	database.mu.Lock()
	defer database.mu.Unlock()
	for _, h := range database.handles {
		if h.client == client && h.canWrite {
			h.working.journalWriter = client
		}
	}
}
