package prefetch

import (
	"context"
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
)

// maxQueuedCount bounds the queue. A name that does not fit is fetched when it is opened.
const maxQueuedCount = 1 << 14

// Scheduler runs the fetches fairly between the authors of their versions, so that one author's bulk
// change does not delay another's save.
type Scheduler struct {
	runtime  platform.Runtime
	lifetime context.Context
	workers  *platform.Group
	fetch    func(context.Context, namespace.Key)

	mu       sync.Mutex
	queue    priority.Queue[namespace.Key]
	isQueued map[namespace.Key]bool
	// pendingCounts holds the number of queued and running fetches of each name that has any.
	pendingCounts map[namespace.Key]int
}

// NewScheduler returns a Scheduler that calls fetch from tasks in workers, until lifetime ends.
func NewScheduler(lifetime context.Context, runtime platform.Runtime, workers *platform.Group, fetch func(context.Context, namespace.Key)) *Scheduler {
	return &Scheduler{runtime: runtime, lifetime: lifetime, workers: workers, fetch: fetch, isQueued: map[namespace.Key]bool{}, pendingCounts: map[namespace.Key]int{}}
}

// Add queues a fetch of key, unless one is queued already. It does not block.
func (s *Scheduler) Add(key namespace.Key, author string, sizeBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isQueued[key] || len(s.isQueued) >= maxQueuedCount {
		return
	}
	s.isQueued[key] = true
	s.pendingCounts[key]++
	s.queue.Add(author, sizeBytes, s.runtime.Now(), key)
	s.startFetches()
}

// IsPending reports whether key has a queued or running fetch.
func (s *Scheduler) IsPending(key namespace.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pendingCounts[key] > 0
}

// startFetches requires mu.
func (s *Scheduler) startFetches() {
	for job := s.queue.Start(); job != nil && s.lifetime.Err() == nil; job = s.queue.Start() {
		delete(s.isQueued, job.Value)
		s.workers.Go(func() error {
			s.fetch(priority.AddWork(s.lifetime, job.OtherWorkBytes), job.Value)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.queue.Remove(job)
			if s.pendingCounts[job.Value]--; s.pendingCounts[job.Value] == 0 {
				delete(s.pendingCounts, job.Value)
			}
			s.startFetches()
			return nil
		})
	}
}
