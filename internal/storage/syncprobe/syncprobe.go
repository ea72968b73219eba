// Package syncprobe measures how long a disk takes to make a small write durable. Every gateway does the same write at
// the same rate, whatever its role and load, so the results of two machines are comparable.
package syncprobe

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
)

const (
	// SlowLatency is the duration from which a sync counts as slow. A save needs several in a row.
	SlowLatency = 100 * time.Millisecond
	// MaxWindow is the longest window of GetLatency.
	MaxWindow = 20 * time.Second

	probeInterval = 500 * time.Millisecond
	// minSampleCount keeps one stall, or one pause of the process, from making a disk slow.
	minSampleCount = 3
	maxSampleCount = int(MaxWindow/probeInterval) + 1

	fileName   = "sync-probe"
	probeBytes = 4 << 10
)

// Latency describes the syncs of a window. It is zero until the Monitor has run for that long.
type Latency struct {
	// Low and High are the lower and the upper quartile.
	Low, Median, High time.Duration
	// Pending is for how long the current sync has been running, or 0.
	Pending time.Duration
}

type sample struct {
	endTime  time.Time
	duration time.Duration
}

// Monitor holds the durations of the latest syncs. It is safe for concurrent use.
type Monitor struct {
	runtime platform.Runtime

	mu      sync.Mutex
	samples []sample
	// pendingSince is zero between two syncs.
	startTime, pendingSince time.Time
}

// New returns a Monitor without samples.
func New(runtime platform.Runtime) *Monitor {
	return &Monitor{runtime: runtime, startTime: runtime.Now()}
}

// ProbeDisk calls Run for a file of disk that has no name, so that no backup copies it. It retries while disk is full.
func (m *Monitor) ProbeDisk(ctx context.Context, disk platform.Disk) error {
	for platform.Sleep(ctx, m.runtime, probeInterval) == nil {
		if file, err := disk.Create(fileName); err == nil {
			block := make([]byte, probeBytes)
			_ = disk.Remove(fileName) // The next start reuses a file that stays.
			m.Run(ctx, func() error {
				_, err := file.WriteAt(block, 0)
				return errors.Join(err, file.Sync())
			})
			_ = file.Close() // Its content has no use.
		}
	}
	return nil
}

// Run times syncDisk until ctx ends. A call that fails gives no sample: the journal reports a full or failing disk.
func (m *Monitor) Run(ctx context.Context, syncDisk func() error) {
	for duration := time.Duration(0); platform.Sleep(ctx, m.runtime, max(0, probeInterval-duration)) == nil; {
		startTime := m.runtime.Now()
		m.mu.Lock()
		m.pendingSince = startTime
		m.mu.Unlock()
		err := syncDisk()
		endTime := m.runtime.Now()
		duration = max(endTime.Sub(startTime), time.Nanosecond) // 0 stands for an unknown latency.
		m.mu.Lock()
		if m.pendingSince = (time.Time{}); err == nil {
			m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], sample{endTime, duration})
		}
		m.mu.Unlock()
	}
}

// GetLatency describes the syncs that have ended within window, or the last minSampleCount if those are fewer.
func (m *Monitor) GetLatency(window time.Duration) (latency Latency) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.runtime.Now()
	if !m.pendingSince.IsZero() {
		latency.Pending = now.Sub(m.pendingSince)
	}
	if len(m.samples) < minSampleCount || now.Sub(m.startTime) < window {
		return latency
	}
	durations := make([]time.Duration, 0, maxSampleCount)
	for _, s := range slices.Backward(m.samples) {
		if len(durations) >= minSampleCount && now.Sub(s.endTime) > window {
			break
		}
		durations = append(durations, s.duration)
	}
	slices.Sort(durations)
	count := len(durations)
	latency.Low, latency.Median, latency.High = durations[count/4], durations[count/2], durations[count-1-count/4]
	return latency
}
