package openfile

import (
	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/statecodec"
)

// This file visits every field of a Stream for package statecodec, so that another process continues it exactly. A change
// of what it visits needs another vfs.stateVersion.

// Visit encodes or decodes s, which has no planned flush. visitOwner visits Session.Owner.
func (s *Stream) Visit(c *statecodec.Codec, visitOwner func(*any)) {
	v := streamVisitor{s, visitOwner}
	v.visitVersion(&s.head, c)
	v.visitSessionPointer(&s.headAuthor, c)
	statecodec.Slice(c, &s.drafts, func(d **draft, _ *statecodec.Codec) { statecodec.RequiredPointer(c, d, v.visitDraft) })
	statecodec.Slice(c, &s.abandoned, v.visitVersion)
	statecodec.Slice(c, &s.sessions, func(session **Session, _ *statecodec.Codec) { statecodec.RequiredPointer(c, session, v.visitSession) })
	statecodec.Slice(c, &s.copies, func(copied **conflictCopy, _ *statecodec.Codec) { statecodec.RequiredPointer(c, copied, v.visitCopy) })
	statecodec.Slice(c, &s.replaced, func(r **replacedVersion, _ *statecodec.Codec) { statecodec.RequiredPointer(c, r, v.visitReplaced) })
	statecodec.Integer(c, &s.lastID)
	statecodec.Integer(c, &s.compactedLength)
}

// VisitSession encodes or decodes a reference to a session of s. It follows Visit.
func (s *Stream) VisitSession(c *statecodec.Codec, session **Session) {
	statecodec.RequiredPointer(c, session, func(*Session, *statecodec.Codec) {})
}

// Visit encodes or decodes r.
func (r *Revision) Visit(c *statecodec.Codec) { statecodec.Integer(c, &r.content) }

type streamVisitor struct {
	stream     *Stream
	visitOwner func(*any)
}

func (v streamVisitor) visitSessionPointer(session **Session, c *statecodec.Codec) {
	statecodec.Pointer(c, session, v.visitSession)
}

func (v streamVisitor) visitSession(s *Session, c *statecodec.Codec) {
	if c.IsPresent(s.stream != nil) && c.IsDecoding() {
		s.stream = v.stream
	}
	v.visitOwner(&s.Owner)
	statecodec.Integer(c, &s.number, &s.counter, &s.flushedCounter)
	v.visitVersion(&s.written, c)
	statecodec.Pointer(c, &s.view, v.visitState)
	statecodec.Integer(c, &s.overlay)
	visitRanges(c, &s.overlaid, &s.unread, &s.accepted)
	statecodec.Pointer(c, &s.beforeOverlay, v.visitSequentialSave)
	statecodec.Slice(c, &s.readVector, v.visitWriteID)
	c.Bool(&s.isCounterPrivate, &s.hasRead, &s.hasReadFirst, &s.hasReadView, &s.hasReadSinceMerge, &s.hasReadBeforeMerge, &s.hasLocked, &s.hasQueriedSize, &s.lacksHeader, &s.isLost)
	statecodec.Integer(c, &s.queriedSize)
	v.visitWriteID(&s.blindTruncation, c)
	v.visitWriteID(&s.emptiedBy, c)
	s.refusal.visit(c)
	v.visitIsolatedSave(&s.isolated, c)
}

func (r *refusal) visit(c *statecodec.Codec) {
	visitRanges(c, &r.missing, &r.unresized)
	statecodec.Integer(c, &r.refusedSize, &r.flushedSize)
	c.Bool(&r.isAwaitingWrite)
}

func (v streamVisitor) visitSequentialSave(save *sequentialSave, c *statecodec.Codec) {
	visitRanges(c, &save.unread, &save.merged)
	statecodec.Slice(c, &save.readVector, v.visitWriteID)
	c.Bool(&save.hasRead)
}

func (v streamVisitor) visitIsolatedSave(save *isolatedSave, c *statecodec.Codec) {
	visitRanges(c, &save.written, &save.displaced, &save.merged, &save.lastTurn)
	c.Bool(&save.hasMerged, &save.isContinued, &save.hasEmptied)
	statecodec.Integer(c, &save.content)
	statecodec.Integer(c, &save.size)
	statecodec.Slice(c, &save.overwritten, v.visitReplaced)
}

func (v streamVisitor) visitReplaced(r *replacedVersion, c *statecodec.Codec) {
	v.visitVersion(&r.version, c)
	v.visitWriteID(&r.replacedBy, c)
	v.visitSessionPointer(&r.author, c)
	statecodec.Integer(c, &r.cause)
}

func (v streamVisitor) visitDraft(d *draft, c *statecodec.Codec) {
	v.visitVersion(&d.version, c)
	v.visitSessionPointer(&d.author, c)
}

func (v streamVisitor) visitCopy(copied *conflictCopy, c *statecodec.Codec) {
	statecodec.RequiredPointer(c, &copied.state, v.visitState)
	statecodec.Integer(c, &copied.id)
	v.visitSessionPointer(&copied.author, c)
	v.visitSessionPointer(&copied.displacedBy, c)
	c.Bool(&copied.isFinal)
}

func (v streamVisitor) visitVersion(visited *version, c *statecodec.Codec) {
	statecodec.Pointer(c, &visited.state, v.visitState)
	statecodec.Integer(c, &visited.content)
}

func (v streamVisitor) visitState(s *state, c *statecodec.Codec) {
	statecodec.Slice(c, &s.vector, v.visitWriteID)
	statecodec.Integer(c, &s.end.size)
	v.visitWriteID(&s.end.setBy, c)
	v.visitWriteID(&s.end.truncatedBy, c)
	if c.IsPresent(s.writes.byOffset != nil) {
		s.writes.visit(s.vector, c)
	}
}

func (v streamVisitor) visitWriteID(id *writeID, c *statecodec.Codec) {
	v.visitSessionPointer(&id.session, c)
	statecodec.Integer(c, &id.counter)
}

func visitRanges(c *statecodec.Codec, sets ...*byterange.Set) {
	for _, set := range sets {
		statecodec.Ranges(c, set, func(r *Range) (start, end *int64) { return &r.Start, &r.End })
	}
}
