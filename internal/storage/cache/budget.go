package cache

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// The caches of a gateway's volumes are on one disk and have the same limits, which apply to all of them together.
//
// What cannot be taken back (journal bytes and records, pins, write buffers) follows computeReservedLimit, and
// cached content follows computeFairLimit. See journal/volumes.md.

// usage is what one volume has of each common limit.
type usage struct {
	journalBytes, recordCount, bufferedBytes, pinReservationBytes int64
	cachedBytes, pinnedBytes, evictableBytes                      int64
}

func (u usage) getJournalBytes() int64 { return u.journalBytes }

// BudgetShare is one volume's part in the common limits. It outlives the volume's caches, of which one runs at a time.
// A nil BudgetShare has no other volumes.
type BudgetShare struct {
	others []*BudgetShare
	// running is the cache that is in Run, if any. runningMu keeps it there while another volume evicts from it.
	running   atomic.Pointer[Cache]
	runningMu sync.RWMutex
	// lastUsage is what the last cache has left on the disk.
	lastUsage atomic.Pointer[usage]
}

// NewBudgetShares returns a share for each of volumeCount volumes.
func NewBudgetShares(volumeCount int) []*BudgetShare {
	shares := make([]*BudgetShare, volumeCount)
	for index := range shares {
		shares[index] = &BudgetShare{}
		shares[index].lastUsage.Store(&usage{})
	}
	for index, share := range shares {
		share.others = slices.Concat(shares[:index], shares[index+1:])
	}
	return shares
}

// attach makes c the share's running cache until detach is called.
func (s *BudgetShare) attach(c *Cache) (detach func()) {
	if s == nil {
		return func() {}
	}
	s.running.Store(c)
	return func() {
		last := c.getUsage()
		last.bufferedBytes, last.evictableBytes = 0, 0
		s.lastUsage.Store(&last)
		s.runningMu.Lock()
		defer s.runningMu.Unlock()
		s.running.Store(nil)
	}
}

func (s *BudgetShare) getUsage() usage {
	if c := s.running.Load(); c != nil {
		return c.getUsage()
	}
	return *s.lastUsage.Load()
}

// getUsage takes c.mu, so the caller must not hold the mutex of any cache.
func (c *Cache) getUsage() usage {
	items := c.items.Statistics()
	result := usage{
		bufferedBytes: c.bufferedBytes.Load(), pinReservationBytes: c.pinReservationBytes.Load(),
		cachedBytes: items.UsedBytes, pinnedBytes: items.PinnedBytes, evictableBytes: items.UsedBytes - items.PinnedBytes,
	}
	if c.config.Journal != nil { // A standby's journal is within the limits of its primary.
		result.journalBytes, result.recordCount = c.getJournalBytes(), c.config.Journal.GetLiveRecordCount()
	}
	return result
}

// usages has an element for each other volume.
type usages []usage

func (c *Cache) listOtherUsages() (result usages) {
	if share := c.config.BudgetShare; share != nil {
		for _, other := range share.others {
			result = append(result, other.getUsage())
		}
	}
	return result
}

func (u usages) sum(getAmount func(usage) int64) (total int64) {
	for _, other := range u {
		total += getAmount(other)
	}
	return total
}

// computeReservedLimit returns how much of total one volume may have. Half of total is reserved for the volumes in
// equal parts, and the rest goes to those that need it first.
func (u usages) computeReservedLimit(total int64, getAmount func(usage) int64) int64 {
	reserved := max(0, total) / int64(2*(len(u)+1))
	return max(min(reserved, total), total-u.sum(func(other usage) int64 { return max(reserved, getAmount(other)) }))
}

// computeFairLimit returns how many of totalBytes one volume may cache: the highest limit that fits if the others are
// held to it too, except for their pins. So a full cache evicts from the volumes that have most (max-min fairness).
func (u usages) computeFairLimit(totalBytes int64) int64 {
	low, high := int64(0), totalBytes
	for low < high {
		limit := high - (high-low)/2
		if limit+u.sum(func(other usage) int64 { return max(other.pinnedBytes, min(other.cachedBytes, limit)) }) <= totalBytes {
			low = limit
		} else {
			high = limit - 1
		}
	}
	return low
}

