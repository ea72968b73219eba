package openfile

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/byterange"
)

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

// replaceLostWrites makes source the view of a session without unflushed writes, if only writes that have ended with their
// session keep the two from merging. The device has not built on those, and nobody else can read them.
func (s *Session) replaceLostWrites(source version, effects *Effects) {
	isLost := func(id writeID) bool { return id.session.isLost }
	if s.IsDirty() || s.overlay != 0 || s.view.includes(source.state) || !slices.ContainsFunc(s.view.vector, isLost) {
		return
	}
	holders := append(s.stream.listFlushed(), s.stream.listUnflushed()...)
	needsKeeping := func(id writeID) bool {
		isHeld := func(holder version) bool { return holder.vector.includes(id) }
		return !source.vector.includes(id) && (!id.session.isLost || slices.ContainsFunc(holders, isHeld))
	}
	isOpenAndMissing := func(id writeID) bool { return !id.session.isClosed() && !source.vector.includes(id) }
	if needsKeeping(s.view.end.setBy) || needsKeeping(s.view.end.truncatedBy) || slices.ContainsFunc(s.view.vector, isOpenAndMissing) {
		return
	}
	m := merge{source: source, end: source.end}
	for e := range s.view.writes.listOverlapping(byterange.From(0)) {
		if needsKeeping(e.id) {
			return
		} else if !source.vector.includes(e.id) {
			m.changes = append(m.changes, slices.DeleteFunc(source.writes.split(e.Range), func(part extent) bool { return !s.view.vector.includes(part.id) })...)
		}
	}
	for e := range source.writes.listOverlapping(byterange.From(0)) {
		if !s.view.vector.includes(e.id) {
			m.changes = append(m.changes, e)
		}
	}
	slices.SortFunc(m.changes, func(a, b extent) int { return cmp.Compare(a.Start, b.Start) })
	source.vector.endWrites()
	s.recordDisplacement(m, effects)
	*s.view = *source.clone()
	s.copyMerge(m, effects)
}

// IsMergedByLockingSession reports whether the session locks, has changed at most half of the stream since its last flush,
// and another that locks has merged all of its writes.
func (s *Session) IsMergedByLockingSession() bool {
	var changedBytes int64
	for e := range s.written.writes.listWrittenAfter(writeID{s, s.flushedCounter}) {
		changedBytes += e.End - e.Start
	}
	hasMerged := func(other *Session) bool {
		return other != s && other.hasLocked && other.view.includes(s.written.state)
	}
	return s.hasLocked && isPartialUpdate(changedBytes, s.GetContentSize()) && !s.HasDiverged() && slices.ContainsFunc(s.stream.sessions, hasMerged)
}
