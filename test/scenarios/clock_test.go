package scenarios

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/replica"
	"sitefs/internal/server/site"
)

func TestClockThatIsAheadExpiresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, storeOffset := startCluster(t, false), time.Duration(0)
		c.gateways[0].adjustConfig = func(config *site.Config) {
			offset := storeOffset
			config.VFS.GetStoreTime = func(context.Context) (time.Time, error) { return time.Now().Add(offset), nil }
		}
		hasLoadRecord := func() (exists bool) {
			require.NoError(t, c.gateways[0].site.Replica.Read(func(view *replica.View) error {
				return view.ScanLocal([]byte("b"), func(_, _ []byte) bool {
					exists = true
					return false
				})
			}))
			return exists
		}
		c.runScript("B write g v1; sync; A read g; sync")
		c.runScript("A stop; A clock 1000h; A start; wait 11m")
		require.True(t, hasLoadRecord())
		storeOffset = 1000 * time.Hour
		c.runScript("A stop; A start; wait 11m")
		require.False(t, hasLoadRecord())
	})
}
