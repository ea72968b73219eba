package objectstore

import (
	"context"
	"maps"
	"sync"
)

// Counts are the totals of one operation.
type Counts struct {
	RequestCount int64
	FailureCount int64 // Requests that ended with an unclassified error.
	BodyBytes    int64
}

// Counter is a Store that counts the requests that pass through it.
type Counter struct {
	Store
	mu     sync.Mutex
	counts map[Operation]Counts
}

// NewCounter wraps store.
func NewCounter(store Store) *Counter {
	counter := &Counter{counts: map[Operation]Counts{}}
	counter.Store = intercept(store, counter.countRequest)
	return counter
}

// Counts returns the totals of the requests that have ended.
func (c *Counter) Counts() map[Operation]Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counts)
}

func (c *Counter) countRequest(_ context.Context, operation Operation, send func() (int, error)) error {
	bodyBytes, err := send()
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := c.counts[operation]
	counts.RequestCount++
	counts.BodyBytes += int64(bodyBytes)
	if err != nil && !IsClassified(err) {
		counts.FailureCount++
	}
	c.counts[operation] = counts
	return err
}
