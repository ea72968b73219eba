package smb

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jcmturner/gokrb5/v8/iana/etypeID"
	"github.com/jcmturner/gokrb5/v8/keytab"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

func TestWrongPasswordsAreRefusedAndThenLockedOut(t *testing.T) {
	server := startServer(t, Config{MaxFailedLogons: 1})
	require.Equal(t, wire.StatusLogonFailure, server.negotiate().LogOn(smbtest.Credentials{User: "alice"}, smbtest.LogonOptions{}))
	require.Equal(t, wire.StatusAccountLockedOut, server.negotiate().LogOn(alice, smbtest.LogonOptions{}))
	require.EqualValues(t, 2, server.GetStatistics().FailedLogons)
	require.Zero(t, server.GetStatistics().SessionCount)
}

func TestUnfinishedLogonGrantsNothing(t *testing.T) {
	client := startServer(t, Config{}).negotiate()
	client.SessionID = client.Call(smbtest.NewSessionSetup([]byte(smbtest.NTLMNegotiate), smbtest.LogonOptions{})).SessionID
	require.Equal(t, wire.StatusUserSessionDeleted, client.ConnectTree(shareName))
}

func TestUnsignedAndAlteredRequestsAreNotExecuted(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connect()
	payload := client.Encode(newOpen("a"))
	payload[wire.HeaderSize+56] = 'b'
	client.SendFrame(payload)
	require.Equal(t, wire.StatusAccessDenied, client.Receive()[0].Status)
	client.Signer = nil
	require.Equal(t, wire.StatusAccessDenied, client.Call(newOpen("a")).Status)
	require.Empty(t, server.ListOpens())
}

func TestSigningIsRequiredWhileKerberosReplayIsPossible(t *testing.T) {
	table, keytabPath := keytab.New(), filepath.Join(t.TempDir(), "keytab")
	require.NoError(t, table.AddEntry("cifs/gateway", "EXAMPLE.TEST", "password", time.Now(), 1, etypeID.AES256_CTS_HMAC_SHA1_96))
	content, err := table.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(keytabPath, content, 0o600))
	synctest.Test(t, func(t *testing.T) {
		authenticator, err := auth.NewAuthenticator(auth.Config{ServerName: "gateway", KeytabPath: keytabPath, AllowsUnsigned: true})
		require.NoError(t, err)
		server := &Server{config: Config{AllowUnsigned: true}, authenticator: authenticator}
		time.Sleep(10*time.Minute - time.Second)
		require.NotZero(t, server.selectSecurityMode()&signingRequired)
		time.Sleep(2 * time.Second)
		require.Zero(t, server.selectSecurityMode()&signingRequired)
	})
}

func TestAllowUnsignedAcceptsUnsignedRequests(t *testing.T) {
	client := startServer(t, Config{AllowUnsigned: true}).connect()
	client.Signer = nil
	callSuccessfully(t, client, newOpen("a"))
}

func TestSessionIsUnusableFromAnotherConnection(t *testing.T) {
	server := startServer(t, Config{})
	owner, other := server.connect(), server.negotiate()
	other.SessionID, other.TreeID, other.Signer = owner.SessionID, owner.TreeID, owner.Signer
	require.Equal(t, wire.StatusUserSessionDeleted, other.Call(newOpen("a")).Status)
}

func TestEncryptedShareRefusesPlainRequests(t *testing.T) {
	client := startServer(t, Config{}).connect()
	require.Equal(t, wire.StatusBadNetworkName, client.ConnectTree("absent"))
	require.Equal(t, wire.StatusSuccess, client.ConnectTree("SECRET"))
	require.Equal(t, wire.StatusAccessDenied, client.Call(newOpen("a")).Status)
}

