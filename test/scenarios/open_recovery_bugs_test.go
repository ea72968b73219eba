package scenarios

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

// The tests in this file are expected failures, as in open_bugs_test.go.

// In the control case the outage begins before the rename aside, which is then not stored.
func TestDamagedSaveUndoesItsStoredRenameAside(t *testing.T) {
	const content = "v2*100000"
	renameScript := "A rename plan.dwg plan.bak; sync; A partition; wait 30s"
	if selectOpenBugCase(t) {
		renameScript = "A partition; wait 30s; A mkdir other; A rename plan.dwg plan.bak"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share plan.dwg v1; " + renameScript + "; A write plan.tmp " + content + "; A rename plan.tmp plan.dwg; wait 30s; A stop")
		c.gateways[0].damageContent(content, 5000)
		c.runScript("A start; A heal; sync; B exists plan.dwg => true; B read plan.dwg => v1")
	})
}

// The damaged bytes share a checksum with bytes that have been overwritten since. The control case has no restart.
func TestDamageBesideOverwrittenBytesLosesNoFlushAcrossARestart(t *testing.T) {
	const content = "v1*2000000"
	restartScript := "A crash; "
	if selectOpenBugCase(t) {
		restartScript = ""
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A open h f create; A write-at h 0 " + content + "; A flush h; wait 1m; B read f => " + content)
		c.runScript("A partition; wait 30s; A mkdir other; A write-at h 1999984 0123456789abcdefrow0; A flush h; wait 1m")
		c.gateways[0].damageContent(content, 2_000_000-16)
		c.runScript(restartScript + "A heal; wait 10m; B size f => 2000004")
	})
}

// The backup stands for the successor. The control case deletes the file instead of replacing it.
func TestPublishedNewFileGivesWayToItsReplacement(t *testing.T) {
	change, expectedTree := "A write f.tmp new; A rename f.tmp f; A close h", "f=new"
	if selectOpenBugCase(t) {
		change, expectedTree = "A delete f; A close h", ""
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		beginSplit := startPairMember(c)
		c.runScript("A open-exclusive h f create; A write-at h 0 ab23456789; A flush h; A back-up; A partition")
		beginSplit()
		c.runScript("wait 1s; " + change + "; wait 10m")
		publishFromBackup(c, "sync")
		c.runScript("wait 5s; tree => " + expectedTree)
	})
}

// The actor "heavy.second" has the user and address of "heavy", and another GUID. The control case keeps the GUID.
func TestHeavyWriterKeepsItsJournalShareWithANewGUID(t *testing.T) {
	returningActor := "heavy.second"
	if selectOpenBugCase(t) {
		returningActor = "heavy"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A partition; wait 30s")
		for round, actor := range []string{"heavy", returningActor} {
			for index := 0; ; index++ {
				name := fmt.Sprintf("file%d-%d", round, index)
				if c.gateways[0].getClient(actor).write(name, c.parseContent(name+"*200000")) != nil {
					break
				}
				if index == 1000 {
					t.Fatal("the journal refused none of 1000 saves")
				}
			}
		}
		c.runScript("A.colleague write plan.dwg plan*1000000")
	})
}

// The control case renames the file within its directory.
func TestMoveOfAnEarlyOutcomeDelaysNoOtherDirectory(t *testing.T) {
	change := "rename f d/g"
	if selectOpenBugCase(t) {
		change = "rename f g"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A mkdir d; A mkdir unrelated; share f v1; wait 1s")
		c.storeWithoutOutcome("write f v2")
		c.runScript("B read f => v2; B " + change + "; B.colleague write unrelated/other v1; wait 4s")
		assert.NotZero(t, c.gateways[1].site.Uploader.Statistics().PutCount, "the upload of unrelated/other has not begun after 4s")
		c.healSequencerAndWriter()
	})
}

func TestUserWithAFailedReadKeepsTheCachedVersion(t *testing.T) { runOpenScenarios(t, "failed_reader") }
