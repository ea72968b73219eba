package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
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
	volumePrefix string

	mu sync.Mutex
	// hasFailed is set while the last large put got no answer.
	hasFailed bool
	// backoffs holds the top-level prefixes under volumePrefix whose last large put failed. S3 throttles each prefix separately.
	backoffs map[string]*putBackoff
}

// putBackoff spaces out the large puts under one key prefix.
type putBackoff struct {
	// failureCount counts the large puts that have failed since the last one that was answered.
	failureCount int
	// nextTurnTime is interval after the start of the last spaced put.
	nextTurnTime time.Time
	interval     time.Duration
}

// GuardPuts wraps store. After a large put got no answer, each further one is sent only once a one-byte read
// has been answered. Otherwise retries fill the link in an outage, as long as a proxy or relay still takes their bodies.
// A store can also throttle only puts, so they are spaced out for as long as all of those under a prefix fail.
func GuardPuts(store Store, volumePrefix string) Store {
	return &putGuard{Store: store, volumePrefix: volumePrefix, backoffs: map[string]*putBackoff{}}
}

func (g *putGuard) Put(ctx context.Context, key string, body []byte, condition Condition) (Version, error) {
	if len(body) < minGuardedBytes {
		return g.Store.Put(ctx, key, body, condition)
	}
	g.mu.Lock()
	hasFailed := g.hasFailed
	g.mu.Unlock()
	if hasFailed {
		if _, err := g.Get(ctx, key, GetOptions{Length: 1}); isOutage(err) {
			return Version{}, fmt.Errorf("probe the store before a put of %d bytes: %w", len(body), err)
		}
	}
	prefix, _, _ := strings.Cut(strings.TrimPrefix(key, g.volumePrefix), "/")
	if err := g.waitForTurn(ctx, prefix); err != nil {
		return Version{}, err
	}
	version, err := g.Store.Put(ctx, key, body, condition)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !isOutage(err) {
		g.hasFailed = false
		delete(g.backoffs, prefix)
	} else if !errors.Is(err, context.Canceled) {
		if g.hasFailed = true; g.backoffs[prefix] == nil {
			g.backoffs[prefix] = &putBackoff{}
		}
		g.backoffs[prefix].failureCount++
	}
	return version, err
}

func (g *putGuard) waitForTurn(ctx context.Context, prefix string) error {
	if g.takeTurn(prefix) {
		return nil
	}
	defer ReportQueued(ctx)()
	for !g.takeTurn(prefix) {
		if err := platform.Sleep(ctx, platform.System{}, turnPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (g *putGuard) takeTurn(prefix string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	backoff := g.backoffs[prefix]
	if backoff == nil || backoff.failureCount < spacedFailureCount {
		return true
	}
	if time.Now().Before(backoff.nextTurnTime) {
		return false
	}
	backoff.interval = min(max(2*backoff.interval, minPutInterval), maxPutInterval)
	backoff.nextTurnTime = time.Now().Add(backoff.interval)
	return true
}

func isOutage(err error) bool {
	return err != nil && (!IsClassified(err) || errors.Is(err, ErrAccessDenied))
}
