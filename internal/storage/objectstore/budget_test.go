package objectstore_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// The durations in these tests are virtual.

const attemptDuration = 50 * time.Millisecond

// countAttempts makes 256 tasks retry requests with the results of getResult for duration, and returns the number of attempts.
func countAttempts(ctx context.Context, budget *objectstore.Budget, duration time.Duration, getResult func() error) int64 {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var attemptCount atomic.Int64
	var tasks sync.WaitGroup
	for index := range 256 {
		key := fmt.Sprint(index)
		attempt := func(ctx context.Context) error {
			return budget.RunAttempt(ctx, objectstore.OperationGet, key, func() error {
				attemptCount.Add(1)
				time.Sleep(attemptDuration)
				err := getResult()
				objectstore.RecordAttempt(ctx, objectstore.OperationGet, key, err)
				return err
			})
		}
		tasks.Go(func() {
			for ctx.Err() == nil && objectstore.Retry(ctx, platform.System{}, attempt) == nil {
			}
		})
	}
	tasks.Wait()
	return attemptCount.Load()
}

func limitAcceptedRate(requestsPerSecond int) func() error {
	limiter := rate.NewLimiter(rate.Limit(requestsPerSecond), requestsPerSecond)
	return func() error {
		if limiter.Allow() {
			return nil
		}
		return objectstore.ErrThrottled
	}
}

func TestThrottlingStoreGetsAtMostTwiceItsCapacity(t *testing.T) {
	for _, capacity := range []int{0, 100, 1000} {
		synctest.Test(t, func(t *testing.T) {
			budget := objectstore.NewBudget(platform.System{})
			attemptsPerSecond := int(countAttempts(t.Context(), budget, time.Minute, limitAcceptedRate(capacity)) / 60)
			require.Greater(t, attemptsPerSecond, capacity)
			require.Less(t, attemptsPerSecond, capacity*21/10+20)

			acceptAll := func() error { return nil }
			countAttempts(t.Context(), budget, time.Second, acceptAll)
			require.GreaterOrEqual(t, countAttempts(t.Context(), budget, time.Second, acceptAll), int64(256*time.Second/attemptDuration))
		})
	}
}

func TestAttemptsWithoutAResponseDoNotSlowTheRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := objectstore.NewBudget(platform.System{})
		countAttempts(t.Context(), budget, 10*time.Second, func() error { return errors.New("connection refused") })
		require.EqualValues(t, 256, countAttempts(t.Context(), budget, attemptDuration/2, func() error { return nil }))
	})
}

func TestHedgesAddAtMostAQuarterToASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 4000
		budget := objectstore.NewBudget(platform.System{})
		var attemptCount atomic.Int64
		require.NoError(t, platform.ForEach(t.Context(), platform.System{}, requestCount, 200, func(ctx context.Context, _ int) error {
			_, err := objectstore.Hedge(ctx, platform.System{}, attemptDuration, func(ctx context.Context) (any, error) {
				return nil, budget.RunAttempt(ctx, objectstore.OperationGet, "key", func() error {
					attemptCount.Add(1)
					return platform.Sleep(ctx, platform.System{}, time.Second)
				})
			})
			return err
		}))
		require.Greater(t, attemptCount.Load(), int64(requestCount))
		require.Less(t, attemptCount.Load(), int64(requestCount*13/10))
	})
}

func TestCommandGivesUpOnlyIfTheThrottlingStoreAcceptsNothing(t *testing.T) {
	for capacity, expected := range []error{objectstore.ErrRetriesExhausted, nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx := objectstore.WithRetryTimeout(t.Context(), time.Minute)
			countAttempts(ctx, objectstore.NewBudget(platform.System{}), 5*time.Minute, limitAcceptedRate(capacity))
			require.ErrorIs(t, context.Cause(ctx), expected)
		})
	}
}

func TestPromotedDownloadOvertakesQueuedAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, download := objectstore.NewBudget(platform.System{}), objectstore.NewDownload()
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() { countAttempts(t.Context(), budget, time.Minute, limitAcceptedRate(0)) })
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		time.AfterFunc(time.Second, download.Promote)
		require.NoError(t, budget.RunAttempt(download.NewContext(t.Context()), objectstore.OperationGet, "key", func() error { return nil }))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestForegroundAttemptsStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := countAttempts(objectstore.WithForeground(t.Context()), objectstore.NewBudget(platform.System{}), time.Minute, limitAcceptedRate(0))
		require.Less(t, attemptCount/60, int64(20))
	})
}
