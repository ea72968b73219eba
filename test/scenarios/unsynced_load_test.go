package scenarios

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyFirstLoadOfDeviceWaitsForSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write first.doc x; A write second.doc y; A write third.doc z; sync; A.other read first.doc => x; A.other read second.doc => y; A.other read third.doc => z; wait 5s")
		measureRead := func(name string) time.Duration {
			startTime := time.Now()
			_, err := c.gateways[0].getClient("reader").read(name)
			require.NoError(t, err)
			return time.Since(startTime)
		}
		require.GreaterOrEqual(t, measureRead("first.doc"), syncDuration)
		require.Zero(t, measureRead("second.doc"))
		c.runScript("wait 2m")
		require.Zero(t, measureRead("third.doc"))
	})
}
