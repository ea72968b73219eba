package feed

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// waitUntil waits for at most timeout until condition holds, and reports whether it does.
func waitUntil(ctx context.Context, runtime platform.Runtime, signal *platform.Signal, timeout time.Duration, condition func() bool) bool {
	if condition() {
		return true
	}
	ctx, cancel := runtime.WithTimeout(ctx, timeout)
	defer cancel()
	return signal.WaitUntil(ctx, condition) == nil
}

// withLock returns a function that evaluates condition while holding mu.
func withLock(mu *sync.Mutex, condition func() bool) func() bool {
	return func() bool {
		mu.Lock()
		defer mu.Unlock()
		return condition()
	}
}

// isWithin reports whether instant is set and less than duration ago.
func isWithin(runtime platform.Runtime, instant time.Time, duration time.Duration) bool {
	return !instant.IsZero() && runtime.Now().Sub(instant).Abs() < duration
}

// drawDuration returns a uniformly distributed duration in [0, limit].
func drawDuration(runtime platform.Runtime, limit time.Duration) time.Duration {
	return time.Duration(runtime.Uint64() % uint64(limit+1))
}

// prefetch calls fetch for the indexes below count concurrently and visit for the results in
// order, until visit returns false. The number of results in flight starts at minWindow and grows
// with the number visited up to maxWindow, so that a short run wastes few requests.
func prefetch[T any](ctx context.Context, runtime platform.Runtime, count, minWindow, maxWindow uint64,
	fetch func(context.Context, uint64) (T, error), visit func(T) (bool, error),
) error {
	type future struct {
		done  platform.Event
		value T
		err   error
	}
	ctx, cancel := runtime.WithCancel(ctx)
	defer cancel()
	var futures []*future
	for visitedCount := uint64(0); visitedCount < count; visitedCount++ {
		window := min(minWindow+visitedCount*visitedCount, maxWindow, count-visitedCount)
		for uint64(len(futures)) < window {
			index, started := visitedCount+uint64(len(futures)), &future{done: runtime.NewEvent()}
			futures = append(futures, started)
			runtime.Go(func() {
				started.value, started.err = fetch(ctx, index)
				started.done.Set()
			})
		}
		next := futures[0]
		futures[0], futures = nil, futures[1:]
		if err := next.done.Wait(ctx); err != nil {
			return err
		}
		if next.err != nil {
			return next.err
		}
		if shouldContinue, err := visit(next.value); err != nil || !shouldContinue {
			return err
		}
	}
	return nil
}
