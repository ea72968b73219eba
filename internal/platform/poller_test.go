package platform

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

// synctest fails the test if the poller's task outlives its last waiter.
func TestPollerReleasesOnlySatisfiedOrCanceledWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal := NewSignal(System{})
		poller := NewPoller(signal)
		ctx, cancel := context.WithCancel(t.Context())
		var position, satisfiedCount, canceledCount atomic.Int64
		for expected := range int64(10) {
			go func() {
				if poller.WaitUntil(ctx, func() bool { return position.Load() >= expected }) == nil {
					satisfiedCount.Add(1)
				} else {
					canceledCount.Add(1)
				}
			}()
		}
		for next := range int64(6) {
			position.Store(next)
			signal.Broadcast()
			synctest.Wait()
			assert.Equal(t, next+1, satisfiedCount.Load())
		}
		cancel()
		synctest.Wait()
		assert.EqualValues(t, 4, canceledCount.Load())
	})
}
