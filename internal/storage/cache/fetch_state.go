package cache

import (
	"context"
	"time"

	"sitefs/internal/storage/record"
)

// LoadManifests fetches what CountMissingBytes needs to know which chunks of content are cached.
func (c *Cache) LoadManifests(ctx context.Context, content *record.Content) error {
	return c.visitStoredRanges(content, func(stored *record.Content, _, _ int64) error {
		_, err := c.loadView(ctx, stored)
		return err
	})
}

// HasFailingFetch reports whether a chunk of stored content is being fetched again after an error.
func (c *Cache) HasFailingFetch(content *record.Content) bool {
	v := c.findView(content)
	if v == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for index := range v.chunks {
		if f := c.flights[v.getChunkKey(index)]; f != nil && f.download.HasFailed() {
			return true
		}
	}
	return false
}

// GetStoreSilence is Config.GetStoreSilence.
func (c *Cache) GetStoreSilence() time.Duration { return c.config.GetStoreSilence() }
