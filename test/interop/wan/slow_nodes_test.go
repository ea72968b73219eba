//go:build interop && linux

package wan_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

func TestFaultsSlowOneNode(t *testing.T) {
	t.Parallel()
	const fileBytes, minDuration = 2_000_000, time.Second // The file needs 2 s at 8 Mbit/s.
	c := launchSites(t, cluster.Options{RelayCount: 1, HasPairs: true, StoreNodeCount: 1})
	requireSavesCross(t, c, nearIndex, fileBytes)

	c.Apply(cluster.SlowLink+"=8", "relay1")
	startTime := time.Now()
	requireSavesCross(t, c, nearIndex, fileBytes)
	assert.Greater(t, time.Since(startTime), minDuration, "the time through a slow relay")
	c.Apply(cluster.RestoreLink, "relay1")

	c.Apply(cluster.SlowLink+"=8", "site01b")
	client, startTime := c.NewClient(nearIndex), time.Now()
	saveFile(t, client, "model.rvt", fileBytes)
	assert.Greater(t, time.Since(startTime), minDuration, "the time to acknowledge beside a slow standby")
	c.Apply(cluster.RestoreLink, "site01b")

	waitForState := func(isStopped bool) {
		require.Eventually(t, func() bool {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetProcessID("relay1")))
			return err == nil && strings.Contains(string(status), "(stopped)") == isStopped
		}, setUpTimeout, time.Millisecond)
	}
	c.Apply(cluster.PausePeriodically, "relay1")
	for _, isStopped := range []bool{true, false, true} {
		waitForState(isStopped)
	}
	c.Apply(cluster.Resume, "relay1")
	waitForState(false)
	requireSavesCross(t, c, farIndex, fileBytes)

	for action, name := range map[cluster.Action]string{"slow-link=0": "relay1", "slow-link": "store1", "pause-periodically=4": "relay1", "kill=1": "relay1"} {
		assert.Error(t, c.ApplyFault(t.Context(), action, name), action)
	}
}
