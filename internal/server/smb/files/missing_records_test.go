package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

func TestOnlyAClientFromAnotherServerIsSuspectedLateInASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &arrivalTable{isSplitSuspected: func() bool { return false }}
		client := vfs.Client{User: "alice"}
		reopenInSession := func(id, previousID uint64) (isSuspected bool) {
			table.recordSession(Identity{Client: client, SessionID: id, PreviousSessionID: previousID})
			return table.recordOpen(client, computeWriterKey(client, "plan.dwg"), time.Now())
		}
		require.False(t, reopenInSession(1, 0), "a new client")
		require.False(t, reopenInSession(2, 1), "a reconnect to the same member")
		require.True(t, reopenInSession(3, 101), "a session of the peer")
		require.False(t, reopenInSession(4, 3), "the client has had its error")
		time.Sleep(2 * reopenWindow)
		require.True(t, reopenInSession(5, 102), "the client has used the peer again")
	})
}

func TestDurableHandleOfPeerIsRefusedLateInASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newDurableConfig(t)
		config.MayLackPeerState, config.IsSplitSuspected = func() bool { return true }, func() bool { return false }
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
