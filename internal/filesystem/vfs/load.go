package vfs

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file counts the reads of a handle, from which package staleness makes load records.

// readProgress is what a handle has read of the unnamed stream. It is guarded by node.mu.
type readProgress struct {
	hasStarted bool
	// saveID is the version that the next fields describe. A shared working copy moves on to later ones.
	saveID uint64
	// ranges stops growing once no read can change the records, and delivered does not.
	ranges, delivered byterange.Set
	// nextCheckBytes is the size of ranges at which a read can next change the records.
	nextCheckBytes      int64
	followsNotification bool
	// copyTarget is the file that the data was last copied to within the gateway.
	copyTarget NodeID
	// readerID tells this handle's reads of the version from those of another, also after a restart.
	readerID uint64
}

// trackRead updates the client's load record before the data of a read is returned.
func (h *fileHandle) trackRead(ctx context.Context, offset, length int64) error {
	if ctx.Value(internalReadKey{}) != nil {
		return nil
	}
	if err := h.checkPartialRead(ctx, offset, length); err != nil {
		return err
	}
	if err := h.trackSharedRead(); err != nil {
		return err
	}
	if err := h.trackStreamRead(ctx, offset, length); err != nil {
		return err
	}
	source, readBytes := h.countRead(offset, length)
	if err := h.syncIfComplete(ctx, offset, length); err != nil {
		return err
	}
	h.getReader().RecordCopyRead(offset, length)
	if source == nil || h.isExchangedRemoteFile {
		return nil
	}
	nextCheckBytes, isLargestRead, err := h.getReader().RecordRead(ctx, source, readBytes)
	if err != nil {
		return err
	}
	file := h.node
	file.mu.Lock()
	defer file.mu.Unlock()
	if h.reads.saveID == source.Version.SaveId {
		h.reads.nextCheckBytes = nextCheckBytes
	}
	file.partialReaders = slices.DeleteFunc(file.partialReaders, func(other *fileHandle) bool { return other.client == h.client && other != h })
	isPartial := readBytes < conflict.GetLoadBytes(namespace.DataSize(source.Version), 0)
	if isLargestRead && isPartial && !h.isClosed {
		file.partialReaders = append(file.partialReaders, h)
	}
	return nil
}

// countRead returns the version that the handle reads and how much of it, or nil if the read cannot
// change the records.
func (h *fileHandle) countRead(offset, length int64) (source *localstate.Snapshot, readBytes int64) {
	file, progress := h.node, &h.reads
	file.mu.Lock()
	defer file.mu.Unlock()
	source = h.getSnapshot()
	if h.stream != "" || length == 0 && namespace.DataSize(source.Version) > 0 {
		return nil, 0
	}
	source, ranges := h.attributeRead(source, offset, length)
	if len(ranges) == 0 {
		return nil, 0
	}
	size := namespace.DataSize(source.Version)
	if progress.saveID != source.Version.SaveId || !progress.hasStarted {
		*progress = readProgress{hasStarted: true, saveID: source.Version.SaveId, readerID: h.volume.lastReaderID.Add(1)}
	}
	if progress.nextCheckBytes > size && !slices.Contains(file.partialReaders, h) {
		return nil, 0
	}
	for _, read := range ranges {
		progress.ranges.Add(read.Start, read.End)
	}
	if readBytes = progress.ranges.CountBytes(); readBytes >= conflict.GetLoadBytes(size, 0) {
		h.endPartialRead()
	}
	if readBytes < progress.nextCheckBytes {
		return nil, 0
	}
	return source, readBytes
}

// endPartialRead needs node.mu.
func (h *fileHandle) endPartialRead() (wasPartialReader bool) {
	readerCount := len(h.node.partialReaders)
	h.node.partialReaders = slices.DeleteFunc(h.node.partialReaders, func(other *fileHandle) bool { return other == h })
	return len(h.node.partialReaders) < readerCount
}

