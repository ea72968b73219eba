package admin

import (
	"context"
	"fmt"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/server/admin/api"
)

// Actor is the user on whose behalf a request runs. The zero value is the administrator.
// A Service does not check an Actor's rights; the caller of WithActor must.
type Actor struct {
	// User is the account name, and Address the client's host.
	User, Address string
}

type actorKey struct{}

// WithActor returns a context whose resolutions, recoveries, dismissals and restores are attributed to actor.
// They change access rights as a save by that user would.
func WithActor(ctx context.Context, actor Actor) context.Context {
	if actor.User != "" {
		ctx = history.WithUserSave(ctx)
	}
	return context.WithValue(ctx, actorKey{}, actor)
}

func getActor(ctx context.Context) Actor {
	actor, _ := ctx.Value(actorKey{}).(Actor)
	return actor
}

// getAuthorName returns the user of the versions that a saves. It differs from the account name, because the check
// for stale saves presumes that a user's computer knows what was saved under that name at its site.
func (a Actor) getAuthorName() string {
	if a.User == "" {
		return api.AdministratorName
	}
	return a.User + api.PortalSuffix
}

// Audit adds record to the audit log under the name of the Actor of ctx.
func (s *Service) Audit(ctx context.Context, record api.AuditRecord) {
	actor := getActor(ctx)
	if record.User, record.Address = actor.User, actor.Address; actor.User == "" {
		record.User = api.AdministratorName
	}
	s.config.Audit.Add(record)
}

// recordActorAction is recordAction under the name of the Actor of ctx.
func (s *Service) recordActorAction(ctx context.Context, action, path, format string, arguments ...any) (api.Result, error) {
	message := fmt.Sprintf(format, arguments...)
	s.Audit(ctx, api.AuditRecord{Action: action, Path: path, Detail: message})
	return api.Result{Message: message, Path: path}, nil
}
