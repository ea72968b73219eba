package openfile

import "slices"

// Replaced is a content of which a draft has overwritten bytes that the overwriting device had not read.
type Replaced struct {
	// Content is a buffer that no longer changes.
	Content ContentID
	Size    int64
	// Author wrote the first of those bytes, and may be closed. It is nil if they are from the head.
	Author *Session
	// IsHead means that Content equals the head, so that one copy of the head keeps both.
	IsHead bool
	// IsAmbiguous means that the users of a shared file send the same requests: the draft has overwritten only a
	// small part, or Content is a rotated log. It needs a reported version. Any other needs a conflict copy.
	IsAmbiguous bool
}

// replacedVersion waits for the publication of the write replacedBy.
type replacedVersion struct {
	version
	replacedBy writeID
	author     *Session
	cause      replacementCause
}

type replacementCause int

const (
	causeUnreadBytes replacementCause = iota
	// causeLockedBytes is causeUnreadBytes between devices that lock, for which a partial update needs nothing kept.
	causeLockedBytes
	// causeSplitSave needs the version only if the publication makes another conflict copy. See keepSplitSave.
	causeSplitSave
	causeRotation
	// causeAcceptedBytes is causeLockedBytes after a read of other bytes. A whole save then needs only a reported version.
	causeAcceptedBytes
	// causePendingBytes becomes causeLockedBytes if the session goes on to overwrite unread bytes of the version. Until then
	// nothing needs it.
	causePendingBytes
)

func (r *replacedVersion) isUnderLocks() bool {
	return r.cause == causeLockedBytes || r.cause == causeAcceptedBytes || r.cause == causePendingBytes
}

// isPartlyKeptBy reports whether the replacing session has changed at most half of r in d.
func (r *replacedVersion) isPartlyKeptBy(d *draft) bool {
	replacer, changedBytes := r.replacedBy.session, int64(0)
	for e := range d.writes.listWrittenAfter(writeID{replacer, r.vector.getCounter(replacer)}) {
		changedBytes += max(0, min(e.End, r.end.size)-e.Start)
	}
	return isPartialUpdate(changedBytes, r.end.size)
}

func (r *replacedVersion) isAmbiguous(d *draft) bool {
	return r.cause == causeRotation || r.cause == causeAcceptedBytes || r.cause == causeUnreadBytes && r.isPartlyKeptBy(d)
}

// findHolder returns the version that would keep the bytes of e if the session did not overwrite them. There is
// none if they are already in a conflict copy or a cut-off save, or if another write has replaced them.
func (s *Session) findHolder(e extent) (holder version, isFound bool) {
	candidates := s.stream.listFlushed()
	if author := e.id.session; author != nil && author.IsDirty() {
		candidates = append(candidates, author.written)
	}
	for _, candidate := range slices.Backward(candidates) {
		if candidate.vector.includes(e.id) && s.view.includesRange(candidate.state, e.Range) {
			return candidate, true
		}
	}
	return version{}, false
}

// keepReplacedVersion precedes the write replacedBy, which overwrites the unread extent e of the view.
func (s *Session) keepReplacedVersion(e extent, replacedBy writeID, effects *Effects) {
	for _, c := range s.stream.copies {
		c.isFinal = c.isFinal || c.vector.includes(e.id)
	}
	cause := causeUnreadBytes
	if s.hasLocked && isOrderedByLocks(e.id) {
		cause = causeLockedBytes
	}
	for _, r := range s.stream.replaced {
		if cause == causeLockedBytes && r.cause == causePendingBytes && r.replacedBy.session == s && r.vector.includes(e.id) {
			r.cause, r.replacedBy = cause, replacedBy
			return
		}
	}
	s.keepHolder(e, replacedBy, cause, effects)
}

// keepPendingVersion precedes the write id at offset 0, which may start a save in flushed parts. By the part that reaches
// another locking device's unread bytes, no flushed version would be that device's own.
func (s *Session) keepPendingVersion(id writeID, effects *Effects) {
	if !s.hasLocked || len(s.unread) == 0 {
		return
	}
	if e := s.view.writes.split(s.unread[0])[0]; isOrderedByLocks(e.id) && e.id.session != s {
		s.keepHolder(e, id, causePendingBytes, effects)
	}
}

// keepHolder keeps the result of findHolder for e, if there is one, until the write replacedBy is published.
func (s *Session) keepHolder(e extent, replacedBy writeID, cause replacementCause, effects *Effects) {
	stream, author := s.stream, e.id.session
	if stream.head.vector.includes(e.id) {
		author = nil // Compaction does not preserve the session of a published write.
	}
	holder, isFound := s.findHolder(e)
	if !isFound {
		return
	}
	kept := stream.addReplaced(replacedVersion{replacedBy: replacedBy, author: author, cause: cause}, holder)
	if kept.state == nil || !kept.vector.includes(e.id) {
		stream.setReplacedContent(kept, holder, effects)
	}
}

