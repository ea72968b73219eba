package cache

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

type packObserverKey struct{}

// PackObserver receives the chunks of a pack, with its priority in ctx. endOffset is the uncompressed size of
// this and the preceding packs, which they take of a cache. Unless isStored, the put is in progress. It must not block.
type PackObserver func(ctx context.Context, chunks []*record.Chunk, endOffset int64, isStored bool)

func ignorePack(context.Context, []*record.Chunk, int64, bool) {}

// WithPackObserver returns a context whose Prepare calls observe for each new pack.
func WithPackObserver(ctx context.Context, observe PackObserver) context.Context {
	return context.WithValue(ctx, packObserverKey{}, observe)
}

// addUpload makes upload one of the content's packs, and returns the context with its priority. How much of the
// content is new is not known in advance, so a long upload yields more as it goes.
func (w *packWriter) addUpload(upload *packUpload) context.Context {
	ctx := priority.AddWork(w.ctx, w.startedBytes)
	w.started = append(w.started, upload)
	w.startedBytes += upload.sizeBytes
	for _, chunk := range upload.chunks {
		w.decodedBytes += chunk.Size
	}
	if observe, ok := ctx.Value(packObserverKey{}).(PackObserver); ok {
		observe(ctx, upload.chunks, w.decodedBytes, upload.isStored.Load())
	}
	return ctx
}

// GetMaxPushedBytes returns how much of one version may be pushed.
func (c *Cache) GetMaxPushedBytes() int64 { return c.config.MaxCacheBytes / 8 }

// ExpectPack delays the fetches of a pack until release is called.
func (c *Cache) ExpectPack(packID []byte) (release func()) {
	released := c.config.Runtime.NewEvent()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expectedPacks[string(packID)] = released
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.expectedPacks, string(packID))
		released.Set()
	}
}

// AcceptPack verifies and caches chunks, which are all those of a pack. body is the pack object or its delta. If the cache
// lacks a base of that, the error matches packdelta.ErrBaseMissing.
func (c *Cache) AcceptPack(body []byte, chunks []*record.Chunk) error {
	decodeChunk, err := c.newPushDecoder(body)
	if err != nil {
		return err
	}
	c.pushedPackCount.Add(1)
	var items []slab.Item
	var decodedBytes int64
	for index, chunk := range chunks {
		data, err := decodeChunk(index, chunk)
		if err != nil {
			return err
		}
		items, decodedBytes = append(items, slab.Item{Key: slab.Key(chunk.Hash), Data: data}), decodedBytes+int64(len(data))
		// PackBytes bounds only the compressed size of a pack.
		if decodedBytes >= maxExpansionFactor*c.config.PackBytes || index == len(chunks)-1 {
			c.cacheItems(items...)
			items, decodedBytes = nil, 0
		}
	}
	return nil
}

// maxOvertakingPushCount other packs may arrive while a client waits for a pushed one. More show that it is in a queue.
const maxOvertakingPushCount = 2

// waitForPushOfRequest is waitForPushedPack for the pack of request. If a client waits for that, and it is queued behind
// other pushes, it gives request the highest priority and returns.
func (c *Cache) waitForPushOfRequest(request *chunkRequest) (wasExpected bool) {
	c.mu.Lock()
	released := c.expectedPacks[string(request.members[0].PackId)]
	c.mu.Unlock()
	downloadCtx, initialCount := request.download.NewContext(c.lifetime), c.pushedPackCount.Load()
	for released != nil && !platform.WaitTimeout(c.lifetime, c.config.Runtime, released, reachabilityInterval) && c.lifetime.Err() == nil {
		if !objectstore.IsForeground(downloadCtx) {
			initialCount = c.pushedPackCount.Load()
		} else if request.workBytes <= c.config.PackBytes && c.pushedPackCount.Load()-initialCount > maxOvertakingPushCount {
			request.workBytes = 0
			break
		}
	}
	return released != nil
}

func (c *Cache) waitForPushedPack(packID []byte) (wasExpected bool) {
	c.mu.Lock()
	released := c.expectedPacks[string(packID)]
	c.mu.Unlock()
	return released != nil && released.Wait(c.lifetime) == nil
}
