package gateway

import (
	"context"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sitefs/internal/platform"
)

const (
	// baseMemoryBytes is the memory limit of a sequencer or a command, and of a gateway beside its index cache.
	// With the default index.memory it leaves 256 MiB of 2 GiB for what Go does not account.
	baseMemoryBytes = 1280 << 20
	// recordMemoryBytes is the heap for one live journal record, about 900 bytes, with room for garbage.
	recordMemoryBytes = 1280
	// garbagePercent halves the number of collections while the heap is far below the limit.
	garbagePercent = 200

	// reservedMemoryBytes of Go's limit are left to garbage and to the buffers of requests in progress.
	reservedMemoryBytes = 256 << 20
	// In each budget, one user may hold freeMemoryFactor times the free memory, and always minUserMemoryBytes.
	freeMemoryFactor     = 8
	minUserMemoryBytes   = 1 << 20
	memorySampleInterval = 250 * time.Millisecond
	// maxRefusalSampleAge is how old a measurement may be while it refuses someone.
	maxRefusalSampleAge = 5 * time.Second
)

// limitMemory tunes the garbage collector, except where GOMEMLIMIT or GOGC is set.
func limitMemory(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

// memoryMonitor ties the budgets of clients to the measured heap. Their limits, the index caches and the
// transfer buffers add up to more than Go's limit, so as memory runs out, those who hold most are refused first.
type memoryMonitor struct {
	// allowedBytes is 0 until the first sample.
	allowedBytes atomic.Int64
	hasRefused   atomic.Bool
}

// hasMemoryFor reports whether one user may hold heldBytes of one budget.
func (m *memoryMonitor) hasMemoryFor(heldBytes int64) bool {
	if allowedBytes := m.allowedBytes.Load(); allowedBytes == 0 || heldBytes <= allowedBytes {
		return true
	}
	m.hasRefused.Store(true)
	return false
}

func (m *memoryMonitor) takeSample(limitBytes int64) (liveBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	liveBytes = int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	freeBytes := min(limitBytes-reservedMemoryBytes-liveBytes, math.MaxInt64/freeMemoryFactor)
	m.allowedBytes.Store(max(minUserMemoryBytes, freeMemoryFactor*freeBytes))
	return liveBytes
}

// refreshSample follows a refusal. An idle process collects only every two minutes, so it may have freed the memory.
func (m *memoryMonitor) refreshSample(limitBytes int64) {
	var statistics debug.GCStats
	if debug.ReadGCStats(&statistics); time.Since(statistics.LastGC) > maxRefusalSampleAge {
		runtime.GC()
		m.takeSample(limitBytes)
	}
}

// run samples until ctx ends. A GOMEMLIMIT raises limitBytes, but does not lower it.
func (m *memoryMonitor) run(ctx context.Context, limitBytes int64, logger *slog.Logger) error {
	limitBytes = max(limitBytes, debug.SetMemoryLimit(-1))
	warnings := rate.Sometimes{Interval: time.Minute}
	for platform.Sleep(ctx, platform.System{}, memorySampleInterval) == nil {
		if liveBytes := m.takeSample(limitBytes); m.hasRefused.Swap(false) {
			m.refreshSample(limitBytes)
			warnings.Do(func() {
				logger.Warn("memory is low: refusing the users who hold most; raise GOMEMLIMIT if the machine has more", "live_bytes", liveBytes, "limit_bytes", limitBytes)
			})
		}
	}
	return nil
}
