package files

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

// The tests in this file are expected failures. Scripts in test/regression run them; see journal/strict-checks.md.

// selectOpenBugCase skips the test unless its script runs it.
func selectOpenBugCase(t *testing.T) (isControl bool) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	return selected == "control"
}

// The control case names a previous session.
func TestReopenWithoutPreviousSessionFailsAfterAPowerLoss(t *testing.T) {
	isControl := selectOpenBugCase(t)
	synctest.Test(t, func(t *testing.T) {
		config, tablePath := newDurableConfig(t)
		alice := newTestClient(t, NewServer(config), "alice")
		alice.save("plan.dwg", "v1")
		time.Sleep(2 * syncDelay)
		syncedContent, err := os.ReadFile(tablePath)
		require.NoError(t, err)
		alice.open("plan.dwg", forReopening).write("w")
		alice.server.Close()
		require.NoError(t, os.WriteFile(tablePath, syncedContent, 0o600))

		config.BootSalt = "next boot"
		alice.server = NewServer(config)
		defer alice.server.Close()
		if isControl {
			alice.previousSessionID = 1
		}
		alice.connect(defaultShare)
		alice.requireStatus(alice.open("plan.dwg", forReopening).tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
	})
}

// The control case is early in the split.
func TestAppleReopenByNameFailsLateInASplit(t *testing.T) {
	isControl := selectOpenBugCase(t)
	synctest.Test(t, func(t *testing.T) {
		config, _ := newDurableConfig(t)
		config.MayLackPeerState, config.IsSplitSuspected = func() bool { return true }, func() bool { return isControl }
		server := NewServer(config)
		defer server.Close()
		newTestClient(t, server, "bob").save("plan.dwg", "v1")
		alice := newTestClient(t, server, "alice")
		alice.session.identity.SessionID = 1
		alice.open("", forDirectory.withContext(contextApple, []byte{0: 1, 8: 7, 23: 0})).close()
		alice.requireStatus(alice.open("plan.dwg", forReopening).tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
	})
}

// The control case sends its write.
func TestWritableHandleLosesWriteOrHandleCaching(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1))
		if isControl {
			file.write("v2")
		}
		if file.caching == cachingAll {
			require.NotEqual(t, cachingAll, alice.receiveBreak(10*time.Second+time.Millisecond))
		}
	})
}

// The control case reads through a new handle.
func TestFlushedWriterReadsColleaguesClosedSave(t *testing.T) {
	isControl := selectOpenBugCase(t)
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		flushed, replacing := bob.open("plan.dwg", forOverwriting), alice.open("plan.dwg", forEditing)
		flushed.write("BB")
		flushed.flush()
		replacing.setSize(0)
		replacing.write("AA")
		if replacing.close(); isControl {
			flushed.close()
			flushed = bob.open("plan.dwg", forEditing)
		}
		flushed.requireRead("AA")
	})
}
