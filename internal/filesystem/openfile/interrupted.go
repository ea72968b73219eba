package openfile

// HasHole reports whether the session's content has bytes that it has not written.
func (s *Session) HasHole() bool { return s.isolated.written.CountBytes() < s.GetContentSize() }
