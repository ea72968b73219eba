package openfile

import "slices"

// FindEqualFlush returns the head or draft that has the bytes of content, if that is the Content of a session without
// unflushed writes. Otherwise it returns 0.
func (s *Stream) FindEqualFlush(content ContentID) ContentID {
	index := slices.IndexFunc(s.sessions, func(session *Session) bool { return session.Content() == content && !session.IsDirty() })
	if index < 0 {
		return 0
	}
	written := s.sessions[index].written
	for _, flushed := range s.listFlushed() {
		if written.includes(flushed.state) && flushed.includes(written.state) && written.end.size == flushed.end.size {
			return flushed.content
		}
	}
	return 0
}

// Held is a replaced content that outlasts the flush of the write that replaced it.
type Held struct {
	Replaced
	// IsSplitSave means that a merge has replaced it, and not a write under a lock.
	IsSplitSave bool
}

func (r *replacedVersion) isHeld(flushed []version) bool {
	isFlushed := slices.ContainsFunc(flushed, func(v version) bool { return v.vector.includes(r.replacedBy) })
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
