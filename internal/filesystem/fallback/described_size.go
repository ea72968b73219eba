package fallback

import (
	"maps"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// An open that may delete a file or set its attributes is a step of a save, so it does not wait for the fetch of the head.
// Its response has the size of that head, which its client may use for the next read. So that device gets no fallback meanwhile.

// describedSizeTimeout is three times as long as Windows caches a file's size.
const describedSizeTimeout = 30 * time.Second

// describedSizes has the time at which each device was last given the size of a head with a fallback. Its zero value is empty.
type describedSizes struct {
	mu    sync.Mutex
	times map[describedSize]time.Time
}

type describedSize struct {
	key        namespace.Key
	clientGUID [16]byte
	fallbackID uint64
}

// RecordSize records that client has been given sizeBytes as the size of key, by a request that must not wait.
func (s *Selector) RecordSize(view *replica.View, key namespace.Key, client Client, sizeBytes int64, isOfFallback bool) error {
	state, err := s.config.States.GetSharedState(view, key)
	if err != nil || state.GetServed() == nil || sizeBytes == namespace.DataSize(state.Served) && !isOfFallback {
		return err
	}
	shown, err := view.Lookup(key)
	switch {
	case s.resolveFallback(state.Served, shown.Version) == nil:
	case !isOfFallback:
		s.arrivals.describedSizes.add(describedSize{key, client.GUID, state.Served.SaveId}, s.now())
	case s.config.IsStoreReachable():
		s.addLister(key, client, state.Served, shown.Version)
	}
	return err
}

func (d *describedSizes) add(size describedSize, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.times, func(_ describedSize, addTime time.Time) bool { return now.Sub(addTime) > describedSizeTimeout })
	if d.times == nil {
		d.times = map[describedSize]time.Time{}
	}
	d.times[size] = now
}

func (d *describedSizes) contains(size describedSize, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	addTime, exists := d.times[size]
	return exists && now.Sub(addTime) <= describedSizeTimeout
}
