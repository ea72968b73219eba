package cache

import (
	"context"
	"slices"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// describePart returns the checksums of state from firstBlock on.
func (b *blob) describePart(state blobState, firstBlock int64) *record.BlobPart {
	return &record.BlobPart{BlobId: b.id, Size: state.checksums.Size, IsFile: state.isFile, FirstBlock: firstBlock,
		Checksums: append(slices.Clip(state.checksums.Full[firstBlock:]), state.checksums.Tail)}
}

// extendChecksums returns checksums followed by part, unless a part between them is missing.
func extendChecksums(checksums blockfile.Checksums, part *record.BlobPart) (extended blockfile.Checksums, isContiguous bool) {
	last := len(part.Checksums) - 1
	if last < 0 || part.FirstBlock < 0 || part.FirstBlock > int64(len(checksums.Full)) {
		return checksums, false
	}
	return blockfile.Checksums{Size: part.Size, Full: append(checksums.Full[:part.FirstBlock], part.Checksums[:last]...), Tail: part.Checksums[last]}, true
}

// planPart returns how many of the records of b stay when the next one describes size bytes, and the first block
// of that one. It replaces the last records unless they are much larger, so that a file that is flushed
// for ever keeps a logarithmic number of them. It requires Cache.mu.
func (b *blob) planPart(size int64) (keptCount int, firstBlock int64) {
	blockCount := size/blockfile.BlockBytes + 1
	keptCount, firstBlock = len(b.firstBlocks), b.recordedSize/blockfile.BlockBytes
	for keptCount > 0 && firstBlock-b.firstBlocks[keptCount-1] <= 2*(blockCount-firstBlock) {
		keptCount--
		firstBlock = min(firstBlock, b.firstBlocks[keptCount]) // A crash can leave a replaced record before its successor.
	}
	return keptCount, firstBlock
}

// syncBlobFile makes the bytes that b has now durable and appends their record, if b is a file. Its working copy may
// append meanwhile. It requires a reference to b.
func (c *Cache) syncBlobFile(b *blob) error {
	if state := b.getState(); !state.isFile || c.getRecordedSize(b) == state.checksums.Size {
		return nil
	}
	_ = b.syncing.Acquire(context.Background())
	defer b.syncing.Release()
	state := b.getState()
	c.mu.Lock()
	recordedSize := b.recordedSize
	keptCount, firstBlock := b.planPart(state.checksums.Size)
	c.mu.Unlock()
	if b.syncErr != nil || recordedSize == state.checksums.Size {
		return b.syncErr
	}
	if b.syncErr = b.writer.Sync(); b.syncErr == nil && recordedSize == 0 {
		b.syncErr = c.blobFiles.Sync()
	}
	if b.syncErr != nil {
		return b.syncErr
	}
	ids, err := c.config.Journal.Append(journal.Record{Kind: journal.KindContentData, Data: record.Encode(b.describePart(state, firstBlock))})
	if err != nil {
		return err
	}
	c.mu.Lock()
	replacedIDs := slices.Clone(b.recordIDs[keptCount:])
	b.recordIDs, b.firstBlocks = append(b.recordIDs[:keptCount], ids[0]), append(b.firstBlocks[:keptCount], firstBlock)
	b.recordedSize = state.checksums.Size
	c.mu.Unlock()
	c.config.Journal.Retire(replacedIDs...)
	c.closeSyncedWriter(b)
	return nil
}

func (c *Cache) syncBlobFiles(blobs []*blob) error {
	for _, b := range blobs {
		if err := c.syncBlobFile(b); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cache) getRecordedSize(b *blob) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return b.recordedSize
}

// completeBlob follows the last append to b.
func (c *Cache) completeBlob(b *blob) {
	c.mu.Lock()
	b.isComplete = true
	c.mu.Unlock()
	c.closeSyncedWriter(b)
}

// closeSyncedWriter closes the writer of b if b is complete and synced.
func (c *Cache) closeSyncedWriter(b *blob) {
	c.mu.Lock()
	writer := b.writer
	isUnused := writer != nil && b.isComplete && b.recordedSize == b.getState().checksums.Size
	if isUnused {
		b.writer = nil
	}
	c.mu.Unlock()
	if isUnused {
		_ = writer.Close() // Sync has reported write errors.
	}
}

// appendWithPayloads appends the blobs that copies have in memory and then records, as one group. It returns the IDs of
// records, and requires the modifying semaphore of each copy.
func (c *Cache) appendWithPayloads(copies []*WorkingCopy, records ...journal.Record) ([]journal.ID, error) {
	var group []journal.Record
	var buffered []*blob
	var owners []*WorkingCopy
	for _, w := range copies {
		for _, b := range w.writing {
			if state := b.getState(); len(state.memory) > 0 {
				group = append(group, journal.Record{Kind: journal.KindContentData, Data: record.Encode(b.describePart(state, 0)), Payload: state.memory})
				buffered, owners = append(buffered, b), append(owners, w)
			}
		}
	}
	ids, err := c.config.Journal.Append(append(group, records...)...)
	if err != nil {
		return nil, err
	}
	for index, b := range buffered {
		w, checksums := owners[index], b.getState().checksums
		c.mu.Lock()
		b.recordIDs, b.recordedSize = []journal.ID{ids[index]}, checksums.Size
		c.mu.Unlock()
		c.setBlobState(b, blobState{checksums: checksums, payloadID: ids[index]})
		if w.payloadBytes += checksums.Size; b == w.active {
			w.active = nil
		}
	}
	return ids[len(buffered):], nil
}

// markBlobsSealed counts the recorded bytes of blobs as those of sealed content. It requires c.mu.
func (c *Cache) markBlobsSealed(blobs ...*blob) {
	for _, b := range blobs {
		c.sealedBytes += b.recordedSize - b.sealedSize
		b.sealedSize = b.recordedSize
	}
}

func (c *Cache) recoverBlobPart(b *blob, id journal.ID, part *record.BlobPart) {
	b.recordIDs, b.firstBlocks = append(b.recordIDs, id), append(b.firstBlocks, part.FirstBlock)
	b.isFile, b.payloadID = part.IsFile, id
	b.checksums, _ = extendChecksums(b.checksums, part) // If an earlier part is damaged, the blob stays too short.
	c.reservedBytes += b.checksums.Size - b.recordedSize
	b.recordedSize = b.checksums.Size
	c.markBlobsSealed(b)
}