// recordPartialRead runs when the handle closes.
func (h *fileHandle) recordPartialRead() {
	h.node.mu.Lock()
	var version *record.Version
	reads := h.copyReads()
	if source := h.getSnapshot(); h.reads.hasStarted && source != nil && source.Version.GetSaveId() == h.reads.saveID {
		version = source.Version
	}
	h.node.mu.Unlock()
	h.getReader().RecordClose(version, reads)
}

// trackSharedRead is trackRead for the writes of another device that are no version yet.
func (h *fileHandle) trackSharedRead() error {
	h.node.mu.Lock()
	hasOtherData := h.readsOtherDeviceWrites()
	h.node.mu.Unlock()
	if !hasOtherData {
		return nil
	}
	return h.getReader().RecordSharedRead()
}

// RecordPossibleLoad implements FileHandle.
func (h *fileHandle) RecordPossibleLoad() {
	h.node.mu.Lock()
	source, isData := h.getSnapshot(), h.stream == ""
	h.node.mu.Unlock()
	if isData && source != nil && source.Version != nil {
		h.getReader().RecordPossibleLoad(source)
	}
}

// recordCopy records that the client has copied data of the handle's file to target.
func (h *fileHandle) recordCopy(ctx context.Context, target *fileHandle) error {
	h.node.mu.Lock()
	source, isRecorded := h.getSnapshot(), h.stream != "" || h.reads.copyTarget == target.node.id
	h.reads.copyTarget = target.node.id
	h.node.mu.Unlock()
	if isRecorded {
		return nil
	}
	return h.getReader().RecordCopy(ctx, source, target.getReader())
}

// holdsOtherVersion reports whether the client has used other data than that of source through a handle
// of file that is still open.
func (h *fileHandle) holdsOtherVersion(file *node, source *localstate.Snapshot) bool {
	file.mu.Lock()
	defer file.mu.Unlock()
	return slices.ContainsFunc(file.handles, func(other *fileHandle) bool {
		hasUsedData := other.stream == "" && (other.reads.hasStarted || other.hasWritten)
		if !other.client.IsSameDevice(h.client) || !hasUsedData || h.sharesWritesWith(other) {
			return false
		}
		held := other.getSnapshot().Version
		return namespace.GetDataID(held) != namespace.GetDataID(source.Version) && !isSameVersion(held, source.Version)
	})
}

// syncRecords ignores a full disk, on which cached files stay readable.
func (v *Volume) syncRecords(ctx context.Context) error {
	if err := v.sync(ctx); !errors.Is(err, ErrDiskFull) {
		return err
	}
	return nil
}

func (h *fileHandle) getOpenedKey(view *replica.View) namespace.Key {
	return namespace.Key{DirectoryID: view.ResolveDirectoryID(h.openedKey.DirectoryID), Name: h.openedKey.Name}
}

type internalReadKey struct{}

// WithInternalReads marks the reads made with the result as the file server's own, which no client receives.
func WithInternalReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, internalReadKey{}, true)
}

// trackStreamRead is trackRead for a named stream.
func (h *fileHandle) trackStreamRead(ctx context.Context, offset, length int64) error {
	h.node.mu.Lock()
	name, version, hasWritten := h.stream, h.getSnapshot().Version, h.hasWritten
	if name != "" && h.session != nil && len(h.session.evidence.read) < byterange.MaxCount {
		h.session.evidence.read.Add(offset, offset+length)
	}
	h.node.mu.Unlock()
	if name == "" || hasWritten { // A writer may be reading its own bytes.
		return nil
	}
	stream, _ := namespace.LocateStream(version, name)
	if stream == nil {
		return nil
	}
	return h.volume.recordStreamRead(ctx, h.node.directoryID.Load(), localstate.StreamUse{Client: h.client, OwnerID: merge.GetDocumentID(version.Metadata), Name: name}, stream.WriteId, stream.Size)
}

// recordStreamRead is staleness.Tracker.RecordStreamRead, except for the file server's own reads.
func (v *Volume) recordStreamRead(ctx context.Context, directoryID uint64, use localstate.StreamUse, contentID uint64, size int64) error {
	if ctx.Value(internalReadKey{}) != nil {
		return nil
	}
	return v.staleness.RecordStreamRead(ctx, directoryID, use, contentID, size)
}
