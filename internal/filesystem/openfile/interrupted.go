package openfile

// HasHole reports whether the session's content has bytes that it has not written.
func (s *Session) HasHole() bool { return s.isolated.written.countBytes() < s.GetContentSize() }

// HasUnflushedWritesOf reports whether the Content of s has bytes that other has written and not flushed.
func (s *Session) HasUnflushedWritesOf(other *Session) bool {
	for range s.written.writes.listWrittenAfter(writeID{other, other.flushedCounter}) {
		return true
	}
	return false
}
