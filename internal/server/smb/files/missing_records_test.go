package files

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

func TestOnlyASessionThatBeginsInASplitIsSuspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newDurableConfig(t)
		isSplit := false
		config.MayLackPeerState = func() bool { return isSplit }
		server := NewServer(config)
		defer server.Close()
		client := vfs.Client{User: "alice"}
		reopenInSession := func(id, previousID uint64) (isSuspected bool) {
			server.recordLogon(Identity{Client: client, SessionID: id, PreviousSessionID: previousID})
			return server.arrivals.recordOpen(client, computeWriterKey(client, "plan.dwg"), time.Now())
		}
		require.False(t, reopenInSession(1, 0), "a session before the split")
		isSplit = true
		require.False(t, reopenInSession(2, 1), "a reconnect to the same member")
		require.True(t, reopenInSession(3, 101), "a session of the peer")
		require.False(t, reopenInSession(4, 3), "the client has had its error")
		time.Sleep(2 * reopenWindow)
		require.True(t, reopenInSession(5, 102), "the client has used the peer again")
		require.True(t, reopenInSession(6, 0), "a session that names no previous one")
	})
}

func TestDurableHandleOfPeerIsRefusedLateInASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newDurableConfig(t)
		config.MayLackPeerState = func() bool { return true }
		server := NewServer(config)
		defer server.Close()
		alice, bob := newTestClient(t, server, "alice"), newTestClient(t, server, "bob")
		bob.save("moved.dwg", "v1")
		alice.requireOpenStatus("moved.dwg", forReconnecting(testFile{id: wire.FileID{Persistent: 1}}), wire.StatusUnexpectedNetworkError)
		cached := alice.open("moved.dwg", forReopening.withLease(1))
		alice.requireStatus(cached.tryWrite("2"), wire.StatusUnexpectedNetworkError)
		cached.close()
		bob.requireStatus(bob.open("moved.dwg", forReopening).tryWrite("2"), wire.StatusSuccess)
	})
}

func TestReopenWithoutPreviousSessionFailsAfterAPowerLoss(t *testing.T) {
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
		alice.connect(defaultShare)
		alice.requireStatus(alice.open("plan.dwg", forReopening).tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
	})
}

func TestAppleReopenByNameFailsLateInASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newDurableConfig(t)
		config.MayLackPeerState = func() bool { return true }
		server := NewServer(config)
		defer server.Close()
		newTestClient(t, server, "bob").save("plan.dwg", "v1")
		alice := newTestClient(t, server, "alice")
		alice.session.identity.SessionID = 1
		alice.open("", forDirectory.withContext(contextApple, []byte{0: 1, 8: 7, 23: 0})).close()
		alice.requireStatus(alice.open("plan.dwg", forReopening).tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
	})
}
