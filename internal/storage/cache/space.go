package cache

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/slab"
)

const (
	// The percentages are of the journal space that other writers leave. Above bulkPercent, each write of a
	// large file waits up to bulkDelay for the uploader, so that the rest stays free for small saves.
	bulkPercent = 80
	bulkDelay   = time.Second
	// Above smallPercent, small writes wait too, since a tree of small files is also a bulk copy.
	smallPercent = 85
	smallDelay   = 20 * time.Millisecond
	// Above maxPercent, writes are refused.
	maxPercent = 90
	// fullTimeout is how long a write waits for a full journal to drain. SMB clients wait 60 s.
	fullTimeout = 20 * time.Second
)

// Space returns the size of the journal and how much of it is unavailable to new saves.
func (c *Cache) Space() (capacityBytes, usedBytes int64) {
	available := min(c.config.MaxJournalBytes-c.getJournalBytes(), c.getFreeBytes()-c.config.MinFreeBytes+c.items.GetEvictableBytes())
	if c.config.Journal.GetLiveRecordCount() >= c.config.MaxJournalRecords {
		available = 0
	}
	return c.config.MaxJournalBytes, c.config.MaxJournalBytes - max(0, available)
}

// CheckSpace returns ErrJournalFull if the journal is full and does not drain.
func (c *Cache) CheckSpace() error {
	if capacityBytes, usedBytes := c.Space(); usedBytes >= capacityBytes && !c.config.IsStoreReachable() {
		return ErrJournalFull
	}
	return nil
}

// HasMemoryFor returns the result of Config.HasMemoryFor, or true without one.
func (c *Cache) HasMemoryFor(heldBytes int64) bool {
	return c.config.HasMemoryFor == nil || c.config.HasMemoryFor(heldBytes)
}

// GetMaxJournalRecords returns Config.MaxJournalRecords.
func (c *Cache) GetMaxJournalRecords() int64 { return c.config.MaxJournalRecords }

func (c *Cache) getJournalBytes() int64 {
	recordBytes := c.config.Journal.GetLiveDataBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reservedBytes + recordBytes
}

// getFreeBytes returns the free disk space, less what buffered writes will need.
func (c *Cache) getFreeBytes() int64 {
	freeBytes, err := c.config.Disk.FreeBytes()
	if err != nil {
		c.config.Logger.Warn("cannot read the free disk space", "error", err)
	}
	return freeBytes - c.bufferedBytes.Load()
}

func (c *Cache) evictItems(requiredFreeBytes int64, maySync bool) {
	if err := c.items.Evict(func() bool { return c.getFreeBytes() < requiredFreeBytes }, c.listBaseItems(), maySync); err != nil {
		c.config.Logger.Warn("cannot evict from the cache", "error", err)
	}
}

// listBaseItems returns the items of the stored content that unstored edits are based on. Evicting them
// would make an acknowledged save unreadable in an outage, and dependent on a noncurrent version.
func (c *Cache) listBaseItems() map[slab.Key]bool {
	isRequired := map[slab.Key]bool{}
	c.VisitEditBases(func(_ slab.Key, listKeys func() []slab.Key) {
		for _, key := range listKeys() {
			isRequired[key] = true
		}
	})
	return isRequired
}

// VisitEditBases calls visit once for each stored content that unstored edits are based on. listKeys returns its items.
func (c *Cache) VisitEditBases(visit func(id slab.Key, listKeys func() []slab.Key)) {
	c.mu.Lock()
	edits := slices.Clone(c.edits)
	c.mu.Unlock()
	isListed := map[*view]bool{nil: true}
	for _, local := range edits {
		for _, base := range local.extents.listBases() {
			if v := c.findView(base); !isListed[v] {
				isListed[v] = true
				visit(v.key, func() []slab.Key { return listItemKeys(v, 0) })
			}
		}
	}
}

