package scenarios

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/objectstore"
)

// Scripts in test/regression also run the tests in this file, with their control cases.

func isControlCase() bool { return os.Getenv("SITEFS_OPEN_BUG_CASE") == "control" }

// runRegressionScript runs script with $trigger replaced by trigger, or by control in the control case. prepare may be nil.
func runRegressionScript(t *testing.T, prepare func(*cluster), script, trigger, control string) {
	if isControlCase() {
		trigger = control
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		if prepare != nil {
			prepare(c)
		}
		for line := range strings.Lines(strings.ReplaceAll(script, "$trigger", trigger)) {
			c.runLine(scriptLine{"inline script", strings.TrimSpace(line)})
		}
	})
}

func TestCopyByAnOldPathKeepsTheArchivedOpenFile(t *testing.T) {
	runRegressionScript(t, nil, `repeat 1 A mkdir P; share P/f v1; B open h P/f read; A rename P Q; sync
		repeat 1 $trigger; B write P/f template; B close h
		contents => template, v1`, "B open-metadata d P; B close d", "B mkdir P")
}

func TestMovedDirectorySurvivesADeleteByALostGateway(t *testing.T) {
	runRegressionScript(t, nil, `repeat 1 A mkdir p; share p/f v1; A partition; A rename p kept; B delete-tree p; wait 10s
		repeat 1 B $trigger; A heal; sync; wait 10s
		tree => kept/f=v1`, "lose-disk", "crash")
}

func TestMoveInASnapshotRestoresNoDeleteThatItsSiteHadSeen(t *testing.T) {
	runRegressionScript(t, nil, `repeat 1 A mkdir p; share p/f v1; share p/earlier v1; B delete p/earlier; sync; wait 1m
		repeat 1 B partition; A rename p kept; B delete-tree p; wait 5s; $trigger; wait 2m; B heal; sync; wait 10s
		tree => kept/f=v1`, "A trim-feed", "wait 1s")
}

func TestLateRemovalOfASwappedDirectoryRestoresNoFile(t *testing.T) {
	runRegressionScript(t, nil, `repeat 1 A mkdir p; share p/f v1; A partition; wait 10s; B delete-tree p; wait 10s; A latency 500ms
		repeat 1 A mkdir new; A write new/f v2; A rename p old; A rename new p; A delete-tree old; $trigger; wait 20s; A heal; wait 40s
		repeat 1 B heal; sync; wait 10s
		tree => p/f=v2`, "wait 1s", "B partition")
}

func TestRenameOfAMergedDirectoryTakesNoOtherFile(t *testing.T) {
	runRegressionScript(t, nil, `repeat 1 B partition; A mkdir staging; B mkdir staging; A write staging/plan own; wait 1s; B write staging/plan other; B heal; sync
		A mkdir tower
		A rename staging $trigger => error: not found`, "first", "tower/first")
}

// refusePackPuts keeps the large files of site B from being stored, until the result is called.
func refusePackPuts(c *cluster) (allow func()) {
	var isAllowed atomic.Bool
	c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
		if isPut && !isAllowed.Load() && strings.Contains(key, "packs/") {
			return errLinkDown
		}
		return nil
	})
	return func() { isAllowed.Store(true) }
}

func TestRaceOfADirectoryThatIsMadeAheadOfItsRemovalIsReported(t *testing.T) {
	for _, race := range []string{"move", "grant"} {
		t.Run(race, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				allowPacks := refusePackPuts(c)
				racer, maker := c.gateways[0].getClient("user"), c.gateways[1].getClient("user")
				require.NoError(t, maker.makeDirectory("p", encodeOwnedDescriptor(1)))
				c.runScript("B write p/scan v1; sync; wait 1m; A partition")
				if race == "move" {
					c.runScript("A rename p issued")
				} else { // The make is planned before B notices its outage.
					require.NoError(t, racer.setMetadata("p", vfs.MetadataChange{SecurityDescriptor: security.NewDefaultDescriptor(true).Encode()}))
					c.runScript("B partition; A heal")
				}
				c.runScript("B write p/scan scan*3000000; B delete-tree p")
				require.NoError(t, maker.makeDirectory("p", encodeOwnedDescriptor(1)))
				c.runScript("B write p/f draft; wait 20s; B heal; wait 20s; A heal; wait 30s")
				allowPacks()
				c.runScript("sync; wait 10s; reports => VOID_MOVE")
			})
		})
	}
}

