package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
			alice.open("plan.dwg", forReconnecting(file))
			requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead)
		})
	}
}
