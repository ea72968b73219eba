package vfs

import (
	"bytes"
	"context"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// This file keeps read-only handles and client caches from mixing two versions.

func (h *fileHandle) sharesCacheWith(other *fileHandle) bool {
	return other != h && h.cacheKey != [16]byte{} && other.cacheKey == h.cacheKey && other.client.GUID == h.client.GUID && namespace.IsSameName(other.stream, h.stream)
}

// advanceCache makes what h reads the one version of its client cache. It runs when h joins a session and at each
// change, or else at its first read, because macOS opens a file again without reading it. Earlier read-only handles of another
// version fail from now on, and those of the session's base or last flush join it. It needs node.mu.
func (h *fileHandle) advanceCache() {
	h.hasAdvancedCache = true
	version := h.getSnapshot().Version
	for _, other := range h.node.handles {
		if h.sharesCacheWith(other) && !other.pass.isUnleased {
			other.releaseSupersededRead()
		}
		switch {
		case other == h && h.branch == nil:
			return
		case !h.sharesCacheWith(other):
		case other.branch != nil && h.branch != nil && !other.canWrite && !other.hasLocked:
			other.isInvalidated = other.isInvalidated || other.branch != h.branch
		case other.branch != nil || other.pinned == nil:
		case h.branch != nil && other.isPinnedWithin(h.branch):
			other.joinBranch(h.branch)
		case h.branch != nil || !isSameVersion(other.pinned.Version, version) && !isSameVersion(other.getPinnedData(), version):
			other.isInvalidated = true
		}
	}
}

// isPinnedWithin reports whether the pinned handle h reads the base or the last flush of b, or has followed the appends of
// a draft from that base. It needs node.mu.
func (h *fileHandle) isPinnedWithin(b *branch) bool {
	base, data := b.base.Version, h.getPinnedData()
	hasFollowedDraft := isSameVersion(h.pinned.Version, base) && h.joinedSaveID == base.GetSaveId()
	return isSameVersion(data, base) || isSameVersion(data, b.getCommitted()) || hasFollowedDraft
}

// getPinnedSnapshot is getPinnedData as a snapshot. It is nil unless h is pinned, and needs node.mu.
func (h *fileHandle) getPinnedSnapshot() *localstate.Snapshot {
	if h.appended.version != nil {
		return &localstate.Snapshot{Version: h.appended.version}
	}
	return h.pinned
}

// pinOtherReaders goes with the emptying of a stream through h, or a save without locks. Other clients' read-only handles have a
// session to see updates in place, a new file grow, or their own cache's writes. This is another version, so they keep the last one.
// With isAppend, those that were opened on the writes of h go on following them. It needs both locks of the node.
func (h *fileHandle) pinOtherReaders(isAppend bool) {
	followers, others := h.listSharingReaders()
	if h.pinReaders(others); !isAppend {
		h.pinReaders(followers)
	}
}

// mayFollowCreator reports whether b is a new file whose creator keeps it open and has flushed all its writes, as Linux
// does with a log. A reader then follows its appends, as it does before the first flush. It needs node.mu.
func (h *fileHandle) mayFollowCreator(b *branch) bool {
	return h.isDataStream() && b.isNew && b.flushed != nil && !b.flushedBy.isClosed && !b.hasWriter("")
}

// listSharingReaders returns the handles that pinOtherReaders pins. The followers were opened on the writes of h. It
// needs node.mu.
func (h *fileHandle) listSharingReaders() (followers, others []*fileHandle) {
	b := h.branch
	if len(h.node.handles) == 1 || b.isBeingCreated("") {
		return nil, nil
	} else if _, err := findVersionSegment(b.getCommitted(), h.stream); err != nil {
		return nil, nil
	}
	ownIndex := slices.Index(h.node.handles, h)
	for index, other := range h.node.handles {
		isWriter := func(writer *fileHandle) bool { return writer.canWrite && other.isSameWriter(writer) }
		switch {
		case other.branch != b || other.canWrite || other.hasWritten || other.followsAllWrites || !namespace.IsSameName(other.stream, h.stream) || slices.ContainsFunc(h.node.handles, isWriter):
		case other.session != h.session && other.session.isDirty(): // Its own device's save keeps it apart from that of h.
		case other.pinned == nil && index > ownIndex:
			followers = append(followers, other)
		default:
			others = append(others, other)
		}
	}
	return followers, others
}

// isSameWriter reports whether writer is h or sends the writes of its client cache. It needs node.mu.
func (h *fileHandle) isSameWriter(writer *fileHandle) bool {
	return writer == h || h.sharesCacheWith(writer)
}

// pinReaders moves readers from the branch of h to its last flush or version. It needs both locks of the node.
func (h *fileHandle) pinReaders(readers []*fileHandle) {
	b, contents := h.branch, h.volume.config.Cache
	isUpdate := h.session.state.ReadsBeforeWriting() && !h.session.hasEmptied
	for _, other := range readers {
		wouldGoBackwards := other.session.hasReadUnflushedWrites(h.session)
		if wouldGoBackwards && isUpdate && other.session.evidence.followsUpdates { // Its next lock would take in this update anyway.
			continue
		}
		committed := b.getCommitted()
		contents.Retain(committed.Content)
		if other.pinned != nil {
			contents.Release(other.pinned.Version.Content)
		}
		contents.Release(other.appended.version.GetContent())
		other.isInvalidated = other.isInvalidated || wouldGoBackwards
		other.session.releaseHandle()
		other.branch, other.session, other.appended = nil, nil, appendedData{}
		other.pinned, other.joinedSaveID = &localstate.Snapshot{Version: committed}, b.base.Version.GetSaveId()
		b.referenceCount-- // h holds another reference.
	}
}

// hasReadUnflushedWrites reports whether s has read unflushed writes of a session other than ignored. It needs node.mu.
func (s *session) hasReadUnflushedWrites(ignored *session) bool {
	return slices.ContainsFunc(s.stream.sessions, func(writer *session) bool {
		read := s.evidence.read
		return writer != ignored && writer.isDirty() && read.Subtract(writer.evidence.written).CountBytes() < read.CountBytes()
	})
}

// pinFollowersBeforeRewrite precedes a change from offset on, which writes data unless that is nil. A change of
// bytes of the last flush or version is no append, so the followers keep those. An append may repeat them, since a
// client cache writes whole pages. It needs the operationLock.
func (h *fileHandle) pinFollowersBeforeRewrite(ctx context.Context, offset int64, data []byte) {
	h.node.mu.Lock()
	if len(h.listAppendFollowers()) == 0 {
		h.node.mu.Unlock()
		return
	}
	committed := h.branch.getCommitted()
	h.volume.config.Cache.Retain(committed.Content)
	h.node.mu.Unlock()
	defer h.volume.config.Cache.Release(committed.Content)
	position, _ := findVersionSegment(committed, h.stream)
	if offset >= position.size {
		return
	}
	if repeated := position.clip(data, offset); len(repeated) > 0 {
		previous := make([]byte, len(repeated))
		if _, err := h.volume.readSegment(ctx, committed.Content, position, previous, offset); err == nil && bytes.Equal(previous, repeated) {
			return
		}
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.pinReaders(h.listAppendFollowers()) // Some may have been closed meanwhile.
}

// listAppendFollowers returns the followers that may see only the appends of h: all, except where both sides lock. It
// needs node.mu.
func (h *fileHandle) listAppendFollowers() []*fileHandle {
	followers, _ := h.listSharingReaders()
	return slices.DeleteFunc(followers, func(other *fileHandle) bool { return other.session.evidence.followsUpdates && h.hasClientLocked() })
}

// followUpdates lets the handle's device see the updates in place of clients that lock.
func (h *fileHandle) followUpdates() {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	s := h.session
	if s == nil {
		return
	}
	h.releaseLockedUpdate()
	mayWrite := func(other *fileHandle) bool { return other.session == s && (other.canWrite || other.hasWritten) }
	if s.state.HasDroppedUpdate() && !slices.ContainsFunc(slices.Concat(h.node.handles, h.node.closingHandles), mayWrite) {
		h.branch.restartSessions(func(other *session) bool { return other == s }, func() {})
		h.node.refreshRecords()
	}
	h.session.evidence.followsUpdates = true
}

// hasClientLocked reports whether the client of h has locked the file, as the writers of a database do. Without that, a
// write is no update that the readers with locks expect. It needs node.mu.
func (h *fileHandle) hasClientLocked() bool {
	return slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.hasLocked && other.client == h.client })
}

func (h *fileHandle) IdentifyData() (identity DataIdentity, err error) {
	err = h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		version := shown.Version
		switch current := h.volume.findCurrentBranch(h.node, "", version, false); {
		case h.branch != nil:
			version = h.branch.getCommitted()
		case h.pinned != nil:
			version = h.pinned.Version
		case current != nil:
			version = current.getCommitted()
		}
		if identity.IsOwn = localstate.IsWrittenBy(version, h.client); namespace.DataSize(version) > 0 {
			identity.DataID = namespace.GetDataID(version)
		}
		return err
	})
	return identity, err
}
