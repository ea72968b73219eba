package smb

import (
	"errors"
	"slices"
	"sync"

	"sitefs/internal/server/smb/files"
)

var errBlocked = errors.New("an administrator has blocked the user")

// EndBlockedSessions ends the sessions that have used the volume, or could use no other, of the users whom
// VolumeConfig.IsBlocked selects, and returns their number. It aborts those users' handles in the volume, including
// durable ones that wait for a reconnect.
func (v *Volume) EndBlockedSessions() int {
	sessions := slices.DeleteFunc(v.server.listSessions(), func(candidate *session) bool {
		token := candidate.logon.Load().token
		return !v.config.IsBlocked(token) || candidate.findVolumeSession(v) == nil && !v.server.isBlocked(token)
	})
	var group sync.WaitGroup
	for _, blocked := range sessions { // In parallel, so that none goes on writing while another's handles close.
		group.Go(func() { blocked.end(files.EndConnectionLost) })
	}
	group.Wait()
	v.files.AbortOpens(v.config.IsBlocked)
	return len(sessions)
}
