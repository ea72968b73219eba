package gateway

import (
	"context"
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
