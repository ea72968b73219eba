package cache

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// Promote records that content is stored at location, as manifest describes, and keeps its bytes as
// cached content. A blob file that is mostly new chunks is linked into the cache and not copied.
// The cached content is durable on return, so the caller may release the local one.
func (c *Cache) Promote(content *record.Content, manifest *record.Manifest, location *record.Location) error {
	if manifest.Size == 0 || manifest.Adopted != nil {
		return nil
	}
	if err := chunker.ValidateManifest(manifest); err != nil {
		return err
	}
	if manifest.Size != content.Size {
		return fmt.Errorf("manifest has %d bytes, expected %d", manifest.Size, content.Size)
	}
	stored := &record.Content{Size: manifest.Size, Hash: manifest.Hash, Location: location}
	// The view has no location, since the entry object may hold equal bytes in other packs.
	v := c.newView(makeViewKey(stored), manifest, nil)
	items := []slab.Item{v.encodeItem()}
	if content.LocalId != 0 {
		items = append(items, slab.Item{Key: makeAliasKey(content.LocalId), Data: record.Encode(stored)})
	}
	defer c.syncView(c.lifetime, v, content.LocalId)
	local := c.acquireLocal(content)
	if local == nil {
		c.cacheItems(items...)
		return nil
	}
	defer c.releaseLocal(local.id)
	c.mu.Lock()
	checksums, fingerprints, pinNames := local.checksums, local.fingerprints, c.takePendingPins(local.id)
	c.mu.Unlock()
	c.indexSource(stored, manifest, fingerprints)
	if err := c.setPins(pinNames, v, local.id); err != nil { // A full cache can evict the items as soon as they are added.
		return err
	}
	c.copyChunks(local, v, c.linkBlobFiles(local, v, checksums), items)
	c.mu.Lock()
	local.stored, local.checksums = stored, nil
	c.endUpload(local)
	pinNames = c.takePendingPins(local.id)
	c.mu.Unlock()
	recordStoredForm(local, stored)
	c.rebaseWorkingCopy(local, stored)
	return c.setPins(pinNames, v, local.id)
}

func (c *Cache) setPins(names []string, v *view, localID uint64) error {
	for _, name := range names {
		if err := c.setPin(name, listItemKeys(v, localID)); err != nil {
			return err
		}
	}
	return nil
}

// linkBlobFiles returns the indexes of the chunks that are still not cached afterwards.
func (c *Cache) linkBlobFiles(local *localContent, v *view, checksums map[slab.Key]blockfile.Checksums) (missing []int) {
	type candidate struct {
		items   []slab.FileItem
		indexes []int
		size    int64
	}
	candidates, isSeen := map[*blob]*candidate{}, map[slab.Key]bool{}
	for _, b := range local.blobs {
		if b.getState().isFile {
			candidates[b] = &candidate{}
		}
	}
	for index, chunk := range v.chunks {
		key := v.getChunkKey(index)
		if isSeen[key] {
			continue
		}
		isSeen[key] = true
		if c.items.Contains(key) {
			continue
		}
		parts := local.extents.getRange(v.offsets[index], v.offsets[index+1])
		chunkChecksums, isKnown := checksums[key]
		file := candidates[parts[0].blob]
		if len(parts) > 1 || file == nil {
			missing = append(missing, index)
			continue
		}
		if !isKnown {
			data := c.readVerifiedChunk(local, v, index)
			if data == nil {
				continue
			}
			chunkChecksums = blockfile.Compute(data)
			c.buffers.put(data)
		}
		file.items = append(file.items, slab.FileItem{Key: key, Offset: parts[0].sourceOffset, Checksums: chunkChecksums})
		file.indexes, file.size = append(file.indexes, index), file.size+chunk.Size
	}
	for _, b := range local.blobs {
		if file := candidates[b]; file != nil {
			fileBytes := b.getState().checksums.Size
			if 2*file.size <= fileBytes || c.items.Adopt(c.blobFiles.GetPath(b.id), fileBytes, file.items) != nil {
				missing = append(missing, file.indexes...)
			}
		}
	}
	return missing
}

// copyChunks caches the chunks at indexes, and then lastItems.
func (c *Cache) copyChunks(local *localContent, v *view, indexes []int, lastItems []slab.Item) {
	var items []slab.Item
	var batchBytes, sparseBytes int64
	for _, index := range indexes {
		if isMostlyHoles(local, v, index) {
			sparseBytes += v.chunks[index].Size
		}
	}
	isSparse := sparseBytes > c.config.MaxCacheBytes/8 // Less, as in a preallocated file, is cached as usual.
	flush := func(extraItems []slab.Item) {
		c.cacheItems(append(items, extraItems...)...)
		for _, item := range items {
			c.buffers.put(item.Data)
		}
		items, batchBytes = items[:0], 0
	}
	for _, index := range indexes {
		if data := c.readVerifiedChunk(local, v, index); data != nil && isSparse && isMostlyHoles(local, v, index) {
			c.putItems(c.items.PutSpeculative, []slab.Item{{Key: v.getChunkKey(index), Data: data}})
			c.buffers.put(data)
		} else if data != nil {
			items, batchBytes = append(items, slab.Item{Key: v.getChunkKey(index), Data: data}), batchBytes+int64(len(data))
		}
		if batchBytes >= c.config.FetchBytes {
			flush(nil)
		}
	}
	flush(lastItems)
}

// isMostlyHoles reports whether local has no bytes for over half of a chunk. The cache holds it in full, so a small sparse
// file could evict everything else.
func isMostlyHoles(local *localContent, v *view, index int) bool {
	holeBytes := int64(0)
	for _, part := range local.extents.getRange(v.offsets[index], v.offsets[index+1]) {
		if part.isZero() {
			holeBytes += part.size
		}
	}
	return 2*holeBytes > v.chunks[index].Size
}

// readVerifiedChunk returns nil if the chunk is cached, needs the store or does not have the manifest's hash.
func (c *Cache) readVerifiedChunk(local *localContent, v *view, index int) []byte {
	parts := local.extents.getRange(v.offsets[index], v.offsets[index+1])
	if !c.areExtentsCached(parts) {
		return nil
	}
	if c.items.Contains(v.getChunkKey(index)) { // Read-ahead has brought it meanwhile.
		return nil
	}
	data := c.buffers.get(v.chunks[index].Size)
	if c.readExtentsNow(parts, data) != nil {
		return nil
	}
	c.mu.Lock()
	isHashed := bytes.Equal(local.hash, v.manifest.Hash)
	c.mu.Unlock()
	if !isHashed && sha256.Sum256(data) != v.getChunkKey(index) {
		return nil
	}
	return data
}
