package scenarios

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/continuity"
)

func TestRestoredCopyServesOnlyAfterCatchUpOrOverride(t *testing.T) {
	for _, isOverridden := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			g := c.gateways[0]
			c.runScript("A write plan.dwg old; sync; A back-up; A write plan.dwg new; sync; A partition")
			g.backup.files.MarkAsCopy()
			for _, restart := range []string{"A restore", "A crash"} {
				c.runScript(restart)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				require.ErrorIs(t, g.site.WaitReady(ctx), context.DeadlineExceeded, restart)
				cancel()
			}
			if isOverridden {
				require.NoError(t, g.disks.files.Remove(continuity.CopyMarkerName))
				c.runScript("A wait-ready 1s; A read plan.dwg => old")
			} else {
				c.runScript("A heal; A wait-ready; A read plan.dwg => new; A partition; A crash; A wait-ready; A read plan.dwg => new")
			}
		})
	}
}
