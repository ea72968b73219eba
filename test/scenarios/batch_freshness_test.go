package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// checkBatchFreshness repeats steps for 200 files. A commit takes over half a second, so one for each file would take minutes.
func checkBatchFreshness(t *testing.T, steps string) {
	const fileCount = 200
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d A write x$i v1", fileCount)})
		c.runScript("A mkdir done; sync; A latency 250ms")
		c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d A %s; wait 5ms", fileCount, strings.ReplaceAll(steps, "; ", "; A "))})
		startTime := time.Now()
		for c.gateways[0].site.Replica.Statistics().PendingCount > 0 {
			require.Less(t, time.Since(startTime), 25*time.Second, "the batch is not stored, and the feed needs the rest of the 30 s")
			time.Sleep(100 * time.Millisecond)
		}
		t.Logf("stored after %s", time.Since(startTime))
		c.runScript("sync")
	})
}

func TestBatchOfSavesAndRemovalsAppearsWithin30Seconds(t *testing.T) {
	for name, steps := range map[string]string{
		"delete first":             "write x$i.new v2; delete x$i; rename x$i.new x$i",
		"save and rename":          "write x$i v2; rename x$i y$i",
		"rename and save":          "rename x$i y$i; write y$i v2",
		"reused output name":       "write output v2; rename output y$i",
		"download":                 "write y$i 0; write y$i.part v2; rename y$i.part y$i",
		"sidecar":                  "write y$i.part v2; write y$i.meta v2; rename y$i.part y$i",
		"move to a subdirectory":   "write x$i v2; rename x$i done/x$i",
		"state file for each save": "write x$i v2; write state.new s$i; rename state.new state",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkBatchFreshness(t, steps)
		})
	}
}
