package openfile

import (
	"cmp"
	"iter"
	"slices"

	"github.com/google/btree"
)

// writeID names consecutive writes of a session, between which nothing has taken its state. The zero value
// stands for bytes that every state builds on.
type writeID struct {
	session *Session
	counter uint64
}

// versionVector has the last write of each session that a state builds on, ordered by Session.number.
// It is immutable.
type versionVector []writeID

func (v versionVector) findSession(session *Session) (index int, isFound bool) {
	return slices.BinarySearchFunc(v, session.number, func(id writeID, number uint64) int { return cmp.Compare(id.session.number, number) })
}

func (v versionVector) getCounter(session *Session) uint64 {
	if index, isFound := v.findSession(session); isFound {
		return v[index].counter
	}
	return 0
}

func (v versionVector) includes(id writeID) bool {
	return id.session == nil || v.getCounter(id.session) >= id.counter
}

func (v versionVector) includesAll(other versionVector) bool {
	return !slices.ContainsFunc(other, func(id writeID) bool { return !v.includes(id) })
}

// join returns the vector that includes v and ids.
func (v versionVector) join(ids ...writeID) versionVector {
	joined := slices.Clone(v)
	for _, id := range ids {
		if index, isFound := joined.findSession(id.session); isFound {
			joined[index].counter = max(joined[index].counter, id.counter)
		} else {
			joined = slices.Insert(joined, index, id)
		}
	}
	return joined
}

// endWrites precedes taking a state with vector v. The next write of each of its sessions gets a new writeID.
func (v versionVector) endWrites() {
	for _, id := range v {
		if id.counter == id.session.counter {
			id.session.isCounterPrivate = false
		}
	}
}

// extent says which write has last set, or truncated, a range.
type extent struct {
	Range
	id writeID
}

const treeDegree = 16

// writeMap holds disjoint extents. The bytes between them have the zero writeID.
type writeMap struct {
	// Invariant: both trees have the same extents. byWrite lets a merge visit only those that are new.
	byOffset, byWrite *btree.BTreeG[extent]
	// chunks is empty until the first encoding. Its last element then ends at math.MaxInt64.
	chunks *[]encodedChunk
}

func newWriteMap() writeMap {
	noFreeNodes := btree.NewFreeListG[extent](0)
	return writeMap{
		byOffset: btree.NewWithFreeListG(treeDegree, func(a, b extent) bool { return a.End < b.End }, noFreeNodes),
		byWrite: btree.NewWithFreeListG(treeDegree, func(a, b extent) bool {
			return cmp.Or(cmp.Compare(a.id.session.number, b.id.session.number), cmp.Compare(a.id.counter, b.id.counter), cmp.Compare(a.End, b.End)) < 0
		}, noFreeNodes),
		chunks: new([]encodedChunk),
	}
}

// clone copies only the list of chunks, because the trees are copied on write.
func (m writeMap) clone() writeMap {
	return writeMap{m.byOffset.Clone(), m.byWrite.Clone(), new(slices.Clone(*m.chunks))}
}

// listOverlapping returns the whole extents that overlap r, in order.
func (m writeMap) listOverlapping(r Range) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		m.byOffset.AscendGreaterOrEqual(extent{Range: Range{End: r.Start + 1}}, func(e extent) bool { return e.Start < r.End && yield(e) })
	}
}

// split returns extents that cover exactly r, including those with the zero writeID.
func (m writeMap) split(r Range) (parts []extent) {
	for e := range m.listOverlapping(r) {
		parts = append(parts, extent{Range: Range{Start: r.Start, End: e.Start}}, extent{e.Intersect(r), e.id})
		r.Start = e.End
	}
	return slices.DeleteFunc(append(parts, extent{Range: r}), extent.IsEmpty)
}

// listWrittenAfter returns the extents of the session of id that have a later counter.
func (m writeMap) listWrittenAfter(id writeID) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		m.byWrite.AscendGreaterOrEqual(extent{id: writeID{id.session, id.counter + 1}}, func(e extent) bool { return e.id.session == id.session && yield(e) })
	}
}

// set replaces the range of added, and joins it with neighbors of the same write.
func (m writeMap) set(added extent) {
	if added.IsEmpty() {
		return
	}
	for _, e := range slices.Collect(m.listOverlapping(Range{Start: added.Start - 1, End: added.End + 1})) {
		m.byOffset.Delete(e)
		m.byWrite.Delete(e)
		m.invalidateChunk(e)
		if e.id == added.id {
			added.Range = Range{Start: min(added.Start, e.Start), End: max(added.End, e.End)}
			continue
		}
		m.insert(extent{Range{Start: e.Start, End: added.Start}, e.id})
		m.insert(extent{Range{Start: added.End, End: e.End}, e.id})
	}
	m.insert(added)
}

func (m writeMap) insert(e extent) {
	if !e.IsEmpty() {
		m.byOffset.ReplaceOrInsert(e)
		m.byWrite.ReplaceOrInsert(e)
		m.invalidateChunk(e)
	}
}
