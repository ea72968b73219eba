package uploader

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
)

// collisionTimeout is the least time that a pending change gets to be stored before the uploader renames the
// directory that shares a name with a file.
const collisionTimeout = 5 * time.Second

// resolveCollisions renames those directories until ctx ends.
func (u *Uploader) resolveCollisions(ctx context.Context) error {
	var dueKeys []namespace.Key
	for platform.Sleep(ctx, u.config.Runtime, collisionTimeout) == nil {
		dueKeys = slices.DeleteFunc(dueKeys, func(key namespace.Key) bool {
			// An outdated index may show a directory that has left the name since.
			return u.config.Feed.IsCurrent() && u.config.Replica.Reconcile(func(r *replica.Reconciliation) error { return r.ResolveCollision(key) }) == nil
		})
		dueKeys = append(dueKeys, u.config.Replica.TakeCollisionKeys()...)
	}
	return nil
}
