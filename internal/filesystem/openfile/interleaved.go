package openfile

import (
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// A device that writes before and after another's overlapping writes gets a file server's result. For a shared file
// that is right. For a document it is a mix of two saves, and the requests are the same. So each device's content is
// kept as well. See journal/interleaved-saves.md.

// maxOverwrittenCount bounds isolatedSave.overwritten.
const maxOverwrittenCount = 4

// isolatedSave has what a session and the others would have saved if their writes had not merged.
type isolatedSave struct {
	// written covers the session's writes, and displaced those of them that a merge has replaced.
	written, displaced byterange.Set
	// merged covers what merges have changed in the view since its first change, and it has not replaced. Compaction
	// forgets who has written published bytes, so the view cannot tell.
	merged byterange.Set
	// lastTurn covers its last writes that no merge has come between. hasMerged is set from a merge to the next change.
	lastTurn  byterange.Set
	hasMerged bool
	// hasEmptied is set if the session's last resize was to 0.
	hasEmptied bool
	// content is a buffer of size bytes with all of written. Invariant: it is zero exactly if displaced is empty.
	content ContentID
	size    int64
	// isContinued means that content has a change which a displacing write does not build on.
	isContinued bool
	// overwritten has the other sessions' versions of which a later turn has replaced bytes, oldest first.
	overwritten []replacedVersion
}

func (i *isolatedSave) releaseContent(effects *Effects) {
	if i.content != 0 {
		effects.release(i.content)
	}
	i.content, i.isContinued = 0, false
}

func (i *isolatedSave) releaseOverwritten(effects *Effects) {
	for _, r := range i.overwritten {
		effects.release(r.content)
	}
	i.overwritten = nil
}

// isLockedAgainst reports whether locks order the session's writes and the write id.
func (s *Session) isLockedAgainst(id writeID) bool { return s.hasLocked && isOrderedByLocks(id) }

// listDisplaced returns the session's writes that m replaces, other than under locks.
func (s *Session) listDisplaced(m merge) (displaced []Range) {
	for _, change := range m.changes {
		if !s.isLockedAgainst(change.id) {
			displaced = append(displaced, s.isolated.written.Intersect(change.Range)...)
		}
	}
	return displaced
}

// isUnseenByRead reports whether source changes nothing that a read of r returns, but would replace the session's writes
// or add unflushed ones to its save. The device then has no reason to build on it.
func (s *Session) isUnseenByRead(source version, r Range) bool {
	if s.hasLocked || len(s.isolated.written) == 0 {
		return false
	}
	m, ok := s.view.planMerge(source)
	seesOtherSize := m.end.size != s.Size() && (s.hasQueriedSize || r.End > min(m.end.size, s.Size()))
	if !ok || seesOtherSize || m.listChangedRanges().Overlaps(r) {
		return false
	}
	return !slices.Contains(s.stream.listFlushed(), source) || len(s.listDisplaced(m)) > 0
}

// recordDisplacement precedes the merge m of the session's view or flush, and reports whether it replaces its writes.
func (s *Session) recordDisplacement(m merge, effects *Effects) bool {
	isolated, displaced := &s.isolated, s.listDisplaced(m)
	for _, r := range displaced {
		isolated.displaced.InsertBounded(r)
	}
	if isolated.content == 0 && len(displaced) > 0 {
		isolated.content, isolated.size = s.stream.createBuffer(s.Content(), effects), s.written.end.size
	}
	return len(displaced) > 0
}

// isAppendAfterRotation reports whether a write at offset continues a log that a closed session has truncated.
func (s *Session) isAppendAfterRotation(offset int64) bool {
	truncation, head := s.view.end.truncatedBy, s.stream.head
	isRotated := truncation.session != nil && truncation.session.isClosed() && head.vector.includes(truncation) && s.view.includes(head.state)
	return offset == s.Size() && isRotated
}

// isolateWrite precedes recordChange for a write of r, which Content has.
func (s *Session) isolateWrite(r Range, effects *Effects) {
	isolated := &s.isolated
	if isolated.content != 0 && !isolated.isContinued && s.isAppendAfterRotation(r.Start) {
		isolated.written, isolated.displaced = nil, nil
	}
	isolated.beginChange()
	isolated.written.InsertBounded(r)
	isolated.lastTurn.InsertBounded(r)
	if s.continueIsolatedSave(r, max(s.Size(), r.End), effects); isolated.content != 0 {
		*effects = append(*effects, Effect{Kind: EffectCopy, Target: isolated.content, Source: s.Content(), Range: r})
		isolated.size = max(isolated.size, r.End)
	}
}

// isolateResize precedes recordChange for a resize.
func (s *Session) isolateResize(size int64, effects *Effects) {
	isolated := &s.isolated
	isolated.beginChange()
	isolated.hasEmptied = size == 0
	isolated.written.Remove(byterange.From(size))
	isolated.lastTurn.Remove(byterange.From(size))
	if s.continueIsolatedSave(byterange.From(size), size, effects); isolated.content != 0 {
		effects.resize(isolated.content, size)
		isolated.size = size
	}
}

func (i *isolatedSave) beginChange() {
	if i.hasMerged {
		i.lastTurn, i.hasMerged = nil, false
	}
	i.isContinued = true
}

// continueIsolatedSave keeps or releases the contents for a change of r, after which the session has size bytes.
func (s *Session) continueIsolatedSave(r Range, size int64, effects *Effects) {
	isolated := &s.isolated
	if isolated.displaced.RemoveBounded(r); len(isolated.displaced) == 0 {
		isolated.releaseContent(effects)
	}
	if len(isolated.overwritten) > 0 && slices.Equal(isolated.lastTurn, isolated.written) {
		isolated.releaseOverwritten(effects)
	}
	var merged []extent
	for _, part := range isolated.merged.Intersect(r.Intersect(Range{End: s.Size()})) {
		merged = append(merged, s.view.writes.split(part)...)
	}
	isolated.merged.RemoveBounded(r)
	for _, e := range merged {
		isKept := slices.ContainsFunc(isolated.overwritten, func(kept replacedVersion) bool { return kept.author == e.id.session && kept.vector.includes(e.id) })
		if isKept || s.isLockedAgainst(e.id) {
			continue
		}
		isSplitSave := func(r *replacedVersion) bool {
			return r.cause == causeSplitSave && r.replacedBy.session == s && r.author == e.id.session && r.vector.includes(e.id)
		}
		if index := slices.IndexFunc(s.stream.replaced, isSplitSave); index >= 0 && !isPartialUpdate(isolated.written.CountBytes(), size) {
			s.keepOverwritten(s.stream.replaced[index].version, e.id.session, effects)
			continue
		}
		if slices.Equal(isolated.lastTurn, isolated.written) || isPartialUpdate(isolated.written.CountBytes(), size) {
			return
		}
		if holder, isFound := s.findHolder(e); isFound {
			s.keepOverwritten(holder, e.id.session, effects)
		}
	}
}

// isolateFlush precedes the merge m of a flush. reverse has what that replaces in the source of m.
func (s *Session) isolateFlush(m, reverse merge, effects *Effects) {
	isolated := &s.isolated
	// keepSplitSave has a save that nothing else has mixed, and leaves the decision to the session that has split it.
	isHeld := isolated.content == 0 && len(isolated.overwritten) == 0 && slices.ContainsFunc(s.stream.replaced, func(r *replacedVersion) bool {
		return r.cause == causeSplitSave && r.author == s && r.vector.includes(writeID{s, s.counter})
	})
	if isHeld || m.source.vector.includes(writeID{s, s.counter}) && !s.losesUnflushedSave(m) {
		return
	}
	if s.recordDisplacement(m, effects) {
		isolated.isContinued = true
	}
	if isMixed := isolated.isContinued || len(isolated.overwritten) > 0; !isMixed || isPartialUpdate(isolated.written.CountBytes(), s.Size()) {
		return
	}
	for _, change := range reverse.changes {
		for e := range m.source.writes.listOverlapping(change.Range) {
			if e.id.session != s {
				s.keepOverwritten(m.source, e.id.session, effects)
				return
			}
		}
	}
}

// losesUnflushedSave reports whether m replaces unflushed writes to most of the stream by those of a device that may have
// edited an earlier content. Another program of that device may have read them, and they would be in no version.
func (s *Session) losesUnflushedSave(m merge) bool {
	var lostBytes int64
	for _, change := range m.changes {
		if s.isLockedAgainst(change.id) || !change.id.session.hasReadBeforeMerge {
			continue
		}
		for _, e := range s.written.writes.split(change.Intersect(Range{End: s.GetContentSize()})) {
			if e.id.session == s && e.id.counter > s.flushedCounter {
				lostBytes += e.End - e.Start
			}
		}
	}
	return !isPartialUpdate(lostBytes, s.GetContentSize())
}

// isolateRotation is followRotation for a flush, which may be the middle of a save.
func (s *Session) isolateRotation(effects *Effects) {
	isolated := s.isolated
	if isolated.displaced = slices.Clone(isolated.written); isolated.content == 0 && len(isolated.displaced) > 0 {
		isolated.content, isolated.size = s.stream.createBuffer(s.Content(), effects), s.written.end.size
	}
	s.isolated = isolatedSave{} // The truncation is not the device's own.
	s.followRotation(effects)
	s.isolated = isolated
}

// keepOverwritten adds holder to isolatedSave.overwritten, in place of an earlier version by author, or of the oldest one at the limit.
func (s *Session) keepOverwritten(holder version, author *Session, effects *Effects) {
	overwritten := s.isolated.overwritten
	if index := slices.IndexFunc(overwritten, func(r replacedVersion) bool { return r.author == author }); index >= 0 || len(overwritten) == maxOverwrittenCount {
		index = max(index, 0)
		effects.release(overwritten[index].content)
		overwritten = slices.Delete(overwritten, index, index+1)
	}
	holder.vector.endWrites()
	kept := version{&state{vector: holder.vector, end: holder.end}, s.stream.createBuffer(holder.content, effects)}
	s.isolated.overwritten = append(overwritten, replacedVersion{version: kept, author: author})
}

// ListMixedSaves returns the contents that a save by the session has mixed: its own, and those that it has overwritten.
// There are none if it has written at most half of the stream. The caller keeps them as reported versions, after
// the session's last flush.
func (s *Session) ListMixedSaves() (saves []Replaced) {
	if own := &s.isolated; own.isContinued && !isPartialUpdate(own.written.CountBytes(), own.size) {
		saves = append(saves, Replaced{Content: own.content, Size: own.size, Author: s, IsAmbiguous: true})
	}
	for _, r := range s.isolated.overwritten {
		saves = append(saves, Replaced{Content: r.content, Size: r.end.size, Author: r.author, IsAmbiguous: true})
	}
	for _, r := range s.stream.replaced {
		if len(saves) > 0 && r.cause == causeSplitSave && (r.replacedBy.session == s || r.author == s) {
			saves = append(saves, Replaced{Content: r.content, Size: r.end.size, Author: r.author, IsAmbiguous: true})
		}
	}
	return saves
}

// findOvertakingSave returns the head, in a state that merges with the view, if it is a closed save that has displaced
// the session's writes into a conflict copy. A session without unflushed writes reads that, as on a file server.
func (s *Session) findOvertakingSave() (overtaking version, isFound bool) {
	stream, head, author := s.stream, s.stream.head, s.stream.headAuthor
	isIdle := !s.IsDirty() && !s.IsIncomplete() && !s.lacksHeader && !stream.HasDraft()
	if !isIdle || s.view.includes(head.state) || !author.isClosed() {
		return version{}, false
	}
	if _, ok := s.view.planMerge(head); ok {
		return version{}, false
	}
	hasUnflushedWrites := slices.ContainsFunc(s.view.vector, func(id writeID) bool { return !id.session.isClosed() && id.counter > id.session.flushedCounter })
	if hasUnflushedWrites { // No copy has them, so their session's flush must not find them replaced.
		return version{}, false
	}
	// A write in the name of the head's author reverts what only the view has.
	reverter := &Session{Owner: author.Owner, number: stream.allocateID(), readVector: head.vector, hasRead: true, hasLocked: author.hasLocked}
	reversal, overtaking := writeID{reverter, 1}, version{head.clone(), head.content}
	for e := range s.view.writes.listOverlapping(byterange.From(0)) {
		for _, part := range head.writes.split(e.Range) {
			if !head.vector.includes(e.id) && s.view.vector.includes(part.id) {
				overtaking.writes.set(extent{part.Range, reversal})
			}
		}
	}
	overtaking.vector, overtaking.end.setBy = head.vector.join(s.view.vector...).join(reversal), reversal
	return overtaking, true
}
