package migration

import (
	"context"
	"sync"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/tools/migration/remote"
)

// Samba's domains for the Unix users and groups that have no other SID.
var unixUserDomain, unixGroupDomain = security.NewSID(22, 1), security.NewSID(22, 2)

// accountLookup tells the source's users from its groups. It is safe for concurrent use.
type accountLookup func(security.SID) remote.AccountKind

func newAccountLookup(ctx context.Context, source remote.Endpoint) accountLookup {
	var lookups sync.Map
	return func(sid security.SID) remote.AccountKind {
		switch domain, _ := sid.Split(); {
		case domain == unixUserDomain:
			return remote.AccountUser
		case domain == unixGroupDomain || domain == security.BuiltinDomain || sid == security.CreatorGroup || includesAllUsers(sid):
			return remote.AccountGroup
		}
		lookup, _ := lookups.LoadOrStore(sid, sync.OnceValue(func() remote.AccountKind {
			// The caller reports an unknown kind where it matters.
			kind, _ := queryPipes(ctx, source, func(pipes *remote.Share) (remote.AccountKind, error) { return pipes.LookUpAccount(sid) })
			return kind
		}))
		return lookup.(func() remote.AccountKind)()
	}
}
