// Package bandwidth limits and counts the traffic of a site. Its store requests and its sessions with sequencers
// and relays share one limiter for each direction.
package bandwidth

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// QuantumBytes is the unit in which concurrent transfers share a limit.
	QuantumBytes = 16 << 10
	// maxPriorityDebt bounds how far priority traffic can delay the rest, even if it exceeds the limit.
	maxPriorityDebt = 2 * time.Second
)

// Limits is what a site's connections share.
type Limits struct {
	// Upload and Download are nil if unlimited.
	Upload, Download *rate.Limiter
	Traffic          *Traffic
}

// NewLimits returns new limiters. A rate of 0 means unlimited.
func NewLimits(uploadBytesPerSecond, downloadBytesPerSecond int64) Limits {
	return Limits{newLimiter(uploadBytesPerSecond), newLimiter(downloadBytesPerSecond), &Traffic{}}
}

func newLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	// The burst is 10 ms of traffic, so that timer latency does not lower the rate.
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(QuantumBytes, int(bytesPerSecond/100)))
}

// Consume counts byteCount bytes, at most QuantumBytes, against limiter, which may be nil. It returns how
// long the caller should wait before it sends more. Priority traffic does not, and delays the rest instead.
func Consume(limiter *rate.Limiter, byteCount int) time.Duration {
	if limiter == nil {
		return 0
	}
	if -limiter.Tokens() >= float64(limiter.Limit())*maxPriorityDebt.Seconds() {
		return maxPriorityDebt
	}
	return limiter.ReserveN(time.Now(), byteCount).Delay()
}
