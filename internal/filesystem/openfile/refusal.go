package openfile

import (
	"errors"

	"sitefs/internal/filesystem/byterange"
)

// ErrIncomplete means that a change of the session was refused and has not been repeated.
var ErrIncomplete = errors.New("an earlier write of the save was refused")

// refusal holds the failed changes of a session.
type refusal struct {
	// missing holds the ranges of failed writes that no later write has covered.
	missing byterange.Set
	// unresized is like missing for the failed change to refusedSize. Repeating that change empties it.
	unresized   byterange.Set
	refusedSize int64
	// flushedSize is the size before the unflushed changes.
	flushedSize int64
	// isAwaitingWrite is set when a truncation has undone a failed append.
	isAwaitingWrite bool
}

// RefuseWrite announces that a write of r has failed. The session is incomplete until r is written or truncated.
func (s *Session) RefuseWrite(r Range) {
	if !s.IsDirty() {
		s.refusal.flushedSize = s.Size()
	}
	s.refusal.missing.InsertBounded(Range{Start: r.Start, End: max(r.End, r.Start+1)})
}

// RefuseResize is RefuseWrite for a change of the size.
func (s *Session) RefuseResize(size int64) {
	if s.refusal.refusedSize = size; size < s.Size() {
		s.refusal.unresized.InsertBounded(Range{Start: size, End: s.Size()})
	} else {
		s.refusal.unresized.InsertBounded(Range{Start: max(size, 1) - 1, End: max(size, 1)})
	}
}

// ForgetRefusals announces that the device has begun a new save, which does not need the refused changes.
func (s *Session) ForgetRefusals() { s.refusal = refusal{} }

// IsIncomplete reports whether a flush would save a content that lacks a refused change.
func (s *Session) IsIncomplete() bool {
	return len(s.refusal.missing) > 0 || len(s.refusal.unresized) > 0 || s.refusal.isAwaitingWrite
}

func (r *refusal) recordWrite(written Range) {
	r.missing.Remove(written)
	r.unresized.Remove(written)
	r.isAwaitingWrite = false
}

// recordResize drops the failures beyond size. An application that gives up often truncates and rewrites
// a header, so only a write at the new end shows that it goes on. After it has undone an append, any write does.
func (r *refusal) recordResize(size int64) {
	if size == r.refusedSize {
		r.unresized = nil
	}
	removed := byterange.From(size)
	if !r.missing.Overlaps(removed) && !r.unresized.Overlaps(removed) {
		return
	}
	r.missing.Remove(removed)
	r.unresized.Remove(removed)
	if size == r.flushedSize {
		r.isAwaitingWrite = true
	} else {
		r.missing.Insert(Range{Start: size, End: size + 1})
	}
}
