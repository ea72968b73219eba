package vfs

import (
	"maps"

	"sitefs/internal/namespace"
)

// refusal tracks the failed writes of a working copy. While there are any, the copy is incomplete
// and cannot be flushed or become a version.
type refusal struct {
	err error
	// missing holds, by folded stream name, the ranges that no later write has covered.
	missing map[string]*rangeSet
	// isAwaitingWrite is set when a truncation removed a missing range. An application that gives up
	// often truncates, so only a successful write shows that it has started again.
	isAwaitingWrite bool
}

func (r *refusal) recordFailure(stream string, start, end int64, err error) {
	if r.missing == nil {
		r.missing = map[string]*rangeSet{}
	}
	stream = namespace.FoldName(stream)
	if r.missing[stream] == nil {
		r.missing[stream] = &rangeSet{}
	}
	r.missing[stream].add(start, max(end, start+1))
	r.err = err
}

// recordSuccess records that a range was written or, with isTruncation, cut off.
func (r *refusal) recordSuccess(stream string, start, end int64, isTruncation bool) {
	if r.err == nil {
		return
	}
	stream = namespace.FoldName(stream)
	if missing := r.missing[stream]; missing != nil {
		if missing.remove(start, end); len(*missing) == 0 {
			delete(r.missing, stream)
			r.isAwaitingWrite = isTruncation
		}
	}
	r.isAwaitingWrite = r.isAwaitingWrite && isTruncation
	if len(r.missing) == 0 && !r.isAwaitingWrite {
		r.err = nil
	}
}

// omitStreams returns r without the failures of the selected streams.
func (r refusal) omitStreams(isOmitted streamFilter) refusal {
	if maps.DeleteFunc(r.missing, func(stream string, _ *rangeSet) bool { return isOmitted(stream) }); len(r.missing) == 0 {
		return refusal{}
	}
	return r
}
