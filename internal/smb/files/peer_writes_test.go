package files

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
)

func TestOnlyAClientFromAnotherServerIsSuspectedLateInASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &writeTable{peerWriters: newPeerWriters(Config{MayLackPeerState: func() bool { return true }, IsSplitSuspected: func() bool { return false }})}
		table.load(nil, [16]byte{}, slog.New(slog.DiscardHandler))
		client := vfs.Client{User: "alice"}
		reopenInSession := func(id, previousID uint64) (isSuspected bool) {
			table.recordSession(Identity{Client: client, SessionID: id, PreviousSessionID: previousID})
			return table.peerWriters.recordOpen(client, computeWriterKey(client, "plan.dwg"))
		}
		require.False(t, reopenInSession(1, 0), "a new client")
		require.False(t, reopenInSession(2, 1), "a reconnect to the same member")
		require.True(t, reopenInSession(3, 101), "a session of the peer")
		require.False(t, reopenInSession(4, 3), "the client has had its error")
		time.Sleep(2 * reopenWindow)
		require.True(t, reopenInSession(5, 102), "the client has used the peer again")
	})
}

func TestAppleClientWithoutPreviousSessionIsSuspectedLateInASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newDurableConfig(t)
		config.MayLackPeerState, config.IsSplitSuspected = func() bool { return true }, func() bool { return false }
		server := NewServer(config)
		defer server.Close()
		alice, bob := newTestClient(t, server, "alice"), newTestClient(t, server, "bob")
		bob.save("moved.dwg", "v1")
		bob.save("loaded.dwg", "v1")
		alice.session.identity.SessionID = 1
		alice.open("", forDirectory.withContext(contextApple, []byte{0: 1, 8: 7, 23: 0})).close()
		alice.requireStatus(alice.open("moved.dwg", forReopening).tryWrite("2"), wire.StatusUnexpectedNetworkError)
		alice.requireContent("loaded.dwg", "v1")
		alice.requireStatus(alice.open("loaded.dwg", forReopening).tryWrite("2"), wire.StatusSuccess)
		bob.requireStatus(bob.open("moved.dwg", forReopening).tryWrite("2"), wire.StatusSuccess)
	})
}
