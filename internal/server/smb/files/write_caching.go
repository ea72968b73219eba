package files

import (
	"slices"
	"time"
)

// With write and handle caching, a client can keep a whole closed save and send nothing, so that no change ends its
// handle caching. See journal/leases-and-publication.md.

// writeCachingTimeout is how long a cache with a writable open keeps both without sending a write.
const writeCachingTimeout = 10 * time.Second

// mayHideClosedSave needs node.mu.
func (l *lease) mayHideClosedSave() bool {
	return l.state == cachingAll && slices.ContainsFunc(l.opens, func(o *open) bool { return o.access&writeDataAccess != 0 })
}

// limitWriteCaching follows each open that joins or reclaims l. The caller holds node.mu.
func (s *Server) limitWriteCaching(l *lease) {
	if l.cachingTimer != nil || !l.mayHideClosedSave() {
		return
	}
	startSequence := l.node.writeSequence.Load()
	l.cachingTimer = s.startTimer(writeCachingTimeout, func() {
		l.node.mu.Lock()
		defer l.node.mu.Unlock()
		switch l.cachingTimer = nil; {
		case !l.mayHideClosedSave():
		case slices.ContainsFunc(l.opens, func(o *open) bool { return o.lastWriteSequence > startSequence }):
			s.limitWriteCaching(l) // Its appends are saved as they arrive, and need handle caching.
		default:
			s.breakOwnHandleCaching(l)
		}
	})
}
