package portal

import (
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files"
)

// Policy is the valid accounts and shares of the SMB server, which the firm's settings change at run time. It is immutable.
type Policy struct {
	Users                           []auth.User
	Administrators, BackupOperators []string
	Shares                          []files.Share
}

type appliedPolicy struct {
	*Policy
	access *files.AccessChecker
}

// loadPolicy returns the current policy, after giving its accounts to p.authenticator.
func (p *Portal) loadPolicy() *appliedPolicy {
	p.policyMu.Lock()
	defer p.policyMu.Unlock()
	if policy := p.config.GetPolicy(); p.policy == nil || p.policy.Policy != policy {
		_ = p.authenticator.SetAccounts(policy.Users, policy.Administrators, policy.BackupOperators) // The SMB server has accepted them.
		p.policy = &appliedPolicy{policy, files.NewAccessChecker(p.site.Volume, policy.Shares, p.config.Logger)}
	}
	return p.policy
}
