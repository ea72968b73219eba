package gateway

import (
	"context"
	"time"

	"sitefs/internal/platform"
)

const reserveCheckInterval = time.Second

// maintainReserve gives up cached content for the reserve of the key-value stores.
func (v *volume) maintainReserve(ctx context.Context) error {
	for platform.SleepUntilTick(ctx, platform.System{}, reserveCheckInterval) == nil {
		if !v.spaceGuard.RestoreReserve() {
			v.site.Cache.RequestEviction()
		}
	}
	return nil
}

// canPeerTakeOver reports whether the office would be better served if this process ended.
func (v *volume) canPeerTakeOver() bool {
	member := v.openedMember.Load()
	return member != nil && member.GetStatus().CanPeerTakeOver
}

// waitUntilCurrent is smb.Config.WaitUntilCurrent. A site whose index cannot follow the feed would serve old versions.
func (v *volume) waitUntilCurrent(ctx context.Context) error {
	if err := v.spaceGuard.CheckProgress(); err != nil || v.term.WaitUntilCurrent == nil {
		return err
	}
	return v.term.WaitUntilCurrent(ctx)
}
