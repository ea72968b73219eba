package vfs

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/record"
)

// branch is the sequence of versions that this site's handles make from one version of a file. A file has several
// only if other data has taken its name while one was open. Sessions of different branches never merge.
//
// Its fields are guarded by node.mu. Those that only a holder of node.operationLock changes may be read under either lock.
type branch struct {
	volume *Volume
	node   *node
	// referenceCount counts handles, reads that wait for the operationLock, and the timer.
	referenceCount int
	streams        []*openStream // Copied on write.

	// base is the version that the branch started from or last made. Its version is nil, or the
	// deleted predecessor, if isNew is set; otherwise the branch retains its content.
	base  *localstate.Snapshot
	isNew bool
	// metadata supplies the content times of the last flush. The rest comes from the shown version, if there is one,
	// so that a concurrent change of attributes or access rights survives the save.
	metadata *record.Metadata
	// deferredMetadata has at most one element for each device.
	deferredMetadata []deferredMetadata
	header           headerRead
	// isOvertaken is set from another branch's save of data until this one's. Other clients then do not join it.
	isOvertaken bool

	// flushed is the draft: durable, but not a version yet. The branch retains its content. Invariant: it has the
	// draft of each of streams, and each of those succeeds its head.
	flushed   *record.Draft
	flushedBy *fileHandle
	// draftSeries is not recorded, because two copies of the journal could otherwise continue one series.
	draftSeries namespace.DraftSeries
	// flushedChange describes the data of flushed.
	flushedChange dataChange
	// flushedOverwriter is set while the draft contains an overwrite by that client.
	flushedOverwriter *Client
	// unreadEmptying is flushed from CloseBeforeOverwrite until another device gets its size, or an open that is no overwrite its data.
	unreadEmptying *record.Draft
	// hasDelayedAppend is set while the draft contains a commit with isDelayedAppend.
	hasDelayedAppend bool
	// firstFlushTime is that of the oldest flush in the draft, and useTime that of the last write or flush.
	firstFlushTime, useTime time.Time
	publications            openfile.RateLimiter
	// hasTimer is set while Volume.branchTimers holds a reference. Invariant: it is set if flushed is.
	hasTimer bool
	// isSynced is set while the last flush or version is known to be durable. Guarded by node.operationLock.
	isSynced bool
	// deleted, with retained content, undoes the delete that preceded a new file. Only the effects of
	// transactions change it.
	deleted *record.Draft
	// plannedSaveID is that of the last draft that was sealed, and plannedSessionID the recoveryID of its session, or 0.
	recoveryID, plannedSaveID, plannedSessionID uint64
}

// newBranch takes over one reference to file. The caller holds file.mu.
func (v *Volume) newBranch(file *node, base *localstate.Snapshot) *branch {
	b := &branch{volume: v, node: file, base: base, metadata: cloneMetadata(base.Version.Metadata)}
	v.config.Cache.Retain(base.Version.Content)
	file.branches = append(file.branches, b)
	return b
}

// setBase makes the branch derive from a live version. The caller holds node.mu.
func (b *branch) setBase(base *localstate.Snapshot) {
	for _, h := range b.node.handles {
		h.followNewBase(b, base.Version)
	}
	b.volume.config.Cache.Retain(base.Version.Content)
	if !b.isNew {
		b.volume.config.Cache.Release(b.base.Version.Content)
	}
	b.base, b.isNew = base, false
}

// release drops a reference. The caller does not hold node.mu.
func (b *branch) release() {
	file := b.node
	file.mu.Lock()
	b.referenceCount--
	isLast := b.referenceCount == 0
	if isLast {
		file.branches = slices.DeleteFunc(file.branches, func(other *branch) bool { return other == b })
		for _, stream := range b.streams {
			stream.close()
		}
		if !b.isNew {
			b.volume.config.Cache.Release(b.base.Version.Content)
		}
	}
	file.mu.Unlock()
	if isLast {
		b.volume.releaseNode(file)
	}
}

// The remaining methods of branch need node.mu.

