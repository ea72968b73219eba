package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// hiddenFlushScript leaves A in an update of f, and backs up its disk after the first flush.
const hiddenFlushScript = "share f 0123456789; A open-exclusive h f write; A write-at h 0 ab; A flush h; A back-up"

// draftEnding is the rest of the update of hiddenFlushScript.
type draftEnding struct{ name, script, content string }

var draftEndings = []draftEnding{
	{"rollback", "A write-at h 0 01; A close h", "0123456789"},
	{"flushed rollback", "A write-at h 4 cd; A flush h; A write-at h 0 012345; A flush h; A close h", "0123456789"},
	{"commit", "A write-at h 2 cd; A flush h; A close h", "abcd456789"},
}

func TestOldDiskDoesNotPublishAReplacedDraft(t *testing.T) {
	for _, ending := range draftEndings {
		for _, sequel := range []struct{ script, tree string }{
			{"sync", "f=" + ending.content},
			{"A delete f", ""},
			{"sync; B read f; wait 1m; B delete f", ""},
			{"A rename f g", "g=" + ending.content},
			{"sync; B write f:tag tagged", "f=" + ending.content},
			{"sync; B read f; wait 1m; B write f later", "f=later"},
			{"sync; B read f; wait 1m; B write f later; sync; B delete f", ""},
		} {
			for _, restore := range []string{"restore", "restore-without-index"} {
				t.Run(fmt.Sprint(ending.name, ", ", sequel.script, ", ", restore), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						c := startCluster(t, true)
						c.runScript(fmt.Sprintf("%s; wait 1s; %s; %s; sync; A %s; A wait-ready; tree => %s", hiddenFlushScript, ending.script, sequel.script, restore, sequel.tree))
					})
				})
			}
		}
	}
}

// A delete discards the draft, so no stored version is known to contain it.
func TestOldDiskKeepsADraftWithoutASuccessorAsACopy(t *testing.T) {
	for _, restore := range []string{"restore", "restore-without-index"} {
		t.Run(restore, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript(hiddenFlushScript + "; wait 1s; A delete f; A close h; sync; A " + restore + "; A wait-ready; tree => f (conflict A)=ab23456789")
			})
		})
	}
}

// publishFromBackup lets the backup of A publish its draft, runs script, and starts A from its present disk.
func publishFromBackup(c *cluster, script string) {
	g := c.gateways[0]
	standby := g.backup
	c.runScript("A back-up")
	primary := g.backup
	g.backup = standby
	c.runScript("A restore; A heal; tree => f=ab23456789; " + script + "; sync")
	g.backup = primary
	c.runScript("A restore; A wait-ready")
}

func TestPublishedDraftGivesWayToTheRollbackOfAReclaimedHandle(t *testing.T) {
	for _, ending := range []string{"A close h", "A flush h"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("share f 0123456789; A open h f write; A lock h 0 10; A store-record h; A write-at h 0 ab; A flush h; A back-up; A kill")
			recovered := c.gateways[0].takeHandle(t)
			require.NoError(t, recovered.Err)
			recovered.RestoreLock(0, 10)
			c.gateways[0].handles["h"] = recovered.Handle
			c.runScript("A partition; wait 1s; A write-at h 0 01; " + ending)
			publishFromBackup(c, "sync")
			c.runScript("tree => f=0123456789")
		})
	}
}

// The backup stands for the standby of a split pair, and the original disk for its isolated primary.
func TestPublishedDraftGivesWayToItsSuccessor(t *testing.T) {
	unpublished := draftEnding{"unclosed rollback", "A write-at h 0 01; A flush h", "0123456789"}
	for _, ending := range append([]draftEnding{unpublished}, draftEndings...) {
		for _, meanwhile := range []struct{ script, tree string }{
			{"sync", "f=%s"},
			{"B write f:tag tagged", "f=%s"},
			{"B read f; wait 1m; B write f later", "f=later, f (conflict A)=%s"},
		} {
			t.Run(ending.name+", "+meanwhile.script, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript(hiddenFlushScript + "; A partition; wait 1s; " + ending.script)
					publishFromBackup(c, meanwhile.script)
					c.runScript("tree => " + fmt.Sprintf(meanwhile.tree, ending.content))
				})
			})
		}
	}
}
