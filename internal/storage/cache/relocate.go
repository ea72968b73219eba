package cache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// An archived or denied pack cannot be repaired: a new version of it would hide its other chunks. A lateCheck
// instead uploads its chunks in new packs, and has the save stored again with a manifest that names those.

// ManifestRewriter returns the replacement for manifest, or nil if it needs none.
type ManifestRewriter func(ctx context.Context, manifest *record.Manifest) (*record.Manifest, error)

// relocateChunks reports whether the file that has the save names none of the checked chunks in a pack of isUnusable afterwards.
func (l *lateCheck) relocateChunks(ctx context.Context, isUnusable map[string]bool) bool {
	c := l.cache
	c.mu.Lock()
	stored := l.local.stored
	c.mu.Unlock()
	if stored == nil || c.config.RewriteManifest == nil {
		return false
	}
	err := c.config.RewriteManifest(ctx, stored, func(ctx context.Context, manifest *record.Manifest) (*record.Manifest, error) {
		return l.rewriteManifest(ctx, manifest, isUnusable)
	})
	if err != nil {
		c.config.Logger.Debug("cannot move the chunks of a save out of an unreadable pack", "key", stored.Location.GetKey(), "error", err)
	}
	return err == nil
}

// rewriteManifest follows the contract of ManifestRewriter. ListHolds lists the new packs until the check is released.
func (l *lateCheck) rewriteManifest(ctx context.Context, manifest *record.Manifest, isUnusable map[string]bool) (*record.Manifest, error) {
	c := l.cache
	preparing := c.getPreparingLock(l.local)
	if err := preparing.Acquire(ctx); err != nil {
		return nil, err
	}
	defer preparing.Release()
	offsets, uploaded := map[slab.Key]int64{}, map[slab.Key]*record.Chunk{}
	for index, chunk := range l.chunks {
		offsets[slab.Key(chunk.Hash)] = l.offsets[index]
	}
	c.mu.Lock()
	for _, chunk := range l.local.uploadedChunks {
		if !isUnusable[string(chunk.PackId)] {
			uploaded[slab.Key(chunk.Hash)] = chunk
		}
	}
	c.mu.Unlock()
	rewritten, packs := proto.CloneOf(manifest), c.newPackWriter(ctx, l.local)
	var err error
	isChanged := false
	for index, chunk := range manifest.Chunks {
		key := slab.Key(chunk.Hash)
		offset, isChecked := offsets[key]
		if err != nil || !isChecked || !isUnusable[string(chunk.PackId)] {
			continue
		}
		if uploaded[key] == nil {
			uploaded[key] = &record.Chunk{Hash: slices.Clone(chunk.Hash), Size: chunk.Size}
			err = l.addJournaledChunk(ctx, packs, uploaded[key], offset)
		}
		rewritten.Chunks[index], isChanged = uploaded[key], true
	}
	if err := packs.finish(err, func([][]byte) {}); err != nil || !isChanged {
		return nil, err
	}
	return rewritten, nil
}

// addJournaledChunk adds chunk, which is at offset in the local content, to packs.
func (l *lateCheck) addJournaledChunk(ctx context.Context, packs *packWriter, chunk *record.Chunk, offset int64) error {
	data := make([]byte, chunk.Size)
	if err := l.cache.readExtents(ctx, l.local.extents.getRange(offset, offset+chunk.Size), data); err != nil {
		return err
	}
	if hash := sha256.Sum256(data); !bytes.Equal(hash[:], chunk.Hash) {
		return fmt.Errorf("chunk at offset %d has hash %x, expected %x: %w", offset, hash, chunk.Hash, ErrDamaged)
	}
	return packs.addPiece(piece{chunk: chunk, offset: offset, data: data})
}
