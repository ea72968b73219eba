package prefetch

import "time"

const (
	minWindowBytes, initialWindowBytes, maxWindowBytes = 256 << 10, 8 << 20, 48 << 20
	// maxRunningCount equals the idle connections that the S3 client keeps.
	maxRunningCount = 256
	// maxSingleRequestBytes is the largest file that needs no manifest before its content.
	maxSingleRequestBytes = 1 << 20
	// queueingTolerance is added to each target duration, for the variation of the store's response time.
	queueingTolerance = 50 * time.Millisecond
)

// window limits the prefetches in flight by their delay. Without a relay no queue on the link knows priorities, so
// only a short queue lets clients' reads through.
type window struct {
	limitBytes, runningBytes int64
	runningCount             int
}

func (w *window) hasRoom() bool {
	return w.runningBytes < w.limitBytes && w.runningCount < maxRunningCount
}

func (w *window) addRequest(started request) {
	w.runningBytes, w.runningCount = w.runningBytes+started.end-started.start, w.runningCount+1
}

// removeRequest doubles the limit per round trip while requests take little longer than a miss of latency, and
// otherwise halves it.
func (w *window) removeRequest(finished request, duration, latency time.Duration) {
	sizeBytes, target := finished.end-finished.start, latency*3/2+queueingTolerance
	if finished.start == 0 && sizeBytes > maxSingleRequestBytes {
		target += latency
	}
	if duration > target {
		w.limitBytes = max(w.limitBytes-sizeBytes/2, minWindowBytes)
	} else if 4*w.runningBytes >= w.limitBytes {
		w.limitBytes = min(w.limitBytes+sizeBytes, maxWindowBytes)
	}
	w.runningBytes, w.runningCount = w.runningBytes-sizeBytes, w.runningCount-1
}
