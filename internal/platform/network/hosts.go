package network

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupWait is how long a lookup may take before the previous answer is used. The resolver needs 5
	// seconds to pass over a silent name server.
	lookupWait    = 100 * time.Millisecond
	lookupTimeout = 30 * time.Second
)

// hostCache resolves names, and remembers the last answer for when the name servers are slow or fail.
type hostCache struct {
	lookUp  func(ctx context.Context, host string) ([]string, error)
	lookups singleflight.Group
	answers sync.Map
}

func (c *hostCache) resolve(ctx context.Context, host string) ([]string, error) {
	// The lookup outlives ctx, so that a later attempt has its answer.
	results := c.lookups.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := c.lookUp(ctx, host)
		if err == nil {
			c.answers.Store(host, addresses)
		}
		return nil, err
	})
	var waitEnd <-chan time.Time
	if _, hasAnswer := c.answers.Load(host); hasAnswer {
		waitEnd = time.After(lookupWait)
	}
	var result singleflight.Result
	select {
	case result = <-results:
	case <-waitEnd:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if addresses, hasAnswer := c.answers.Load(host); hasAnswer {
		return addresses.([]string), nil
	}
	return nil, result.Err
}
