package cache

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/storage/record"
)

// onlineSet is a direct-mapped set of the contents that were found cached since the last eviction. It spares a repeated
// listing its lookups in the index.
type onlineSet [1 << 16]atomic.Uint64

// IsOffline estimates whether a read of all of content needs the store. Unlike IsCached, it suits a listing: it does not
// count as a use, and examines only the first, middle and last chunk, or for inline content only whether it has a manifest.
func (c *Cache) IsOffline(content *record.Content) bool {
	if content.GetSize() == 0 || content.LocalId != 0 {
		return false
	}
	hash := xxhash.Sum64(content.Hash)
	slot, fingerprint := &c.online[hash%uint64(len(c.online))], hash^uint64(c.items.GetEvictedBytes())
	if slot.Load() == fingerprint {
		return false
	}
	isOffline := c.lookUpOffline(content)
	if !isOffline {
		slot.Store(fingerprint)
	}
	return isOffline
}

func (c *Cache) lookUpOffline(content *record.Content) bool {
	if content.Location.GetIsAdopted() {
		return c.isAdoptedOffline(content.Location, content.Size)
	}
	if content.Size <= c.config.InlineBytes {
		return !c.items.Contains(makeViewKey(content))
	}
	manifest := c.peekManifest(content)
	if manifest.GetAdopted() != nil {
		return c.isAdoptedOffline(manifest.Adopted, content.Size)
	}
	chunks := manifest.GetChunks()
	for index := 0; index < len(chunks); index += max(1, min(len(chunks)/2, len(chunks)-1-index)) {
		if !c.items.Contains([32]byte(chunks[index].Hash)) {
			return true
		}
	}
	return manifest == nil
}

// isAdoptedOffline examines the last block. Each block starts at a multiple of its full size.
func (c *Cache) isAdoptedOffline(location *record.Location, size int64) bool {
	blockBytes := c.sizes.GetMaxBytes(size - 1)
	return !c.items.Contains(makeAdoptedKey(location, "b", (size-1)/blockBytes*blockBytes))
}

// peekManifest returns the cached manifest of stored content, or nil.
func (c *Cache) peekManifest(content *record.Content) *record.Manifest {
	key := makeViewKey(content)
	c.mu.Lock()
	v := c.views.Get(key)
	c.mu.Unlock()
	if v != nil {
		return v.manifest
	}
	var cached record.CachedManifest
	if data, exists := c.items.Peek(key); !exists || record.Decode(data, &cached) != nil {
		return nil
	}
	return cached.Manifest
}
