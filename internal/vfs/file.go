package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// fileHandle is an open file, or one of its named streams.
type fileHandle struct {
	volume     *Volume
	node       *node
	client     Client
	wasCreated bool
	// openedKey is the name that the client asked for. The file may have been renamed since.
	openedKey namespace.Key
	openTime  time.Time

	// previousStream differs from stream until a rename of the stream is saved. Guarded by node.operationLock.
	previousStream string

	// The other fields are guarded by node.mu.
	stream   string
	spelling pathSpelling
	// opened describes the file once its name shows nothing else. It may be nil.
	opened *record.Version
	// The handle reads working if that is set, else pinned. It holds a reference to each.
	working *workingCopy
	pinned  *snapshot
	// beforeRename is what the handle read under openedKey, if the file has been renamed since.
	beforeRename *snapshot
	// Until the handle joins a working copy, joinedSaveID is the latest version
	// that this site's working copies have made of pinned, which is the only one that the handle may join.
	joinedSaveID uint64
	// joinedDataIDs are those of the base and the draft of working when the handle joined it.
	joinedDataIDs [2]uint64

	cacheKey      [16]byte
	canWrite      bool
	hasWritten    bool
	keepWriteTime bool
	isInvalidated bool
	isClosed      bool
	// followsAllWrites is set if the handle began with ShareWorkingCopy for its own sake, not for a client cache.
	followsAllWrites bool
	// hasEmptied is set if the handle's unflushed writes began by emptying the stream.
	hasEmptied bool
	// These three are those of DataOptions. beginsSave is also set by a truncation to 0.
	repeatsTruncation, beginsSave, carriesOtherWrites bool
	// update describes the handle's writes while it is one of working.writers.
	update unflushedUpdate
	// hasLocked is set by the first exclusive byte-range lock.
	hasLocked bool
	// cacheWriter is the other handle through which the client cache last wrote while this one was open for
	// writing. Linux sends a descriptor's writes through any handle of the file.
	cacheWriter *fileHandle
	// refusal has the file server's refusals. isolatedRefusalTime is set until a write makes them part of a save.
	refusal             refusal
	isolatedRefusalTime time.Time
	// lostWriteErr is set when another handle's refused save took this handle's writes with it.
	lostWriteErr error
	// interruption is set when another device has emptied the data during what may be this handle's save.
	interruption *interruption
	pattern      writePattern
	reads        readProgress
	partialRead  partialReadState
}

// newFileHandle opens file at target, or a new node if file is nil. The caller has locked the directory.
func (v *Volume) newFileHandle(client Client, target location, stream string, file *node, opened *record.Version) *fileHandle {
	file = v.acquireFile(file, target.key, cmp.Or(opened.GetName(), target.name), opened)
	h := &fileHandle{volume: v, node: file, client: client, openedKey: target.key, spelling: target.spelling, openTime: v.now(), stream: stream, previousStream: stream}
	if file.ownsVersion(opened) {
		h.opened = opened
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.node.handles = append(h.node.handles, h)
	return h
}

func (h *fileHandle) Node() NodeID     { return h.node.id }
func (h *fileHandle) WasCreated() bool { return h.wasCreated }

func (h *fileHandle) Path() (path string) {
	_ = h.volume.readNode(h.node, func(view *replica.View) error {
		path = h.getPath(view)
		return nil
	})
	return path
}

func (h *fileHandle) getPath(view *replica.View) string {
	return view.GetChildPath(h.node.key.DirectoryID, h.node.name)
}

func (h *fileHandle) IsInvalidated() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.isInvalidated
}

func (h *fileHandle) LeaveCache() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.cacheKey, h.cacheWriter = [16]byte{}, nil
}

func (h *fileHandle) IsPinned() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.working == nil && h.pinned != nil
}

func (h *fileHandle) IsOvertaken() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.working == nil || !h.isDataStream() || h.working.hasVisibleData() {
		return false
	}
	return h.working.isOvertaken || slices.ContainsFunc(h.node.copies, (*workingCopy).hasVisibleData)
}

func (h *fileHandle) getStream() string {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.stream
}

// isDataStream needs node.mu or node.operationLock.
func (h *fileHandle) isDataStream() bool { return h.stream == "" }

// getSnapshot returns the version that the handle's data derives from, or nil before OpenData. The
// caller holds node.mu.
func (h *fileHandle) getSnapshot() *snapshot {
	if h.working != nil {
		return h.working.base
	}
	return h.pinned
}

func (h *fileHandle) Info() (Info, error) {
	info, _, err := h.describe()
	return info, err
}

