package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// checkBatchFreshness repeats steps for 200 files. A commit takes over half a second, so one for each file would take minutes.
func checkBatchFreshness(t *testing.T, steps string) {
	const fileCount = 200
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d A write x$i v1", fileCount)})
		c.runScript("A mkdir done; sync; A latency 250ms")
		c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d A %s; wait 5ms", fileCount, strings.ReplaceAll(steps, "; ", "; A "))})
		c.requireBatchStored()
	})
}

// requireBatchStored requires that A stores its pending changes in time.
func (c *cluster) requireBatchStored() {
	startTime := time.Now()
	for c.gateways[0].site.Replica.Statistics().PendingCount > 0 {
		require.Less(c.t, time.Since(startTime), 25*time.Second, "the batch is not stored, and the feed needs the rest of the 30 s")
		time.Sleep(100 * time.Millisecond)
	}
	c.t.Logf("stored after %s", time.Since(startTime))
	c.runScript("sync")
}

func TestBatchOfSavesAndRemovalsAppearsWithin30Seconds(t *testing.T) {
	for name, steps := range map[string]string{
		"delete first":             "write x$i.new v2; delete x$i; rename x$i.new x$i",
		"save and rename":          "write x$i v2; rename x$i y$i",
		"rename and save":          "rename x$i y$i; write y$i v2",
		"reused output name":       "write output v2; rename output y$i",
		"download":                 "write y$i 0; write y$i.part v2; rename y$i.part y$i",
		"sidecar":                  "write y$i.part v2; write y$i.meta v2; rename y$i.part y$i",
		"backup":                   "write x$i.new v2; rename x$i x$i.bak; rename x$i.new x$i",
		"backup with another name": "write x$i.new v2; rename x$i x$i.old; rename x$i.new x$i",
		"deleted backup":           "write x$i.new v2; rename x$i x$i.old; rename x$i.new x$i; delete x$i.old",
		"move to a subdirectory":   "write x$i v2; rename x$i done/x$i",
		"state file for each save": "write x$i v2; write state.new s$i; rename state.new state",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkBatchFreshness(t, steps)
		})
	}
}

func TestBatchWithDeletedSidecarsAppearsWithin30Seconds(t *testing.T) {
	checkBatchFreshness(t, "write y$i.part v2; write y$i.meta v2; rename y$i.part y$i; delete y$i.meta")
}

// In each of these styles, the new content has a name that does not look temporary.
var unrecognizedSaveStyles = map[string]string{
	"rename over":     "write $f.new v$i; rename $f.new $f",
	"delete first":    "write $f.new v$i; delete $f; rename $f.new $f",
	"backup":          "write $f.new v$i; rename $f $f.bak; rename $f.new $f",
	"replaced backup": "write $f@ v$i; delete $f.1; rename $f $f.1; rename $f@ $f",
	"dated backup":    "write $f.new$i v$i; rename $f $f.old$i; rename $f.new$i $f",
	"deleted backup":  "write $f.new v$i; rename $f $f.old; rename $f.new $f; delete $f.old",
}

func (c *cluster) saveInStyle(steps, name string, number int) {
	c.runScript("A " + strings.NewReplacer("; ", "; A ", "$f", name, "$i", fmt.Sprint(number)).Replace(steps))
}

func TestBacklogOfOneFileAppearsWithin30Seconds(t *testing.T) {
	const saveCount = 80
	for name, steps := range unrecognizedSaveStyles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A write x v0; A write x.1 v0; sync; A latency 250ms; A partition")
				for number := 1; number <= saveCount; number++ {
					c.saveInStyle(steps, "x", number)
					time.Sleep(20 * time.Millisecond)
				}
				c.runScript("wait 3s; A heal")
				c.requireBatchStored()
				c.runScript(fmt.Sprintf("B read x => v%d; conflicts => 0", saveCount))
			})
		})
	}
}

func TestSavesThroughUnrecognizedNamesStayFreshOnASlowStore(t *testing.T) {
	checkSlowStoreFreshness(t, "rename over", "delete first")
}

// checkSlowStoreFreshness saves three files in turn, in each of the unrecognizedSaveStyles with styleNames.
func checkSlowStoreFreshness(t *testing.T, styleNames ...string) {
	const saveCount, fileCount, interval = 24, 3, 3 * time.Second
	for _, name := range styleNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d A write x$i v0; A write x$i.1 v0", fileCount)})
				c.runScript("sync")
				c.slowDownStore()
				c.runScript("B write other v1; sync")
				var saves []*record.Version
				var maxAge time.Duration
				for startTime, visibleCount := time.Now(), 0; visibleCount < saveCount && maxAge < 2*time.Minute; time.Sleep(250 * time.Millisecond) {
					if len(saves) < saveCount && time.Since(startTime) >= time.Duration(len(saves))*interval {
						fileName := fmt.Sprint("x", 1+len(saves)%fileCount)
						c.saveInStyle(unrecognizedSaveStyles[name], fileName, len(saves)+1)
						saves = append(saves, &record.Version{Name: fileName, SaveTime: time.Now().UnixNano()})
					}
					for ; visibleCount < len(saves); visibleCount++ {
						save := saves[visibleCount]
						entry, err := c.gateways[2].site.Index.GetEntry(namespace.NewKey(namespace.RootID, save.Name))
						require.NoError(t, err)
						if !namespace.IsLive(entry.Version) || entry.Version.SaveTime < save.SaveTime-int64(time.Second) {
							maxAge = max(maxAge, time.Since(time.Unix(0, save.SaveTime)))
							break
						}
					}
				}
				t.Log("the slowest save appeared after", maxAge)
				require.Less(t, maxAge, 28*time.Second, "a read takes another 2 s")
			})
		})
	}
}

func TestRenumberedFilesAppearWithin30Seconds(t *testing.T) { checkRenumberingFreshness(t, 300) }

func checkRenumberingFreshness(t *testing.T, fileCount int) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runLine(scriptLine{"inline script", fmt.Sprintf("repeat %d A write x$i v$i", fileCount)})
		c.runScript("sync; A latency 250ms")
		for number := fileCount; number > 0; number-- {
			c.runScript(fmt.Sprintf("A rename x%d x%d", number, number+1))
		}
		c.requireBatchStored()
		c.runScript(fmt.Sprintf("B exists x1 => false; B read x2 => v1; B read x%d => v%d; B count => %[2]d", fileCount+1, fileCount))
	})
}
