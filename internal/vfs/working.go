package vfs

import (
	"slices"
	"time"

	"sitefs/internal/cache"
	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// workingCopy is the writable state of a file, shared by its writers. Its content is the file's data
// followed by the named streams, so sealing it never needs more journal space.
type workingCopy struct {
	node *node
	// listLikelyBases keeps content from streaming chunks that the store has.
	listLikelyBases cache.BaseLister
	announcePack    cache.PackObserver

	// Guarded by node.operationLock.
	content *cache.WorkingCopy
	refusal refusal
	undoLog undoLog
	// isSynced is set while the last flush or version is known to be durable.
	isSynced bool

	// The other fields are guarded by node.mu. Those that only a holder of node.operationLock
	// changes may be read under either lock.
	referenceCount int
	// base is the version that the copy started from or last became. Its version is nil, or the
	// deleted predecessor, if isNew is set; otherwise the copy retains its content.
	base  *snapshot
	isNew bool
	// firstBase is the version that the copy was opened on, or nil for a new file.
	firstBase *record.Version
	// metadata supplies the content times. The rest comes from the shown version, if there is one,
	// so that a concurrent change of attributes or access rights survives the save.
	metadata       *record.Metadata
	dataSize       int64
	streams        []*record.Stream // Copied on write.
	isDataModified bool
	// deferredMetadata waits for the data of this copy.
	deferredMetadata deferredMetadata
	// Invariant: while isDataModified is set, written covers every byte of the base's data that has changed.
	written rangeSet
	header  headerRead
	patch   *patch
	// isOvertaken is set from another copy's save of data until this one's. Other clients then do not join it.
	isOvertaken bool
	// wasTruncated is set once a handle has opened the copy to overwrite its data.
	wasTruncated bool
	// journalWriter is the client that last opened a rollback journal for the file while it used this copy.
	journalWriter Client
	// writers lists the handles with writes since the last flush or version.
	writers []*fileHandle
	// deviceSaves has at most one save for each device.
	deviceSaves []*deviceSave
	// flushed is the draft: durable, but not a version yet. The copy retains its content.
	flushed   *record.Draft
	flushedBy *fileHandle
	// flushedOverwriter is set while the draft contains an overwrite by that client.
	flushedOverwriter *Client
	// firstFlushTime is that of the oldest flush in the draft, and useTime that of the last write or flush.
	firstFlushTime, useTime time.Time
	publications            rateLimiter
	// hasTimer is set while Volume.flushedCopies holds a reference. Invariant: it is set if flushed is.
	hasTimer bool
	// deleted, with retained content, undoes the delete that preceded a new file. Only the effects of
	// transactions change it.
	deleted *record.Draft
}

// newWorkingCopy takes over one reference to file. The caller holds file.mu.
func (v *Volume) newWorkingCopy(file *node, base *snapshot) *workingCopy {
	working := &workingCopy{node: file, base: base, firstBase: base.version, listLikelyBases: v.newBaseLister(file), announcePack: v.newPackAnnouncer(file)}
	v.config.Cache.Retain(base.version.Content)
	working.reset(v.config.Cache, base.version)
	file.copies = append(file.copies, working)
	return working
}

// newEmptyCopy returns a copy that is not in file.copies yet.
func (v *Volume) newEmptyCopy(file *node, predecessor *snapshot, metadata *record.Metadata) *workingCopy {
	working := &workingCopy{node: file, base: predecessor, isNew: true, listLikelyBases: v.newBaseLister(file), announcePack: v.newPackAnnouncer(file)}
	working.reset(v.config.Cache, &record.Version{Metadata: metadata})
	return working
}

// reset makes the copy equal to version.
func (w *workingCopy) reset(contents *cache.Cache, version *record.Version) {
	if w.content != nil {
		w.content.Close()
	}
	w.content, w.refusal = contents.NewWorkingCopy(version.Content), refusal{}
	w.content.AllowStreaming(w.listLikelyBases, w.announcePack)
	w.metadata, w.dataSize, w.streams = cloneMetadata(version.Metadata), namespace.DataSize(version), version.Streams
}

// setBase makes the copy derive from a live version. The caller holds node.mu.
func (w *workingCopy) setBase(contents *cache.Cache, base *snapshot) {
	for _, h := range w.node.handles {
		if h.working == nil && h.joinedSaveID == w.base.version.GetSaveId() {
			h.joinedSaveID = base.version.SaveId
		}
		// A client's own save or rename is not a write that it shares with another.
		isOwnChange := base.version.User == h.client.User && (base.version.MovedFrom != nil || isWrittenBy(base.version, h.client))
		if h.working == w && isOwnChange && !h.sharesWrites(w) {
			h.joinedDataIDs[0] = namespace.GetDataID(base.version)
		}
	}
	contents.Retain(base.version.Content)
	if !w.isNew {
		contents.Release(w.base.version.Content)
	}
	w.base, w.isNew = base, false
}

func (v *Volume) releaseCopy(working *workingCopy) {
	file := working.node
	file.mu.Lock()
	working.referenceCount--
	isLast := working.referenceCount == 0
	if isLast {
		file.copies = slices.DeleteFunc(file.copies, func(other *workingCopy) bool { return other == working })
		working.content.Close()
		v.suspendPatch(working)
		if !working.isNew {
			v.config.Cache.Release(working.base.version.Content)
		}
	}
	file.mu.Unlock()
	if isLast {
		v.releaseNode(file)
	}
}

// joinCopy makes h use working. The caller holds node.mu.
func (h *fileHandle) joinCopy(working *workingCopy) {
	h.working = working
	h.joinedDataIDs = [...]uint64{namespace.GetDataID(working.base.version), working.flushed.GetVersion().GetSaveId()}
	working.referenceCount++
}

func (w *workingCopy) isDirty() bool { return len(w.writers) > 0 || w.flushed != nil }

func (w *workingCopy) addWriter(h *fileHandle) {
	h.hasWritten = true
	if !slices.Contains(w.writers, h) {
		w.writers = append(w.writers, h)
	}
}

// removeWriters needs both locks of the node.
func (w *workingCopy) removeWriters(writers []*fileHandle) {
	for _, writer := range writers {
		writer.update = unflushedUpdate{}
	}
	w.writers = slices.DeleteFunc(w.writers, func(writer *fileHandle) bool { return slices.Contains(writers, writer) })
	if !w.hasDataWriter() {
		w.undoLog = undoLog{}
	}
}

// describe needs node.mu.
func (w *workingCopy) describe(shown *record.Version) Info {
	metadata := w.metadata
	name := w.node.name
	if !w.isNew && namespace.IsLive(shown) && merge.IsSameDocument(shown.Metadata, w.base.version.Metadata) {
		name, metadata = shown.Name, shown.Metadata
	}
	info := describeMetadata(name, metadata)
	if w.isDirty() || shown.GetSaveId() != w.base.version.GetSaveId() {
		info.AccessTime, info.WriteTime, info.ChangeTime = w.metadata.AccessTime, w.metadata.WriteTime, w.metadata.ChangeTime
	}
	info.Size, info.Streams = w.dataSize, describeStreams(w.streams)
	return info
}
