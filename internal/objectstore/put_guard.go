package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
)

// minGuardedBytes is the body size from which a probe costs much less than the put.
const minGuardedBytes = 64 << 10

// putGuard is the Store of GuardPuts.
type putGuard struct {
	Store
	// hasFailed is set while the last large put got no answer.
	hasFailed atomic.Bool
}

// GuardPuts wraps store. After a large put got no answer, each further one is sent only once a one-byte read
// has been answered. Otherwise retries fill the link in an outage, as long as a proxy or relay still takes their bodies.
func GuardPuts(store Store) Store { return &putGuard{Store: store} }

func (g *putGuard) Put(ctx context.Context, key string, body []byte, condition Condition) (Version, error) {
	if len(body) < minGuardedBytes {
		return g.Store.Put(ctx, key, body, condition)
	}
	if g.hasFailed.Load() {
		if _, err := g.Get(ctx, key, GetOptions{Length: 1}); isOutage(err) {
			return Version{}, fmt.Errorf("probe the store before a put of %d bytes: %w", len(body), err)
		}
	}
	version, err := g.Store.Put(ctx, key, body, condition)
	if !errors.Is(err, context.Canceled) {
		g.hasFailed.Store(isOutage(err))
	}
	return version, err
}

func isOutage(err error) bool {
	return err != nil && (!IsClassified(err) || errors.Is(err, ErrAccessDenied))
}
