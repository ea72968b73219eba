package pair

import (
	"cmp"
	"context"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/storage/cache"
)

const (
	healthGood = pairpb.Health_HEALTH_GOOD
	healthBad  = pairpb.Health_HEALTH_BAD

	// healthDelay is how long a resource must stay good or bad before the member announces that. The end of an
	// outage reaches the two members at different times.
	healthDelay       = 20 * time.Second
	diskProbeInterval = time.Second
)

// healthTracker holds the last observation of a resource, and the time of the first one in a row that agrees with it.
type healthTracker struct {
	health pairpb.Health
	since  time.Duration
}

func (t *healthTracker) recordHealth(health pairpb.Health, now time.Duration) {
	if t.health != health {
		*t = healthTracker{health, now}
	}
}

func (t *healthTracker) getStableHealth(now time.Duration) pairpb.Health {
	if now-t.since < healthDelay {
		return pairpb.Health_HEALTH_UNKNOWN
	}
	return t.health
}

func classifyStoreAccess(f facts) pairpb.Health {
	if f.storeSilence >= storeTimeout {
		return healthBad
	}
	return healthGood
}

// classifyDiskSpace relies on the cache, which evicts up to twice minFreeBytes if it can, and refuses saves at minFreeBytes.
func classifyDiskSpace(freeBytes, minFreeBytes int64) pairpb.Health {
	switch {
	case freeBytes < minFreeBytes+minFreeBytes/8:
		return healthBad
	case freeBytes >= minFreeBytes+minFreeBytes/2:
		return healthGood
	}
	return pairpb.Health_HEALTH_UNKNOWN
}

// probeDisk runs the probes in separate tasks, because a full disk can block the sync.
func (m *Member) probeDisk(ctx context.Context) error {
	if !m.config.ProbesDisk {
		return nil
	}
	return platform.RunTasks(ctx, m.runtime, m.probeDiskSpace, m.probeDiskSync)
}

func (m *Member) probeDiskSpace(ctx context.Context) error {
	for platform.Sleep(ctx, m.runtime, diskProbeInterval) == nil {
		if freeBytes, err := m.config.Disk.FreeBytes(); err == nil {
			m.mu.Lock()
			m.diskSpace.recordHealth(classifyDiskSpace(freeBytes, cmp.Or(m.config.Site.Cache.MinFreeBytes, cache.DefaultMinFreeBytes)), m.getTime())
			m.mu.Unlock()
		}
	}
	return nil
}

// probeDiskSync gives getDiskHealth a sync to watch, since a disk that blocks writes keeps the site from starting one.
func (m *Member) probeDiskSync(ctx context.Context) error {
	for platform.Sleep(ctx, m.runtime, diskProbeInterval) == nil {
		m.mu.Lock()
		a := m.activity
		m.mu.Unlock()
		if a.getSynchronousSessionNumber() != 0 {
			remote := a.mirror.startSync(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_STATE})
			_ = a.mirror.watchLocalSync(a.mirror.state.Sync, remote) // getDiskHealth reports the error.
		}
	}
	return nil
}
