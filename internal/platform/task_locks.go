package platform

import (
	"context"
	"sync"
	"sync/atomic"
)

// TaskMutex is a first-in, first-out mutex that may be held across blocking calls. Unlike a Semaphore, its zero
// value is usable, and it allocates nothing until a task has to wait.
type TaskMutex struct {
	// taskCount counts the holder and the waiters.
	taskCount atomic.Int32
	handoffs  atomic.Pointer[Semaphore]
}

// Lock acquires the mutex.
func (m *TaskMutex) Lock(runtime Runtime) {
	if m.taskCount.CompareAndSwap(0, 1) {
		return
	}
	if m.handoffs.Load() == nil {
		m.handoffs.CompareAndSwap(nil, NewSemaphore(runtime, 0))
	}
	if m.taskCount.Add(1) > 1 {
		_ = m.handoffs.Load().Acquire(context.Background()) // That context never ends.
	}
}

// Unlock releases the mutex.
func (m *TaskMutex) Unlock() {
	if m.taskCount.Add(-1) > 0 {
		m.handoffs.Load().Release()
	}
}

// WeightedSemaphore is a Semaphore from which a task takes several permits at once.
type WeightedSemaphore struct {
	// queue admits one task at a time to wait for released.
	queue       *Semaphore
	released    *Signal
	mu          sync.Mutex
	permitCount int64
}

// NewWeightedSemaphore returns a WeightedSemaphore with permitCount free permits.
func NewWeightedSemaphore(runtime Runtime, permitCount int64) *WeightedSemaphore {
	return &WeightedSemaphore{queue: NewSemaphore(runtime, 1), released: NewSignal(runtime), permitCount: permitCount}
}

// Acquire takes permitCount permits, or returns the error of ctx without any.
func (s *WeightedSemaphore) Acquire(ctx context.Context, permitCount int64) error {
	if err := s.queue.Acquire(ctx); err != nil {
		return err
	}
	defer s.queue.Release()
	return s.released.WaitUntil(ctx, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		isAvailable := s.permitCount >= permitCount
		if isAvailable {
			s.permitCount -= permitCount
		}
		return isAvailable
	})
}

// Release returns permitCount permits.
func (s *WeightedSemaphore) Release(permitCount int64) {
	s.mu.Lock()
	s.permitCount += permitCount
	s.mu.Unlock()
	s.released.Broadcast()
}
