package objectstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
)

const maxConcurrentAttempts = 3

type attemptKey struct{}

// GetAttemptIndex returns how many attempts of the same request Hedge started before the one of ctx. A
// store with several servers sends each to another.
func GetAttemptIndex(ctx context.Context) int {
	index, _ := ctx.Value(attemptKey{}).(int)
	return index
}

// Hedge calls attempt, and again beside it after delay without progress and after twice that. It returns the first
// success or classified error, or the last error once every attempt so far has failed.
func Hedge[T any](ctx context.Context, runtime platform.Runtime, delay time.Duration, attempt func(context.Context) (T, error)) (T, error) {
	ctx, cancel := runtime.WithCancel(ctx)
	defer cancel()
	ctx, progress := withProgress(ctx, runtime)
	var runningCount atomic.Int64
	var once sync.Once
	var result T
	var resultErr error
	done := runtime.NewEvent()
	for index := range maxConcurrentAttempts {
		if index > 0 && !progress.waitForStall(ctx, done, delay<<(index-1)) {
			break
		}
		runningCount.Add(1)
		runtime.Go(func() {
			value, err := attempt(context.WithValue(ctx, attemptKey{}, index))
			if isLast := runningCount.Add(-1) == 0; isLast || err == nil || IsClassified(err) {
				once.Do(func() { result, resultErr = value, err })
				done.Set()
			}
		})
	}
	if err := done.Wait(ctx); err != nil {
		var zero T
		return zero, err
	}
	return result, resultErr
}
