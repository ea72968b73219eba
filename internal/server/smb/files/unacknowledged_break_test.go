package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

func TestReconnectRepeatsExpiredBreakOfWriteCaching(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
			file := alice.open("plan.dwg", forEditing.asDurable())
			bob.requireContent("plan.dwg", "v1")
			time.Sleep(time.Second)
			if isRestarted {
				restart()
			} else {
				alice.session.End(EndConnectionLost)
				alice.connect(defaultShare)
			}
			for len(alice.breaks) > 0 {
				<-alice.breaks
			}
			requireCaching(t, alice.open("plan.dwg", forReconnecting(file)).caching, cachingAll)
			requireCaching(t, alice.receiveBreak(time.Second), cachingNone)
		})
	}
}

func TestOpenWaitsForQueuedBreakOfReadCaching(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		cached := alice.open("plan.dwg", forReading.withLease(1))
		cached.requireRead("v1")
		remote.save("plan.dwg", "v2")
		colleague := newTestClient(t, alice.server, "carol")
		go colleague.requireOpenStatus("plan.dwg", forReading, wire.StatusSuccess)
		require.NotZero(t, alice.receiveBreak(time.Second)&cachingRead)
		for !alice.session.opens[cached.id.Volatile].readsOlderVersion() {
			time.Sleep(time.Millisecond)
		}
		file := alice.open("plan.dwg", forReading.withLease(1))
		requireCaching(t, alice.receiveBreak(time.Nanosecond), cachingNone)
		file.requireRead("v2")
	})
}