func (h *fileHandle) describe() (info Info, hasStream bool, err error) {
	err = h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		if err != nil {
			return err
		}
		fallback, err := h.volume.findFallback(view, h.node.getKey(view))
		if err != nil {
			return err
		}
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		switch unsaved, hasUnsaved := h.volume.describeUnsaved(h.node, h.client, h.stream, shown.Version); {
		case h.working != nil:
			info = h.working.describe(shown.Version)
		case h.pinned != nil:
			info = describePinned(h.pinned.version, shown.Version)
		case hasUnsaved:
			info = unsaved
		case namespace.IsLive(shown.Version):
			info = describeVersion(shown.Version)
			info.useDataOf(fallback)
		case h.opened != nil:
			info = describeVersion(h.opened)
		default:
			return ErrNotFound
		}
		if h.pinned == nil || h.working != nil {
			for _, working := range h.node.copies {
				working.deferredMetadata.applyTo(&info, shown.Version.GetMetadata(), h.client)
			}
		}
		if !isSameName(info.Name, h.node.name) {
			info.Name = h.node.name
		}
		hasStream = info.SelectStream(h.stream)
		return nil
	})
	return info, hasStream, err
}

// describePinned describes version with the changes of metadata since it was opened.
func describePinned(version, shown *record.Version) Info {
	if !namespace.IsLive(shown) || !merge.IsSameDocument(shown.Metadata, version.Metadata) {
		return describeVersion(version)
	}
	if shown.SaveId == version.SaveId {
		return describeVersion(shown)
	}
	metadata := withContentTimes(shown.Metadata, version.Metadata)
	metadata.FileId = version.Metadata.FileId
	return describeVersion(namespace.WithMetadata(version, metadata))
}

func (h *fileHandle) List(string, int) ([]Info, error) { return nil, ErrNotDirectory }

func (h *fileHandle) ListVersionTimes(ctx context.Context) ([]time.Time, error) {
	return h.volume.listVersionTimes(ctx, h.Path())
}

// runExclusive calls operation under the node's operationLock.
func (h *fileHandle) runExclusive(ctx context.Context, operation func() error) error {
	if err := h.node.operationLock.Acquire(ctx); err != nil {
		return err
	}
	defer h.node.operationLock.Release()
	h.node.mu.Lock()
	isClosed := h.isClosed
	h.node.mu.Unlock()
	if isClosed {
		return ErrClosed
	}
	return translateError(operation())
}

func (h *fileHandle) SetMetadata(ctx context.Context, change MetadataChange) error {
	if err := change.validate(); err != nil {
		return err
	}
	h.publishEarlierDrafts(ctx, triggerUpdateBoundary)
	return h.runExclusive(ctx, func() error {
		needsSync := false
		for _, working := range h.node.listDirtyCopies() {
			draft, _ := working.getDraft()
			needsSync = needsSync || draft != nil // The file has been flushed, so its metadata must be durable too.
			if len(working.writers) == 0 {
				if err := h.volume.publishIfDue(ctx, working, triggerUpdateBoundary); err != nil {
					return err
				}
			}
		}
		err := h.volume.updateNode(h.node, func(t *transaction) error {
			isChanged, err := t.setFileMetadata(h, h.client, change, nil)
			needsSync = needsSync || isChanged
			return err
		})
		if err != nil || !needsSync {
			return err
		}
		return errors.Join(h.node.refreshDrafts(ctx), h.volume.sync(ctx))
	})
}

// setFileMetadata changes the working copies and the shown version. The content times of a file
// with unflushed writes belong to its next version, so they wait for it, unless a device that has none sets the write
// time. source is the copy that had deferred change, or nil.
func (t *transaction) setFileMetadata(h *fileHandle, client Client, change MetadataChange, source *workingCopy) (isJournaled bool, err error) {
	file := h.node
	shown, err := file.lookup(t.View)
	if err != nil {
		return false, err
	}
	file.mu.Lock()
	dirty := file.getDirtyCopy()
	isNew := dirty != nil && dirty.isNew
	setsCommittedTime := source == nil && change.WriteTime != nil && file.hasOnlyOtherWriters(client)
	current := shown.Version.GetMetadata()
	if dirty != nil {
		current = dirty.metadata
	}
	if !proto.Equal(change.applyTo(current), current) {
		change = change.withChangeTime(t.volume.now())
	}
	getStage := func(working *workingCopy) overwriteStage {
		if isNew || !namespace.IsLive(shown.Version) {
			return overwriteNone
		}
		return working.getOverwriteStage(client)
	}
	isOverwritten := func(working *workingCopy) bool { return getStage(working) != overwriteNone }
	if index := slices.IndexFunc(file.copies, isOverwritten); source == nil && index >= 0 {
		source = file.copies[index]
	}
	deferred, immediate := deferredMetadata{}, change
	if source != nil {
		deferred, immediate = source.deferredMetadata.splitChange(change, shown.Version.GetMetadata(), client, getStage(source))
	}
	file.mu.Unlock()
	if dirty == nil && !namespace.IsLive(shown.Version) && !file.isDetached {
		return false, ErrNotFound
	}
	t.onCommit(func() {
		file.mu.Lock()
		defer file.mu.Unlock()
		assignIfSet(&h.keepWriteTime, change.KeepWriteTime)
		for _, working := range file.copies {
			working.metadata = immediate.applyTo(working.metadata)
			if setsCommittedTime && working.flushed != nil { // refreshDrafts journals it.
				working.flushed = proto.CloneOf(working.flushed)
				working.flushed.Version.Metadata = immediate.applyTo(working.flushed.Version.Metadata)
			}
			if working == source {
				working.deferredMetadata = deferred
			} else if source == nil {
				working.deferredMetadata, _ = working.deferredMetadata.splitChange(change, shown.Version.GetMetadata(), client, overwriteNone)
			}
		}
	})
	if namespace.IsLive(shown.Version) && !isNew {
		metadata := immediate.applyTo(shown.Version.Metadata)
		if dirty != nil && !setsCommittedTime {
			metadata = withContentTimes(metadata, shown.Version.Metadata)
		}
		if isJournaled = !proto.Equal(metadata, shown.Version.Metadata); isJournaled {
			key := file.getKey(t.View)
			if err := t.preserveArrival(key, shown, false); err != nil {
				return false, err
			}
			if err := t.SetFileMetadata(key, metadata); err != nil {
				return false, err
			}
		}
	}
	if isJournaled || dirty != nil {
		t.emitLocal(h, &h.client, Event{Kind: EventMetadataChanged, Path: h.getPath(t.View)})
	}
	return isJournaled, nil
}

