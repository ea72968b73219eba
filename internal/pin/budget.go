package pin

import (
	"sync"

	"sitefs/internal/namespace"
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

// reserveBytes changes the share of key to sizeBytes, and returns false if that does not fit.
func (b *budget) reserveBytes(key namespace.Key, sizeBytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	addedBytes := sizeBytes - b.sizes[key]
	if addedBytes > b.freeBytes {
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
