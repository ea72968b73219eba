package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// IsStoredDamage reports whether err means that an object in the bucket is missing or has wrong bytes.
func IsStoredDamage(err error) bool {
	return errors.Is(err, record.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrInvalidRange)
}

// StoredDamageError is an error of IsStoredDamage with the content whose read it ended.
type StoredDamageError struct {
	error
	Content *record.Content
}

func (e *StoredDamageError) Unwrap() error { return e.error }

// observeError returns err, the final result of a read of stored content, as a StoredDamageError if it is one.
func (c *Cache) observeError(content *record.Content, err error) error {
	if err == nil || !IsStoredDamage(err) {
		return err
	}
	if c.config.OnStoredDamage != nil {
		c.config.OnStoredDamage(content, err)
	}
	return &StoredDamageError{err, content}
}

// HasManifest reports whether the manifest of stored content is cached, as it is if any of it was used.
func (c *Cache) HasManifest(content *record.Content) bool {
	return content.GetSize() > 0 && c.findView(content) != nil
}

// FetchManifest reads and verifies the entry object of stored content, whatever is cached.
func (c *Cache) FetchManifest(ctx context.Context, content *record.Content) (*record.Manifest, error) {
	if content.Location.IsAdopted {
		return &record.Manifest{Hash: content.Hash, Size: content.Size, Adopted: content.Location}, nil
	}
	f := c.requestEntry(content, priority.BackgroundBytes)
	if err := c.waitForFlight(ctx, f); err != nil {
		return nil, err
	}
	return f.view.manifest, nil
}

// RebuildManifest returns the manifest and the payload for a new entry object of stored content, from
// the cache alone. The manifest is nil if something is not cached.
func (c *Cache) RebuildManifest(content *record.Content) (manifest *record.Manifest, payload []byte) {
	v := c.findView(content)
	if v == nil {
		return nil, nil
	}
	manifest = proto.CloneOf(v.manifest)
	for index, chunk := range manifest.Chunks {
		if v.isInline(index) {
			data, exists := c.items.Get(v.getChunkKey(index))
			if !exists {
				return nil, nil
			}
			chunk.IsCompressed = false
			payload = chunker.AppendChunk(payload, data, chunk)
		}
	}
	return manifest, payload
}

// RepairPacks verifies the packs of manifest, and replaces their damaged chunks by cached ones. It
// returns an error of IsStoredDamage if damage remains. Of an adopted object it only checks the size.
func (c *Cache) RepairPacks(ctx context.Context, manifest *record.Manifest) (remainingDamage error) {
	if adopted := manifest.Adopted; adopted != nil {
		return c.getObject(c.lifetime, c.config.Bucket, adopted.Key, objectstore.GetOptions{VersionID: adopted.VersionId, ETagHash: adopted.EtagHash, Length: 1}, func(object objectstore.Object) error {
			if object.Size != manifest.Size {
				return fmt.Errorf("%w: it has %d bytes, expected %d", record.ErrCorrupt, object.Size, manifest.Size)
			}
			return nil
		})
	}
	return c.repairChunks(ctx, manifest.Chunks, func(chunk *record.Chunk) []byte {
		data, _ := c.items.Get(slab.Key(chunk.Hash))
		return data
	})
}

// repairChunks is RepairPacks for chunks, whose bytes readChunk may have.
func (c *Cache) repairChunks(ctx context.Context, chunks []*record.Chunk, readChunk func(*record.Chunk) []byte) (remainingDamage error) {
	for _, members := range groupChunksByPack(chunks) {
		err := c.repairPack(ctx, record.FormatPackKey(members[0].PackId), members, readChunk)
		if err != nil && !IsStoredDamage(err) {
			return err
		}
		remainingDamage = cmp.Or(remainingDamage, err)
	}
	return remainingDamage
}

// repairPack puts a new version of the pack. Chunks keep their offsets, so that repairs every manifest
// that names them. Lost chunks of other manifests become zeros, until those are repaired in turn.
func (c *Cache) repairPack(ctx context.Context, key string, chunks []*record.Chunk, readChunk func(*record.Chunk) []byte) (remainingDamage error) {
	ctx, cancel := c.config.Runtime.WithTimeout(ctx, 10*transferTimeout)
	defer cancel()
	body, etag, err := c.readPackForRepair(ctx, key)
	if err != nil {
		return err
	}
	isChanged := etag == "" && len(body) > 0
	for _, chunk := range chunks {
		_, damage := chunker.DecodeChunk(body, 0, chunk)
		if damage == nil {
			continue
		}
		encoded := chunker.AppendChunk(nil, readChunk(chunk), &record.Chunk{})
		if _, err := chunker.DecodeChunk(encoded, chunk.Offset, chunk); err != nil {
			remainingDamage = fmt.Errorf("%s: %w", key, damage)
			continue
		}
		end := chunk.Offset + chunk.StoredSize
		body = append(body, make([]byte, max(0, end-int64(len(body))))...)
		copy(body[chunk.Offset:end], encoded)
		isChanged = true
	}
	if isChanged {
		copy(body, packMagic)
		if _, err := c.config.Store.Put(ctx, key, body, objectstore.ExpectETag(etag)); err != nil {
			return err
		}
		c.config.Logger.Warn("repaired a pack", "key", key)
	}
	return remainingDamage
}

// readPackForRepair returns the current version of a pack. If there is none, etag is empty and body is
// what a delete marker hides, if anything.
func (c *Cache) readPackForRepair(ctx context.Context, key string) (body []byte, etag string, err error) {
	object, err := c.config.Store.Get(ctx, key, objectstore.GetOptions{})
	if !errors.Is(err, objectstore.ErrNotFound) {
		return object.Body, object.ETag, err
	}
	versionID, err := objectstore.FindOldestVersionID(ctx, c.config.Runtime, c.config.Store, key)
	if err == nil {
		object, err = c.config.Store.Get(ctx, key, objectstore.GetOptions{VersionID: versionID})
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		err = nil
	}
	return object.Body, "", err
}
