package openfile

import (
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// Session holds the writes of one device to a Stream. No call on another session changes its Content.
type Session struct {
	// Owner is for the caller, and survives Close.
	Owner any

	// stream is nil after Close. The session then only names its writes.
	stream *Stream
	number uint64
	// written is the view as of the last write, or the view itself unless the session is dirty.
	written version
	// view is what the device reads. Invariant: it includes written, and is the same pointer if overlay is zero.
	view *state
	// overlay is a buffer with the bytes of view in the ranges of overlaid, where it differs from written.
	overlay  ContentID
	overlaid byterange.Set
	// beforeOverlay is nil without an overlay.
	beforeOverlay *sequentialSave
	// unread covers the bytes of view that a merge has changed since the device read them.
	unread byterange.Set
	// accepted covers the bytes that acceptLockedWrites has taken from unread, until they are read or replaced.
	accepted byterange.Set
	// counter is that of the last write, and flushedCounter that of the last flushed one.
	counter, flushedCounter uint64
	// isLost means that the session has ended with unflushed writes.
	isLost bool
	// isCounterPrivate means that no other state includes the last write, so that the next can share its writeID.
	isCounterPrivate bool
	// readVector is that of the view at the last read or load, if hasRead is set.
	readVector versionVector
	hasRead    bool
	// hasReadFirst is hasRead as of the first change.
	hasReadFirst bool
	// hasReadBeforeMerge means that a merge has followed a read, or a load that no unflushed whole save has superseded. An
	// editor may then hold an earlier content than the view, whatever the device has read since.
	hasReadBeforeMerge bool
	// hasReadView is set by Read, and so is hasReadSinceMerge until the view next takes in other writes.
	hasReadView, hasReadSinceMerge bool
	hasLocked                      bool
	// queriedSize is the result of a QuerySize since the last change, if hasQueriedSize is set.
	queriedSize    int64
	hasQueriedSize bool
	// blindTruncation is the first truncation that preceded every read, or the zero value.
	blindTruncation writeID
	// lacksHeader means that the session has extended an empty content and has yet to write offset 0, as no logger does.
	lacksHeader bool
	// emptiedBy is the zero value, or a truncation to nothing by another session that has followed the last change.
	emptiedBy writeID
	refusal   refusal
	isolated  isolatedSave
}

// Content returns the buffer that takes the session's writes. It is the same for the session's life.
func (s *Session) Content() ContentID { return s.written.content }

// Size returns the size of what the session has read or written. It merges nothing.
func (s *Session) Size() int64 { return s.view.end.size }

// GetContentSize returns the size of Content, which no read changes while the session is dirty.
func (s *Session) GetContentSize() int64 { return s.written.end.size }

// IsDirty reports whether the session has unflushed writes.
func (s *Session) IsDirty() bool { return s.counter > s.flushedCounter }

// HasDiverged reports whether the session's next flush cannot merge with what Stream.GetVisible returns.
func (s *Session) HasDiverged() bool {
	visible, _ := s.stream.findVisible()
	_, ok := s.written.planMerge(visible)
	return !ok
}

func (s *Session) isClosed() bool { return s.stream == nil }

// listSources returns the versions with writes that the view lacks, flushed ones first.
func (s *Session) listSources() (sources []version) {
	addSource := func(source version) {
		if !s.view.includes(source.state) && !s.isSeparateSave(source) {
			sources = append(sources, source)
		}
	}
	if overtaking, isFound := s.findOvertakingSave(); isFound {
		addSource(overtaking)
	}
	for _, flushed := range s.stream.listFlushed() {
		addSource(flushed)
	}
	for _, unflushed := range s.stream.listUnflushed() {
		addSource(unflushed)
	}
	return sources
}

// isSeparateSave reports whether source has an unfinished overwrite by a device that has read nothing. A
// session that has written does not merge that, or its save would continue without its own beginning.
func (s *Session) isSeparateSave(source version) bool {
	truncator := source.end.truncatedBy.session
	return s.counter > 0 && truncator != nil && !s.view.vector.includes(truncator.blindTruncation)
}

// NeedsMerge reports whether Read, Lock or Load may return effects that change a buffer.
func (s *Session) NeedsMerge() bool { return len(s.listSources()) > 0 }

// ReadsOnlyOwnContent reports whether a Read would return only parts of Content, and zeros.
func (s *Session) ReadsOnlyOwnContent() bool {
	return !s.NeedsMerge() && len(s.overlaid.Intersect(Range{End: s.Size()})) == 0
}

// mergeBeforeAppend gives the view the size that other sessions have set. Unless the device has queried that, it takes
// no more unflushed writes than necessary, because they may be half of a save.
func (s *Session) mergeBeforeAppend(effects *Effects) {
	if end := s.computeMergedEnd(); !s.hasQueriedSize && end.setBy.session.IsDirty() {
		for _, source := range s.listSources() {
			if source == end.setBy.session.written || slices.Contains(s.stream.listFlushed(), source) {
				s.mergeSource(source, effects)
			}
		}
		if s.view.end == end {
			return
		}
	}
	for _, source := range s.listSources() {
		s.mergeSource(source, effects)
	}
}

func (s *Session) mergeSource(source version, effects *Effects) {
	if s.view.includes(source.state) {
		return
	}
	m, ok := s.view.planMerge(source)
	if !ok {
		return
	}
	source.vector.endWrites()
	// Reading must not change what a close would save.
	if s.IsDirty() && s.overlay == 0 {
		s.beforeOverlay = s.describeSequentialSave()
		s.view, s.overlay = s.view.clone(), s.stream.createBuffer(0, effects)
	}
	s.recordDisplacement(m, effects)
	s.view.applyMerge(m)
	s.copyMerge(m, effects)
}

// copyMerge follows the change of the view by m.
func (s *Session) copyMerge(m merge, effects *Effects) {
	s.hasReadSinceMerge, s.isolated.hasMerged = false, true
	hasUnflushedSave := s.IsDirty() && !isPartialUpdate(s.isolated.written.CountBytes(), s.GetContentSize())
	s.hasReadBeforeMerge = s.hasReadBeforeMerge || s.hasReadView || s.hasRead && !hasUnflushedSave
	for _, r := range m.listChangedRanges() {
		if s.counter > 0 {
			s.isolated.merged.InsertBounded(r)
		}
		s.accepted.RemoveBounded(r)
		if s.unread.InsertBounded(r); s.overlay != 0 {
			s.overlaid.Insert(r)
		}
	}
	s.unread.Remove(byterange.From(s.Size()))
	s.accepted.Remove(byterange.From(s.Size()))
	if s.overlay != 0 {
		m.copyChanges(s.overlay, effects)
		return
	}
	m.copyChanges(s.Content(), effects)
	effects.resize(s.Content(), s.Size())
}

// applyOverlay makes Content equal to the view.
func (s *Session) applyOverlay(effects *Effects) {
	if s.overlay == 0 {
		return
	}
	s.copyOverlay(s.Content(), effects)
	effects.release(s.overlay)
	s.written.state, s.overlay, s.overlaid, s.beforeOverlay = s.view, 0, nil, nil
}

// copyOverlay makes buffer, which has the bytes of Content, equal to the view.
func (s *Session) copyOverlay(buffer ContentID, effects *Effects) {
	for _, r := range s.overlaid.Intersect(Range{End: s.Size()}) {
		*effects = append(*effects, Effect{Kind: EffectCopy, Target: buffer, Source: s.overlay, Range: r})
	}
	effects.resize(buffer, s.Size())
}

// Read merges the writes of the others, and returns consecutive parts that cover r up to the end of the stream.
// They are valid after the effects, until the next call that returns any.
func (s *Session) Read(r Range) (parts []Part, effects Effects) {
	for _, source := range s.listSources() {
		if !s.isUnseenByRead(source, r) {
			s.mergeSource(source, &effects)
			s.replaceLostWrites(source, &effects)
		}
	}
	s.readVector, s.hasRead, s.hasReadView, s.hasReadSinceMerge = s.view.vector, true, true, true
	s.unread.RemoveBounded(r)
	s.accepted.RemoveBounded(r)
	s.acceptLockedWrites()
	r = r.Intersect(Range{End: s.Size()})
	addPart := func(content ContentID, end int64) {
		if end > r.Start {
			parts, r.Start = append(parts, Part{content, Range{Start: r.Start, End: end}}), end
		}
	}
	for _, overlaid := range append(s.overlaid.Intersect(r), Range{Start: r.End, End: r.End}) {
		addPart(s.Content(), min(overlaid.Start, s.written.end.size))
		addPart(0, overlaid.Start)
		addPart(s.overlay, overlaid.End)
	}
	return parts, effects
}

// isOrderedByLocks reports whether the write id is by a device that locks the stream, or compaction has removed it.
func isOrderedByLocks(id writeID) bool { return id.session == nil || id.session.hasLocked }

// Lock announces that the device was granted a byte-range lock. It merges only the writes of devices that lock
// too, because the others have not waited for this one.
func (s *Session) Lock() (effects Effects) {
	s.hasLocked = true
	// An update ends with the next lock, not with its flush, which may be the first of a whole save.
	s.stream.releaseReplaced(func(r *replacedVersion) bool {
		return r.isUnderLocks() && r.replacedBy.session == s && !s.IsDirty() && s.stream.head.vector.includes(writeID{s, s.counter})
	}, &effects)
	for _, source := range s.listSources() {
		if slices.ContainsFunc(source.vector, func(id writeID) bool { return isOrderedByLocks(id) && !s.view.vector.includes(id) }) {
			s.mergeSource(source, &effects)
		}
	}
	s.acceptLockedWrites()
	return effects
}

// acceptLockedWrites lets any read by a device that locks stand for a read of all locked writes. A database
// learns from its header that it has changed, and then reuses free pages without reading them. So may a stale editor, whose
// whole save is therefore reported.
func (s *Session) acceptLockedWrites() {
	if s.hasLocked && len(s.unread) > 0 && s.hasReadSinceMerge {
		for _, r := range s.unread {
			for _, e := range s.view.writes.split(r) {
				if isOrderedByLocks(e.id) {
					s.accepted.InsertBounded(e.Range)
				}
			}
		}
		s.markRead(isOrderedByLocks)
	}
}

// markRead removes the bytes of the writes that isRead accepts from unread.
func (s *Session) markRead(isRead func(writeID) bool) {
	var unread byterange.Set
	for _, r := range s.unread {
		for _, e := range s.view.writes.split(r) {
			if !isRead(e.id) {
				unread.InsertBounded(e.Range)
			}
		}
	}
	s.unread = unread
}

// Load announces that the device has read revision through a read-only handle, before or after Open. Its
// writes then build on that revision. One that is no longer the head or a draft has no effect.
func (s *Session) Load(revision Revision) (effects Effects) {
	for _, loaded := range s.stream.listFlushed() {
		if loaded.content != revision.content {
			continue
		}
		if s.mergeSource(loaded, &effects); !s.view.includes(loaded.state) {
			break
		}
		s.readVector, s.hasRead = s.readVector.join(loaded.vector...), true
		s.markRead(loaded.vector.includes)
	}
	return effects
}

// Close ends the session and drops its unflushed writes, except where another session has built on them, or
// both lock and the other has merged them.
func (s *Session) Close() (effects Effects) {
	stream := s.stream
	s.keepAbandonedWrites(&effects)
	if effects.release(s.Content()); s.overlay != 0 {
		effects.release(s.overlay)
	}
	s.isolated.releaseContent(&effects)
	s.isolated.releaseOverwritten(&effects)
	stream.sessions = slices.DeleteFunc(stream.sessions, func(other *Session) bool { return other == s })
	*s = Session{
		Owner: s.Owner, number: s.number, isLost: s.IsDirty(), readVector: s.readVector, hasRead: s.hasRead, hasReadFirst: s.hasReadFirst,
		hasReadView: s.hasReadView, hasReadBeforeMerge: s.hasReadBeforeMerge, hasLocked: s.hasLocked,
	}
	stream.releaseUnused(&effects)
	return effects
}