// isDirty reports whether b has changes that are in no version.
func (b *branch) isDirty() bool {
	return b.flushed != nil || slices.ContainsFunc(b.streams, func(s *openStream) bool { return slices.ContainsFunc(s.sessions, (*session).isDirty) })
}

// getCommitted returns the file without the unflushed changes.
func (b *branch) getCommitted() *record.Version {
	switch {
	case b.flushed != nil:
		return b.flushed.Version
	case b.isNew:
		return &record.Version{Metadata: b.metadata}
	}
	return b.base.Version
}

// isBeingCreated reports whether the named stream exists only in the sessions that have written it. Everybody reads those.
func (b *branch) isBeingCreated(name string) bool {
	if name == "" {
		return b.isNew && b.flushed == nil
	}
	_, err := findVersionSegment(b.getCommitted(), name)
	return err != nil && b.hasWriter(name)
}

// querySize returns the size of the named stream that client would read, and the session that reads it, or nil.
func (b *branch) querySize(name string, client Client) (int64, *session) {
	if own := b.findDeviceSession(name, client); own != nil {
		return own.state.QuerySize(), own
	}
	if creator := b.findSession(name, (*session).isDirty); creator != nil && b.isBeingCreated(name) {
		return creator.state.Size(), creator
	}
	position, _ := findVersionSegment(b.getCommitted(), name)
	return position.size, nil
}

// describe returns the file as client sees it. Without a session it reads no unflushed writes, so it gets neither
// their size nor their times.
func (b *branch) describe(shown *record.Version, client Client) Info {
	if b.unreadEmptying != nil && b.flushed != nil && !b.flushedBy.client.IsSameDevice(client) {
		b.unreadEmptying = nil
	}
	name, metadata := b.node.name, b.metadata
	if !b.isNew && namespace.IsLive(shown) && merge.IsSameDocument(shown.Metadata, b.base.Version.Metadata) {
		if name, metadata = shown.Name, shown.Metadata; b.flushed != nil {
			metadata = merge.KeepBranchAccess(metadata, b.base.Version.Metadata)
		}
	}
	info, times := describeMetadata(name, metadata), metadata
	if b.flushed != nil || shown.GetSaveId() != b.base.Version.GetSaveId() {
		times = b.metadata
	}
	size, reader := b.querySize("", client)
	info.Size, info.Streams = size, b.describeStreams(client)
	var writer *session
	for _, s := range b.listDirtySessions() {
		isVisible := reader != nil || s.client.IsSameDevice(client)
		if isVisible && (writer == nil || s.times.ChangeTime > writer.times.ChangeTime) {
			writer, times = s, s.times
		}
	}
	info.AccessTime, info.WriteTime, info.ChangeTime = times.GetAccessTime(), times.GetWriteTime(), times.GetChangeTime()
	return info
}

// describeStreams returns the named streams that client sees. An overwrite removes them for others only with its flush.
func (b *branch) describeStreams(client Client) (infos []StreamInfo) {
	addStream := func(name string) {
		size, _ := b.querySize(name, client)
		infos = append(infos, StreamInfo{name, size})
	}
	data := b.findDeviceSession("", client)
	for _, stream := range b.getCommitted().Streams {
		if !data.removesStream(stream) {
			addStream(stream.Name)
		}
	}
	for _, stream := range b.streams {
		if stream.name != "" && b.isBeingCreated(stream.name) {
			addStream(stream.name)
		}
	}
	return infos
}

// removesStream reports whether the flush of s, which may be nil, would remove stream. One that has been written since
// the overwrite began stays.
func (s *session) removesStream(stream *record.Stream) bool {
	return s != nil && len(s.removedStreams) > 0 && haveSameStream(s.removedStreams, []*record.Stream{stream}, stream.Name) && !s.stream.branch.hasWriter(stream.Name)
}

// getDirtyBranch returns the newest branch with changes that are in no version, or nil. The caller holds n.mu.
func (n *node) getDirtyBranch() *branch {
	for _, b := range slices.Backward(n.branches) {
		if b.isDirty() {
			return b
		}
	}
	return nil
}

func (n *node) listDirtyBranches() []*branch {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.branches), func(b *branch) bool { return !b.isDirty() })
}
