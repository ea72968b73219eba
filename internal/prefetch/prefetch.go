// Package prefetch schedules the background downloads of files that clients are likely to open.
package prefetch

import (
	"context"
	"sync"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
)

const (
	// MaxSmallFileBytes is the size up to which a file uses the queue of small files.
	MaxSmallFileBytes = 1 << 20
	// maxQueuedCount bounds the queues. A name that does not fit is fetched when it is opened.
	maxQueuedCount   = 1 << 14
	smallWorkerCount = 16
	largeWorkerCount = 2
)

// Scheduler has separate queues, so that large files do not delay small ones.
type Scheduler struct {
	lifetime context.Context
	workers  *platform.Group
	fetch    func(context.Context, namespace.Key)

	mu           sync.Mutex
	small, large queue
	isQueued     map[namespace.Key]bool
}

type queue struct {
	keys            []namespace.Key
	idleWorkerCount int
}

// NewScheduler returns a Scheduler that calls fetch from tasks in workers, until lifetime ends.
func NewScheduler(lifetime context.Context, workers *platform.Group, fetch func(context.Context, namespace.Key)) *Scheduler {
	return &Scheduler{
		lifetime: lifetime, workers: workers, fetch: fetch, isQueued: map[namespace.Key]bool{},
		small: queue{idleWorkerCount: smallWorkerCount}, large: queue{idleWorkerCount: largeWorkerCount},
	}
}

// Add queues a fetch of key, unless one is queued already. It does not block.
func (s *Scheduler) Add(key namespace.Key, sizeBytes int64) {
	selected := &s.small
	if sizeBytes > MaxSmallFileBytes {
		selected = &s.large
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isQueued[key] || len(s.isQueued) >= maxQueuedCount || s.lifetime.Err() != nil {
		return
	}
	s.isQueued[key] = true
	selected.keys = append(selected.keys, key)
	if selected.idleWorkerCount > 0 {
		selected.idleWorkerCount--
		s.workers.Go(func() error {
			for key, ok := s.takeNext(selected); ok; key, ok = s.takeNext(selected) {
				s.fetch(s.lifetime, key)
			}
			return nil
		})
	}
}

// takeNext returns false, and frees the worker, if source is empty.
func (s *Scheduler) takeNext(source *queue) (key namespace.Key, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(source.keys) == 0 {
		source.idleWorkerCount++
		return key, false
	}
	key, source.keys = source.keys[0], source.keys[1:]
	delete(s.isQueued, key)
	return key, true
}
