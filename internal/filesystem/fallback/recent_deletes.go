package fallback

import (
	"maps"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
)

// recentDeletes holds the local time at which the delete of each used name arrived.
type recentDeletes struct {
	mu           sync.Mutex
	arrivalTimes map[namespace.Key]time.Time
	pruneTime    time.Time
}

func (d *recentDeletes) add(key namespace.Key, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.arrivalTimes == nil {
		d.arrivalTimes = map[namespace.Key]time.Time{}
	}
	if now.Sub(d.pruneTime) > MaxRetryDelay {
		d.pruneTime = now
		maps.DeleteFunc(d.arrivalTimes, func(_ namespace.Key, arrivalTime time.Time) bool { return now.Sub(arrivalTime) > MaxRetryDelay })
	}
	d.arrivalTimes[key] = now
}

// contains reports whether a delete of key arrived at most MaxRetryDelay before now.
func (d *recentDeletes) contains(key namespace.Key, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	arrivalTime, exists := d.arrivalTimes[key]
	return exists && now.Sub(arrivalTime) <= MaxRetryDelay
}
