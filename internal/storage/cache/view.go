package cache

import (
	"bytes"
	"context"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// maxViewCost limits the views in memory, in chunks of about 200 bytes each.
const maxViewCost = 256 << 10

// maxAdoptedBytes is the size limit of an S3 object.
const maxAdoptedBytes = 5 << 40

// view is the manifest of a stored content, prepared for reading.
type view struct {
	// requestedBytes have been downloaded for it. The more that is, the more its readers yield the link.
	requestedBytes atomic.Int64
	// missedBytes is the size of the reads that have waited for a download.
	missedBytes atomic.Int64
	key         slab.Key
	manifest    *record.Manifest
	// location is the entry object that the manifest came from, or nil if that is unknown.
	location *record.Location
	// fetchEpoch is one more than Cache.holdEpoch before the manifest was fetched, or 0 if this process did not.
	fetchEpoch atomic.Uint64
	// isUnreadPush is set from the push of the manifest until a client first reads the content.
	isUnreadPush atomic.Bool
	// chunks are those of manifest, or fixed blocks of an adopted object. offsets has one more element.
	chunks  []*record.Chunk
	offsets []int64
	// touchTime is when the cached manifest last counted as used, in Unix nanoseconds.
	touchTime atomic.Int64
	// evictedBytes is the cache's count of evicted bytes when the manifest was last known to be on disk.
	evictedBytes atomic.Int64
	// dataRanges is nil until it is needed.
	dataRanges atomic.Pointer[[]DataRange]

	mu sync.Mutex
	readAhead
}

// makeItemKey derives the key of an item that is not a chunk. No chunk hash equals it, except by a
// collision of two different hash functions.
func makeItemKey(kind string, identity []byte, number uint64) slab.Key {
	return sha512.Sum512_256(append(binary.BigEndian.AppendUint64([]byte(kind), number), identity...))
}

func makeAliasKey(localID uint64) slab.Key { return makeItemKey("l", nil, localID) }

func makeAdoptedKey(location *record.Location, kind string, number int64) slab.Key {
	return makeItemKey(kind, []byte(location.VersionId+"\x00"+location.Key), uint64(number))
}

func makeViewKey(content *record.Content) slab.Key {
	if content.Location.GetIsAdopted() {
		return makeAdoptedKey(content.Location, "a", content.Size)
	}
	return makeItemKey("m", content.Hash, uint64(content.Size))
}

func (c *Cache) buildView(key slab.Key, manifest *record.Manifest, location *record.Location) *view {
	v := &view{key: key, manifest: manifest, location: location, chunks: manifest.Chunks}
	if manifest.Adopted != nil {
		v.chunks = nil
		for offset := int64(0); offset < manifest.Size; {
			size, key := min(c.sizes.GetMaxBytes(offset), manifest.Size-offset), makeAdoptedKey(manifest.Adopted, "b", offset)
			v.chunks = append(v.chunks, &record.Chunk{Hash: key[:], Size: size, Offset: offset, StoredSize: size})
			offset += size
		}
	}
	v.offsets = make([]int64, len(v.chunks)+1)
	for index, chunk := range v.chunks {
		v.offsets[index+1] = v.offsets[index] + chunk.Size
	}
	return v
}

// newView builds a view that findView then returns.
func (c *Cache) newView(key slab.Key, manifest *record.Manifest, location *record.Location) *view {
	v := c.buildView(key, manifest, location)
	v.touchTime.Store(c.config.Runtime.Now().UnixNano())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.views.Put(key, v, int64(len(v.chunks))+4)
	return v
}

// findChunk returns the index of the chunk that holds offset, or len(v.chunks).
func (v *view) findChunk(offset int64) int {
	index, isStart := slices.BinarySearch(v.offsets, offset)
	if !isStart {
		index--
	}
	return index
}

func (v *view) getChunkKey(index int) slab.Key { return slab.Key(v.chunks[index].Hash) }

func (v *view) isInline(index int) bool {
	return v.manifest.Adopted == nil && len(v.chunks[index].PackId) == 0
}

func (v *view) encodeItem() slab.Item {
	return slab.Item{Key: v.key, Data: record.Encode(&record.CachedManifest{Manifest: v.manifest, Location: v.location})}
}

// findView returns the view of stored content without using the store, or nil.
func (c *Cache) findView(content *record.Content) *view {
	key := makeViewKey(content)
	c.mu.Lock()
	v := c.views.Get(key)
	c.mu.Unlock()
	if content.Location.GetIsAdopted() {
		if v == nil && content.Size <= maxAdoptedBytes {
			v = c.newView(key, &record.Manifest{Hash: content.Hash, Size: content.Size, Adopted: content.Location}, content.Location)
		}
		return v
	}
	if v != nil {
		c.touchView(v)
		return v
	}
	var cached record.CachedManifest
	if data, exists := c.items.Get(key); !exists || record.Decode(data, &cached) != nil {
		return nil
	}
	return c.newView(key, cached.Manifest, cached.Location)
}

// touchView keeps the manifest on disk for as long as it is in use.
func (c *Cache) touchView(v *view) {
	now := c.config.Runtime.Now().UnixNano()
	evictedBytes := c.items.GetEvictedBytes()
	if time.Duration(now-v.touchTime.Load()).Abs() < c.config.ReuseInterval && v.evictedBytes.Load() == evictedBytes {
		return
	}
	v.touchTime.Store(now)
	v.evictedBytes.Store(evictedBytes)
	if c.items.Contains(v.key) {
		c.items.Touch(v.key)
	} else {
		c.cacheItems(v.encodeItem())
	}
}

// KeepAdoptedManifest keeps content, if it is adopted, readable without the store once an entry object holds it, as
// after a rename. That form has the same hash, but finds the cached blocks only through a manifest.
func (c *Cache) KeepAdoptedManifest(content *record.Content) {
	if !content.GetLocation().GetIsAdopted() || content.Size == 0 {
		return
	}
	if adopted := c.findView(content); adopted != nil && c.items.Contains(adopted.getChunkKey(0)) {
		c.cacheItems(c.newView(makeViewKey(&record.Content{Size: content.Size, Hash: content.Hash}), adopted.manifest, nil).encodeItem())
	}
}

// loadView returns the view of stored content, fetching its manifest if necessary.
func (c *Cache) loadView(ctx context.Context, content *record.Content) (*view, error) {
	if v := c.findView(content); v != nil {
		return v, nil
	}
	loaded, err := c.loadEntry(ctx, content)
	if err != nil {
		return nil, err
	}
	return loaded.view, nil
}

// loadExactView returns a view whose packs are those of content's own entry object. A cached manifest
// of equal bytes may come from a version so old that its packs have been collected.
func (c *Cache) loadExactView(ctx context.Context, content *record.Content) (*view, error) {
	if v := c.findView(content); c.isExact(v, content) {
		return v, nil
	}
	loaded, err := c.loadEntry(ctx, content)
	if err != nil {
		return nil, err
	}
	return loaded.view, nil
}

// PrefetchManifest starts the fetch that a later Prepare of large stored content would wait for. A save
// that keeps its predecessor as a backup then needs no extra round trip (journal/full-sizes.md).
func (c *Cache) PrefetchManifest(content *record.Content) {
	if content.GetSize() > c.config.InlineBytes && content.Location != nil && !content.Location.IsAdopted && !c.isExact(c.findView(content), content) {
		c.requestEntry(content, 0)
	}
}

// isExact requires a fetch since the last ListHolds, after which the collector may have deleted the packs.
func (c *Cache) isExact(v *view, content *record.Content) bool {
	return v != nil && v.fetchEpoch.Load() > c.holdEpoch.Load() && proto.Equal(v.location, content.Location)
}

// findStored returns content if it is stored, its stored form if it was promoted, and otherwise nil.
func (c *Cache) findStored(content *record.Content) *record.Content {
	if content.GetLocalId() == 0 {
		return content
	}
	c.mu.Lock()
	local := c.contents[content.LocalId]
	var stored *record.Content
	if local != nil {
		stored = local.stored
	}
	c.mu.Unlock()
	if local != nil {
		return stored
	}
	if content.Location != nil && len(content.Hash) > 0 {
		return &record.Content{Size: content.Size, Hash: content.Hash, Location: content.Location}
	}
	return c.findAlias(content.LocalId)
}

// findAlias returns the stored form of the local content with localID, or nil.
func (c *Cache) findAlias(localID uint64) *record.Content {
	stored := &record.Content{}
	if data, exists := c.items.Get(makeAliasKey(localID)); !exists || record.Decode(data, stored) != nil {
		return nil
	}
	return stored
}

// RestoreAlias records that stored is the stored form of local, which another member of a pair may have promoted. It does
// nothing unless local is local content without a hash, and stored is stored content of its size.
func (c *Cache) RestoreAlias(local, stored *record.Content) {
	if local.GetLocalId() != 0 && c.GetHash(local) == nil && stored.GetLocalId() == 0 && stored.GetLocation() != nil && stored.Size == local.Size {
		c.cacheItems(slab.Item{Key: makeAliasKey(local.LocalId), Data: record.Encode(stored)})
	}
}

// ResolveAlias returns the stored form of local content that has left the journal, which stays readable once
// its alias is evicted. It returns any other content itself.
func (c *Cache) ResolveAlias(content *record.Content) *record.Content {
	if local := c.acquireLocal(content); local != nil {
		c.releaseLocal(local.id)
	} else if stored := c.findStored(content); stored != nil {
		return stored
	}
	return content
}

// requireStored is findStored for content that is not in the journal.
func (c *Cache) requireStored(content *record.Content) (*record.Content, error) {
	if stored := c.findStored(content); stored != nil {
		return stored, nil
	}
	return nil, fmt.Errorf("content %016x is neither in the journal nor cached: %w", content.LocalId, ErrDamaged)
}

// GetHash returns the hash of content, or nil if it is local and not promoted yet.
func (c *Cache) GetHash(content *record.Content) []byte {
	if stored := c.findStored(content); stored != nil {
		return stored.Hash
	}
	c.mu.Lock()
	local := c.contents[content.GetLocalId()]
	isRecovered := local != nil && local.sealNumber == 0
	c.mu.Unlock()
	if !isRecovered {
		return nil
	}
	return c.findAlias(content.LocalId).GetHash() // An earlier process may have promoted it.
}

func haveSameLocation(a, b *record.Content) bool {
	return a.GetLocation() != nil && bytes.Equal(a.Hash, b.Hash) && proto.Equal(a.Location, b.Location)
}
