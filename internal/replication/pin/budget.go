package pin

import (
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// cacheLimit is the part of a cache.Cache that a budget uses. Its limit depends on the pins of other volumes.
type cacheLimit interface {
	GetMaxPinnedBytes() int64
	SetPinReservation(sizeBytes int64)
}

// budget keeps the pinned content within the cache's limit, although a pinned directory can grow beyond it.
type budget struct {
	cache cacheLimit
	mu    sync.Mutex
	// maxBytes is the last result of GetMaxPinnedBytes.
	reservedBytes, maxBytes int64
	sizes                   map[namespace.Key]int64
	// missingBytes has what each refused key needs beyond its size in sizes.
	missingBytes map[namespace.Key]int64
	hasFreed     bool
}

func newBudget(cache cacheLimit) *budget {
	return &budget{cache: cache, sizes: map[namespace.Key]int64{}, missingBytes: map[namespace.Key]int64{}}
}

// getFreeBytes requires b.mu.
func (b *budget) getFreeBytes() int64 {
	maxBytes := b.cache.GetMaxPinnedBytes()
	b.hasFreed, b.maxBytes = b.hasFreed || maxBytes > b.maxBytes, maxBytes
	return maxBytes - b.reservedBytes
}

// reserveBytes changes the share of key to sizeBytes, and returns false if that neither fits nor mayExceed.
func (b *budget) reserveBytes(key namespace.Key, sizeBytes int64, mayExceed bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	addedBytes := sizeBytes - b.sizes[key]
	if addedBytes > max(b.getFreeBytes(), 0) && !mayExceed {
		b.missingBytes[key] = addedBytes
		return false
	}
	delete(b.missingBytes, key)
	b.reservedBytes += addedBytes
	b.cache.SetPinReservation(b.reservedBytes)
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
	freeBytes := b.getFreeBytes()
	if !b.hasFreed {
		return nil
	}
	b.hasFreed = false
	for key, missingBytes := range b.missingBytes {
		if missingBytes <= freeBytes {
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
	return used.PinnedBytes < p.config.Cache.GetMaxPinnedBytes()/10*9
}
