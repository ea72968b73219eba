package openfile

import "slices"

// A session that ends without a flush cannot take back the writes that another has merged. If both lock, those are a
// finished update of a shared file. Every session must then go on merging them, or the next write to their bytes would
// never merge with the sessions that have them.

// keepAbandonedWrites precedes the Close of s. It adds the view of each locking session that has unflushed writes of s
// to Stream.abandoned.
func (s *Session) keepAbandonedWrites(effects *Effects) {
	stream := s.stream
	if !s.hasLocked {
		return
	}
	for _, other := range stream.sessions {
		isEqual := func(kept version) bool { return kept.includes(other.view) && other.view.includes(kept.state) }
		if other == s || !other.hasLocked || other.view.vector.getCounter(s) <= s.flushedCounter || slices.ContainsFunc(stream.abandoned, isEqual) {
			continue
		}
		other.view.vector.endWrites()
		kept := version{other.view.clone(), stream.createBuffer(other.Content(), effects)}
		other.copyOverlay(kept.content, effects)
		stream.abandoned = append(stream.abandoned, kept)
	}
}

// releaseAbandoned forgets the abandoned versions that the head has, or that no session has.
func (s *Stream) releaseAbandoned(effects *Effects) {
	s.abandoned = slices.DeleteFunc(s.abandoned, func(kept version) bool {
		isMerged := slices.ContainsFunc(s.sessions, func(session *Session) bool { return session.view.includes(kept.state) })
		if isMerged && !s.head.includes(kept.state) {
			return false
		}
		effects.release(kept.content)
		return true
	})
}

// HasDroppedUpdate reports whether the session has only read, and its view has locked writes that have ended with their
// session. No later write to those bytes merges with it, so the caller replaces it before its next transaction.
func (s *Session) HasDroppedUpdate() bool {
	sources := append(s.stream.listFlushed(), s.stream.listUnflushed()...)
	return s.counter == 0 && slices.ContainsFunc(s.view.vector, func(id writeID) bool {
		isKept := func(source version) bool { return source.vector.includes(id) }
		return id.session.isClosed() && id.session.hasLocked && !slices.ContainsFunc(sources, isKept)
	})
}