// hasOnlyOtherWriters reports whether n has unflushed writes, and the device of client has neither such writes nor a
// save that was cut off. It needs node.mu.
func (n *node) hasOnlyOtherWriters(client Client) (hasWriter bool) {
	if slices.ContainsFunc(n.handles, func(h *fileHandle) bool {
		return h.client.isSameDevice(client) && (h.lostWriteErr != nil || h.interruption != nil)
	}) {
		return false
	}
	for _, working := range n.copies {
		for _, writer := range working.writers {
			if writer.client.isSameDevice(client) {
				return false
			}
			hasWriter = true
		}
	}
	return hasWriter
}

func (h *fileHandle) Close(ctx context.Context) error { return h.finish(ctx, h.saveOnClose) }

func (h *fileHandle) CloseDeferred(ctx context.Context) error {
	h.node.mu.Lock()
	laterHandles := slices.Clone(h.node.handles[slices.Index(h.node.handles, h)+1:])
	h.node.mu.Unlock()
	return h.finish(ctx, func(ctx context.Context, working *workingCopy) error {
		// Appended rows are complete without the later handle's close, and may be this descriptor's.
		isAppend := h.hasOnlyAppends(ctx, working)
		h.node.mu.Lock()
		for _, later := range laterHandles {
			isOverwriting := later.hasEmptied && h.sharesCacheWith(later) && slices.Contains(working.writers, later)
			if isOverwriting && cmp.Or(h.lostWriteErr, h.getRefusalError()) == nil {
				working.removeWriters([]*fileHandle{h})
			}
			if isOverwriting || h.cacheWriter == later && !isAppend {
				h.cacheWriter = nil
			}
		}
		h.node.mu.Unlock()
		return h.saveOnClose(ctx, working)
	})
}

func (h *fileHandle) Abort(ctx context.Context) error { return h.finish(ctx, h.saveOnAbort) }

// finish closes the handle, after calling save if it has written.
func (h *fileHandle) finish(ctx context.Context, save func(context.Context, *workingCopy) error) (err error) {
	v, file := h.volume, h.node
	file.mu.Lock()
	wasClosed, working, pinned, mayHaveWritten := h.isClosed, h.working, h.pinned, h.canWrite || h.hasWritten
	hasWritten := h.hasWritten || h.cacheWriter != nil
	h.isClosed = true
	file.handles = slices.DeleteFunc(file.handles, func(other *fileHandle) bool { return other == h })
	file.mu.Unlock()
	if wasClosed {
		return nil
	}
	if hasWritten {
		h.publishEarlierDrafts(ctx, triggerLaterChange)
	}
	h.recordPartialRead()
	if working == nil || !mayHaveWritten {
		h.releaseExclusions()
	} else {
		// The handle's writes must be settled even if ctx has ended.
		_ = file.operationLock.Acquire(context.Background())
		h.releaseExclusions()
		file.mu.Lock()
		if start := file.overwriteStart; start != nil && start.handle == h {
			file.endOverwriteStart()
		}
		if isRollbackJournal(h.openedKey) { // SQLite closes a journal just before it deletes it.
			working.useTime = v.now()
		}
		file.mu.Unlock()
		if err = translateError(save(ctx, working)); err != nil {
			err = fmt.Errorf("close %q: %w", h.Path(), err)
		}
		file.mu.Lock()
		working.endSavesOfHandles(h)
		file.mu.Unlock()
		if hasWritten && err == nil {
			err = h.protectSaveAtClose(ctx)
		}
		if hasWritten && file.deleter != nil && file.deleter.isSameDevice(h.client) { // The delete is meant for this save too.
			err = errors.Join(err, h.recordPendingDelete(ctx))
		}
		file.operationLock.Release()
	}
	if working != nil {
		v.releaseCopy(working)
	}
	if pinned != nil {
		v.config.Cache.Release(pinned.version.Content)
	}
	v.releaseNode(file)
	return err
}
