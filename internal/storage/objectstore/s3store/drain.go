package s3store

import (
	"sync"
	"time"
)

// A proxy accepts an upload before the link has carried it, so a silent request is either draining or dead. How long
// draining takes follows from the bytes that share the link, and from the rate of the last upload that succeeded.

const (
	// minMeasuredBytes is the body size from which an upload depends on the link's rate.
	minMeasuredBytes = 128 << 10
	// drainMarginFactor allows for a link that has become slower, or is shared unevenly.
	drainMarginFactor = 3
	// minDrainAllowance is what a fast link leaves of the allowance of a large upload.
	minDrainAllowance = 12 * time.Second
	maxDrainAllowance = maxBufferedBytes * time.Second / minDrainBytesPerSecond
)

// uploadMeter tracks the large uploads of one endpoint.
type uploadMeter struct {
	mu                            sync.Mutex
	inFlightBytes, completedBytes int64
	inFlightCount                 int64
	// stalledBytes is the size of the largest stalled upload, until one of that size has succeeded.
	stalledBytes int64
	// bytesPerSecond is 0 before the first success, and after a stall.
	bytesPerSecond float64
}

// measuredUpload is guarded by meter.mu.
type measuredUpload struct {
	meter     *uploadMeter
	sizeBytes int64
	startTime time.Time
	// These are values of the meter at the start, and the highest inFlightBytes since.
	startInFlightBytes, startCompletedBytes, maxInFlightBytes int64
	startInFlightCount                                        int64
	hasEnded                                                  bool
}

// startUpload returns nil for a small body.
func (m *uploadMeter) startUpload(sizeBytes int64) *measuredUpload {
	if sizeBytes < minMeasuredBytes {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inFlightBytes += sizeBytes
	m.inFlightCount++
	return &measuredUpload{
		meter: m, sizeBytes: sizeBytes, startTime: time.Now(),
		startInFlightBytes: m.inFlightBytes, startInFlightCount: m.inFlightCount, startCompletedBytes: m.completedBytes,
	}
}

// endUpload may be called on nil, and more than once.
func (u *measuredUpload) endUpload(isSuccess bool) {
	if u == nil {
		return
	}
	m := u.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if u.hasEnded {
		return
	}
	if u.hasEnded = true; isSuccess {
		m.completedBytes += u.sizeBytes
	}
	if isSuccess && u.sizeBytes >= m.stalledBytes {
		carriedBytes := max(m.completedBytes-u.startCompletedBytes, min(u.startInFlightBytes, m.inFlightBytes))
		// Connections share a link evenly, so a small upload overtakes large ones, which have sent only as much as it has.
		carriedBytes = min(carriedBytes, u.sizeBytes*max(u.startInFlightCount, m.inFlightCount))
		m.stalledBytes = 0
		m.bytesPerSecond = float64(carriedBytes) / max(time.Since(u.startTime), time.Millisecond).Seconds()
	}
	m.inFlightBytes -= u.sizeBytes
	m.inFlightCount--
}

// forgetRate gives the repetition of a stalled upload of sizeBytes the allowance of a slow link.
func (m *uploadMeter) forgetRate(sizeBytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytesPerSecond, m.stalledBytes = 0, max(m.stalledBytes, sizeBytes)
}

// getAllowance returns how long the upload may be silent, instead of sizeAllowance, which ignores the link.
func (u *measuredUpload) getAllowance(sizeAllowance time.Duration) time.Duration {
	if u == nil {
		return sizeAllowance
	}
	m := u.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if u.hasEnded {
		return sizeAllowance
	}
	u.maxInFlightBytes = max(u.maxInFlightBytes, m.inFlightBytes)
	seconds := float64(u.maxInFlightBytes) / minDrainBytesPerSecond
	if m.bytesPerSecond > 0 {
		seconds = drainMarginFactor * float64(u.maxInFlightBytes) / m.bytesPerSecond
	}
	return max(time.Duration(min(seconds, maxDrainAllowance.Seconds())*float64(time.Second)), min(sizeAllowance, minDrainAllowance))
}
