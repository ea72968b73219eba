package cache

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// Prepare makes content storable in an entry object. Small content is appended to payload. Of large
// content, the chunks that neither its own bases nor deltaBase nor a source has are uploaded in packs.
// After an error, the next call resumes the upload.
func (c *Cache) Prepare(ctx context.Context, content, deltaBase *record.Content, payload []byte) (*record.Manifest, []byte, error) {
	return c.prepare(ctx, content, deltaBase, payload, nil)
}

// PrepareStored is Prepare for content that an earlier process has put as stored. That process has recorded the check
// of the rewritten chunks.
func (c *Cache) PrepareStored(ctx context.Context, content, stored *record.Content) (*record.Manifest, error) {
	manifest, _, err := c.prepare(context.WithValue(ctx, checkedContentKey{}, true), content, stored, nil, nil)
	return manifest, err
}

// checkedContentKey marks the context of PrepareStored.
type checkedContentKey struct{}

func (c *Cache) prepare(ctx context.Context, content, deltaBase *record.Content, payload []byte, onSent sentObserver) (*record.Manifest, []byte, error) {
	if content.GetLocation().GetIsAdopted() {
		c.KeepAdoptedManifest(content)
		return &record.Manifest{Hash: content.Hash, Size: content.Size, Adopted: content.Location}, payload, nil
	}
	if content.GetSize() == 0 {
		return &record.Manifest{Hash: chunker.HashContent(nil)}, payload, nil
	}
	local := c.acquireLocal(content)
	if local != nil {
		defer c.releaseLocal(local.id)
		c.assumeStoredForm(local, deltaBase)
	} else {
		stored, err := c.requireStored(content)
		if err != nil {
			return nil, payload, err
		}
		if stored.Size > c.config.InlineBytes {
			v, err := c.loadExactView(ctx, stored)
			// The cache may have every byte of a version that the collector has deleted.
			if err != nil && (!IsStoredDamage(err) || !c.IsCached(stored)) {
				return nil, payload, err
			}
			if err == nil && !slices.ContainsFunc(v.manifest.Chunks, func(chunk *record.Chunk) bool { return len(chunk.PackId) == 0 }) {
				return v.manifest, payload, nil
			}
		}
		local = &localContent{extents: extentList{{size: stored.Size, base: stored}}}
	}
	// Another round is needed only if a cached manifest turns out to differ from the stored one, or a check fails.
	for isSpeculative := true; ; isSpeculative = false {
		bases, err := c.loadBases(ctx, local, deltaBase, isSpeculative)
		if err != nil {
			return nil, payload, err
		}
		manifest, newPayload, err := c.prepareLocal(ctx, local, bases, payload, onSent)
		if err == nil {
			return manifest, newPayload, nil
		} else if !errors.Is(err, errUnconfirmedBase) {
			return nil, payload, err
		}
	}
}

// errUnconfirmedBase ends an attempt whose manifest names packs that it may not.
var errUnconfirmedBase = errors.New("a base or source is not stored as assumed")

func (c *Cache) prepareLocal(ctx context.Context, local *localContent, bases baseSet, payload []byte, onSent sentObserver) (*record.Manifest, []byte, error) {
	manifest := &record.Manifest{Size: local.extents.getSize()}
	source := &splitter{cache: c, extents: local.extents, zeroChunks: map[int64]*record.Chunk{}, prehashed: c.listPrehashedChunks(local)}
	// known has the chunks that need not be stored again.
	known, checksums := map[slab.Key]*record.Chunk{}, map[slab.Key]blockfile.Checksums{}
	var fingerprints []uint64
	store := func(next piece) error {
		fingerprints = appendFingerprints(fingerprints, next.data, next.offset, manifest.Size)
		payload = chunker.AppendChunk(payload, next.data, next.chunk)
		return nil
	}
	finish := func(err error) error { return err }
	isRewritten, isUnusable := map[*record.Chunk]bool{}, c.collectUnusablePacks()
	if manifest.Size > c.config.InlineBytes {
		preparing := c.getPreparingLock(local)
		if err := preparing.Acquire(ctx); err != nil {
			return nil, nil, err
		}
		defer preparing.Release()
		source.views, known = bases.views, c.collectStoredChunks(local, bases)
		if len(bases.ordered) > 0 {
			source.previous = bases.ordered[0]
		}
		packs := c.newPackWriter(ctx, local)
		packs.adoptStream(known)
		packs.differ.addBases(bases.ordered...)
		packs.differ.addUnpackedBases(bases.all...)
		source.onHashed = func(chunks []*record.Chunk) {
			bases.sources.findSources(chunks, known)
			packs.differ.addSources(bases.sources)
		}
		store = packs.addPiece
		finish = func(err error) error {
			if err == nil {
				bases.sources.startCheck(ctx, manifest)
			}
			// A cached manifest that is not the stored one may name collected packs, which a check would write again.
			confirm := func() error {
				if !c.confirmBases(ctx, bases, manifest) {
					return errUnconfirmedBase
				} else if ctx.Value(checkedContentKey{}) != nil {
					return nil
				}
				return c.startLateCheck(ctx, local, bases, manifest, isRewritten)
			}
			err = packs.finish(err, func(packIDs [][]byte) {
				if onSent != nil && confirm() == nil {
					onSent(manifest, packIDs)
					confirm = func() error { return nil }
				}
			})
			if err != nil {
				return err
			}
			return confirm()
		}
	}
	err := source.split(ctx, func(next piece) error {
		key := slab.Key(next.chunk.Hash)
		hasBytes := next.data != nil || next.isPrehashed
		if hasBytes {
			checksums[key] = next.checksums
		}
		if existing := known[key]; existing != nil && (!hasBytes || !isUnusable[string(existing.PackId)]) {
			if hasBytes {
				isRewritten[existing] = true
			}
			manifest.Chunks = append(manifest.Chunks, existing)
			c.reusedBytes.Add(existing.Size)
			return nil
		}
		manifest.Chunks, known[key] = append(manifest.Chunks, next.chunk), next.chunk
		if err := source.loadPiece(ctx, &next); err != nil {
			return err
		}
		return store(next)
	})
	manifest.Hash = chunker.HashContent(manifest.Chunks)
	if err := finish(err); err != nil {
		return nil, nil, err
	}
	c.recordSimilarSource(manifest, fingerprints)
	c.mu.Lock()
	defer c.mu.Unlock()
	local.hash, local.checksums, local.fingerprints = manifest.Hash, checksums, fingerprints
	return manifest, payload, nil
}

func (c *Cache) getPreparingLock(local *localContent) *platform.Semaphore {
	c.mu.Lock()
	defer c.mu.Unlock()
	if local.preparing == nil {
		local.preparing = platform.NewSemaphore(c.config.Runtime, 1)
	}
	return local.preparing
}
