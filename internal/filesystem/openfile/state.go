package openfile

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/byterange"
)

// state describes a content by the writes that it consists of.
type state struct {
	// Invariant: vector includes every writeID of writes and end.
	vector versionVector
	writes writeMap
	end    endOfFile
}

// endOfFile is a size and its origin.
type endOfFile struct {
	size int64
	// setBy is the write or resize that set size, and truncatedBy the last truncation that its session knew then.
	setBy, truncatedBy writeID
}

// isRotated reports whether the file was emptied and closed, as a rotated log is. It has no content that an append could spoil.
func (e endOfFile) isRotated() bool { return e.size == 0 && e.setBy.session.isClosed() }

// clone takes constant time.
func (s *state) clone() *state {
	return &state{vector: s.vector, writes: s.writes.clone(), end: s.end}
}

// includes reports whether s builds on every write of other.
func (s *state) includes(other *state) bool {
	return s.vector.includesAll(other.vector)
}

// includesRange reports whether s builds on the writes that other has in r.
func (s *state) includesRange(other *state, r Range) bool {
	for e := range other.writes.listOverlapping(r) {
		if !s.vector.includes(e.id) {
			return false
		}
	}
	return true
}

// version is a state together with its bytes.
type version struct {
	*state
	content ContentID
}

// merge is what a state takes from a source.
type merge struct {
	source version
	// changes are ordered by offset.
	changes []extent
	end     endOfFile
}

// planMerge is the only merge rule: each byte gets the write that builds on the other one. It fails if a byte
// has two writes of which neither does. Its time depends only on the extents of source that s lacks.
func (s *state) planMerge(source version) (m merge, ok bool) {
	m.source = source
	if m.end, ok = s.mergeEnds(source.state); !ok {
		return merge{}, false
	}
	for _, last := range source.vector {
		if s.vector.includes(last) {
			continue
		}
		for e := range source.writes.listWrittenAfter(writeID{last.session, s.vector.getCounter(last.session)}) {
			if !source.includesRange(s, e.Range) {
				return merge{}, false
			}
			m.changes = append(m.changes, e)
		}
	}
	slices.SortFunc(m.changes, func(a, b extent) int { return cmp.Compare(a.Start, b.Start) })
	return m, true
}

// mergeEnds fails if one state was truncated to a size that the other has changed without knowing that.
func (s *state) mergeEnds(source *state) (end endOfFile, ok bool) {
	switch {
	case s.vector.includes(source.end.setBy):
		return s.end, true
	case source.vector.includes(s.end.setBy):
		return source.end, true
	}
	shorter, longer := s.end, source.end
	if cmp.Or(cmp.Compare(shorter.size, longer.size), cmp.Compare(shorter.setBy.session.number, longer.setBy.session.number)) > 0 {
		shorter, longer = longer, shorter
	}
	return longer, shorter.truncatedBy == longer.truncatedBy || shorter.size == longer.size || shorter.isRotated()
}

func (s *state) applyMerge(m merge) {
	for _, e := range m.changes {
		s.writes.set(e)
	}
	s.vector, s.end = s.vector.join(m.source.vector...), m.end
}

func (m merge) listChangedRanges() (changed byterange.Set) {
	for _, e := range m.changes {
		changed.Insert(e.Range)
	}
	return changed
}

// copyChanges writes the changed ranges to buffer, whose size the caller then sets.
func (m merge) copyChanges(buffer ContentID, effects *Effects) {
	for _, r := range m.listChangedRanges() {
		if present := r.Intersect(Range{End: m.source.end.size}); !present.IsEmpty() {
			*effects = append(*effects, Effect{Kind: EffectCopy, Target: buffer, Source: m.source.content, Range: present})
		}
		if truncated := r.Intersect(byterange.From(m.source.end.size)); !truncated.IsEmpty() {
			*effects = append(*effects, Effect{Kind: EffectZero, Target: buffer, Range: truncated})
		}
	}
}
