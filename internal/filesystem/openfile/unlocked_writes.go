package openfile

import "slices"

// ReadsBeforeWriting reports whether the device has read through the session before its first change, as a database does. The session
// may be closed.
func (s *Session) ReadsBeforeWriting() bool {
	return s.hasReadView && (s.hasReadFirst || s.counter == 0)
}

// ListUnlockedWriters returns the sessions without a lock whose writes a new session could read beyond the head or, with
// skipsVisible, beyond what GetVisible returns. They may be closed.
func (s *Stream) ListUnlockedWriters(skipsVisible bool) (writers []*Session) {
	known := s.head
	if skipsVisible {
		known, _ = s.findVisible()
	}
	for _, source := range append(s.listFlushed(), s.listUnflushed()...) {
		for _, id := range source.vector {
			if !isOrderedByLocks(id) && !known.vector.includes(id) && !slices.Contains(writers, id.session) {
				writers = append(writers, id.session)
			}
		}
	}
	return writers
}
