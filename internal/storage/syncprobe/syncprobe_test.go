package syncprobe

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
)

func TestLatencyFollowsOnlyLastingChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window, fast, slow = 5 * time.Second, time.Millisecond, 200 * time.Millisecond
		var delay atomic.Int64
		monitor := New(platform.System{})
		measure := func(syncDelay, duration time.Duration) Latency {
			delay.Store(int64(syncDelay))
			time.Sleep(duration)
			return monitor.GetLatency(window)
		}
		go monitor.Run(t.Context(), func() error {
			if delay.Load() == 0 {
				return syscall.ENOSPC
			}
			return platform.Sleep(t.Context(), platform.System{}, time.Duration(delay.Load()))
		})
		require.Zero(t, measure(fast, window/2).Median, "before the first whole window")
		require.Equal(t, fast, measure(fast, window).High)
		require.Equal(t, fast, measure(slow, window/2).Low, "after a burst")
		require.Equal(t, slow, measure(slow, window).Low)
		require.Equal(t, slow, measure(0, 2*window).Low, "failed syncs are not fast ones")
		require.Equal(t, fast, measure(fast, window).High)
		require.Greater(t, measure(time.Minute, 50*time.Second).Pending, 49*time.Second)
		require.Equal(t, fast, measure(fast, 11*time.Second).Low, "after one stall")
	})
}

func TestProbeLeavesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, monitor := memdisk.New(), New(platform.System{})
		go func() { _ = monitor.ProbeDisk(t.Context(), disk) }()
		time.Sleep(MaxWindow)
		require.Positive(t, monitor.GetLatency(MaxWindow).Median)
		require.Empty(t, disk.FileNames())
	})
}
