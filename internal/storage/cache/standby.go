package cache

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/slab"
)

// Items returns the cached chunks and manifests, for copying them to a Standby.
func (c *Cache) Items() *slab.Store { return c.items }

// Standby is the cached content of a gateway whose journal another gateway writes.
type Standby struct{ cache *Cache }

// OpenStandby needs no journal and no store in config.
func OpenStandby(config Config) (_ *Standby, err error) {
	config.applyDefaults()
	c := &Cache{config: config, workAdded: platform.NewSignal(config.Runtime)}
	c.items, err = openItems(config)
	return &Standby{c}, err
}

// Items returns the cached chunks and manifests. The caller closes them after Run.
func (s *Standby) Items() *slab.Store { return s.cache.items }

// PutItem adds item if there is space for it.
func (s *Standby) PutItem(item slab.Item) { s.cache.cacheItems(item) }

// MakeSpace evicts until the journal can grow by sizeBytes.
func (s *Standby) MakeSpace(sizeBytes int64) {
	if c := s.cache; c.getFreeBytes() < c.config.MinFreeBytes+sizeBytes {
		c.evictItems(2*c.config.MinFreeBytes+sizeBytes, false)
	}
}

// Run evicts and syncs until ctx ends.
func (s *Standby) Run(ctx context.Context) error {
	for c := s.cache; c.waitForWork(ctx, &c.isSyncNeeded); _ = platform.Sleep(ctx, c.config.Runtime, c.config.SyncInterval) {
		if c.isEvictionDue.Swap(false) {
			c.evictItems(2*c.config.MinFreeBytes, true)
		}
		if err := c.items.Sync(); err != nil {
			return err
		}
	}
	return nil
}