func TestExpiredSessionKeepsItsHandlesUntilItAuthenticatesAgain(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connect()
	kept, closed := callSuccessfully(t, client, newOpen("a")).FileID(), callSuccessfully(t, client, newOpen("b")).FileID()
	session := server.findSession(client.SessionID)
	session.logon.Store(&logon{session.logon.Load().token, time.Now().Add(-time.Second)})
	require.Equal(t, wire.StatusNetworkSessionExpired, client.Call(smbtest.NewWrite(kept, 0, []byte("x"))).Status)
	callSuccessfully(t, client, smbtest.NewClose(closed))
	require.Equal(t, wire.StatusSuccess, client.LogOn(alice, smbtest.LogonOptions{}))
	callSuccessfully(t, client, smbtest.NewWrite(kept, 0, []byte("x")))
}

func TestSessionCannotChangeItsUser(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connect()
	callSuccessfully(t, client, newOpen("a"))
	require.Equal(t, wire.StatusAccessDenied, client.LogOn(bob, smbtest.LogonOptions{}))
	require.Empty(t, server.ListOpens())
}

func TestPreviousSessionIsEndedOnlyByItsUser(t *testing.T) {
	server := startServer(t, Config{})
	first := server.connect()
	options := smbtest.LogonOptions{PreviousSessionID: first.SessionID}
	require.Equal(t, wire.StatusSuccess, server.negotiate().LogOn(bob, options))
	callSuccessfully(t, first, newOpen("a"))
	require.Equal(t, wire.StatusSuccess, server.negotiate().LogOn(alice, options))
	require.Equal(t, wire.StatusUserSessionDeleted, first.Call(newOpen("a")).Status)
	require.Empty(t, server.ListOpens())
}

func (s *testServer) bindChannel(owner *smbtest.Client, credentials smbtest.Credentials) (*smbtest.Client, wire.Status) {
	client := s.negotiate()
	client.SessionID, client.TreeID, client.Signer = owner.SessionID, owner.TreeID, owner.Signer
	return client, client.LogOn(credentials, smbtest.LogonOptions{IsBinding: true})
}

func TestSecondChannelOutlivesTheFirstAndRefusesStaleWrites(t *testing.T) {
	server := startServer(t, Config{})
	first := server.connect()
	file := callSuccessfully(t, first, newOpen("a")).FileID()
	_, status := server.bindChannel(first, bob)
	require.Equal(t, wire.StatusAccessDenied, status)
	second, status := server.bindChannel(first, alice)
	require.Equal(t, wire.StatusSuccess, status)

	write := smbtest.NewWrite(file, 0, []byte("new"))
	write.ChannelSequence = 1
	callSuccessfully(t, second, write)
	require.Equal(t, wire.StatusFileNotAvailable, first.Call(smbtest.NewWrite(file, 0, []byte("old"))).Status)
	require.NoError(t, first.Socket.Close())
	server.waitUntil(func(statistics Statistics) bool { return statistics.ConnectionCount == 2 })
	require.Equal(t, "new", string(callSuccessfully(t, second, smbtest.NewRead(file, 0, 10)).ReadData()))
	require.NoError(t, second.Socket.Close())
	server.waitUntil(func(statistics Statistics) bool { return statistics.SessionCount == 0 })
	require.Empty(t, server.ListOpens())
}

func TestGMACSessionCannotBeBound(t *testing.T) {
	server := startServer(t, Config{})
	first := smbtest.Dial(t, server.address)
	first.Signing = smbcrypto.SigningGMAC
	first.Negotiate()
	require.Equal(t, wire.StatusSuccess, first.LogOn(alice, smbtest.LogonOptions{}))
	_, status := server.bindChannel(first, alice)
	require.Equal(t, statusRequestOutOfSequence, status)
}

func TestReplayWaitsForTheOriginalChange(t *testing.T) {
	var sequencer channelSequencer
	require.True(t, sequencer.begin(0xFFFF, false))
	require.False(t, sequencer.begin(0, true))
	sequencer.finish(0xFFFF)
	require.True(t, sequencer.begin(0, true))
}
