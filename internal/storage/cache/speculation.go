package cache

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"sitefs/internal/storage/cache/slab"
)

type speculationKey struct{}

// WithSpeculation returns a context whose downloads are evicted before all other content, unless a client reads them.
func WithSpeculation(ctx context.Context) context.Context {
	return context.WithValue(ctx, speculationKey{}, true)
}

func isSpeculation(ctx context.Context) bool { return getUse(ctx) == slab.UseNone }

// getUse returns how the reads of ctx count for eviction.
func getUse(ctx context.Context) slab.Use {
	if ctx.Value(speculationKey{}) != nil {
		return slab.UseNone
	}
	return getReader(ctx).getUse()
}

// cacheFlightItems caches what f has fetched. A manifest is never speculative, since reads use its copy in memory.
func (c *Cache) cacheFlightItems(f *flight, items []slab.Item) {
	if !f.isSpeculative {
		c.cacheItems(items...)
		return
	}
	isManifest := func(item slab.Item) bool { return f.view != nil && item.Key == f.view.key }
	c.putItems(c.items.PutSpeculative, slices.DeleteFunc(slices.Clone(items), isManifest))
	if index := slices.IndexFunc(items, isManifest); index >= 0 {
		c.cacheItems(items[index])
	}
}

// recordFlightUse counts the chunks of the finished flight f as read, if ctx needed what was fetched speculatively.
func (c *Cache) recordFlightUse(ctx context.Context, f *flight) {
	if !f.isSpeculative || isSpeculation(ctx) {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(f.chunks), func(a, b slab.Key) int { return bytes.Compare(a[:], b[:]) }) {
		c.items.Touch(key)
	}
}
