package simulation

import (
	"syscall"
	"time"

	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/kv"
)

// disks is everything that a gateway persists.
type disks struct {
	files                    *memdisk.Disk
	index, state, cacheIndex *kv.Memory
	// alternateState is the second local state of a member of a pair.
	alternateState *kv.Memory
}

func newDisks() disks {
	return disks{memdisk.New(), kv.NewMemory(), kv.NewMemory(), kv.NewMemory(), kv.NewMemory()}
}

// clone returns the disks as the next process finds them. The key-value stores buffer writes in
// memory, so a crash can lose their unsynced writes too.
func (d disks) clone(s *simulation, isPowerLoss bool) disks {
	cloned := disks{d.files.Clone(), d.index.Clone(), d.state.Clone(), d.cacheIndex.Clone(), d.alternateState.Clone()}
	if isPowerLoss {
		cloned.files = d.files.CloneAfterPowerLoss(s.random)
	}
	stores := []*kv.Memory{cloned.index, cloned.state, cloned.cacheIndex}
	if s.options.HasPairs {
		stores = append(stores, cloned.alternateState)
	}
	for _, store := range stores {
		if s.drawChance(0.7) {
			store.Crash()
		}
		_ = store.Sync() // Pebble makes the writes that it recovers durable before Open returns.
	}
	return cloned
}

// waitForSync takes as long as a sync of the gateway's disk.
func (g *gatewayMachine) waitForSync(owner *process) {
	g.scheduler.Sleep(g.syncDelay + g.drawDuration(100*time.Microsecond, g.maxSyncDuration))
	for g.isDiskStalled && !owner.isDead {
		g.scheduler.Sleep(100 * time.Millisecond)
	}
}

// onDiskOperation runs before each disk operation of a gateway's process.
func (g *gatewayMachine) onDiskOperation(owner *process, isSync bool) error {
	if isSync {
		g.waitForSync(owner)
	}
	if owner.isDead {
		return nil
	}
	if g.crash != nil {
		if g.operationsUntilCrash--; g.operationsUntilCrash < 0 {
			g.crash()
		}
	}
	if isSync && g.isSyncFailing {
		g.isSyncFailing, g.mayStop, g.hasFailedSync = false, true, true
		return syscall.EIO
	}
	return nil
}

// hookedStore passes the writes and syncs of a key-value store through onDiskOperation.
type hookedStore struct {
	*kv.Memory
	onOperation func(isSync bool) error
}

func (h hookedStore) Write(batch *kv.Batch) error {
	if err := h.onOperation(false); err != nil {
		return err
	}
	return h.Memory.Write(batch)
}

func (h hookedStore) Sync() error {
	if err := h.onOperation(true); err != nil {
		return err
	}
	return h.Memory.Sync()
}