// keepSplitSave keeps saved, a side of a flush's merge m, if m replaces the first part of a session's save in it
// by the writes of a device that lacks the rest. In a shared file that merge is right. But if that device is saving a
// whole document too, it will diverge, and the merge alone would leave half of each save in the conflict copy.
func (s *Stream) keepSplitSave(saved version, m merge, effects *Effects) {
	for _, change := range m.changes {
		for e := range saved.writes.listOverlapping(change.Range) {
			author, replacer := e.id.session, change.id.session
			if author == replacer || replacer.isClosed() || m.source.vector.getCounter(author) >= saved.vector.getCounter(author) {
				continue
			}
			kept := s.addReplaced(replacedVersion{replacedBy: change.id, author: author, cause: causeSplitSave}, saved)
			s.setReplacedContent(kept, saved, effects)
			return
		}
	}
}

// addReplaced returns the entry for source. A version supersedes an earlier one of the same sessions, which bounds them.
func (s *Stream) addReplaced(added replacedVersion, source version) *replacedVersion {
	for _, r := range s.replaced {
		hasSameSessions := r.replacedBy.session == added.replacedBy.session && r.author == added.author
		if hasSameSessions && r.cause == added.cause && source.includes(r.state) {
			return r
		}
	}
	s.replaced = append(s.replaced, &added)
	return &added
}

func (s *Stream) setReplacedContent(r *replacedVersion, source version, effects *Effects) {
	if r.state != nil {
		effects.release(r.content)
	}
	source.vector.endWrites()
	r.version = version{source.clone(), s.createBuffer(source.content, effects)}
}

// selectReplaced returns the versions that must be kept when d is published.
func (s *Stream) selectReplaced(d *draft) (selected []*replacedVersion) {
	keepsAnother := !d.includes(s.head.state)
	for _, r := range s.replaced {
		if r.cause != causePendingBytes && d.vector.includes(r.replacedBy) && (!r.isUnderLocks() || !r.isPartlyKeptBy(d)) {
			selected, keepsAnother = append(selected, r), keepsAnother || r.cause != causeSplitSave && !r.isAmbiguous(d)
		}
	}
	if !keepsAnother {
		return slices.DeleteFunc(selected, func(r *replacedVersion) bool { return r.cause == causeSplitSave })
	}
	return selected
}

func (s *Stream) listReplaced(d *draft) (list []Replaced) {
	for _, r := range s.selectReplaced(d) {
		isHead := r.includes(s.head.state) && s.head.includes(r.state)
		list = append(list, Replaced{Content: r.content, Size: r.end.size, Author: r.author, IsHead: isHead, IsAmbiguous: r.isAmbiguous(d)})
	}
	return list
}

func (s *Stream) releaseReplaced(isReleased func(*replacedVersion) bool, effects *Effects) {
	s.replaced = slices.DeleteFunc(s.replaced, func(r *replacedVersion) bool {
		if !isReleased(r) {
			return false
		}
		effects.release(r.content)
		return true
	})
}

// mayPublish reports whether a session or a draft includes id.
func (s *Stream) mayPublish(id writeID) bool {
	return slices.ContainsFunc(s.sessions, func(session *Session) bool { return session.view.vector.includes(id) }) ||
		slices.ContainsFunc(s.drafts, func(d *draft) bool { return d.vector.includes(id) })
}

// releaseUnused forgets the replaced versions and conflict copies that no later draft can refer to.
func (s *Stream) releaseUnused(effects *Effects) {
	s.releaseAbandoned(effects)
	hasReplacedUnread := map[*Session]bool{}
	for _, r := range s.replaced {
		if r.cause != causeSplitSave && r.cause != causeAcceptedBytes && r.cause != causePendingBytes {
			hasReplacedUnread[r.replacedBy.session] = true
		}
	}
	s.releaseReplaced(func(r *replacedVersion) bool {
		replacer := r.replacedBy.session
		if replacer.isClosed() {
			return !s.mayPublish(r.replacedBy)
		}
		hasReadAll := replacer.view.includes(r.state) && len(replacer.unread) == 0
		return r.cause == causeSplitSave && hasReadAll && !hasReplacedUnread[replacer]
	}, effects)
	s.copies = slices.DeleteFunc(s.copies, func(c *conflictCopy) bool {
		return !slices.ContainsFunc(s.sessions, func(session *Session) bool { return s.isWriterOfCopy(session, c) }) &&
			!slices.ContainsFunc(s.drafts, func(d *draft) bool { return s.isWriterOfCopy(d.author, c) })
	})
}
