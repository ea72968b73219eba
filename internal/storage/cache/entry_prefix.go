package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// typicalEntryHeaderBytes covers the header of an entry object with inline content and a short history.
const typicalEntryHeaderBytes = 2 << 10

// loadEntryForRead is loadEntryOrPush for a read that ends at end. For the reader of a header it fetches only a prefix
// of the entry object, so the flight may lack the inline chunks after end.
func (c *Cache) loadEntryForRead(ctx context.Context, content *record.Content, end int64) (*flight, error) {
	hasInlineChunks := content.Size <= c.config.InlineBytes && !c.sizes.IsSingleChunk(content.Size)
	hasEntryObject := content.Location != nil && !content.Location.IsAdopted
	if headerBytes := getReader(ctx).getHeaderBytes(); end <= headerBytes && hasInlineChunks && hasEntryObject {
		// The fetch of the whole object also tries other versions, and reports damage.
		if f, err := c.loadEntryPrefix(ctx, content, headerBytes); !IsStoredDamage(err) {
			return f, err
		}
	}
	return c.loadEntryOrPush(ctx, content)
}

// loadEntryPrefix returns a flight with the view of content and its inline chunks up to end.
func (c *Cache) loadEntryPrefix(ctx context.Context, content *record.Content, end int64) (*flight, error) {
	entryKey := makeEntryKey(content)
	c.mu.Lock()
	whole := c.flights[entryKey]
	c.mu.Unlock()
	if whole != nil {
		return whole, c.waitForFlight(ctx, whole)
	}
	key := makeItemKey("p", entryKey[:], uint64(end))
	f, isNew := c.joinFlight(key, isSpeculation(ctx))
	if isNew {
		c.startTask(func() {
			items, err := c.fetchEntryPrefix(f, content, end)
			c.finishFlight(f, []slab.Key{key}, items, err)
		})
	}
	return f, c.waitForFlight(ctx, f)
}

// fetchEntryPrefix guesses the length of the prefix, and extends it if the header or a chunk ends later.
func (c *Cache) fetchEntryPrefix(f *flight, content *record.Content, end int64) (items []slab.Item, err error) {
	ctx := f.download.NewContext(c.lifetime)
	var prefix []byte
	var manifest *record.Manifest
	for requiredBytes := typicalEntryHeaderBytes + end + c.config.ChunkBytes*3/4; requiredBytes > 0; {
		options := objectstore.GetOptions{VersionID: content.Location.VersionId, Offset: int64(len(prefix)), Length: requiredBytes - int64(len(prefix))}
		err := c.getObject(ctx, c.config.Store, content.Location.Key, options, func(object objectstore.Object) (err error) {
			prefix = slices.Concat(prefix[:options.Offset], object.Body)
			manifest, items, requiredBytes, err = decodeEntryPrefix(prefix, content, end)
			if requiredBytes > 0 && (requiredBytes > object.Size || int64(len(object.Body)) != options.Length) {
				return fmt.Errorf("received %d of %d bytes, expected %d: %w", len(prefix), object.Size, requiredBytes, record.ErrCorrupt)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for _, item := range items {
		f.chunks[item.Key] = item.Data
	}
	f.view = c.newView(makeViewKey(content), manifest, content.Location)
	return append(items, f.view.encodeItem()), nil
}

// decodeEntryPrefix returns the manifest of content and its verified inline chunks up to end. If prefix is too short for
// that, it returns only requiredBytes, the length to try next.
func decodeEntryPrefix(prefix []byte, content *record.Content, end int64) (manifest *record.Manifest, items []slab.Item, requiredBytes int64, err error) {
	header, payloadOffset, err := record.DecodeEntryHeader(prefix)
	if errors.Is(err, record.ErrTruncated) {
		return nil, nil, payloadOffset, nil
	} else if err != nil {
		return nil, nil, 0, err
	}
	if manifest = findManifest(header, content); manifest == nil {
		return nil, nil, 0, fmt.Errorf("entry object lacks content %x: %w", content.Hash, objectstore.ErrNotFound)
	}
	if err := chunker.ValidateManifest(manifest); err != nil {
		return nil, nil, 0, err
	}
	var chunks []*record.Chunk
	offset := int64(0)
	for _, chunk := range manifest.Chunks {
		if offset < end && len(chunk.PackId) == 0 {
			chunks, requiredBytes = append(chunks, chunk), max(requiredBytes, payloadOffset+chunk.Offset+chunk.StoredSize)
		}
		offset += chunk.Size
	}
	if requiredBytes > int64(len(prefix)) {
		return nil, nil, requiredBytes, nil
	}
	for _, chunk := range chunks {
		data, err := chunker.DecodeChunk(prefix[payloadOffset:], 0, chunk)
		if err != nil {
			return nil, nil, 0, err
		}
		items = append(items, slab.Item{Key: slab.Key(chunk.Hash), Data: data})
	}
	return manifest, items, 0, nil
}
