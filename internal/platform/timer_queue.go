package platform

import (
	"context"
	"sync"
	"time"
)

// minSleepDuration lets the items of a busy queue share a wake-up, which costs more than their callbacks.
const minSleepDuration = 50 * time.Millisecond

// TimerQueue passes each added item to a callback after a fixed delay. It costs nothing while empty.
type TimerQueue[T any] struct {
	runtime Runtime
	delay   time.Duration
	added   *Signal
	mu      sync.Mutex
	timers  []timer[T]
}

type timer[T any] struct {
	item     T
	deadline time.Time
}

// NewTimerQueue returns an empty queue whose items expire after delay.
func NewTimerQueue[T any](runtime Runtime, delay time.Duration) *TimerQueue[T] {
	return &TimerQueue[T]{runtime: runtime, delay: delay, added: NewSignal(runtime)}
}

// Add starts the delay of item. It does not block.
func (q *TimerQueue[T]) Add(item T) {
	q.mu.Lock()
	q.timers = append(q.timers, timer[T]{item, q.runtime.Now().Add(q.delay)})
	q.mu.Unlock()
	q.added.Broadcast()
}

// Run calls expire for each item in turn until ctx ends. An item for which it returns false is
// added again.
func (q *TimerQueue[T]) Run(ctx context.Context, expire func(context.Context, T) (isDone bool)) error {
	var next timer[T]
	takeNext := func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		if len(q.timers) == 0 {
			return false
		}
		next, q.timers[0] = q.timers[0], timer[T]{}
		q.timers = q.timers[1:]
		return true
	}
	for ctx.Err() == nil && q.added.WaitUntil(ctx, takeNext) == nil {
		remaining := min(q.delay, next.deadline.Sub(q.runtime.Now()))
		if remaining > 0 && Sleep(ctx, q.runtime, max(remaining, minSleepDuration)) != nil {
			break
		}
		if !expire(ctx, next.item) {
			q.Add(next.item)
		}
	}
	return nil
}
