package files

import (
	"slices"
	"time"
)

const (
	drainPollInterval = 10 * time.Millisecond
	drainTimeout      = deferredCloseTimeout + lateCloseTimeout
)

// DrainDeferredCloses precedes the end of the sessions at an orderly stop. It ends handle caching for writers, and waits
// at most drainTimeout for the CLOSE requests that clients defer. Their applications have completed those saves.
// Linux also ignores a failed CLOSE after a successful WRITE. So its new opens are then blocked, and its recent writers
// get at most lateCloseTimeout to close.
func (s *Server) DrainDeferredCloses() {
	s.isDraining.Store(true)
	pollWhile(s.requestAllDeferredCloses, drainTimeout)
	s.isLinuxAdmissionClosed.Store(true)
	pollWhile(s.hasRecentLinuxWriter, lateCloseTimeout)
}

func pollWhile(condition func() bool, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); condition() && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
}

// hasRecentLinuxWriter reports whether a Linux open with write access is younger than lateCloseTimeout.
func (s *Server) hasRecentLinuxWriter() bool {
	return slices.ContainsFunc(s.nodes.listOpens(), func(o *open) bool {
		o.node.mu.Lock()
		defer o.node.mu.Unlock()
		return o.isLinux && !o.isDirectory && o.access&writeDataAccess != 0 && time.Since(o.openedAt) < lateCloseTimeout
	})
}

// requestAllDeferredCloses reports whether a connected client may still be deferring the CLOSE of a save.
func (s *Server) requestAllDeferredCloses() (mustWait bool) {
	for _, o := range s.nodes.listOpens() {
		o.node.mu.Lock()
		if o.state == openConnected && !o.isDirectory && (o.access&writeDataAccess != 0 || o.isModified) {
			if o.getCaching()&cachingHandle != 0 {
				s.beginBreak(o.lease, cachingRead|cachingWrite)
				o.lease.isPublishing, mustWait = true, true
			}
			mustWait = mustWait || o.writeRecord != nil && time.Now().Before(o.lateCloseDeadline)
		}
		o.node.mu.Unlock()
	}
	return mustWait
}
