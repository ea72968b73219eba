package files

import (
	"context"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
)

const (
	// maxImmediateWatcherCount is the most watchers of one directory that a change notifies before it is
	// acknowledged. More get batches from a background task.
	maxImmediateWatcherCount = 32
	// batchesPerSecond bounds those deliveries for the whole server, so that the replies and the requests
	// that follow them leave the processors to saves. Each changesPerBatch changes count as one more batch.
	batchesPerSecond = 4000
	changesPerBatch  = 16
	// maxQueuedChangeBytes bounds the queue of a group. Beyond it the watchers are told to list again.
	maxQueuedChangeBytes = 128 << 10
)

// watcherGroup holds the watchers of one directory.
type watcherGroup struct {
	// watchers is guarded by watcherTable.mu.
	watchers []*watcher

	mu           sync.Mutex
	queued       []change
	queuedBytes  int
	isDelivering bool
}

// publishToGroup delivers changes, whose paths are relative to the group's directory. The caller holds t.mu.
func (t *watcherTable) publishToGroup(group *watcherGroup, changes []change) {
	group.mu.Lock()
	defer group.mu.Unlock()
	if !group.isDelivering && len(group.watchers) <= maxImmediateWatcherCount {
		for _, w := range group.watchers {
			if w.isInterestedIn(changes[0]) {
				w.addChanges(changes...)
			}
		}
		return
	}
	for _, entry := range changes {
		if group.queuedBytes += entry.getMemoryBytes(); group.queuedBytes <= maxQueuedChangeBytes {
			group.queued = append(group.queued, entry)
		}
	}
	if !group.isDelivering {
		group.isDelivering = true
		t.startTask(func() { t.deliverQueuedChanges(group) })
	}
}

// takeQueuedChanges ends the delivery if there are none.
func (g *watcherGroup) takeQueuedChanges() (changes []change, hasOverflowed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	changes, hasOverflowed = g.queued, g.queuedBytes > maxQueuedChangeBytes
	g.queued, g.queuedBytes = nil, 0
	g.isDelivering = len(changes) > 0
	return changes, hasOverflowed
}

func (t *watcherTable) deliverQueuedChanges(group *watcherGroup) {
	var selected []change
	for {
		changes, hasOverflowed := group.takeQueuedChanges()
		if len(changes) == 0 {
			return
		}
		t.mu.RLock()
		watchers := slices.Clone(group.watchers)
		t.mu.RUnlock()
		// Larger batches would add more than a second to the round.
		maxChangeCount := changesPerBatch * batchesPerSecond / max(1, len(watchers))
		for _, w := range watchers {
			selected = selected[:0]
			if !hasOverflowed {
				selected = slices.DeleteFunc(append(selected, changes...), func(entry change) bool { return !w.isInterestedIn(entry) })
			}
			if len(selected) > 0 || hasOverflowed {
				if len(selected) > maxChangeCount {
					selected = selected[:0]
				}
				w.addChanges(selected...)
				t.waitForNextBatch(1 + len(selected)/changesPerBatch)
			}
		}
	}
}

// waitForNextBatch accounts for batchCount deliveries, and sleeps as long as batchesPerSecond requires.
func (t *watcherTable) waitForNextBatch(batchCount int) {
	var delay time.Duration
	for range batchCount {
		now := t.runtime.Now()
		delay = t.batchLimiter.ReserveN(now, 1).DelayFrom(now)
	}
	if delay > 0 {
		_ = platform.Sleep(context.Background(), t.runtime, delay) // That context never ends.
	}
}
