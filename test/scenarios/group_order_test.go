package scenarios

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

// This is the expected failure of order-2, which a regression script runs. Its control has no race.
func TestSlowStoreKeepsTheOrderAfterABackupLosesARace(t *testing.T) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	for delay := 5 * time.Second; delay <= 14*time.Second; delay += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("A write x.dwg v0; A save autocad x.dwg v1; sync")
			c.slowDownStore()
			c.runScript("B write other v1; sync")
			c.runScript(formatSaves(1, 3) + "; A save autocad x.dwg v2; " + formatSaves(4, 5) + "; wait 3s")
			if selected == "bug" {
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
