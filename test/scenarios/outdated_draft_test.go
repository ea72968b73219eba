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
	runOnBackup(c, "A restore; A heal; tree => f=ab23456789; "+script)
}

// runOnBackup runs script, which restores the backup of A, and then starts A from its present disk.
func runOnBackup(c *cluster, script string) {
	g := c.gateways[0]
	standby := g.backup
	c.runScript("A back-up")
	primary := g.backup
	g.backup = standby
	c.runScript(script + "; sync")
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

// Each disk merges a state of the draft with the changes of B that it has. Only the backup has the second change.
func TestMergedDraftIsNoBaseOfItsSuccessor(t *testing.T) {
	for _, ending := range draftEndings {
		t.Run(ending.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("share f 0123456789; A open h f write; A lock h 0 10; A write-at h 0 ab; A flush h")
				c.runScript("B write f:first 1; sync; A back-up; A partition; B write f:second 2; wait 1s; " + ending.script)
				runOnBackup(c, "A restore-without-index; A heal; A wait-ready; sync; B read f => ab23456789; B read f:second => 2")
				c.runScript("sync; B read f:first => 1; B read f:second => 2")
			})
		})
	}
}

// remoteChanges are changes of f by B while A has flushed an update, with what f must hold after A's rollback.
var remoteChanges = []struct{ script, check string }{
	{"B write f:tag tagged", "B read f => 0123456789; B read f:tag => tagged"},
	{"B read f; wait 1m; B write f edited", "B read f => edited"},
}

func TestRollbackReplacesADraftThatWasPublishedOverARemoteChange(t *testing.T) {
	for _, change := range remoteChanges {
		for _, rollback := range []string{"A write-at h 0 01; A close h", "A write-at h 0 01; A flush h; A close h", "A write-at h 0 01; A flush h"} {
			t.Run(change.script+", "+rollback, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript(hiddenFlushScript + "; " + change.script + "; sync; A back-up; A partition; wait 1s; " + rollback)
					runOnBackup(c, "A restore; A heal; A wait-ready")
					c.runScript("sync; " + change.check)
				})
			})
		}
	}
}

func TestOldDiskDoesNotPublishADraftThatWasRolledBackAfterARemoteChange(t *testing.T) {
	for _, change := range remoteChanges {
		for _, restore := range []string{"restore", "restore-without-index"} {
			t.Run(change.script+", "+restore, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript(hiddenFlushScript + "; " + change.script + "; sync; A write-at h 0 01; A close h; sync")
					c.runScript("A " + restore + "; A wait-ready; sync; " + change.check)
				})
			})
		}
	}
}

func TestPublishedDraftGivesWayToTheDeleteOfItsWriter(t *testing.T) {
	for _, update := range []string{"wait 1s", "A write-at h 4 cd; A flush h"} {
		for _, outcome := range []struct{ meanwhile, afterDelete, tree string }{
			{"sync", "A close h", ""},
			{"sync", "A close h; A write f new", "f=new"},
			{"B read f; wait 1m; B write f later", "A close h", "f=later"},
		} {
			t.Run(fmt.Sprint(update, outcome), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript(hiddenFlushScript + "; A partition; wait 1s; " + update + "; A delete f; " + outcome.afterDelete)
					publishFromBackup(c, outcome.meanwhile)
					c.runScript("tree => " + outcome.tree)
				})
			})
		}
	}
}
