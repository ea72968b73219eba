package cache

import (
	"bytes"
	"context"
	"time"

	"sitefs/internal/cache/chunker"
	"sitefs/internal/cache/slab"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/record"
)

// pushTimeout is how long after its announcement the fetches of a pack wait for its push.
const pushTimeout = 750 * time.Millisecond

// FindOnlyNewPack returns the ID of the pack that Prepare uploaded for content, or nil unless there is
// exactly one.
func (c *Cache) FindOnlyNewPack(content *record.Content) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	local := c.contents[content.GetLocalId()]
	if local == nil || len(local.uploadedChunks) == 0 {
		return nil
	}
	// The chunks of a pack are adjacent.
	if first, last := local.uploadedChunks[0], local.uploadedChunks[len(local.uploadedChunks)-1]; bytes.Equal(first.PackId, last.PackId) {
		return first.PackId
	}
	return nil
}

// StartFetch starts to download chunks of a version that another site is storing, which follow
// precedingBytes of others.
func (c *Cache) StartFetch(chunks []*record.Chunk, precedingBytes int64) {
	manifest := &record.Manifest{Hash: chunker.HashContent(chunks), Chunks: chunks, Size: sumChunkBytes(chunks)}
	if manifest.Size == 0 || chunker.ValidateManifest(manifest) != nil || precedingBytes+manifest.Size > c.config.MaxCacheBytes/8 {
		return
	}
	c.startTask(func() { // The prefetch of the version retries after an error.
		_ = c.fetchRange(priority.AddWork(c.lifetime, precedingBytes), c.buildView(slab.Key{}, manifest, nil), 0, manifest.Size)
	})
}

func sumChunkBytes(chunks []*record.Chunk) (sizeBytes int64) {
	for _, chunk := range chunks {
		sizeBytes += chunk.Size
	}
	return sizeBytes
}

type packObserverKey struct{}

// PackObserver receives the chunks of a stored pack, and the bytes of those before it. It must not block.
type PackObserver func(chunks []*record.Chunk, precedingBytes int64)

// WithPackObserver returns a context whose Prepare calls observe for each pack but the last.
func WithPackObserver(ctx context.Context, observe PackObserver) context.Context {
	return context.WithValue(ctx, packObserverKey{}, observe)
}

func (w *packWriter) reportPack(chunks []*record.Chunk) {
	if observe, ok := w.ctx.Value(packObserverKey{}).(PackObserver); ok {
		sizeBytes := sumChunkBytes(chunks)
		observe(chunks, w.reportedBytes.Add(sizeBytes)-sizeBytes)
	}
}

// ExpectPack delays the fetches of a pack until AcceptPack has cached it, or for at most pushTimeout.
func (c *Cache) ExpectPack(packID []byte) {
	arrived := c.config.Runtime.NewEvent()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expectedPacks[string(packID)] != nil {
		return
	}
	c.expectedPacks[string(packID)] = arrived
	c.config.Runtime.Go(func() {
		platform.WaitTimeout(c.lifetime, c.config.Runtime, arrived, pushTimeout)
		c.mu.Lock()
		delete(c.expectedPacks, string(packID))
		c.mu.Unlock()
		arrived.Set()
	})
}

// AcceptPack verifies and caches chunks, which are in the pack object.
func (c *Cache) AcceptPack(packID, object []byte, chunks []*record.Chunk) error {
	defer func() {
		if arrived := c.findExpectedPack(packID); arrived != nil {
			arrived.Set()
		}
	}()
	items := make([]slab.Item, len(chunks))
	for index, chunk := range chunks {
		data, err := chunker.DecodeChunk(object, 0, chunk)
		if err != nil {
			return err
		}
		items[index] = slab.Item{Key: slab.Key(chunk.Hash), Data: data}
	}
	c.cacheItems(items...)
	return nil
}

func (c *Cache) findExpectedPack(packID []byte) platform.Event {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.expectedPacks[string(packID)]
}

func (c *Cache) waitForPushedPack(packID []byte) {
	if arrived := c.findExpectedPack(packID); arrived != nil {
		_ = arrived.Wait(c.lifetime) // The fetch that follows fails too.
	}
}
