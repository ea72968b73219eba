package openfile

import "slices"

// Stream is the data or a named stream of one open file. It is not safe for concurrent use.
type Stream struct {
	head version
	// headAuthor has flushed the head. It is nil for the first head.
	headAuthor *Session
	// drafts are ordered by the time of their flush, as ContentIDs are. Invariant: head includes none of them.
	drafts []*draft
	// planned is the draft between PlanFlush and ConfirmFlush or CancelFlush, or nil.
	planned *draft
	// sessions are open, and ordered by number.
	sessions []*Session
	copies   []*conflictCopy
	replaced []*replacedVersion
	// abandoned has the unflushed writes of closed sessions that stay readable. Each content is a buffer that no longer changes.
	abandoned []version
	// lastID is the last ContentID, CopyID or session number.
	lastID uint64
	// compactedLength is the greatest length of a state after the last compaction.
	compactedLength int
}

// Revision identifies a head or a draft of one Stream. The zero value identifies none.
type Revision struct{ content ContentID }

// Snapshot is a head or a draft.
type Snapshot struct {
	Content  ContentID
	Size     int64
	Revision Revision
}

func (v version) getSnapshot() Snapshot {
	return Snapshot{Content: v.content, Size: v.end.size, Revision: Revision{v.content}}
}

// NewStream returns a stream whose head has size bytes. The caller binds Head to that content.
func NewStream(size int64) *Stream {
	s := &Stream{}
	s.head = version{&state{writes: newWriteMap(), end: endOfFile{size: size}}, ContentID(s.allocateID())}
	return s
}

func (s *Stream) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *Stream) createBuffer(source ContentID, effects *Effects) ContentID {
	buffer := ContentID(s.allocateID())
	*effects = append(*effects, Effect{Kind: EffectCreate, Target: buffer, Source: source})
	return buffer
}

// Head returns the content of the version that has the name.
func (s *Stream) Head() ContentID { return s.head.content }

// GetHeadRevision returns the argument of Session.Load for a device that has loaded the head, however long ago.
func (s *Stream) GetHeadRevision() Revision { return Revision{s.head.content} }

// GetVisible returns what a device without a session reads: the latest of the head and the drafts that will take the name.
func (s *Stream) GetVisible() Snapshot {
	visible, _ := s.findVisible()
	return visible.getSnapshot()
}

// findVisible returns a nil author for the first head.
func (s *Stream) findVisible() (visible version, author *Session) {
	visible, author = s.head, s.headAuthor
	for _, d := range s.drafts {
		if placement, _ := s.placeDraft(d); placement != PlaceAsCopy {
			visible, author = d.version, d.author
		}
	}
	return visible, author
}

// Open starts a session from the head.
func (s *Stream) Open() (session *Session, effects Effects) {
	session = &Session{stream: s, number: s.allocateID(), written: version{s.head.clone(), s.createBuffer(s.head.content, &effects)}}
	session.view = session.written.state
	s.sessions = append(s.sessions, session)
	return session, effects
}

// listFlushed returns the head and the drafts, oldest draft first.
func (s *Stream) listFlushed() []version {
	versions := append(make([]version, 0, 4), s.head)
	for _, d := range s.drafts {
		versions = append(versions, d.version)
	}
	return versions
}

// listUnflushed returns the abandoned versions and those of the dirty sessions.
func (s *Stream) listUnflushed() []version {
	versions := slices.Clone(s.abandoned)
	for _, session := range s.sessions {
		if session.IsDirty() {
			versions = append(versions, session.written)
		}
	}
	return versions
}

// Close ends the sessions and releases every content.
func (s *Stream) Close() (effects Effects) {
	for len(s.sessions) > 0 {
		effects = append(effects, s.sessions[0].Close()...)
	}
	for len(s.drafts) > 0 {
		effects = append(effects, s.Withdraw(s.drafts[0].content)...)
	}
	effects.release(s.head.content)
	return effects
}
