package cache

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A manifest takes memory in proportion to the size of its content, even if that is nearly all zeros.
const (
	minLargeManifestContentBytes = 16 << 30
	maxLargeManifestFetchCount   = 2
)

// loadEntry fetches the entry object of stored content. The flight has its view and inline chunks.
func (c *Cache) loadEntry(ctx context.Context, content *record.Content) (*flight, error) {
	if content.Location == nil || content.Location.IsAdopted {
		return nil, fmt.Errorf("content %x of %d bytes has no entry object: %w", content.Hash, content.Size, ErrUnavailable)
	}
	f := c.startEntryFlight(content, priority.GetWorkBytes(ctx), isSpeculation(ctx))
	return f, c.observeError(content, c.waitForFlight(ctx, f))
}

// loadEntryOrPush is loadEntry for a reader. It also returns when a push brings all of content, as one does
// that packet loss has delayed beyond its outcome.
func (c *Cache) loadEntryOrPush(ctx context.Context, content *record.Content) (*flight, error) {
	ctx, cancel := c.config.Runtime.WithCancel(ctx)
	defer cancel()
	waiter := &pushWaiter{viewKey: makeViewKey(content), cancel: cancel}
	c.mu.Lock()
	c.pushWaiters = append(c.pushWaiters, waiter)
	c.mu.Unlock()
	var loaded *flight
	err := c.waitForExpectedContent(ctx, content)
	if err == nil {
		loaded, err = c.loadEntry(ctx, content)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pushWaiters = slices.DeleteFunc(c.pushWaiters, func(other *pushWaiter) bool { return other == waiter })
	if waiter.pushed != nil {
		return waiter.pushed, nil
	}
	return loaded, err
}

// ExpectContent delays the fetches of the small content with hash until release is called. No pack ID is as long as a hash.
func (c *Cache) ExpectContent(hash []byte) (release func()) { return c.ExpectPack(hash) }

// waitForExpectedContent returns the error of ctx if it had to wait, since a push ends that context.
func (c *Cache) waitForExpectedContent(ctx context.Context, content *record.Content) error {
	if c.waitForPushedPack(content.Hash) {
		return ctx.Err()
	}
	return nil
}

// pushWaiter is a call of loadEntryOrPush. Cache.mu guards it.
type pushWaiter struct {
	viewKey slab.Key
	cancel  context.CancelFunc
	pushed  *flight
}

// wakePushWaiters receives all chunks of manifest.
func (c *Cache) wakePushWaiters(viewKey slab.Key, manifest *record.Manifest, items []slab.Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, waiter := range c.pushWaiters {
		if waiter.viewKey != viewKey {
			continue
		}
		waiter.pushed = &flight{view: c.buildView(viewKey, manifest, nil), chunks: map[slab.Key][]byte{}}
		for _, item := range items {
			waiter.pushed.chunks[item.Key] = item.Data
		}
		waiter.cancel()
	}
}

func makeEntryKey(content *record.Content) slab.Key {
	location := content.Location
	return makeItemKey("e", slices.Concat(content.Hash, []byte(location.VersionId+"\x00"+location.Key)), uint64(content.Size))
}

// joinFlight returns the flight of key. If that is new, the caller must run and finish it.
func (c *Cache) joinFlight(key slab.Key, isSpeculative bool) (f *flight, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f = c.flights[key]; f != nil {
		return f, false
	}
	f = c.newFlight()
	c.flights[key], f.isSpeculative = f, isSpeculative
	return f, true
}

func (c *Cache) requestEntry(content *record.Content, workBytes int64) *flight {
	return c.startEntryFlight(content, workBytes, false)
}

func (c *Cache) startEntryFlight(content *record.Content, workBytes int64, isSpeculative bool) *flight {
	location, key := content.Location, makeEntryKey(content)
	f, isNew := c.joinFlight(key, isSpeculative)
	if isNew {
		c.startTask(func() {
			ctx, cancel := c.config.Runtime.WithTimeout(c.lifetime, transferTimeout)
			defer cancel()
			if content.Size >= minLargeManifestContentBytes {
				if err := c.largeManifestFetches.Acquire(ctx); err != nil {
					c.finishFlight(f, []slab.Key{key}, nil, err)
					return
				}
				defer c.largeManifestFetches.Release()
			}
			var items []slab.Item
			err := objectstore.ReadWithFallback(ctx, c.config.Runtime, c.config.Store, location.Key, location.VersionId, IsStoredDamage, func(versionID string) (err error) {
				items, err = c.fetchEntry(f, content, workBytes, versionID)
				return err
			})
			c.finishFlight(f, []slab.Key{key}, items, err)
		})
	}
	return f
}

func (c *Cache) fetchEntry(f *flight, content *record.Content, workBytes int64, versionID string) (items []slab.Item, err error) {
	epoch := c.holdEpoch.Load()
	ctx := f.download.NewContext(priority.AddWork(c.lifetime, workBytes))
	err = c.getObject(ctx, c.config.Store, content.Location.Key, objectstore.GetOptions{VersionID: versionID}, func(object objectstore.Object) error {
		header, payload, err := record.DecodeEntryObject(object.Body)
		if err != nil {
			return err
		}
		manifest := findManifest(header, content)
		if manifest == nil {
			return fmt.Errorf("version %q lacks content %x: %w", object.VersionID, content.Hash, objectstore.ErrNotFound)
		}
		if items, err = decodeInlineChunks(manifest, payload); err != nil {
			return err
		}
		for _, item := range items {
			f.chunks[item.Key] = item.Data
		}
		f.view = c.newView(makeViewKey(content), manifest, content.Location)
		f.view.fetchEpoch.Store(epoch + 1)
		items = append(c.omitCached(items), f.view.encodeItem())
		return nil
	})
	return items, err
}

func findManifest(header *record.EntryHeader, content *record.Content) *record.Manifest {
	for _, manifest := range header.Manifests {
		if manifest.Size == content.GetSize() && bytes.Equal(manifest.Hash, content.GetHash()) {
			return manifest
		}
	}
	return nil
}

// decodeInlineChunks validates manifest and returns its chunks that are in payload.
func decodeInlineChunks(manifest *record.Manifest, payload []byte) (items []slab.Item, err error) {
	if err := chunker.ValidateManifest(manifest); err != nil {
		return nil, err
	}
	if manifest.Adopted != nil && manifest.Size > maxAdoptedBytes {
		return nil, fmt.Errorf("adopted object has %d bytes: %w", manifest.Size, record.ErrCorrupt)
	}
	for _, chunk := range manifest.Chunks {
		if len(chunk.PackId) == 0 {
			data, err := chunker.DecodeChunk(payload, 0, chunk)
			if err != nil {
				return nil, err
			}
			items = append(items, slab.Item{Key: slab.Key(chunk.Hash), Data: data})
		}
	}
	return items, nil
}

func (c *Cache) omitCached(items []slab.Item) []slab.Item {
	return slices.DeleteFunc(items, func(item slab.Item) bool { return c.items.Contains(item.Key) })
}

// AcceptEntryObject caches the manifest and the inline chunks of the head of an entry object.
func (c *Cache) AcceptEntryObject(object []byte) error {
	header, payload, err := record.DecodeEntryObject(object)
	if err != nil {
		return err
	}
	content := header.Head.GetContent()
	manifest := findManifest(header, content)
	if manifest == nil || manifest.Size == 0 || manifest.Adopted != nil {
		return nil
	}
	items, err := decodeInlineChunks(manifest, payload)
	if err != nil {
		return err
	}
	if len(items) == len(manifest.Chunks) {
		defer c.wakePushWaiters(makeViewKey(content), manifest, slices.Clone(items))
	}
	items = c.omitCached(items)
	if c.findView(content) == nil {
		v := c.newView(makeViewKey(content), manifest, nil)
		v.isUnreadPush.Store(true)
		items = append(items, v.encodeItem())
	}
	c.cacheItems(items...)
	return nil
}
