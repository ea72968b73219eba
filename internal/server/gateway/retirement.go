package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"sitefs/internal/platform"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// retiredFileName is in the state directory from a check that has found the site retired until one that has not.
	retiredFileName = "retired"
	// closedFileName is in the state directory from a closing of the share until a start at which the store has answered.
	closedFileName = "closed"
	// deniedCheckTimeout bounds the delay of such a start in an outage.
	deniedCheckTimeout = 3 * time.Second
	// retirementPollInterval is how often a running gateway looks for a reason to check. That costs no request.
	retirementPollInterval = 100 * time.Millisecond
	lastStatusTimeout      = 10 * time.Second
)

// ErrRetired means that an administrator has retired the gateway's site.
var ErrRetired = errors.New("the site is retired")

func (g *gateway) getRetiredFilePath() string {
	return filepath.Join(g.configuration.StateDirectory, retiredFileName)
}

// checkNotRetired returns ErrRetired if the bucket says so. It waits for an unreachable store.
func (g *gateway) checkNotRetired(ctx context.Context, store objectstore.Store) error {
	siteName := g.configuration.Site
	isRetired, err := fleet.IsRetired(ctx, platform.System{}, store, siteName)
	if err != nil {
		return err
	}
	if !isRetired {
		return os.RemoveAll(g.getRetiredFilePath())
	}
	err = fmt.Errorf("%w, so this gateway neither serves nor uploads. Keep state_directory, which holds its unstored saves, if any. "+
		"To store them or reopen the office, run `sitefs reinstate %q` at another site, and start this gateway again", ErrRetired, siteName)
	return errors.Join(err, renameio.WriteFile(g.getRetiredFilePath(), nil, 0o600))
}

// recheckRetirement is checkNotRetired for an opened site.
func (g *gateway) recheckRetirement(ctx context.Context) error {
	return g.retryWhileDenied(func(ctx context.Context) error { return g.checkNotRetired(ctx, g.site.Store) })(ctx)
}

