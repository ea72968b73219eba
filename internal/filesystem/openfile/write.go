package openfile

import (
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// QuerySize returns the size that a Read would find, and remembers that the device knows it.
func (s *Session) QuerySize() int64 {
	s.queriedSize, s.hasQueriedSize = s.computeMergedEnd().size, true
	if s.isRotated() {
		s.queriedSize = 0
	}
	return s.queriedSize
}

func (s *Session) computeMergedEnd() endOfFile {
	sources := s.listSources()
	if !slices.ContainsFunc(sources, func(source version) bool { return !s.view.vector.includes(source.end.setBy) }) {
		return s.view.end
	}
	merged := s.view.clone()
	for _, source := range sources {
		if m, ok := merged.planMerge(source); ok {
			merged.applyMerge(m)
		}
	}
	return merged.end
}

// isAppendToOthers reports whether a write at offset relies on a size that another session has set.
func (s *Session) isAppendToOthers(offset int64) bool {
	// Up to its own size, the device may be going on with its save. Only a query shows that it knows of a truncation,
	// unless that has left the file empty and closed.
	isQueriedSize := s.hasQueriedSize && offset == s.queriedSize
	mayBeAppend := offset > s.Size() || isQueriedSize
	if !mayBeAppend && offset > 0 {
		return false
	}
	end := s.computeMergedEnd()
	if !mayBeAppend {
		return end != s.view.end && !s.lacksHeader && end.isRotated()
	}
	// A first write that would leave a hole in the session's own content is meant for that of the file's creator.
	fillsSlot := s.counter == 0 && s.Size() < offset && offset < end.size
	return fillsSlot || offset == end.size && end != s.view.end
}

// isRotated reports whether another device has emptied and closed the stream without seeing the session's last writes.
func (s *Session) isRotated() bool {
	if s.written.vector.includes(s.emptiedBy) || !s.emptiedBy.session.isClosed() {
		return false
	}
	visible, _ := s.stream.findVisible()
	isOverwriteOpen := visible.end.setBy.session != nil && !visible.end.setBy.session.isClosed()
	return visible.end.size == 0 && !isOverwriteOpen && visible.vector.includes(s.emptiedBy)
}

// followRotation empties the session as the stream was. Its rows are kept, since the other device could not archive them.
func (s *Session) followRotation(effects *Effects) {
	stream, rows := s.stream, &replacedVersion{author: s, cause: causeRotation}
	stream.setReplacedContent(rows, s.written, effects)
	*effects = append(*effects, s.RecordResize(0)...)
	rows.replacedBy, stream.replaced = writeID{s, s.counter}, append(stream.replaced, rows)
	emptied, _ := stream.findVisible()
	for e := range emptied.writes.listOverlapping(byterange.From(0)) {
		s.view.writes.set(extent{e.Range, rows.replacedBy})
	}
	s.view.vector = s.view.vector.join(emptied.vector...)
}

// PrepareClose precedes the last flush of the session. If its unflushed writes all precede a rotation, that flush would
// put them after a hole in place of the emptied content. They follow the rotation instead.
func (s *Session) PrepareClose() (effects Effects) {
	if s.precedesRotation() {
		s.followRotation(&effects)
	}
	return effects
}

// precedesRotation reports whether the session has unflushed writes that a merge with a later rotation would put after a hole.
func (s *Session) precedesRotation() bool {
	if !s.IsDirty() || s.IsIncomplete() || !s.isRotated() {
		return false
	}
	emptied, _ := s.stream.findVisible()
	m, ok := s.written.planMerge(emptied)
	return ok && len(m.changes) > 0
}

// updatesRecord reports whether a write of r belongs on top of the flushed state, with which it would otherwise
// conflict. That is so where devices may be taking turns at a record without reading it.
func (s *Session) updatesRecord(r Range) bool {
	flushed, author := s.stream.findVisible()
	if s.IsDirty() || s.view.includesRange(flushed.state, r) {
		return false
	}
	isOwn := func(e extent) bool { return e.id.session == s }
	isRewrite := r.End <= s.Size() && len(slices.DeleteFunc(s.view.writes.split(r), isOwn)) == 0
	m, ok := s.view.planMerge(flushed)
	if continuesSave := s.counter > 0 && !isRewrite; continuesSave || !ok {
		return false
	}
	var changedBytes int64
	for _, change := range m.changes {
		changedBytes += change.End - change.Start
		if slices.ContainsFunc(s.view.writes.split(change.Range), func(e extent) bool { return isOwn(e) && e.Intersect(r) != e.Range }) {
			return false
		}
	}
	// A save in place begins at offset 0, and an editor that has read through its handle patches that content.
	isSlotBesideWriter := r.Start > 0 && !s.hasReadView && !author.isClosed() && isPartialUpdate(r.End-r.Start, flushed.end.size)
	followsSmallUpdate := !s.hasRead && flushed == s.stream.head && isPartialUpdate(changedBytes, flushed.end.size)
	return isSlotBesideWriter || followsSmallUpdate
}

// isPartialUpdate reports whether a change of changedBytes in size resembles that of a shared file, not a save.
func isPartialUpdate(changedBytes, size int64) bool { return 2*changedBytes <= size }

// PrepareWrite precedes a write of r to Content.
func (s *Session) PrepareWrite(r Range) (effects Effects) {
	if !r.IsEmpty() {
		s.resumeSequentialSave(r.Start, &effects)
	}
	switch {
	case r.IsEmpty():
	case r.Start == 0 && !s.lacksHeader && s.isRotated():
		s.followRotation(&effects)
	case s.isAppendToOthers(r.Start):
		s.mergeBeforeAppend(&effects)
	case s.updatesRecord(r):
		flushed, _ := s.stream.findVisible()
		s.mergeSource(flushed, &effects)
	}
	if r.Start == 0 && !r.IsEmpty() {
		s.isolateRefill(&effects)
	}
	s.applyOverlay(&effects)
	return effects
}

// RecordWrite follows a successful write of r to Content. An empty r only makes the session dirty, as
// creating the stream does.
func (s *Session) RecordWrite(r Range) (effects Effects) {
	if s.overlay != 0 {
		panic("openfile: RecordWrite does not directly follow PrepareWrite")
	}
	if !r.IsEmpty() {
		s.isolateWrite(r, &effects)
	}
	id := s.recordChange(r, &effects)
	if !r.IsEmpty() {
		s.lacksHeader = r.Start > 0 && (s.lacksHeader || s.Size() == 0)
		if s.refusal.recordWrite(r); r.End > s.Size() {
			s.view.end.size, s.view.end.setBy = r.End, id
		}
	}
	s.stream.compactIfDue(s.view)
	return effects
}

// mergeBeforeResize gives the view the appends of other sessions, if the device has queried their size and sets one within them.
func (s *Session) mergeBeforeResize(size int64, effects *Effects) {
	ownSize := s.Size()
	if !s.hasQueriedSize || size <= ownSize || size > s.queriedSize {
		return
	}
	for _, source := range s.listSources() {
		if m, ok := s.view.planMerge(source); ok && !m.listChangedRanges().Overlaps(Range{End: ownSize}) {
			s.mergeSource(source, effects)
		}
	}
}

// RecordResize sets the size. Its effects resize Content, so the caller does not.
func (s *Session) RecordResize(size int64) (effects Effects) {
	if size > 0 {
		s.resumeSequentialSave(size, &effects)
		s.mergeBeforeResize(size, &effects)
	}
	s.applyOverlay(&effects)
	oldSize := s.Size()
	cutsUnmergedBytes := size > oldSize && size < s.computeMergedEnd().size
	s.lacksHeader = size > 0 && (s.lacksHeader || oldSize == 0)
	s.isolateResize(size, &effects)
	id := s.recordChange(Range{Start: size, End: oldSize}, &effects)
	if size < oldSize && !s.hasRead && s.blindTruncation.session == nil {
		s.blindTruncation = id
	}
	switch end := &s.view.end; {
	case cutsUnmergedBytes: // As an extension it would give way to the longer end.
		*end = endOfFile{size: size, setBy: id, truncatedBy: id}
	case size > oldSize:
		end.size, end.setBy = size, id
	case oldSize > 0:
		*end = endOfFile{size: size, setBy: id, truncatedBy: id}
	}
	for _, other := range s.stream.sessions {
		if size == 0 && other.IsDirty() && other.written.end.size > 0 && !s.view.includes(other.written.state) {
			other.emptiedBy = id
		}
	}
	s.refusal.recordResize(size)
	effects.resize(s.Content(), size)
	return effects
}

// recordChange makes the session the last writer of r.
func (s *Session) recordChange(r Range, effects *Effects) writeID {
	if !s.IsDirty() {
		s.refusal.flushedSize = s.Size()
	}
	if s.counter == 0 {
		s.hasReadFirst = s.hasRead
	}
	if !s.isCounterPrivate {
		s.counter, s.isCounterPrivate = s.counter+1, true
		s.view.vector = s.view.vector.join(writeID{s, s.counter})
	}
	id := writeID{s, s.counter}
	for _, unread := range s.unread.Intersect(r) {
		for _, e := range s.view.writes.split(unread) {
			s.keepReplacedVersion(e, id, effects)
		}
	}
	if r.Start == 0 && !r.IsEmpty() && len(s.unread.Intersect(r)) == 0 {
		s.keepPendingVersion(id, effects)
	}
	for _, accepted := range s.accepted.Intersect(r) {
		for _, e := range s.view.writes.split(accepted) {
			if e.id.session != s {
				s.keepHolder(e, id, causeAcceptedBytes, effects)
			}
		}
	}
	s.unread.RemoveBounded(r)
	s.accepted.RemoveBounded(r)
	s.hasQueriedSize, s.emptiedBy = false, writeID{}
	s.view.writes.set(extent{r, id})
	return id
}
