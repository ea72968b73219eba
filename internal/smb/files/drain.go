package files

import "time"

const (
	drainPollInterval = 10 * time.Millisecond
	drainTimeout      = deferredCloseTimeout + lateCloseTimeout
)

// DrainDeferredCloses precedes the end of the sessions at an orderly stop. It ends handle caching for writers, and waits
// at most drainTimeout for the CLOSE requests that clients defer. Their applications have completed those saves.
func (s *Server) DrainDeferredCloses() {
	s.isDraining.Store(true)
	for deadline := time.Now().Add(drainTimeout); s.requestAllDeferredCloses() && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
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
