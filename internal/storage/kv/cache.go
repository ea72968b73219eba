package kv

import (
	"cmp"
	"sync"
)

const (
	defaultCacheBytes       = 32 << 20
	cacheEntryOverheadBytes = 64
)

// Cache is a map of decoded rows that empties itself when it is full. A miss costs only one row
// lookup, so a finer policy would not pay for its bookkeeping on hits. The zero value is empty and
// safe for concurrent use.
type Cache[K comparable, V any] struct {
	// MaxBytes bounds the sizes set since the cache was last empty. The default is 32 MiB.
	MaxBytes int

	mu        sync.RWMutex
	values    map[K]V
	sizeBytes int
}

// Get returns the value of key.
func (c *Cache[K, V]) Get(key K) (value V, isCached bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	value, isCached = c.values[key]
	return value, isCached
}

// Set adds or replaces key, which together with value uses sizeBytes.
func (c *Cache[K, V]) Set(key K, value V, sizeBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.values == nil || c.sizeBytes > cmp.Or(c.MaxBytes, defaultCacheBytes) {
		c.values, c.sizeBytes = map[K]V{}, 0
	}
	c.values[key] = value
	c.sizeBytes += sizeBytes + cacheEntryOverheadBytes
}

// Remove deletes key if it is cached.
func (c *Cache[K, V]) Remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.values, key)
}

// Clear deletes every key.
func (c *Cache[K, V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values = nil
}
