package scenarios

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

func TestPinEndsWithItsLastReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pins := startCluster(t, false).gateways[0].site.Pins
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = pins.RunExpiry(ctx) }()
		requireCountsAfter := func(delay time.Duration, expectedReservationCount, expectedPinCount int) {
			time.Sleep(delay)
			statuses, err := pins.List(ctx)
			require.NoError(t, err)
			require.Equal(t, []int{expectedReservationCount, expectedPinCount}, []int{len(pins.ListReservations()), len(statuses)})
		}
		require.NoError(t, pins.Reserve(ctx, namespace.RootID, "ana", time.Now().Add(time.Hour)))
		require.NoError(t, pins.Reserve(ctx, namespace.RootID, "ben", time.Now().Add(3*time.Minute)))
		require.NoError(t, pins.Reserve(ctx, namespace.RootID, "ANA", time.Now().Add(time.Minute)))
		requireCountsAfter(0, 2, 1)
		requireCountsAfter(150*time.Second, 1, 1)
		requireCountsAfter(2*time.Minute, 0, 0)

		// An administrator's pin does not expire.
		require.NoError(t, pins.Reserve(ctx, namespace.RootID, "ana", time.Now().Add(time.Minute)))
		require.NoError(t, pins.Add(ctx, ""))
		requireCountsAfter(3*time.Minute, 0, 1)
	})
}
