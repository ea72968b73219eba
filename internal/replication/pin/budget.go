package pin

import (
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// budget keeps the pinned content within the cache's limit, although a pinned directory can grow beyond it.
type budget struct {
	mu        sync.Mutex
	freeBytes int64
	sizes     map[namespace.Key]int64
	// missingBytes has what each refused key needs beyond its size in sizes.
	missingBytes map[namespace.Key]int64
	hasFreed     bool
}

func newBudget(maxBytes int64) *budget {
	return &budget{freeBytes: maxBytes, sizes: map[namespace.Key]int64{}, missingBytes: map[namespace.Key]int64{}}
}

// reserveBytes changes the share of key to sizeBytes, and returns false if that neither fits nor mayExceed.
func (b *budget) reserveBytes(key namespace.Key, sizeBytes int64, mayExceed bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	addedBytes := sizeBytes - b.sizes[key]
	if addedBytes > max(b.freeBytes, 0) && !mayExceed {
		b.missingBytes[key] = addedBytes
		return false
	}
	delete(b.missingBytes, key)
	b.freeBytes -= addedBytes
	b.hasFreed = b.hasFreed || addedBytes < 0
	if b.sizes[key] = sizeBytes; sizeBytes == 0 {
		delete(b.sizes, key)
	}
	return true
}

// listFittingKeys returns the refused keys for which space has been freed since the last call, in any order.
func (b *budget) listFittingKeys() (keys []namespace.Key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasFreed {
		return nil
	}
	b.hasFreed = false
	for key, missingBytes := range b.missingBytes {
		if missingBytes <= b.freeBytes {
			keys = append(keys, key)
		}
	}
	return keys
}

// hasRoomInCache reports whether content fits although the budget, which counts shared chunks repeatedly, is used up.
// The cache finds its pinned items when it is full, until a tenth of it is left.
func (p *Set) hasRoomInCache(content *record.Content) bool {
	used := p.config.Cache.Statistics()
	if !p.config.Cache.IsCached(content) {
		used.PinnedBytes += content.Size
	}
	return used.PinnedBytes < used.MaxCacheBytes/10*9
}
