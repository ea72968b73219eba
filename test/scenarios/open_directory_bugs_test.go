package scenarios

import (
	"strings"
	"testing"
	"testing/synctest"
)

// The tests in this file are expected failures about directories and order, like those of open_bugs_test.go.

// runOpenScript is runRegressionScript for an expected failure.
func runOpenScript(t *testing.T, prepare func(*cluster), script, trigger, control string) {
	selectOpenBugCase(t)
	runRegressionScript(t, prepare, script, trigger, control)
}

func TestRenameOfAMergedDirectoryTakesOnlyItsOwnFiles(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 B partition; A mkdir $trigger; B mkdir $trigger; A write $trigger/a a; B write $trigger/b b; B heal; sync
		A rename $trigger tower
		A list tower => a`, "staging", "staging.tmp")
}

func TestDirectoryThatIsReplacedAfterHoursCopiesAnUnreadEdit(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A mkdir p; share p/f v1; A write p/f v2; sync; wait 1m; B rename p old; B clock $trigger
		repeat 1 B mkdir p; B write p/f edit; B delete-tree old
		contents => edit, v2`, "2h", "1m")
}

func TestPackageSaveThatDeletesFirstAppearsWhole(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A mkdir p.pkg; share p.pkg/f v1; A latency 50ms; A mkdir new; A write new/f v2; $trigger
		repeat 500 wait 10ms; B exists p.pkg/f => true`,
		"A delete-tree p.pkg; A rename new p.pkg", "A rename p.pkg old; A rename new p.pkg; A delete-tree old")
}

func TestRenameInBulkAppearsAfterAnEarlierRenameThatLosesARace(t *testing.T) {
	runOpenScript(t, func(c *cluster) { c.gateways[1].refusePuts("first", "first (conflict B)") },
		`repeat 1 share a v1; share b v2; B wait-ready; B partition; B crash; B wait-ready
		repeat $trigger B write g$i v1
		repeat 1 B rename a first; B rename b second
		repeat $trigger B write h$i v1
		repeat 1 wait 30s; B reconnect; wait 5s; A write first other; wait 1m
		C exists second => false`, "20", "1")
}

func TestTemporaryFileThatIsRenamedBeforeItsRaceArrivesGetsNoCopy(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 B partition; A write data.tmp own; A open-metadata h data.tmp; wait 10s; B write data.tmp other; $trigger; B heal; wait 20s
		repeat 1 A rename-handle h first; A close h; B rename data.tmp second; A heal
		tree => first=own, second=other`, "A partition", "wait 1s")
}

func TestThousandsOfRenumberedFilesAppearWithin30Seconds(t *testing.T) {
	fileCount := 2000
	if selectOpenBugCase(t) {
		fileCount = 100
	}
	checkRenumberingFreshness(t, fileCount)
}

func TestDirectoryWithOtherRightsDoesNotWaitForTheHistoryOfAReplacedFile(t *testing.T) {
	refusePacks := func(c *cluster) {
		c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && strings.Contains(key, "packs/") {
				return errLinkDown
			}
			return nil
		})
	}
	runOpenScript(t, refusePacks, `repeat 1 B mkdir p; B write p/scan v1; sync; B write p/scan scan*3000000; B delete-tree p
		repeat 1 B mkdir $trigger; B.colleague write p/f b; wait 30s
		A read p/f => b`, "p restricted", "p")
}

func TestPausedTreeDeleteThatAMoveInterruptsIsReported(t *testing.T) {
	runOpenScript(t, nil, `A mkdir p
		repeat 3 share p/f$i v1
		repeat 1 B partition; A rename p archive; wait 10s; B delete p/f1; B delete p/f2; wait $trigger; B heal; sync; wait 10s
		reports => POSSIBLY_OVERWRITTEN`, "20s", "0s")
}

func TestTwoMovesInASnapshotRestoreNoDeleteThatTheirSiteHadSeen(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A mkdir p; share p/f v1; share p/earlier v1; B delete p/earlier; sync; wait 1m
		repeat 1 B partition; $trigger; B delete-tree p; wait 5s; A trim-feed; wait 2m; B heal; sync; wait 10s
		tree => kept/f=v1`, "A rename p draft; A rename draft kept", "A rename p kept")
}

func TestDirectoryThatIsMadeAgainBehindAnUploadStaysSeparateFromItsMovedPredecessor(t *testing.T) {
	content := "scan*3000000"
	if selectOpenBugCase(t) {
		content = "v2"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		allowPacks := refusePackPuts(c)
		c.runScript("B mkdir p; B write p/scan v1; B write p/f issued; sync; wait 1m; A partition; A rename p issued")
		c.runScript("B write p/scan " + content + "; B delete-tree p; B mkdir p; B write p/f draft; wait 20s")
		allowPacks()
		c.runScript("wait 1m; A heal; sync; wait 10s; C read issued/f => issued")
	})
}