// journalLimits is what a volume's journal may hold at one moment.
type journalLimits struct {
	// capacityBytes is maxBytes, or less on a disk that is too small for that.
	maxBytes, capacityBytes, maxRecords int64
}

// getJournalLimits takes the result of getFreeBytes.
func (c *Cache) getJournalLimits(freeBytes int64) journalLimits {
	others := c.listOtherUsages()
	diskBytes := freeBytes - c.config.MinFreeBytes + c.getJournalBytes() + c.items.GetEvictableBytes() +
		others.sum(func(other usage) int64 { return other.journalBytes + other.evictableBytes - other.bufferedBytes })
	return journalLimits{
		maxBytes:      c.computeMaxJournalBytes(others),
		capacityBytes: others.computeReservedLimit(min(c.config.MaxJournalBytes, diskBytes), usage.getJournalBytes),
		maxRecords:    c.computeMaxJournalRecords(others),
	}
}

func (c *Cache) computeMaxJournalBytes(others usages) int64 {
	return others.computeReservedLimit(c.config.MaxJournalBytes, usage.getJournalBytes)
}

func (c *Cache) computeMaxJournalRecords(others usages) int64 {
	return others.computeReservedLimit(c.config.MaxJournalRecords, func(other usage) int64 { return other.recordCount })
}

// GetMaxJournalRecords returns this volume's part of Config.MaxJournalRecords.
func (c *Cache) GetMaxJournalRecords() int64 { return c.computeMaxJournalRecords(c.listOtherUsages()) }

func (c *Cache) getMaxBufferBytes() int64 {
	return c.listOtherUsages().computeReservedLimit(c.config.MaxBufferBytes, func(other usage) int64 { return other.bufferedBytes })
}

// GetMaxPinnedBytes returns the part of Config.MaxCacheBytes that this volume's pins may take.
func (c *Cache) GetMaxPinnedBytes() int64 {
	return c.listOtherUsages().computeReservedLimit(c.config.MaxCacheBytes, func(other usage) int64 { return other.pinReservationBytes })
}

// SetPinReservation tells the other volumes how many bytes this one's pins will take.
func (c *Cache) SetPinReservation(sizeBytes int64) { c.pinReservationBytes.Store(sizeBytes) }

func (c *Cache) getMaxItemBytes() int64 {
	return c.listOtherUsages().computeFairLimit(c.config.MaxCacheBytes)
}

// isOverLimit reports whether evictItems may have work to do although the disk has space.
func (c *Cache) isOverLimit() bool {
	return c.items.Statistics().UsedBytes+c.listOtherUsages().sum(func(other usage) int64 { return other.cachedBytes }) > c.config.MaxCacheBytes
}

// evictItems restores the limit of each running volume, and frees requiredFreeBytes of the disk, starting with
// the volume that has most to evict.
func (c *Cache) evictItems(requiredFreeBytes int64, maySync bool) {
	type victim struct {
		share          *BudgetShare // nil for c, which may not be running yet.
		evictableBytes int64
	}
	victims := []victim{{nil, c.items.GetEvictableBytes()}}
	for index, other := range c.listOtherUsages() {
		victims = append(victims, victim{c.config.BudgetShare.others[index], other.evictableBytes})
	}
	slices.SortStableFunc(victims, func(a, b victim) int { return cmp.Compare(b.evictableBytes, a.evictableBytes) })
	for _, victim := range victims {
		if victim.share == nil {
			c.evictOwnItems(requiredFreeBytes, maySync)
		} else if victim.evictableBytes > 0 {
			victim.share.evictItems(requiredFreeBytes, maySync)
		}
	}
}

func (s *BudgetShare) evictItems(requiredFreeBytes int64, maySync bool) {
	s.runningMu.RLock()
	defer s.runningMu.RUnlock()
	c := s.running.Load()
	if c != nil && (c.getFreeBytes() < requiredFreeBytes || c.items.Statistics().UsedBytes > c.getMaxItemBytes()) {
		c.evictOwnItems(requiredFreeBytes, maySync)
		c.requestWork(&c.isSyncNeeded)
	}
}
