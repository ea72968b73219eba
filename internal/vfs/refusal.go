package vfs

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"sitefs/internal/namespace"
)

// refusal tracks the failed changes of a working copy. While there are any, the copy is incomplete
// and cannot be flushed or become a version.
type refusal struct {
	err error
	// streams is keyed by folded stream name.
	streams map[string]*refusedStream
}

type refusedStream struct {
	// missing holds the ranges of failed writes that no later write has covered.
	missing rangeSet
	// unresized is like missing for the failed change to refusedSize. Repeating that change empties it.
	unresized   rangeSet
	refusedSize int64
	// isAwaitingWrite is set when a truncation has undone a failed append.
	isAwaitingWrite bool
}

func (r *refusal) addStream(stream string, err error) *refusedStream {
	if r.streams == nil {
		r.streams = map[string]*refusedStream{}
	}
	if stream = namespace.FoldName(stream); r.streams[stream] == nil {
		r.streams[stream] = &refusedStream{}
	}
	r.err = cmp.Or(r.err, err)
	return r.streams[stream]
}

func (r *refusal) recordFailure(stream string, start, end int64, err error) {
	r.addStream(stream, err).missing.add(start, max(end, start+1))
}

func (r *refusal) recordFailedResize(stream string, oldSize, size int64, err error) {
	refused := r.addStream(stream, err)
	if refused.refusedSize = size; size < oldSize {
		refused.unresized.add(size, oldSize)
	} else {
		refused.unresized.add(max(size, 1)-1, max(size, 1))
	}
}

func (r *refusal) recordWrite(stream string, start, end int64) {
	r.updateStream(stream, func(refused *refusedStream) {
		refused.missing.remove(start, end)
		refused.unresized.remove(start, end)
		refused.isAwaitingWrite = false
	})
}

// recordResize cuts off the failures beyond size. An application that gives up often truncates and rewrites
// a header, so only a write at the new end shows that it goes on. After undoesAppend, any write does.
func (r *refusal) recordResize(stream string, size int64, undoesAppend bool) {
	r.updateStream(stream, func(refused *refusedStream) {
		if size == refused.refusedSize {
			refused.unresized = nil
		}
		failedBytes := refused.countFailedBytes()
		refused.missing.remove(size, math.MaxInt64)
		refused.unresized.remove(size, math.MaxInt64)
		switch {
		case refused.countFailedBytes() == failedBytes:
		case undoesAppend:
			refused.isAwaitingWrite = true
		default:
			refused.missing.add(size, size+1)
		}
	})
}

func (s *refusedStream) countFailedBytes() int64 {
	return s.missing.countBytes() + s.unresized.countBytes()
}

func (r *refusal) updateStream(stream string, update func(*refusedStream)) {
	if r.err == nil {
		return
	}
	stream = namespace.FoldName(stream)
	if refused := r.streams[stream]; refused != nil {
		if update(refused); refused.countFailedBytes() == 0 && !refused.isAwaitingWrite {
			delete(r.streams, stream)
		}
	}
	if len(r.streams) == 0 {
		r.err = nil
	}
}

// affects reports whether one of the selected streams has a failure.
func (r *refusal) affects(isSelected streamFilter) bool {
	for stream := range r.streams {
		if isSelected(stream) {
			return true
		}
	}
	return false
}

// omitStreams returns r without the failures of the selected streams.
func (r refusal) omitStreams(isOmitted streamFilter) refusal {
	if maps.DeleteFunc(r.streams, func(stream string, _ *refusedStream) bool { return isOmitted(stream) }); len(r.streams) == 0 {
		return refusal{}
	}
	return r
}

// The file server's refusals, such as a lock conflict, concern one client. So they belong to its handle, and
// other clients that update the file in place go on saving.

// isolatedRefusalTimeout is how soon a write must follow a refusal, which no write preceded, to be part of one save.
const isolatedRefusalTimeout = 5 * time.Second

func (h *fileHandle) RecordRefusedWrite(offset, length int64) {
	h.recordRefusal(func(segment) { h.refusal.recordFailure(h.stream, offset, offset+length, ErrIncompleteSave) })
}

func (h *fileHandle) RecordRefusedResize(size int64) {
	h.recordRefusal(func(s segment) { h.refusal.recordFailedResize(h.stream, s.size, size, ErrIncompleteSave) })
}

func (h *fileHandle) recordRefusal(record func(segment)) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if !h.canWrite {
		return
	}
	if h.expireRefusal(); h.getRefusalError() == nil && !slices.ContainsFunc(h.working.writers, h.isSameWriter) {
		h.isolatedRefusalTime = h.volume.now()
	}
	if s, err := h.working.findSegment(h.stream); err == nil {
		record(s)
	}
}

// expireRefusal needs node.mu.
func (h *fileHandle) expireRefusal() {
	if !h.isolatedRefusalTime.IsZero() && h.volume.now().Sub(h.isolatedRefusalTime) > isolatedRefusalTimeout {
		h.refusal, h.isolatedRefusalTime = refusal{}, time.Time{}
	}
}

// updateRefusals applies a successful change to the refusals of the handle's client cache. It needs node.mu.
func (h *fileHandle) updateRefusals(update func(*refusal)) {
	for _, other := range h.node.handles {
		if other.refusal.err != nil && h.isSameWriter(other) {
			other.expireRefusal()
			other.isolatedRefusalTime = time.Time{}
			update(&other.refusal)
		}
	}
}

// getRefusalError returns nil unless the file server has refused a part of the handle's save. It needs node.mu.
func (h *fileHandle) getRefusalError() error {
	if !h.isolatedRefusalTime.IsZero() {
		return nil
	}
	return h.refusal.err
}

// isSameWriter reports whether writer is h or sends the writes of its client cache. It needs node.mu.
func (h *fileHandle) isSameWriter(writer *fileHandle) bool {
	return writer == h || h.sharesCacheWith(writer)
}
