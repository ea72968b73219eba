package scenarios

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/site"
)

// The tests in this file are expected failures. Scripts in test/regression run them; see journal/strict-checks.md.

// runOpenBugCase calls test with trigger, or with control in the control case.
func runOpenBugCase(t *testing.T, trigger, control string, test func(c *cluster, variant string)) {
	if selectOpenBugCase(t) {
		trigger = control
	}
	synctest.Test(t, func(t *testing.T) { test(startCluster(t, false), trigger) })
}

// requireResult fails with "wrong result" only if command succeeds, which tells the bug from a failed precondition.
func (c *cluster) requireResult(command, expected string) {
	actual, err := c.runCommand(strings.Fields(command))
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual, "wrong result of %q", command)
}

// In the control case the heartbeats stop with the link.
func TestOpenGetsTheCachedVersionWithin5SecondsWithoutHeartbeats(t *testing.T) {
	runOpenBugCase(t, "no heartbeats", "heartbeats", func(c *cluster, variant string) {
		file := &subscribedFile{cluster: c, style: "truncate", sizeBytes: 1100 << 10}
		link := &file.gateways[1].link
		file.gateways[1].adjustConfig = func(config *site.Config) {
			config.VFS.IsLinkSilent = func() bool { return variant == "heartbeats" && link.getFaults().isPartitioned }
		}
		file.runScript("B crash; B wait-ready")
		file.saveVersions(1)
		cached := file.latest
		file.requireContent(cached)
		link.change(func(faults *linkFaults) { faults.packReadDelay = time.Minute })
		require.Zero(c.t, file.saveVersions(1))
		time.Sleep(15 * time.Second) // The grace of the head ends.

		time.AfterFunc(2900*time.Millisecond, func() { link.change(func(faults *linkFaults) { faults.isPartitioned = true }) })
		startTime := time.Now()
		file.requireContent(cached)
		duration := time.Since(startTime)
		link.change(func(faults *linkFaults) { *faults = linkFaults{} })
		time.Sleep(time.Minute)
		require.Less(c.t, duration, 5*time.Second, "late open")
	})
}

// The control case reads the file after the crawler has been recognized.
func TestCrawlerDoesNotSubscribeToItsFirstFile(t *testing.T) {
	runOpenBugCase(t, "first", "last", func(c *cluster, position string) {
		const fileBytes = 1 << 20
		file := &subscribedFile{cluster: c, style: "truncate", sizeBytes: 200_000}
		require.Zero(c.t, file.saveVersions(1))
		archive := file.saveBrowsedFiles("archive", cacheBytes/fileBytes/3, fileBytes)
		if position == "first" {
			c.runScript("B.indexer read plan.dwg")
		}
		file.gateways[1].getClient("indexer").readPrefixes(c.t, archive, fileBytes, fileBytes)
		if position == "last" {
			c.runScript("B.indexer read plan.dwg")
		}
		require.Zero(c.t, file.saveVersions(1), "needless download")
	})
}

// This is TestRepeatedVersionOfAnotherSiteKeepsOneCopy before the rest is stored. In the control case it has been.
func TestRepeatedVersionOfAnotherSiteNeverHasTwoCopies(t *testing.T) {
	runOpenBugCase(t, "refused", "stored", func(c *cluster, backupState string) {
		isDocumentRefused, isBackupRefused := c.gateways[0].refusePuts("f.dwg"), c.gateways[1].refusePuts("f.bak")
		isDocumentRefused.Store(false)
		c.runScript("share f.dwg v0; A write f.dwg first; sync")
		isDocumentRefused.Store(true)
		c.runScript("A save autocad f.dwg second; C await f.bak first; wait 1s; B partition; B save autocad f.dwg b; wait 1s; A write f.dwg a")
		isDocumentRefused.Store(false)
		c.runScript("C await f.dwg a; B reconnect; wait 1m")
		isBackupRefused.Store(backupState == "refused")
		c.runScript("wait 1m")
		tree, err := c.runCommand([]string{"C", "tree"})
		require.NoError(c.t, err)
		require.LessOrEqual(c.t, strings.Count(tree, ").dwg=first"), 1, "duplicate copy in %s", tree)
	})
}

// The control case has never read the log.
func TestRotationByAFormerReaderMakesNoCopy(t *testing.T) {
	runOpenBugCase(t, "B read f", "wait 1s", func(c *cluster, step string) {
		c.runScript("A write f rows*400; sync; " + step + "; A open h f write; A write-at h 400 theirs*10; A close h; sync; wait 1m")
		c.runScript("B open h f write; B write-at h 410 own*10; B close h; B rename f f.1; B write f new; sync; wait 10m")
		c.requireResult("conflicts", "0")
	})
}

// In the control case the device closes the file.
func TestLostDeviceLeavesNoCopyAfterALockedUpdate(t *testing.T) {
	runOpenBugCase(t, "abort", "close", func(c *cluster, end string) {
		c.runScript("A write f aaaabbbb; sync; wait 1m; A.colleague open g f write; A open h f write")
		c.runScript("A.colleague lock g 0 4; A.colleague write-at g 0 AAAA; A.colleague flush g; A.colleague unlock g 0 4")
		c.runScript("A lock h 0 4; A write-at h 0 BBBB; A flush h; A unlock h 0 4; wait 10s; A " + end + " h; A.colleague close g; wait 1m")
		c.requireResult("tree", "f=BBBBbbbb")
	})
}
