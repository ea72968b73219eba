package scenarios

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// These are expected failures, as in open_bugs_test.go.

func TestSlowProgramReadsItsOwnTemporaryFileAfterARestart(t *testing.T) {
	delay := "6m"
	if selectOpenBugCase(t) {
		delay = "1m"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("A write data.tmp own; wait 1s; B write data.tmp other; wait 20s; A crash; wait " + delay)
		user := c.gateways[0].getClient("user")
		require.NoError(t, user.withHandle("data.tmp", vfs.OpenOptions{FollowsOwnTemporaryFile: true}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			data, err := user.readAll(handle)
			require.Equal(t, "own", string(data))
			return err
		}))
	})
}

func TestRacingRenamesLeaveOneFile(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 share f v1; B partition; A rename f a1; A rename a1 a2; wait 10s; $trigger; B heal; sync; wait 1m
		A count => 1`, "B rename f b1; B rename b1 b2", "wait 1s")
}

// In the control case, site A closes both files first.
func TestFilesOfOneDatabaseKeepTheVersionsOfOneSite(t *testing.T) {
	closeSteps := "B close u; B close j; wait 2s; A close i"
	if selectOpenBugCase(t) {
		closeSteps = "A close i; wait 2s; B close u; B close j"
	}
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		c.runScript("share table v1; share index v1; B partition; A open t table write; A open i index write; B open u table write; B open j index write")
		c.runScript("A write-at t 0 aa; A write-at i 0 aa; B write-at u 0 bb; B write-at j 0 bb; A close t; wait 2s; " + closeSteps)
		c.runScript("wait 10s; B heal; sync; wait 1m")
		tableContent, err := c.runCommand([]string{"C", "read", "table"})
		require.NoError(t, err)
		c.runScript("C read index => " + tableContent)
	})
}

func TestLockedPatchOfAColleaguesUnreadSaveMakesACopy(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 share f a*9000+b*9000+c*9000; $trigger read f; $trigger write f a*9000+b*9000+t*9000; wait 1m
		repeat 1 B open h f write; B lock h 0 30000; B read-at h 0 10; B write-at h 20000 e*100; B close h; wait 1m
		conflicts => 1`, "B.colleague", "A")
}

func TestReadAndRewriteAfterOwnAppendGetsNoNotice(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A write f a*1024+b*1024+c*1024+d*1024; sync; wait 1m; $trigger; B append f e*1024; wait 5s
		repeat 1 B open h f write; B read-handle h; B write-at h 0 b*1024+c*1024+d*1024+e*1024; B resize h 4096; B close h; wait 1m
		reports =>`, "wait 1s", "B read f")
}
