package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/kv"
)

func TestStaleIncrementOfEvictedVersionKeepsItsDocument(t *testing.T) {
	const colleagueSave = "A read f; A write f theirs*30000; sync"
	for name, test := range map[string]struct{ beforeEviction, afterEviction string }{
		"loaded version": {"wait 1s", colleagueSave + "; B.viewer read f"},
		"in an outage":   {"wait 1s", colleagueSave + "; B.viewer read f; B partition; wait 1m"},
		"both versions":  {colleagueSave, "wait 1s"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A write g a*20000+edit*400; share f a*20000; A delete g; sync; " + test.beforeEviction + "; wait 1m")
				evictCache(c.gateways[1])
				c.runScript("sync; " + test.afterEviction)
				c.runScript("B open h f write; B write-at h 20000 edit*400; B close h; wait 1m; B heal; wait 1m; sync")
				c.runScript("B read f => a*20000+edit*400; A read f => a*20000+edit*400; contents => a*20000+edit*400, theirs*30000")
			})
		})
	}
}

// evictCache restarts g without its cached content.
func evictCache(g *gateway) {
	disks := g.disks.cloneAfterKill()
	for _, name := range disks.files.FileNames() {
		if strings.HasPrefix(name, "cache") {
			require.NoError(g.cluster.t, disks.files.Remove(name))
		}
	}
	g.restartFrom(disks)
}

// A viewer keeps the file open, so the document does not take the name.
func TestLaterPatchesOfEvictedVersionUpdateItsCopy(t *testing.T) {
	for name, test := range map[string]struct {
		offset   int
		expected string
	}{
		"increments": {20000, "a*10000+b*1200+c*8800+edit1*400+edit2*400+edit3*400"},
		"in place":   {10000, "a*10000+edit1*400+edit2*400+edit3*400+c*8800"},
	} {
		for _, faults := range [][2]string{{"wait 1s", "wait 1s"}, {"B partition", "wait 1s"}, {"B partition", "B crash; B.viewer open v f read"}} {
			t.Run(fmt.Sprint(name, faults), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript("A write g " + test.expected + "; share f a*10000+b*1200+c*8800; A delete g; sync; wait 1m")
					evictCache(c.gateways[1])
					c.runScript("sync; A read f; A write f theirs*30000; sync; B.viewer read f; B.viewer open v f read; " + faults[0])
					for index := range 3 {
						c.runScript(fmt.Sprintf("B open h f write; B write-at h %d edit%d*400; B close h; wait 20s", test.offset+400*index, index+1))
					}
					c.runScript(faults[1] + "; B heal; wait 1m; sync; A has-content " + test.expected + " => true; A has-content theirs*30000 => true; conflicts => 2")
				})
			})
		}
	}
}

func TestLaterSavesContinueADocumentThatHasReplacedItsMix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write g a*10000+edit*400+c*9600; A write g a*10000+edit*400+c*9600+more*400; share f a*10000+b*400+c*9600; A delete g; sync; wait 1m")
		c.runScript("B stop")
		c.gateways[1].disks.cache = kv.NewMemory()
		c.runScript("B start; sync; A read f; A write f theirs*30000; sync")
		c.runScript("B open h f write; B write-at h 10000 edit*400; B close h; wait 20s; B read f => a*10000+edit*400+c*9600; B crash; B append f more*400")
		c.runScript("contents => a*10000+edit*400+c*9600+more*400, theirs*30000; A read f => a*10000+edit*400+c*9600+more*400; reports =>")
	})
}

func TestLateRebaseLeavesTheNameToALaterSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write g a*20000+edit*400; share f a*20000; A delete g; sync; wait 1m")
		evictCache(c.gateways[1])
		c.runScript("sync; A read f; A write f theirs*30000; sync; B.colleague read f; B partition")
		c.runScript("B open h f write; B write-at h 20000 edit*400; B close h; B.colleague read f; B.colleague write f later; B heal; wait 1m")
		c.runScript("contents => a*20000+edit*400, later, theirs*30000; A read f => later")
	})
}

// An expected failure, as in open_bugs_test.go. In the control case, the viewer closes the file.
func TestOpenFileGetsTheDocumentOfALateRebase(t *testing.T) {
	viewerSteps := "B.viewer open v f read; B.viewer read-handle v"
	if selectOpenBugCase(t) {
		viewerSteps += "; B.viewer close v"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A write g a*20000+edit*400; share f a*20000; A delete g; sync; wait 1m")
		evictCache(c.gateways[1])
		c.runScript("sync; A read f; A write f theirs*30000; sync; " + viewerSteps)
		c.runScript("B open h f write; B write-at h 20000 edit*400; B close h; wait 1m; A read f => a*20000+edit*400")
	})
}

func TestLaterPatchesOfAClosedEvictedFileEndInOneDocument(t *testing.T) {
	const expected = "a*20000+edit1*400+edit2*400+edit3*400"
	for _, faults := range [][2]string{{"wait 1s", "wait 1s"}, {"B partition", "wait 1s"}, {"B partition", "B crash"}} {
		t.Run(fmt.Sprint(faults), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A write g " + expected + "; share f a*20000; A delete g; sync; wait 1m")
				evictCache(c.gateways[1])
				c.runScript("sync; A read f; A write f theirs*30000; sync; B.viewer read f; " + faults[0])
				for index := range 3 {
					c.runScript(fmt.Sprintf("B open h f write; B write-at h %d edit%d*400; B close h; wait 20s", 20000+400*index, index+1))
				}
				c.runScript(faults[1] + "; B heal; wait 1m; sync; A has-content " + expected + " => true; A has-content theirs*30000 => true")
				conflictCount, err := c.runCommand([]string{"conflicts"})
				require.NoError(t, err)
				require.Contains(t, []string{"1", "2"}, conflictCount, "the document has the name or one copy")
			})
		})
	}
}
