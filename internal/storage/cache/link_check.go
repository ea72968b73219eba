package cache

import (
	"context"
	"sync/atomic"
	"time"
)

// One read can need several fetches, and a link that returns for a moment answers one of them. Its requests then look like those
// to a slow store, which must succeed. Only the heartbeats on the link tell the two apart.

type linkCheckKey struct{}

type linkCheck struct {
	isLinkSilent func() bool
	// Both cover all fetches of the read.
	waitedNanoseconds, silentNanoseconds atomic.Int64
}

// WithLinkCheck returns a context for one read, which fails once it has waited stallTimeout in total, no content has arrived
// for stallSilence, and isLinkSilent returns true and has done so for flappingSilence in total. That must not block. If it is nil, the result is ctx.
func WithLinkCheck(ctx context.Context, isLinkSilent func() bool) context.Context {
	if isLinkSilent == nil {
		return ctx
	}
	return context.WithValue(ctx, linkCheckKey{}, &linkCheck{isLinkSilent: isLinkSilent})
}

// isLinkDown adds reachabilityInterval to the wait of the read of ctx, and reports whether that must fail. No content has
// arrived for idleTime.
func isLinkDown(ctx context.Context, idleTime time.Duration) bool {
	check, exists := ctx.Value(linkCheckKey{}).(*linkCheck)
	if !exists {
		return false
	}
	waited := time.Duration(check.waitedNanoseconds.Add(int64(reachabilityInterval)))
	if !check.isLinkSilent() {
		return false
	}
	silence := time.Duration(check.silentNanoseconds.Add(int64(reachabilityInterval)))
	return waited >= stallTimeout && idleTime >= stallSilence && silence >= flappingSilence
}
