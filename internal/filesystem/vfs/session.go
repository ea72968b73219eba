package vfs

import (
	"cmp"
	"maps"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// The fields of this file's types are guarded by node.mu, and its functions need it.

// openStream is the data or a named stream of a branch, while it has a session or a draft.
type openStream struct {
	branch   *branch
	name     string
	state    *openfile.Stream
	sessions []*session
	// startedSessionCount includes the sessions that have ended.
	startedSessionCount int
	// writeID tells merges that a named stream has other bytes. It is 0 for one that was only created, and changes
	// under both locks of the node.
	writeID uint64

	contents       map[openfile.ContentID]*streamContent
	pendingEffects openfile.Effects
	// isWriting is set while a buffer has bytes that state does not know of, so that no session may merge.
	isWriting bool
	// isSealing is set while sealHeldVersions reads contents, so that every effect waits.
	isSealing bool
	// committedBufferID, unless it is 0 or released, is the buffer from which the branch's last flush or version has this stream.
	committedBufferID openfile.ContentID

	// loadedRevisions has what each device has read outside its session, until its next change.
	loadedRevisions map[cache.Writer]openfile.Revision
	// unloadedBases has the version that each device has overwritten unseen, until a commit judges that. It changes
	// under both locks of the node.
	unloadedBases map[cache.Writer]staleness.UnloadedBase
	// copyLineIDs has the line ID of the last version of each conflict copy.
	copyLineIDs map[openfile.CopyID]uint64
}

// session holds what one device has written to one stream. It lasts while the device has a handle on it.
type session struct {
	stream *openStream
	state  *openfile.Session
	client Client
	// handleCount is the number of handles whose session this is.
	handleCount int
	// writers lists the handles with changes since the last flush. It changes under both locks of the node.
	writers []*fileHandle
	// times has the content times of those changes. Invariant: it is set if there are writers.
	times *record.Metadata
	// hasEmptied is set if those changes have emptied the stream. removedStreams are the named streams that go with that.
	hasEmptied     bool
	removedStreams []*record.Stream
	// isUpdateFinished is set if the device has released every lock that has guarded those changes.
	isUpdateFinished bool
	// refusalErr is the cause of state.IsIncomplete.
	refusalErr error
	// hasPendingLock is set while state.Lock waits for the end of openStream.isWriting.
	hasPendingLock bool
	// isRollbackJournal is set once the device has begun an SQLite transaction in the stream.
	isRollbackJournal bool
	evidence          sessionEvidence
	unfinished        unfinishedSave

	recoveryID uint64
	log        sessionLog
	// isLogOutdated is set while log lacks a change, because the journal has refused it.
	isLogOutdated bool
}

func getWriter(c Client) cache.Writer { return cache.Writer{Device: c.GUID, User: c.User} }

// isDirty reports whether s, which may be nil, has unflushed changes. The operationLock may replace node.mu.
func (s *session) isDirty() bool { return s != nil && len(s.writers) > 0 }

// getFailure returns why the session's changes must not be saved, or nil.
func (s *session) getFailure() (err error) {
	if s.state.IsIncomplete() {
		return s.refusalErr
	}
	for _, writer := range s.writers { // What it wrote after a discard is only the end of its update.
		err = cmp.Or(err, writer.lostWriteErr)
	}
	return err
}

// markClean follows the flush of the session's changes. It needs the operationLock too.
func (s *session) markClean() {
	s.writers, s.times, s.hasEmptied, s.removedStreams = nil, nil, false, nil
}

// recordLock tells the session that its device has exclusive use of the stream.
func (s *session) recordLock() {
	if s.hasPendingLock = s.stream.isWriting; s.hasPendingLock {
		return
	}
	if s.stream.queueEffects(s.state.Lock()); s.isRollbackJournal {
		// The earlier transactions have ended, so this one may overwrite their pages as if it had read them.
		_, effects := s.state.Read(openfile.Range{End: MaxFileSize})
		s.stream.queueEffects(effects)
	}
}

// findStream may return nil.
func (b *branch) findStream(name string) *openStream {
	for _, stream := range b.streams {
		if namespace.IsSameName(stream.name, name) {
			return stream
		}
	}
	return nil
}

// findSession returns the newest session of the named stream that isSelected accepts, or nil.
func (b *branch) findSession(name string, isSelected func(*session) bool) *session {
	if stream := b.findStream(name); stream != nil {
		for _, s := range slices.Backward(stream.sessions) {
			if isSelected(s) {
				return s
			}
		}
	}
	return nil
}

// findDeviceSession returns the session that the next open by client would use, or nil.
func (b *branch) findDeviceSession(name string, client Client) *session {
	return b.findSession(name, func(s *session) bool { return s.client.IsSameDevice(client) && !s.isOvertaken() })
}

// isOvertaken reports whether another save has replaced what s reads, and s has no changes that would take the name back.
func (s *session) isOvertaken() bool { return !s.isDirty() && s.state.HasDiverged() }

// hasWriter reports whether the named stream has unflushed changes.
func (b *branch) hasWriter(name string) bool { return b.findSession(name, (*session).isDirty) != nil }

func (b *branch) listDirtySessions() (dirty []*session) {
	for _, stream := range b.streams {
		for _, s := range stream.sessions {
			if s.isDirty() {
				dirty = append(dirty, s)
			}
		}
	}
	return dirty
}

// joinBranch makes h use the session of its device in b.
func (h *fileHandle) joinBranch(b *branch) {
	h.branch = b
	b.referenceCount++
	h.joinSession()
}

// joinSession gives h the session of its client cache or its device, and starts that if necessary.
func (h *fileHandle) joinSession() {
	sharesCache := func(s *session) bool {
		return slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.session == s && h.sharesCacheWith(other) })
	}
	h.session = h.branch.findSession(h.stream, func(s *session) bool { return s.client.GUID == h.client.GUID && sharesCache(s) })
	if h.session = cmp.Or(h.session, h.branch.findDeviceSession(h.stream, h.client)); h.session == nil {
		h.session = h.branch.newSession(h.stream, h.client)
	}
	h.session.handleCount++
}

