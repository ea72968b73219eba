package smb

import (
	"errors"
	"sync"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files"
)

var errRemovedUser = errors.New("the user was removed during the logon")

// SetAccounts replaces the fields of Config that have the names of its parameters. The next request of a session has
// the new groups and privileges, and a handle keeps its rights. A removed user's sessions and handles end as a blocked user's do.
func (s *Server) SetAccounts(users []auth.User, administrators, backupOperators []string) error {
	if err := s.authenticator.SetAccounts(users, administrators, backupOperators); err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, candidate := range s.listSessions() {
		if !candidate.refreshLogon() {
			group.Go(func() { candidate.end(files.EndConnectionLost) })
		}
	}
	group.Wait()
	isRemoved := func(token *security.Token) bool { return s.authenticator.RefreshToken(token) == nil }
	for _, volume := range s.routes.Load().volumes {
		group.Go(func() { volume.callIfOpen(func() { volume.files.AbortOpens(isRemoved) }) })
	}
	group.Wait()
	return nil
}

// refreshLogon brings the token up to date with the accounts, and reports whether the user still exists.
// Each logon calls it after storing its token, because a concurrent SetAccounts may have missed that.
func (s *session) refreshLogon() bool {
	for {
		previous := s.logon.Load()
		token := s.server.authenticator.RefreshToken(previous.token)
		if token == nil || s.logon.CompareAndSwap(previous, &logon{token, previous.expiresAt}) {
			return token != nil
		}
	}
}
