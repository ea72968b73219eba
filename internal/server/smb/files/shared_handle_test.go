package files

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

var forUpdating = createOptions{access: security.FileGenericRead | security.FileGenericWrite, disposition: dispositionOpen}

// announceMacOS sends the query that macOS sends at each mount and reconnect.
func (c *testClient) announceMacOS() {
	c.open("", forDirectory.withContext(contextApple, []byte{0: 1, 8: 7, 23: 0})).close()
}

// openSharedReader returns a Mac's handle that has read "v1".
func (c *testClient) openSharedReader() testFile {
	c.announceMacOS()
	reader := c.open("plan.dwg", forReading.withLease(1))
	reader.requireRead("v1")
	return reader
}

// upgradeAccess sends the requests of a Mac whose second program opens the file of f for writing.
func (f testFile) upgradeAccess() testFile {
	defer f.close()
	return f.open("plan.dwg", forUpdating.withLease(1))
}

func TestUpgradedHandleKeepsVersionOfItsReaders(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		reader := alice.openSharedReader()
		remote.save("plan.dwg", "remote")
		waitForSynchronization()
		upgraded := reader.upgradeAccess()
		upgraded.requireRead("v1")
		requireCaching(t, upgraded.caching, cachingNone)
		listed := alice.session.listPinnedVersions(alice.session.opens[alice.open("", forDirectory).id.Volatile])
		require.Len(t, listed, 1)
		for _, info := range listed {
			require.EqualValues(t, len("v1"), info.Size)
		}
		upgraded.close()
		alice.requireContent("plan.dwg", "remote")
	})
}

func TestSaveThroughUpgradedHandleKeepsBothVersions(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		reader := alice.openSharedReader()
		remote.save("plan.dwg", "remote")
		waitForSynchronization()
		upgraded := reader.upgradeAccess()
		upgraded.write("v3")
		upgraded.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v3")
		remote.requireContent("plan (conflict site1).dwg", "remote")
	})
}

func TestUpgradedHandleFollowsOnlyAppendsAndLockedUpdates(t *testing.T) {
	for _, testCase := range []struct {
		content, expected  string
		isRemote, isLocked bool
	}{
		{content: "v1 row", expected: "v1 row", isRemote: true},
		{content: "v1 row", expected: "v1 row"},
		{content: "v2", expected: "v2", isLocked: true},
		{content: "v2", expected: "v1"},
	} {
		runTwoSites(t, func(_ *testing.T, alice, author, remote *testClient) {
			reader := alice.openSharedReader()
			if testCase.isRemote {
				author = remote
			}
			update := author.open("plan.dwg", forUpdating)
			if testCase.isLocked {
				update.run(wire.CommandLock, encodeLock(update.id, lockExclusive))
			}
			update.write(testCase.content)
			update.close()
			waitForSynchronization()
			reader.upgradeAccess().requireRead(testCase.expected)
		})
	}
}

func TestUpgradeOfInvalidatedHandleFails(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.openSharedReader()
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		locked := forUpdating.withLease(1)
		locked.denied = shareWrite // For O_SHLOCK, macOS uses a second handle.
		editor := alice.open("plan.dwg", locked)
		editor.requireRead("v2")
		editor.close()
		alice.requireOpenStatus("plan.dwg", forUpdating.withLease(1), wire.StatusFileInvalid)
	})
}

func TestWriterOfOtherClientGetsCurrentVersionBesideOlderReader(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		reader := alice.open("plan.dwg", forReading.withLease(1))
		reader.requireRead("v1")
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		reader.upgradeAccess().requireRead("v2")
	})
}

// disconnectIdleWriter flushes content, unless that is empty, through a durable handle that then stays unreclaimed. It
// returns the options that reclaim it.
func (c *testClient) disconnectIdleWriter(content string) createOptions {
	c.connectAsLinux()
	writer := c.open("plan.dwg", forUpdating.withLease(1).withContext(contextDurable, make([]byte, 16)))
	if content != "" {
		writer.write(content)
		writer.flush()
	}
	c.session.End(EndConnectionLost)
	c.connect(defaultShare)
	return forUpdating.withLease(1).withContext(contextReconnect, writer.id.Append(nil))
}

func TestReaderBesideUnreclaimedWriterKeepsItsVersion(t *testing.T) {
	for _, isOpenedFirst := range []bool{false, true} {
		runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
			unfinished := bob.open("plan.dwg", forUpdating)
			alice.disconnectIdleWriter("")
			if !isOpenedFirst {
				unfinished.write("w")
			}
			reader := alice.open("plan.dwg", forReading.withLease(1))
			unfinished.write("w")
			reader.requireRead("v1")
		})
	}
}

func TestReaderSeesWritesOfWriterThatIsReclaimedLater(t *testing.T) {
	for _, flushed := range []string{"", "v2"} {
		runTwoSites(t, func(_ *testing.T, alice, _, _ *testClient) {
			reconnect := alice.disconnectIdleWriter(flushed)
			reader := alice.open("plan.dwg", forReading.withLease(1))
			reader.requireRead(cmp.Or(flushed, "v1"))
			alice.open("plan.dwg", reconnect).write("v3")
			reader.requireRead("v3")
		})
	}
}
