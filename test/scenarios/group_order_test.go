package scenarios

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

// order-2. The control of its regression script has no race.
func TestSlowStoreKeepsTheOrderAfterABackupLosesARace(t *testing.T) {
	hasRace := os.Getenv("SITEFS_OPEN_BUG_CASE") != "control"
	for delay := 5 * time.Second; delay <= 26*time.Second; delay += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("A write x.dwg v0; A save autocad x.dwg v1; sync")
			c.slowDownStore()
			c.runScript("B write other v1; sync")
			c.runScript(formatSaves(1, 3) + "; A save autocad x.dwg v2; " + formatSaves(4, 5) + "; wait 3s")
			if hasRace {
				c.runScript("B write x.bak racing")
			}
			time.Sleep(delay)
			c.runScript("A partition; wait 90s")
			last, err := c.gateways[2].site.Index.GetEntry(namespace.NewKey(namespace.RootID, "f5"))
			require.NoError(t, err)
			if namespace.IsLive(last.GetVersion()) {
				c.runScript("C read x.dwg => v2")
			}
			c.runScript("A heal; sync")
		})
	}
}
