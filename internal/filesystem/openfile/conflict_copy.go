package openfile

import "slices"

// conflictCopy is the last state that was stored as a conflict copy.
type conflictCopy struct {
	*state
	id CopyID
	// author has flushed the draft that became the copy. If the head became it, displacedBy is set instead: that
	// session has published its own writes in the copy under the name.
	author, displacedBy *Session
	// isFinal means that a session has overwritten bytes of it unread, so that no draft may replace it.
	isFinal bool
}

// isContinuedBy reports whether d builds on every write that only c keeps.
func (c *conflictCopy) isContinuedBy(d *draft) bool {
	return !slices.ContainsFunc(c.vector, func(id writeID) bool { return id.session != c.displacedBy && !d.vector.includes(id) })
}

// isWriterOfCopy reports whether c has writes of session that the head lacks.
func (s *Stream) isWriterOfCopy(session *Session, c *conflictCopy) bool {
	return c.vector.getCounter(session) > s.head.vector.getCounter(session)
}

// isReplaceableBy reports whether d, which continues c, may be its next version. The bytes that a session starts
// from may be of a save that its device has never loaded. The check for stale saves protects those only in the head.
func (c *conflictCopy) isReplaceableBy(d *draft) bool {
	if c.author == d.author || d.author.hasReadFirst {
		return !c.isFinal
	}
	isForeign := func(e extent) bool { return e.id.session != d.author && e.id.session != c.displacedBy }
	for e := range d.writes.listWrittenAfter(writeID{d.author, c.vector.getCounter(d.author)}) {
		if e.Start < c.end.size && slices.ContainsFunc(c.writes.split(e.Intersect(Range{End: c.end.size})), isForeign) {
			return false
		}
	}
	return !c.isFinal
}
