package openfile

import "slices"

// After a crash, the caller rebuilds a session from its Content and from a head or draft that this builds on.

// BuildsOnFlushed reports whether Content has the head and every draft, apart from bytes that the device has knowingly replaced.
func (s *Session) BuildsOnFlushed() bool {
	lacksDraft := slices.ContainsFunc(s.stream.drafts, func(d *draft) bool { return !s.written.includes(d.state) })
	hasReplacedUnread := slices.ContainsFunc(s.stream.replaced, func(r *replacedVersion) bool { return s.written.vector.includes(r.replacedBy) })
	return s.written.includes(s.stream.head.state) && !lacksDraft && !hasReplacedUnread
}

// IncludesOtherSessions reports whether Content has the unflushed writes of every other session.
func (s *Session) IncludesOtherSessions() bool {
	return !slices.ContainsFunc(s.stream.sessions, func(other *Session) bool { return other.IsDirty() && !s.written.includes(other.written.state) })
}

// MarkAsLocking says that the device has locked the stream earlier. Unlike Lock, it merges nothing.
func (s *Session) MarkAsLocking() { s.hasLocked = true }

// IsFlushedByOthers reports whether the session is dirty, and the head or a draft has built on all of its writes.
func (s *Session) IsFlushedByOthers() bool {
	return s.IsDirty() && slices.ContainsFunc(s.stream.listFlushed(), func(flushed version) bool { return flushed.includes(s.written.state) })
}

// HasReadOtherSessions reports whether the device has read all that the others have written, where neither a flush nor
// Content may show that.
func (s *Session) HasReadOtherSessions() bool {
	hasOtherWriter := slices.ContainsFunc(s.stream.sessions, func(other *Session) bool { return other != s && other.IsDirty() })
	return (hasOtherWriter || s.overlay != 0) && len(s.unread) == 0 && !s.NeedsMerge()
}