// addStream opens the stream name with its bytes in head.
func (b *branch) addStream(name string, head *record.Version) *openStream {
	position, _ := findVersionSegment(head, name) // An absent stream is empty.
	stream := &openStream{branch: b, name: name, state: openfile.NewStream(position.size), contents: map[openfile.ContentID]*streamContent{}}
	stream.bindContent(stream.state.Head(), head)
	b.streams = append(b.streams, stream)
	return stream
}

func (b *branch) newSession(name string, client Client) *session {
	stream := b.findStream(name)
	if stream == nil {
		stream = b.addStream(name, b.getCommitted())
	}
	state, effects := stream.state.Open()
	state.Owner = getWriter(client)
	stream.queueEffects(effects)
	s := &session{stream: stream, state: state, client: client, evidence: b.newSessionEvidence()}
	stream.sessions = append(stream.sessions, s)
	stream.startedSessionCount++
	return s
}

// releaseHandle ends the session, and drops its unflushed changes, if no other handle uses it.
func (s *session) releaseHandle() {
	if s.handleCount--; s.handleCount > 0 {
		return
	}
	s.endRecords()
	stream := s.stream
	stream.sessions = slices.DeleteFunc(stream.sessions, func(other *session) bool { return other == s })
	for _, draft := range stream.state.ListDrafts() {
		if draft.Author == s.state { // The device's next session continues it.
			stream.recordLoad(s.client, draft.Revision)
		}
	}
	stream.queueEffects(s.state.Close())
	stream.closeIfUnused()
}

// restartSessions replaces the selected sessions of b by new ones, which have none of their unflushed changes. If a
// stream has changed other than through a session, the caller selects all of its sessions, and beforeRestart closes it.
// It needs the operationLock too.
func (b *branch) restartSessions(isSelected func(*session) bool, beforeRestart func()) {
	handles := slices.DeleteFunc(slices.Concat(b.node.handles, b.node.closingHandles), func(h *fileHandle) bool { return h.branch != b || !isSelected(h.session) })
	for _, h := range handles {
		h.session.releaseHandle()
	}
	beforeRestart()
	for _, h := range handles {
		h.joinSession()
	}
}

func (s *openStream) recordLoad(client Client, revision openfile.Revision) {
	if s.loadedRevisions == nil {
		s.loadedRevisions = map[cache.Writer]openfile.Revision{}
	}
	if recorded := s.branch.node.record; recorded != nil && s.loadedRevisions[getWriter(client)] != revision {
		recorded.state.hasUnrecordedLoad = true
	}
	s.loadedRevisions[getWriter(client)] = revision
}

func (s *openStream) closeIfUnused() {
	if len(s.sessions) == 0 && !s.state.HasDraft() && len(s.pendingEffects) == 0 {
		s.close()
	}
}

// close releases every content. No call of execute may be in progress.
func (s *openStream) close() {
	for _, id := range slices.Sorted(maps.Keys(s.contents)) {
		s.contents[id].release(s.branch.volume.config.Cache)
	}
	s.contents, s.pendingEffects = nil, nil
	s.branch.streams = slices.DeleteFunc(slices.Clone(s.branch.streams), func(other *openStream) bool { return other == s })
}
