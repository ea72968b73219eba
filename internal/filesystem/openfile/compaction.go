package openfile

import (
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// minCompactedLength keeps small states from being compacted at every write.
const minCompactedLength = 256

// getLength is proportional to the memory of s.
func (s *state) getLength() int { return s.writes.byOffset.Len() + len(s.vector) }

// compactIfDue follows a change of grown. It takes amortized constant time for each state of the stream.
func (s *Stream) compactIfDue(grown *state) {
	if grown.getLength() > 2*s.compactedLength+minCompactedLength {
		s.compact()
	}
}

func (s *Stream) listStates() (states []*state) {
	for _, flushed := range s.listFlushed() {
		states = append(states, flushed.state)
	}
	if s.planned != nil {
		states = append(states, s.planned.state)
	}
	for _, session := range s.sessions {
		states = append(states, session.written.state, session.view)
	}
	for _, kept := range s.abandoned {
		states = append(states, kept.state)
	}
	for _, c := range s.copies {
		states = append(states, c.state)
	}
	for _, r := range s.replaced {
		states = append(states, r.state)
	}
	return slices.Compact(states)
}

// writeClass holds writes that no merge can tell apart. A merge only asks whether a state includes a write,
// and every later state is a union of today's states and new writes.
type writeClass struct {
	// inclusion has a byte for each state, which is 1 if it includes the writes.
	inclusion string
	hasLocked bool
	// session is nil if nothing needs to know who has written them, as for most writes of the head.
	session *Session
}

// compact gives all writes of a class one writeID, so that their extents join, and forgets the closed sessions
// that are then unused. Memory thus depends on how the states differ, not on how long the stream has been open.
func (s *Stream) compact() {
	states := s.listStates()
	representatives, isUsed := map[writeClass]writeID{}, map[*Session]bool{}
	inclusion := make([]byte, len(states))
	for _, compacted := range states {
		writes := newWriteMap()
		for e := range compacted.writes.listOverlapping(byterange.From(0)) {
			isCommon := true
			for index, other := range states {
				if inclusion[index] = 1; !other.vector.includes(e.id) {
					inclusion[index], isCommon = 0, false
				}
			}
			class := writeClass{inclusion: string(inclusion), hasLocked: e.id.session.hasLocked}
			isPublished := s.head.vector.includes(e.id)
			if isPublished && isCommon {
				continue
			}
			if !isPublished || slices.ContainsFunc(s.copies, func(c *conflictCopy) bool { return c.displacedBy == e.id.session }) {
				class.session = e.id.session
			}
			if _, isFound := representatives[class]; !isFound {
				representatives[class], isUsed[e.id.session] = e.id, true
			}
			writes.set(extent{e.Range, representatives[class]})
		}
		compacted.writes = writes
		isUsed[compacted.end.setBy.session], isUsed[compacted.end.truncatedBy.session] = true, true
	}
	for _, r := range s.replaced {
		isUsed[r.replacedBy.session] = true
	}
	for _, d := range s.drafts {
		isUsed[d.author] = true
	}
	for _, id := range s.head.vector {
		if id.session.isClosed() && !s.mayPublish(writeID{id.session, id.counter + 1}) {
			id.session.readVector = nil // It would keep all earlier sessions reachable.
		}
	}
	s.compactedLength = 0
	for _, compacted := range states {
		compacted.vector = slices.DeleteFunc(slices.Clone(compacted.vector), func(id writeID) bool { return id.session.isClosed() && !isUsed[id.session] })
		s.compactedLength = max(s.compactedLength, compacted.getLength())
	}
}