// waitUntilReinstated keeps a gateway that knows of its retirement from serving while the store is unreachable.
func (g *gateway) waitUntilReinstated(ctx context.Context) error {
	if _, err := os.Stat(g.getRetiredFilePath()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	g.logger.Warn("the site was retired: the share stays closed until the store confirms that it is reinstated")
	return g.recheckRetirement(ctx)
}

func (g *gateway) getClosedFilePath() string {
	return filepath.Join(g.configuration.StateDirectory, closedFileName)
}

// recordClosedShare notes the first step of closing an office. A full disk must not keep the share open.
func (g *gateway) recordClosedShare() {
	if err := renameio.WriteFile(g.getClosedFilePath(), nil, 0o600); err != nil {
		g.logger.Error("cannot record that the share is closed", "error", err)
	}
}

// waitWhileDeniedAfterClose keeps a share that was closed from reopening while the store refuses the credentials. They are
// revoked when an office is closed, so its gateway could neither learn of its retirement nor store a save.
func (g *gateway) waitWhileDeniedAfterClose(ctx context.Context) error {
	if _, err := os.Stat(g.getClosedFilePath()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	checkContext, cancel := context.WithTimeout(ctx, deniedCheckTimeout)
	defer cancel()
	err := g.checkNotRetired(checkContext, g.store)
	if errors.Is(err, objectstore.ErrAccessDenied) {
		g.logger.Warn("the share was closed, and stays so until the store accepts the credentials")
		err = g.recheckRetirement(ctx)
	} else if err != nil && !errors.Is(err, ErrRetired) {
		g.hasOpenedInOutage.Store(true)
		return nil
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(g.getClosedFilePath())
}

// closeIfDeniedAfterOutage completes a waitWhileDeniedAfterClose that has met an outage, once the store answers.
func (g *gateway) closeIfDeniedAfterOutage(ctx context.Context) error {
	for platform.Sleep(ctx, platform.System{}, retirementPollInterval) == nil {
		isDenied := errors.Is(g.site.Monitor.LastError(), objectstore.ErrAccessDenied)
		if !g.hasOpenedInOutage.Load() || !g.fileServer.IsServing() || !isDenied && !g.site.Feed.IsCurrent() {
			continue
		}
		g.hasOpenedInOutage.Store(false)
		if isDenied {
			g.logger.Warn("the share was closed before this start, and closes again until the store accepts the credentials")
			if err := cmp.Or(g.fileServer.SetServing(ctx, false), g.recheckRetirement(ctx)); err != nil {
				return err
			}
			if err := g.fileServer.SetServing(ctx, true); err != nil {
				return err
			}
		}
		return os.RemoveAll(g.getClosedFilePath())
	}
	return nil
}

// checkRetirementAtTakeover keeps a member that applied its site's retirement as a standby from serving or uploading.
// Like waitUntilReinstated, it then waits for an unreachable store.
func (g *gateway) checkRetirementAtTakeover(ctx context.Context) error {
	if !g.configuration.Pair.IsEnabled() {
		return nil
	}
	g.mayBeRetired.Store(true) // A later status of the primary may have replaced the retirement in the index.
	statuses, err := g.site.Index.ListSites()
	isRetired := slices.ContainsFunc(statuses, func(status *record.SiteStatus) bool { return status.Site == g.configuration.Site && status.IsRetired })
	if err != nil || !isRetired {
		return err
	}
	return g.retryWhileDenied(func(ctx context.Context) error { return g.checkNotRetired(ctx, g.store) })(ctx)
}

// observeRetirement requests a check if batches retire this site. They may be old ones, of a site that is reinstated.
func (g *gateway) observeRetirement(batches []*record.Batch) {
	if record.RetiresSite(batches, g.configuration.Site) {
		g.hasSeenRetirement.Store(true)
		g.mayBeRetired.Store(true) // A check in progress may precede the retirement.
	}
}

// mayHaveMissedRetirement holds the site's changes while neither the feed nor the store has shown that it is not retired.
func (g *gateway) mayHaveMissedRetirement() bool {
	return g.wasStoreUnreachable.Load() && !g.site.Feed.IsCurrent() || g.hasSeenRetirement.Load()
}

// stayCurrentWithoutStore lifts the hold of mayHaveMissedRetirement, and the uploader's other waits for the feed, in an
// office that reaches only a sequencer. One whose credentials the store refuses stays held.
func (g *gateway) stayCurrentWithoutStore(ctx context.Context) error {
	return g.site.Feed.StayCurrentByAppending(ctx, func() bool { return !g.directBucket.IsDeniedFor(0) })
}

// watchRetirement ends a running gateway whose site is retired.
func (g *gateway) watchRetirement(ctx context.Context) error {
	for platform.Sleep(ctx, platform.System{}, retirementPollInterval) == nil {
		switch {
		case !g.site.Monitor.IsReachable() && !g.hasSeenRetirement.Load():
			g.wasStoreUnreachable.Store(true)
			continue
		case g.wasStoreUnreachable.Load() || g.hasSeenRetirement.Load():
		case !g.site.Feed.IsCurrent(): // It may catch up from a snapshot, which has no batches.
			g.mayBeRetired.Store(true)
			continue
		case !g.mayBeRetired.Swap(false):
			continue
		}
		switch err := g.recheckRetirement(ctx); {
		case errors.Is(err, ErrRetired):
			g.leaveVolume(ctx)
			return err
		case err != nil && ctx.Err() == nil:
			g.logger.Error("cannot check whether the site is retired", "error", err)
		}
		g.hasSeenRetirement.Store(false)
		g.wasStoreUnreachable.Store(false)
	}
	return nil
}

// leaveVolume repeats the retirement in the feed, where a status that was queued before it may have replaced it.
func (g *gateway) leaveVolume(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastStatusTimeout)
	defer cancel()
	err := errors.Join(g.fileServer.SetServing(ctx, false), g.site.PublishRetirement(ctx))
	g.logger.Error("the site is retired", "unstored", display.FormatCount(g.site.GetBacklog().PendingCount, "change"), "error", err)
}
