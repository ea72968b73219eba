package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"sitefs/internal/platform"
)

const (
	// minGuardedBytes is the body size from which a probe costs much less than the put.
	minGuardedBytes = 64 << 10
	// After spacedFailureCount consecutive failures, large puts start at intervals that double up to maxPutInterval.
	spacedFailureCount             = 3
	minPutInterval, maxPutInterval = 250 * time.Millisecond, 4 * time.Second
	turnPollInterval               = 50 * time.Millisecond
)

// putGuard is the Store of GuardPuts.
type putGuard struct {
	Store

	mu sync.Mutex
	// failureCount counts the large puts that have failed since the last one that was answered.
	failureCount int
	// nextTurnTime is interval after the start of the last spaced put.
	nextTurnTime time.Time
	interval     time.Duration
}

// GuardPuts wraps store. After a large put got no answer, each further one is sent only once a one-byte read
// has been answered. Otherwise retries fill the link in an outage, as long as a proxy or relay still takes their bodies.
// A store can also throttle only puts, so they are spaced out for as long as all of them fail.
func GuardPuts(store Store) Store { return &putGuard{Store: store} }

func (g *putGuard) Put(ctx context.Context, key string, body []byte, condition Condition) (Version, error) {
	if len(body) < minGuardedBytes {
		return g.Store.Put(ctx, key, body, condition)
	}
	g.mu.Lock()
	hasFailed := g.failureCount > 0
	g.mu.Unlock()
	if hasFailed {
		if _, err := g.Get(ctx, key, GetOptions{Length: 1}); isOutage(err) {
			return Version{}, fmt.Errorf("probe the store before a put of %d bytes: %w", len(body), err)
		}
		if err := g.waitForTurn(ctx); err != nil {
			return Version{}, err
		}
	}
	version, err := g.Store.Put(ctx, key, body, condition)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !isOutage(err) {
		g.failureCount, g.nextTurnTime, g.interval = 0, time.Time{}, 0
	} else if !errors.Is(err, context.Canceled) {
		g.failureCount++
	}
	return version, err
}

func (g *putGuard) waitForTurn(ctx context.Context) error {
	defer ReportQueued(ctx)()
	for !g.takeTurn() {
		if err := platform.Sleep(ctx, platform.System{}, turnPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (g *putGuard) takeTurn() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.failureCount < spacedFailureCount {
		return true
	}
	if time.Now().Before(g.nextTurnTime) {
		return false
	}
	g.interval = min(max(2*g.interval, minPutInterval), maxPutInterval)
	g.nextTurnTime = time.Now().Add(g.interval)
	return true
}

func isOutage(err error) bool {
	return err != nil && (!IsClassified(err) || errors.Is(err, ErrAccessDenied))
}
