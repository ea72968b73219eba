package platform

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestTaskMutexExcludes(t *testing.T) {
	const taskCount, incrementCount = 8, 1000
	var mutex TaskMutex
	var tasks sync.WaitGroup
	total := 0
	for range taskCount {
		tasks.Go(func() {
			for range incrementCount {
				mutex.Lock(System{})
				previous := total
				runtime.Gosched()
				total = previous + 1
				mutex.Unlock()
			}
		})
	}
	tasks.Wait()
	require.Equal(t, taskCount*incrementCount, total)
}

func TestWeightedSemaphoreGrantsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := NewWeightedSemaphore(System{}, 10)
		startAcquire := func(ctx context.Context, permitCount int64) chan error {
			result := make(chan error, 1)
			go func() { result <- semaphore.Acquire(ctx, permitCount) }()
			synctest.Wait()
			return result
		}
		require.NoError(t, <-startAcquire(t.Context(), 6))
		ctx, cancel := context.WithCancel(t.Context())
		canceled, large, small := startAcquire(ctx, 5), startAcquire(t.Context(), 9), startAcquire(t.Context(), 1)
		cancel()
		require.ErrorIs(t, <-canceled, context.Canceled)
		synctest.Wait()
		require.Empty(t, small, "a later request has passed a waiting one")
		semaphore.Release(6)
		require.NoError(t, <-large)
		require.NoError(t, <-small)
	})
}
