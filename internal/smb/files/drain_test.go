package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/smb/wire"
)

func TestDrainWaitsForLateClose(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.connectAsLinux()
		file := alice.open("plan.dwg", forEditing.withLease(1))
		file.write("v2")
		go func() {
			alice.server.DrainDeferredCloses()
			alice.session.End(EndConnectionLost)
		}()
		alice.acknowledgeBreak(1, alice.receiveBreak(writeIdleTimeout/2))
		require.Zero(t, alice.open("next.dwg", forEditing.withLease(2)).caching&cachingHandle)
		time.Sleep(time.Second)
		file.close()
		waitForSynchronization()
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestDrainWaitsForRecentLinuxWriter(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.connectAsLinux()
		first := alice.open("plan.dwg", forEditing.withLease(1))
		go func() {
			alice.server.DrainDeferredCloses()
			alice.session.End(EndConnectionLost)
		}()
		alice.receiveBreak(writeIdleTimeout / 2)
		second := alice.open("next.dwg", forEditing.withLease(2))
		second.write("v1")
		first.close()
		time.Sleep(time.Second)
		alice.isWaitRefused = true // A blocked request fails with this status.
		alice.requireOpenStatus("late.dwg", forEditing.withLease(3), wire.StatusInsufficientResources)
		alice.isWaitRefused = false
		second.close()
		waitForSynchronization()
		bob.requireContent("next.dwg", "v1")
	})
}

func TestDrainDurationIsBounded(t *testing.T) {
	for expected, options := range map[time.Duration]createOptions{0: forReading, drainTimeout: forEditing} {
		runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
			alice.open("plan.dwg", options.withLease(1))
			startTime := time.Now()
			alice.server.DrainDeferredCloses()
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}
