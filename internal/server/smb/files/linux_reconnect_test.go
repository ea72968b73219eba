package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

func TestReconnectMakesLinuxWriteItsCacheBack(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		runWithRestarts(t, func(t *testing.T, alice, _ *testClient, restart func()) {
			alice.connectAsLinux()
			file := alice.open("plan.dwg", forOverwriting.asDurable())
			requireCaching(t, file.caching, cachingRead|cachingWrite)
			file.write("v2")
			if isRestart {
				restart()
			} else {
				alice.session.End(EndConnectionLost)
				alice.connect(defaultShare)
			}
			require.Empty(t, alice.breaks)
			file = alice.open("plan.dwg", forReconnecting(file))
			require.Len(t, alice.breaks, 1)
			notification := <-alice.breaks
			require.Zero(t, wire.Uint32(notification, 4), "flags")
			requireCaching(t, caching(wire.Uint32(notification, 28)), cachingRead|cachingWrite)
			file.write("v3")
			require.Len(t, alice.breaks, 1)
			require.Equal(t, notification, <-alice.breaks)
			file.flush()
			file.write("v4")
			require.Empty(t, alice.breaks)
		})
	}
}
