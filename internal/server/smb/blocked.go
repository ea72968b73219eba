package smb

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"sitefs/internal/server/smb/files"
)

var errBlocked = errors.New("an administrator has blocked the user")

// EndBlockedSessions ends the sessions of the users whom Config.IsBlocked selects, and returns their
// number. It aborts those users' handles, including durable ones that wait for a reconnect.
func (s *Server) EndBlockedSessions() int {
	s.mu.Lock()
	sessions := slices.Collect(maps.Values(s.sessions))
	s.mu.Unlock()
	sessions = slices.DeleteFunc(sessions, func(candidate *session) bool { return !s.config.IsBlocked(candidate.logon.Load().token) })
	var group sync.WaitGroup
	for _, blocked := range sessions { // In parallel, so that none goes on writing while another's handles close.
		group.Go(func() { blocked.end(files.EndConnectionLost) })
	}
	group.Wait()
	s.files.AbortOpens(s.config.IsBlocked)
	return len(sessions)
}
