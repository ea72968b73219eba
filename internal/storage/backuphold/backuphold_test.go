package backuphold

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore/memstore"
)

func TestBackupFailsUnlessItsHoldHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, runtime, store := t.Context(), platform.System{}, memstore.New(time.Now)
		acquireHold := func(name string) (Hold, time.Time) {
			time.Sleep(time.Hour)
			hold, startTime, err := Acquire(ctx, runtime, store, name, "root@london")
			require.NoError(t, err)
			return hold, startTime
		}
		requireLimit := func(expected time.Time) {
			limit, err := ReadLimit(ctx, runtime, store)
			require.NoError(t, err)
			require.WithinDuration(t, expected, limit.StartTime, 0)
		}
		replaced, _ := acquireHold("daily")
		daily, dailyTime := acquireHold("daily")
		weekly, weeklyTime := acquireHold("weekly")
		_, _, err := Acquire(ctx, runtime, store, "daily", "root@oslo")
		require.ErrorIs(t, err, ErrHeld)
		require.ErrorIs(t, replaced.Verify(ctx, runtime, store), ErrLost)
		require.NoError(t, daily.Verify(ctx, runtime, store))
		require.ErrorIs(t, replaced.Release(ctx, runtime, store), ErrLost)
		requireLimit(dailyTime)
		require.NoError(t, daily.Release(ctx, runtime, store))
		requireLimit(weeklyTime)
		time.Sleep(Lifetime + time.Second)
		requireLimit(time.Time{})
		require.ErrorIs(t, weekly.Release(ctx, runtime, store), ErrLost)
		_, _, err = Acquire(ctx, runtime, store, "daily", "root@oslo")
		require.NoError(t, err, "the earlier hold is released")
	})
}
