package vfs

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

// SizeRecorder is implemented by the handles of live files.
type SizeRecorder interface {
	// RecordSize replaces FileHandle.RecordQuery for a request that must not wait. It affects only the handle's device.
	RecordSize(info *Info)
}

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

func (h *fileHandle) RecordSize(info *Info) {
	v := h.volume
	if info.Fallback != nil || h.getStream() != "" {
		return
	}
	_ = v.readNode(h.node, func(view *replica.View) error { // The next open reports an error.
		key := h.node.getKey(view)
		state, err := getNameState(view, key)
		if err != nil || state.Served == nil || info.Size == namespace.DataSize(state.Served) {
			return err
		}
		shown, err := view.Lookup(key)
		if v.resolveFallback(state.Served, shown.Version) != nil {
			v.arrivals.describedSizes.add(describedSize{key, h.client.GUID, state.Served.SaveId}, v.now())
		}
		return err
	})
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
