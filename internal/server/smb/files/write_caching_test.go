package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyWritableCacheLosesHandleCachingWithoutWrite(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		alice.save("plan.dwg", "v1")
		alice.open("plan.dwg", forReading.withLease(1))
		alice.open("plan.dwg", forEditing.withLease(1)).close()
		time.Sleep(2 * writeCachingTimeout)
		require.Empty(t, alice.breaks)
		for range 2 { // A later open must not restart the timeout.
			requireCaching(t, alice.open("plan.dwg", forEditing.withLease(1)).caching, cachingAll)
			time.Sleep(writeCachingTimeout / 2)
		}
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead|cachingWrite)
	})
}

func TestWritableHandleLosesWriteOrHandleCaching(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		if file := alice.open("plan.dwg", forEditing.withLease(1)); file.caching == cachingAll {
			require.NotEqual(t, cachingAll, alice.receiveBreak(10*time.Second+time.Millisecond))
		}
	})
}
