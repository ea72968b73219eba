package objectstore

import (
	"context"
	"errors"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// UnreachableAfter is how long requests may go without any response before the store counts as
// unreachable. It exceeds the fail-over time of a replicated store.
const UnreachableAfter = 3 * time.Second

const (
	// tickInterval is how often Monitor.Run records that the process is running.
	tickInterval = 250 * time.Millisecond
	// maxTickGap is how much of the time between two ticks can count as silence. The rest is a pause of the process.
	maxTickGap = 2 * tickInterval
)

// Monitor is a Store that infers reachability from the requests that pass through it. It sends no
// requests of its own and never blocks.
type Monitor struct {
	Store
	runtime platform.Runtime

	mu           sync.Mutex
	pendingCount int
	// silentSince is when the first request after the last response started, or zero if none has.
	silentSince time.Time
	// lastError is the error of the last failed request since the last response.
	lastError error
	// tickTime is when Run last ticked, or zero outside Run.
	tickTime time.Time
}

// NewMonitor wraps store. The store counts as reachable until a request shows otherwise.
func NewMonitor(store Store, runtime platform.Runtime) *Monitor {
	monitor := &Monitor{runtime: runtime}
	monitor.Store = intercept(store, monitor.observeRequest)
	return monitor
}

// Run keeps pauses of the process, in which it cannot receive responses, from counting as silence, until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		m.recordTick(m.runtime.Now())
		_ = platform.Sleep(ctx, m.runtime, tickInterval)
	}
	m.recordTick(time.Time{})
	return nil
}

func (m *Monitor) recordTick(tickTime time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.silentSince.IsZero() {
		m.silentSince = m.silentSince.Add(m.getPausedSilence(m.runtime.Now()))
	}
	m.tickTime = tickTime
}

// getPausedSilence returns how much of the silence lies in a pause since the last tick. It requires mu.
func (m *Monitor) getPausedSilence(now time.Time) time.Duration {
	if m.tickTime.IsZero() {
		return 0
	}
	return max(min(now.Sub(m.tickTime)-maxTickGap, now.Sub(m.silentSince)), 0)
}

type monitorKey struct{}

// Get lets the store report progress before a long read ends.
func (m *Monitor) Get(ctx context.Context, key string, options GetOptions) (Object, error) {
	return m.Store.Get(context.WithValue(ctx, monitorKey{}, m), key, options)
}

// ReportProgress tells the Monitor and the Download of a read, if it has them, that the store has answered, although the
// answer is still crossing the link.
func ReportProgress(ctx context.Context) {
	if download := getDownload(ctx); download != nil {
		download.isThrottled.Store(false)
	}
	if m, ok := ctx.Value(monitorKey{}).(*Monitor); ok {
		m.mu.Lock()
		defer m.mu.Unlock()
		if !m.silentSince.IsZero() {
			m.silentSince = m.runtime.Now()
		}
	}
}

// IsReachable returns false once no request has had a response for 3 seconds although some were
// sent, and true again after the next response. Denied access counts as no response.
func (m *Monitor) IsReachable() bool { return m.GetSilence() < UnreachableAfter }

// GetSilence returns for how long requests have been sent without any response, while the process was running.
func (m *Monitor) GetSilence() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.silentSince.IsZero() {
		return 0
	}
	now := m.runtime.Now()
	return now.Sub(m.silentSince) - m.getPausedSilence(now)
}

// LastError returns the error of the last failed request, or nil if the store has responded since.
func (m *Monitor) LastError() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lastError
}

func (m *Monitor) observeRequest(_ context.Context, _ Operation, send func() (int, error)) error {
	m.mu.Lock()
	m.pendingCount++
	if m.silentSince.IsZero() {
		m.silentSince = m.runtime.Now()
	}
	m.mu.Unlock()

	_, err := send()

	m.mu.Lock()
	defer m.mu.Unlock()
	m.pendingCount--
	switch {
	case err == nil || IsClassified(err) && !errors.Is(err, ErrAccessDenied):
		m.silentSince, m.lastError = time.Time{}, nil
	case !errors.Is(err, context.Canceled):
		m.lastError = err
	case m.lastError == nil && m.pendingCount == 0:
		m.silentSince = time.Time{} // A request that its caller canceled says nothing about the store.
	}
	return err
}
