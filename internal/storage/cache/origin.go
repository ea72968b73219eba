package cache

import (
	"context"
	"slices"

	"sitefs/internal/storage/record"
)

// minReleasedInlineCount, times Config.InlineBytes, is the journal space from which an open file
// gives back what is stored.
const minReleasedInlineCount = 8

// origin links the contents that one working copy seals. Its fields are guarded by Cache.mu.
type origin struct {
	// draftID is the local ID of the content of the last PrepareDraft.
	draftID uint64
	// working is nil once the copy is closed.
	working *WorkingCopy
}

// PrepareDraft is Prepare for content that its working copy will supersede. For as long as the caller
// retains it, the Prepare of the copy's other contents reuses its packs.
func (c *Cache) PrepareDraft(ctx context.Context, content *record.Content) (*record.Manifest, []byte, error) {
	local := c.acquireLocal(content)
	if local == nil {
		return c.Prepare(ctx, content, nil, nil)
	}
	defer c.releaseLocal(local.id)
	c.mu.Lock()
	if c.inheritDraftChunks(local); local.origin != nil {
		local.origin.draftID = local.id
	}
	c.mu.Unlock()
	manifest, payload, err := c.Prepare(ctx, content, nil, nil)
	if err == nil {
		c.mu.Lock()
		local.draftChunks = manifest.Chunks // It omits the inherited chunks that have been overwritten.
		c.mu.Unlock()
	}
	return manifest, payload, err
}

// inheritDraftChunks passes packs from one live content to another, so ListHolds has never omitted them. It
// requires c.mu.
func (c *Cache) inheritDraftChunks(local *localContent) {
	if local.origin == nil || local.draftChunks != nil {
		return
	}
	if draft := c.contents[local.origin.draftID]; draft != nil {
		local.draftChunks = slices.Concat(draft.draftChunks, draft.uploadedChunks)
	}
}

// GetStoredForm returns the stored content that local content has become, if the two are worth exchanging to
// free the journal. isPending means that it may do so later.
func (c *Cache) GetStoredForm(content *record.Content) (stored *record.Content, isPending bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if local := c.contents[content.GetLocalId()]; local != nil && c.usesMuchSpace(local) {
		return local.stored, local.stored == nil
	}
	return nil, false
}

// usesMuchSpace requires c.mu.
func (c *Cache) usesMuchSpace(local *localContent) bool {
	var totalBytes int64
	for _, b := range local.blobs {
		totalBytes += b.sealedSize
	}
	return totalBytes >= minReleasedInlineCount*c.config.InlineBytes
}

// rebaseWorkingCopy makes the open working copy that sealed local refer to stored, and no longer to the
// same bytes in the journal. Otherwise a log that stays open would fill the journal with stored data.
func (c *Cache) rebaseWorkingCopy(local *localContent, stored *record.Content) {
	var w *WorkingCopy
	c.mu.Lock()
	if local.origin != nil && c.usesMuchSpace(local) {
		w = local.origin.working
	}
	c.mu.Unlock()
	if w == nil {
		return
	}
	c.changeHold(stored, 1)
	c.startTask(func() {
		defer c.changeHold(stored, -1)
		_ = w.modify(c.lifetime, 0, 0, func() error { // It fails only if the copy or the cache is closed.
			w.setLastRecord(nil)
			w.mu.Lock()
			previousBases := w.heldBases
			w.extents, w.heldBases = w.extents.rebase(local.extents, stored), nil
			w.holdBases(w.extents)
			w.mu.Unlock()
			for _, base := range previousBases {
				c.changeHold(base, -1)
			}
			w.active = nil // A blob is freed only as a whole.
			w.releaseUnusedBlobs()
			return nil
		})
	})
}
