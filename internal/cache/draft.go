package cache

import (
	"context"
	"slices"

	"sitefs/internal/record"
)

// draftUpload is shared by the contents that one working copy seals, so that each uploads only the chunks
// that the last stored draft lacks. Its field is guarded by Cache.mu.
type draftUpload struct {
	// localID is that of the content of the last PrepareDraft.
	localID uint64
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
	if c.inheritDraftChunks(local); local.lastDraft != nil {
		local.lastDraft.localID = local.id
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
	if local.lastDraft == nil || local.draftChunks != nil {
		return
	}
	if draft := c.contents[local.lastDraft.localID]; draft != nil {
		local.draftChunks = slices.Concat(draft.draftChunks, draft.uploadedChunks)
	}
}