// reserveSpace reserves size bytes for b. While other saves are draining it slows
// the writer down before it refuses.
func (c *Cache) reserveSpace(ctx context.Context, b *blob, size int64, isBulk bool) error {
	percent, delay := int64(smallPercent), smallDelay
	if isBulk {
		percent, delay = bulkPercent, bulkDelay
	}
	if c.tryReserveSpace(b.account, size, percent) {
		return nil
	}
	for startTime := c.config.Runtime.Now(); ctx.Err() == nil; {
		freed := c.spaceFreed.Next()
		c.mu.Lock()
		isDraining := c.sealedBytes > b.sealedSize || len(c.removableFiles) > 0
		c.mu.Unlock()
		elapsed := c.config.Runtime.Now().Sub(startTime).Abs()
		isDraining = isDraining && elapsed < fullTimeout && c.config.IsStoreReachable()
		timeout := delay - elapsed
		if !isDraining || timeout <= 0 {
			percent, timeout = maxPercent, time.Second
		}
		if c.tryReserveSpace(b.account, size, percent) {
			return nil
		}
		if !isDraining {
			return fmt.Errorf("write %d bytes beyond the writer's share, with %d of %d journal bytes and %d of %d records used, and %d disk bytes free: %w",
				size, c.getJournalBytes(), c.config.MaxJournalBytes, c.config.Journal.GetLiveRecordCount(), c.config.MaxJournalRecords, c.getFreeBytes(), ErrJournalFull)
		}
		platform.WaitTimeout(ctx, c.config.Runtime, freed, timeout)
	}
	return ctx.Err()
}

func (c *Cache) tryReserveSpace(writer *account, size, limitPercent int64) bool {
	freeBytes := c.getFreeBytes()
	if requiredBytes := c.config.MinFreeBytes + size; freeBytes < requiredBytes {
		c.evictItems(requiredBytes, true)
		if freeBytes = c.getFreeBytes(); freeBytes < requiredBytes {
			return false
		}
	}
	availableBytes := freeBytes - c.config.MinFreeBytes + c.items.GetEvictableBytes()
	recordCount, recordBytes := c.config.Journal.GetLiveRecordCount(), c.config.Journal.GetLiveDataBytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	usedBytes := c.reservedBytes + recordBytes
	ownBytes, ownRecordCount := usedBytes, recordCount
	if writer != nil {
		// Each logged write of a small file is a blob with a record of its own.
		ownBytes, ownRecordCount = writer.blobBytes, max(writer.contentCount*recordsPerSave, writer.contentCount+int64(writer.referenceCount)-2)
		ownBytes += recordBytes / max(1, recordCount) * ownRecordCount
	} else if limitPercent == maxPercent { // The gateway's own writes have no share.
		limitPercent = 100
	}
	capacityBytes := min(c.config.MaxJournalBytes, usedBytes+availableBytes)
	if !fitsShare(capacityBytes, usedBytes, ownBytes, size, limitPercent) || !fitsShare(c.config.MaxJournalRecords, recordCount, ownRecordCount, 1, limitPercent) {
		return false
	}
	c.reservedBytes += size
	c.chargeAccount(writer, 0, size, 0)
	return true
}

// RequestEviction makes Run free disk space if it is low.
func (c *Cache) RequestEviction() { c.requestWork(&c.isEvictionDue) }

// HasSpaceForItems reports whether the disk has space to cache fetched content, if necessary after an eviction.
func (c *Cache) HasSpaceForItems() bool {
	return c.getFreeBytes()+c.items.GetEvictableBytes() >= c.config.MinFreeBytes
}

// cacheItems adds items if the disk has space. Failure only costs a later fetch.
func (c *Cache) cacheItems(items ...slab.Item) { c.putItems(c.items.Put, items) }

func (c *Cache) putItems(put func(...slab.Item) error, items []slab.Item) {
	if c.getFreeBytes() < c.config.MinFreeBytes {
		c.evictItems(2*c.config.MinFreeBytes, false) // The caller may hold a lock. Run evicts the rest.
	}
	if c.getFreeBytes() < c.config.MinFreeBytes {
		c.hasDroppedItems.Store(true)
	} else if err := put(items...); err != nil {
		c.hasDroppedItems.Store(true)
		c.config.Logger.Warn("cannot write to the cache", "error", err)
	}
	c.requestWork(&c.isSyncNeeded)
	if c.items.IsOverLimit() || c.getFreeBytes() < 2*c.config.MinFreeBytes {
		c.requestWork(&c.isEvictionDue)
	}
}
