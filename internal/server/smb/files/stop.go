package files

import (
	"time"

	"sitefs/internal/server/smb/wire"
)

// quiesceTimeout limits how long a stop waits for the CLOSE requests that follow writes that it has answered.
const quiesceTimeout = time.Second

// Quiesce precedes the end of the sessions at an orderly stop. A client repeats an unanswered CREATE or WRITE after it
// has reconnected, but not a CLOSE, whose failure its application does not see either. So from now on only the
// former stay unanswered.
func (s *Server) Quiesce() {
	s.isQuiescing.Store(true)
	deadline := s.runtime.Now().Add(quiesceTimeout)
	for _, o := range s.nodes.listOpens() {
		s.waitUntil(s.lifetime, o.node, deadline.Sub(s.runtime.Now()), func() bool {
			mayHaveUnsavedWrites := o.writeRecord != nil || !o.isDirectory && o.access&writeDataAccess != 0 && o.requestCount.Load() > 0
			return o.state == openDisconnected || !mayHaveUnsavedWrites
		})
	}
}

// isWithheld reports whether request must stay unanswered until the stop ends its connection.
func (s *Server) isWithheld(request *Request) bool {
	return s.isQuiescing.Load() && (request.Command == wire.CommandCreate || request.Command == wire.CommandWrite)
}
