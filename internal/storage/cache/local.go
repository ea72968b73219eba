package cache

import (
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// localContent is sealed content that has a local ID.
type localContent struct {
	id      uint64
	extents extentList
	blobs   []*blob
	// sealNumber is Cache.sealCount after the content was sealed, or 0 if it was recovered.
	sealNumber uint64
	// origin is nil if the content was recovered, and account if it has no writer.
	origin  *origin
	account *account
	record  *contentRecord

	// Guarded by Cache.mu.
	referenceCount int
	// recordIDs are those of its uploaded packs.
	recordIDs []journal.ID
	// uploadedChunks are in packs that earlier attempts of Prepare stored.
	uploadedChunks []*record.Chunk
	// streamedChunks has one chunk of each streamed pack that a Prepare has adopted, which may not be stored.
	streamedChunks []*record.Chunk
	// draftChunks were uploaded for a draft of the same working copy.
	draftChunks []*record.Chunk
	// sourceChunks hold the packs of other files that a Prepare has used. checkedChunks are those that passed their check.
	sourceChunks, checkedChunks []*record.Chunk
	// isLateChecked has the chunks for which a lateCheck has been recorded.
	isLateChecked map[chunkLocation]bool
	// stream has packs that were sent before the first Prepare, which adopts them.
	stream *stream
	// uploadNumber is Cache.sealCount before the first of those packs was written.
	uploadNumber uint64
	// hash, the checksums of the chunks and the fingerprints are from Prepare, so that Promote need not compute them again.
	hash         []byte
	checksums    map[slab.Key]blockfile.Checksums
	fingerprints []uint64
	// preparing admits one Prepare at a time. It is created on first use.
	preparing *platform.Semaphore
	// stored is set by Promote.
	stored *record.Content
}

// Retain adds a reference to content. Local content must be retained already. Stored content is
// kept from the garbage collector.
func (c *Cache) Retain(content *record.Content) {
	if c.acquireLocal(content) == nil {
		c.changeHold(content, 1)
	}
}

// acquireLocal returns content with a new reference, or nil if it is not local (any more).
func (c *Cache) acquireLocal(content *record.Content) *localContent {
	if content.GetLocalId() == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	local := c.contents[content.LocalId]
	if local != nil {
		local.referenceCount++
	}
	return local
}

// Release drops a reference. The journal records that name content must be retired first.
func (c *Cache) Release(content *record.Content) {
	if content.GetLocalId() == 0 || !c.releaseLocal(content.LocalId) {
		c.changeHold(content, -1)
	}
}

func (c *Cache) releaseLocal(localID uint64) (wasLocal bool) {
	c.mu.Lock()
	local := c.contents[localID]
	isFree := false
	if local != nil {
		local.referenceCount--
		if isFree = local.referenceCount <= 0 && !c.isRecovering; isFree {
			delete(c.contents, localID)
			c.endUpload(local)
			c.extentCount.Add(-int64(len(local.extents)))
			c.chargeAccount(local.account, -1, 0, -1)
		}
	}
	c.mu.Unlock()
	if isFree {
		c.config.Journal.Retire(local.recordIDs...)
		c.releaseRecord(local.record)
		c.releaseBlobs(local.blobs...)
	}
	return local != nil
}

// addContent requires c.mu.
func (c *Cache) addContent(local *localContent) {
	c.extentCount.Add(int64(len(local.extents)))
	c.contents[local.id] = local
	if slices.ContainsFunc(local.extents, func(part extent) bool { return part.base != nil }) {
		c.edits = append(c.edits, local)
	}
}

// endUpload is called once local is stored or released. It requires c.mu.
func (c *Cache) endUpload(local *localContent) {
	c.prehashers.Remove(local.id)
	isEnded := func(other *localContent) bool { return other == local }
	c.uploading, c.edits = slices.DeleteFunc(c.uploading, isEnded), slices.DeleteFunc(c.edits, isEnded)
}

// recoverContents reads the journal's records but no content bytes. A blob whose record is damaged
// stays too short for its extents, so reading them reports ErrDamaged.
func (c *Cache) recoverContents() error {
	if c.config.Journal == nil {
		return nil
	}
	blobs := map[uint64]*blob{0: nil}
	getBlob := func(id uint64) *blob {
		if _, exists := blobs[id]; !exists {
			blobs[id] = &blob{id: id, referenceCount: 1, isComplete: true, isRecovered: true}
			c.recovered = append(c.recovered, blobs[id])
		}
		return blobs[id]
	}
	err := c.config.Journal.Replay(journal.KindContentData, func(id journal.ID, data []byte) error {
		var part record.BlobPart
		if err := record.Decode(data, &part); err != nil || part.BlobId == 0 {
			return fmt.Errorf("decode blob record %d: %w", id, err)
		}
		c.recoverBlobPart(getBlob(part.BlobId), id, &part)
		return nil
	})
	if err != nil {
		return err
	}
	err = c.config.Journal.Replay(journal.KindContent, func(id journal.ID, data []byte) error {
		return c.recoverContent(id, data, getBlob)
	})
	if err != nil {
		return err
	}
	if err := c.recoverWriteLogs(getBlob); err != nil {
		return err
	}
	c.chargeRecoveredBlobs()
	fileIDs, err := c.blobFiles.List()
	if err != nil {
		return err
	}
	for _, fileID := range fileIDs {
		if blobs[fileID] == nil {
			c.removeBlobFile(fileID)
		}
	}
	return c.config.Journal.Replay(journal.KindUploadedPack, c.recoverUploadedPack)
}

// FinishRecovery frees the local content that nobody has retained since Open.
func (c *Cache) FinishRecovery() {
	c.mu.Lock()
	recovered, localIDs := c.recovered, slices.Sorted(maps.Keys(c.contents))
	c.recovered, c.isRecovering = nil, false
	for _, local := range c.contents {
		local.referenceCount++
	}
	c.mu.Unlock()
	for _, localID := range localIDs {
		c.releaseLocal(localID)
	}
	c.releaseBlobs(recovered...)
	// The saves that these records belonged to are reported by name when their upload meets ErrDamaged.
	for _, damage := range c.config.Journal.Damaged() {
		switch damage.Kind {
		case journal.KindContent, journal.KindContentData, journal.KindUploadedPack, journal.KindWriteLog:
			c.config.Journal.Retire(damage.ID)
		}
	}
}
