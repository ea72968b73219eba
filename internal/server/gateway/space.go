package gateway

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/platform"
)

const reserveCheckInterval = time.Second

// maintainReserve gives up cached content for the reserve of the key-value stores.
func (g *gateway) maintainReserve(ctx context.Context) error {
	for platform.Sleep(ctx, platform.System{}, reserveCheckInterval) == nil {
		if !g.spaceGuard.RestoreReserve() {
			g.site.Cache.RequestEviction()
		}
	}
	return nil
}

// canPeerTakeOver reports whether the office would be better served if this process ended.
func (g *gateway) canPeerTakeOver() bool {
	member := g.openedMember.Load()
	return member != nil && member.GetStatus().CanPeerTakeOver
}

// waitUntilCurrent is smb.Config.WaitUntilCurrent. A site whose index cannot follow the feed would serve old versions.
func (g *gateway) waitUntilCurrent(ctx context.Context) error {
	if err := g.spaceGuard.CheckProgress(); err != nil || g.term.WaitUntilCurrent == nil {
		return err
	}
	return g.term.WaitUntilCurrent(ctx)
}

// runUntilAbandoned is run, except that it does not wait for a full disk once processContext has ended. Every
// acknowledged save is durable, so the next start recovers as after a kill.
func (g *gateway) runUntilAbandoned(processContext, runContext context.Context) error {
	results := make(chan error, 2)
	abandon := sync.OnceFunc(func() {
		g.logger.Warn("stopping without closing the key-value stores, because the disk of state_directory is full")
		results <- nil
	})
	g.abandonIfStopping = func() bool {
		isStopping := processContext.Err() != nil
		if isStopping {
			abandon()
		}
		return isStopping
	}
	go func() { results <- g.run(runContext) }()
	return <-results
}
