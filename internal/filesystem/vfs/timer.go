package vfs

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// minSleepDuration lets the items of a busy queue share a wake-up, which costs more than their callbacks.
const minSleepDuration = 50 * time.Millisecond

// timerQueue passes each added item to a callback after a fixed delay. It costs nothing while empty.
type timerQueue[T any] struct {
	runtime platform.Runtime
	delay   time.Duration
	added   *platform.Signal
	mu      sync.Mutex
	timers  []timer[T]
}

type timer[T any] struct {
	item     T
	deadline time.Time
}

func newTimerQueue[T any](runtime platform.Runtime, delay time.Duration) *timerQueue[T] {
	return &timerQueue[T]{runtime: runtime, delay: delay, added: platform.NewSignal(runtime)}
}

func (q *timerQueue[T]) add(item T) {
	q.mu.Lock()
	q.timers = append(q.timers, timer[T]{item, q.runtime.Now().Add(q.delay)})
	q.mu.Unlock()
	q.added.Broadcast()
}

// run calls expire for each item in turn until ctx ends. An item for which it returns false is
// added again.
func (q *timerQueue[T]) run(ctx context.Context, expire func(context.Context, T) (isDone bool)) error {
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
		if remaining > 0 && platform.Sleep(ctx, q.runtime, max(remaining, minSleepDuration)) != nil {
			break
		}
		if !expire(ctx, next.item) {
			q.add(next.item)
		}
	}
	return nil
}
