package gateway

import (
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/kv"
)

const (
	// Memory of the two kinds of key-value store beside the index.
	stateMemoryBytes      = 64 << 20
	cacheIndexMemoryBytes = 64 << 20
	// volumeMemoryBytes raises the memory limit for each volume after the first, which has its own transfer windows and row caches.
	volumeMemoryBytes = 128 << 20
)

// budgets is the limits that apply to all volumes together.
type budgets struct {
	memoryBytes int64
	link        bandwidth.Limits
	// cacheShares has an element for each volume.
	cacheShares                                []*cache.BudgetShare
	indexMemory, cacheIndexMemory, stateMemory *kv.SharedCache
}

func newBudgets(c *config.Config, volumeCount int) *budgets {
	return &budgets{
		memoryBytes:      max(baseMemoryBytes, c.Journal.MaxRecords*recordMemoryBytes) + int64(c.Index.Memory) + int64(volumeCount-1)*volumeMemoryBytes,
		link:             bandwidth.NewLimits(c.Store.UploadLimit.BytesPerSecond, c.Store.DownloadLimit.BytesPerSecond),
		cacheShares:      cache.NewBudgetShares(volumeCount),
		indexMemory:      kv.NewSharedCache(int64(c.Index.Memory), volumeCount),
		cacheIndexMemory: kv.NewSharedCache(cacheIndexMemoryBytes, volumeCount),
		stateMemory:      kv.NewSharedCache(stateMemoryBytes, volumeCount),
	}
}

func (b *budgets) close() {
	b.indexMemory.Close()
	b.cacheIndexMemory.Close()
	b.stateMemory.Close()
}