func TestRemadeDirectoryThatLosesItsNameToARevivedOneIsReported(t *testing.T) {
	for _, test := range []struct{ racingScript, laterScript, expectedReports string }{
		{"A write p/new v1", "wait 1s", "VOID_MOVE"},
		{"A write p/new v1", "wait 20s; B crash", "VOID_MOVE"},
		{"A write p/new v1", "B rename p q", ""},
		{"wait 1s", "wait 1s", ""},
	} {
		t.Run(test.racingScript+"; "+test.laterScript, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				racer, maker := c.gateways[0].getClient("user"), c.gateways[1].getClient("user")
				require.NoError(t, maker.makeDirectory("p", encodeOwnedDescriptor(1)))
				c.runScript("B write p/old v1; sync; wait 1m; B partition; wait 30s")
				require.NoError(t, racer.setMetadata("p", vfs.MetadataChange{SecurityDescriptor: security.NewDefaultDescriptor(true).Encode()}))
				c.runScript(test.racingScript + "; B delete-tree p")
				require.NoError(t, maker.makeDirectory("p", encodeOwnedDescriptor(1)))
				c.runScript("B write p/f draft; " + test.laterScript + "; wait 20s; B heal; sync; wait 30s; sync; reports => " + test.expectedReports)
			})
		})
	}
}

func TestSlowProgramReadsItsOwnTemporaryFile(t *testing.T) {
	delay := "6m"
	if isControlCase() {
		delay = "1m"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A write data.tmp own; wait 1s; B write data.tmp other; wait " + delay)
		user := c.gateways[0].getClient("user")
		require.NoError(t, user.withHandle("data.tmp", vfs.OpenOptions{FollowsOwnTemporaryFile: true}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			data, err := user.readAll(handle)
			require.Equal(t, "own", string(data))
			return err
		}))
	})
}

func TestRenamedFileWithAnUnreadableBaseKeepsAName(t *testing.T) {
	refusePackReads := func(c *cluster) {
		c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
			if isPut || !strings.Contains(key, "packs/") {
				return nil
			}
			return objectstore.ErrArchived
		})
	}
	runRegressionScript(t, refusePackReads, `repeat 1 A write f base*3000000; sync; wait 1m; B write f:tag red; wait 3s
		repeat 1 B rename f old; B write $trigger v2; A await $trigger v2; wait 30s
		A count => 2`, "f", "g")
}

func TestChangeOfAnEarlyOutcomeDelaysNoOtherFile(t *testing.T) {
	name := "other"
	if isControlCase() {
		name = "d/other"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("A mkdir d; share f v1; wait 1s")
		c.storeWithoutOutcome("write f v2")
		c.runScript("B read f => v2; B write f v3; B.colleague write " + name + " v1; wait 4s")
		if c.gateways[1].site.Uploader.Statistics().PutCount == 0 {
			t.Errorf("the put of %s has not begun, expected one put", name)
		}
	})
}

func TestMovingSiteRestoresATreeWhoseRestoreIsNeverStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		var refusesEntries atomic.Bool
		c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && refusesEntries.Load() && strings.Contains(key, "entries/") {
				return errLinkDown
			}
			return nil
		})
		c.runScript("A mkdir p; share p/f v1; A partition; A rename p kept; B delete-tree p; wait 15s")
		refusesEntries.Store(true)
		c.runScript("A heal; wait 30s; C read kept/f => v1")
		refusesEntries.Store(false)
		c.runScript("tree => kept/f=v1; reports => VOID_MOVE")
	})
}
