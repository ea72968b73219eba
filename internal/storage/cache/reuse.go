package cache

import (
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A new manifest may name only packs that the collector cannot delete while its save is pending: the
// packs of a version that the save is based on, packs written after the save was accepted, and the packs of
// streams and drafts that it has adopted. The packs of other files need a check (sources.go).

// baseSet has the manifests of the stored contents that a local content is based on.
type baseSet struct {
	// all also has the bases whose chunks cannot be reused.
	all []*record.Content
	// views is keyed by the bases of extents. ordered has its values in a deterministic order.
	views   map[*record.Content]*view
	ordered []*view
	// contents has the stored content of each of ordered.
	contents []*record.Content
	// unconfirmed pairs cached views with the fetch of the entry object that they are assumed to match.
	unconfirmed []unconfirmedView
	// sources are the other files that the content turns out to share chunks with.
	sources *sourceSet
}

type unconfirmedView struct {
	view  *view
	entry *flight
}

// loadBases returns the bases whose chunks can be reused. If isSpeculative, the round trip that
// confirms a cached manifest overlaps the upload, and the caller must call confirmBases.
func (c *Cache) loadBases(ctx context.Context, local *localContent, deltaBase *record.Content, isSpeculative bool) (bases baseSet, err error) {
	if local.extents.getSize() <= c.config.InlineBytes {
		return bases, nil
	}
	bases.views = map[*record.Content]*view{}
	if isSpeculative {
		bases.sources = c.newSourceSet(local)
	}
	bases.all = append([]*record.Content{deltaBase}, local.extents.listBases()...)
	for _, base := range bases.all {
		stored := c.findStored(base)
		if stored.GetSize() <= c.config.InlineBytes || stored.Location == nil || stored.Location.IsAdopted {
			continue
		}
		v := c.findView(stored)
		if isSpeculative && v != nil && !c.isExact(v, stored) {
			bases.unconfirmed = append(bases.unconfirmed, unconfirmedView{v, c.requestEntry(stored, 0)})
		} else if v, err = c.loadExactView(ctx, stored); errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt) {
			continue // The content is uploaded without this base's help.
		} else if err != nil {
			return bases, err
		}
		if v.manifest.Adopted == nil {
			bases.views[base], bases.ordered = v, append(bases.ordered, v)
			bases.contents = append(bases.contents, stored)
		}
	}
	return bases, nil
}

// confirmBases reports whether the cached manifests that manifest takes chunks from are those in the store.
func (c *Cache) confirmBases(ctx context.Context, bases baseSet, manifest *record.Manifest) bool {
	return bases.sources.confirm(ctx) && !slices.ContainsFunc(bases.unconfirmed, func(assumed unconfirmedView) bool {
		if !haveCommonPack(assumed.view.manifest, manifest) {
			return false
		}
		return c.waitForFlight(ctx, assumed.entry) != nil || !proto.Equal(assumed.view.manifest, assumed.entry.view.manifest)
	})
}

func haveCommonPack(first, second *record.Manifest) bool {
	isInFirst := map[string]bool{}
	for _, chunk := range first.Chunks {
		isInFirst[string(chunk.PackId)] = true
	}
	return slices.ContainsFunc(second.Chunks, func(chunk *record.Chunk) bool { return isInFirst[string(chunk.PackId)] })
}

// collectUnusablePacks returns the IDs of the packs whose rewritten chunks are uploaded again.
func (c *Cache) collectUnusablePacks() map[string]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.isPackUnusable)
}

// collectStoredChunks returns the chunks that local need not upload.
func (c *Cache) collectStoredChunks(local *localContent, bases baseSet) map[slab.Key]*record.Chunk {
	c.mu.Lock()
	c.inheritDraftChunks(local)
	lists := [][]*record.Chunk{local.checkedChunks, local.uploadedChunks, local.draftChunks}
	for _, other := range c.uploading {
		// This makes the successive saves of one file in a backlog deltas of each other.
		if other != local && local.id != 0 && other.uploadNumber >= local.sealNumber && len(other.uploadedChunks) <= c.estimateMaxChunkCount(local) {
			lists = append(lists, other.uploadedChunks)
		}
	}
	c.mu.Unlock()
	for _, v := range bases.ordered {
		lists = append(lists, v.chunks)
	}
	known := map[slab.Key]*record.Chunk{}
	for _, chunks := range lists {
		for _, chunk := range chunks {
			if len(chunk.PackId) > 0 {
				known[slab.Key(chunk.Hash)] = chunk
			}
		}
	}
	return known
}

// estimateMaxChunkCount bounds the work of looking at an unrelated upload by the size of local.
func (c *Cache) estimateMaxChunkCount(local *localContent) int {
	return int(4 * local.extents.getSize() / c.config.ChunkBytes)
}
