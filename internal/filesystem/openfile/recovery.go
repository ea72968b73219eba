package openfile

import "slices"

// After a crash, the caller rebuilds a session from its Content and from a head or draft that this builds on.

// BuildsOnFlushed reports whether Content has the head and every draft, apart from bytes that the device has knowingly replaced
// or that ListHeld has.
func (s *Session) BuildsOnFlushed() bool {
	lacksDraft := slices.ContainsFunc(s.stream.drafts, func(d *draft) bool { return !s.written.includes(d.state) })
	hasReplacedUnread := slices.ContainsFunc(s.stream.replaced, func(r *replacedVersion) bool {
		return s.written.vector.includes(r.replacedBy) && !r.isHeld(s.stream.listFlushed())
	})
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

// Held is a replaced content that outlasts the flush of the write that replaced it, so that recovery cannot derive it.
type Held struct {
	Replaced
	// IsSplitSave means that a merge has replaced it, and not a write under a lock.
	IsSplitSave bool
}

func (r *replacedVersion) isHeld(flushed []version) bool {
	isFlushed := r.isResumed || slices.ContainsFunc(flushed, func(v version) bool { return v.vector.includes(r.replacedBy) })
	return isFlushed && (r.cause == causeLockedBytes || r.cause == causeSplitSave)
}

// ListHeld returns the contents that the session's flushed or planned writes have replaced, and that a later flush may
// have to keep. The caller makes them durable with the flush, and keeps them if the session ends without a close.
func (s *Session) ListHeld() (list []Held) {
	for _, r := range s.stream.replaced {
		flushed := s.stream.listFlushed()
		if planned := s.stream.planned; planned != nil && !slices.Contains(s.stream.selectReplaced(planned), r) {
			flushed = append(flushed, planned.version)
		}
		if r.replacedBy.session == s && r.isHeld(flushed) {
			list = append(list, Held{Replaced{Content: r.content, Size: r.end.size, Author: r.author}, r.cause == causeSplitSave})
		}
	}
	return list
}

// ResumeHeld is the inverse of ListHeld, for a content of size bytes in which the session has replaced the ranges of
// changed. The caller binds the result to that content.
func (s *Session) ResumeHeld(size int64, isSplitSave bool, changed []Range) ContentID {
	// No other state includes this write of a closed session, so the content equals no head.
	authorWrite := writeID{&Session{number: s.stream.allocateID()}, 1}
	held := &state{vector: versionVector{authorWrite}, writes: newWriteMap(), end: endOfFile{size: size, setBy: authorWrite}}
	r := &replacedVersion{version: version{held, ContentID(s.stream.allocateID())}, replacedBy: writeID{s, 1}, cause: causeLockedBytes, isResumed: true}
	if isSplitSave {
		r.cause = causeSplitSave
	}
	for _, earlier := range changed {
		r.earlierChanges.add(earlier.intersect(Range{End: size}))
	}
	s.stream.replaced = append(s.stream.replaced, r)
	return r.content
}
