package auth

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
)

var (
	alice     = smbtest.Credentials{Domain: "Workgroup", User: "Alice", NTHash: HashPassword("correct")}
	oidNEGOEX = objectID{1, 3, 6, 1, 4, 1, 311, 2, 2, 30}
)

func newTestAuthenticator(t testing.TB, config Config) *Authenticator {
	config.ServerName = "gateway.example.test"
	config.Users = []User{{Name: "alice", NTHash: alice.NTHash, Groups: []string{"Staff"}}}
	authenticator, err := NewAuthenticator(config)
	require.NoError(t, err)
	return authenticator
}

func logOnWithNTLM(t *testing.T, exchange *Exchange, credentials smbtest.Credentials) (*Result, error) {
	challenge, _, err := exchange.Accept([]byte(smbtest.NTLMNegotiate))
	require.NoError(t, err)
	message, _ := smbtest.BuildNTLMAuthenticate(credentials, challenge)
	_, result, err := exchange.Accept(message)
	return result, err
}

func encodeMechanismList(mechanisms ...objectID) []byte {
	var builder cryptobyte.Builder
	builder.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		for _, oid := range mechanisms {
			b.AddASN1ObjectIdentifier(oid)
		}
	})
	return builder.BytesOrPanic()
}

func encodeNegTokenInit(token []byte, mechanisms ...objectID) []byte {
	return encodeInitialToken(oidSPNEGO, func(b *cryptobyte.Builder) {
		addTaggedSequence(b, 0, func(b *cryptobyte.Builder) {
			b.AddASN1(contextTag(0), func(b *cryptobyte.Builder) { b.AddBytes(encodeMechanismList(mechanisms...)) })
			b.AddASN1(contextTag(2), func(b *cryptobyte.Builder) { b.AddASN1OctetString(token) })
		})
	})
}

func parseResponse(t *testing.T, output []byte) negotiationToken {
	parsed, ok := parseNegotiationToken(output, 1)
	require.True(t, ok)
	return parsed
}

func TestHashPasswordMatchesSpecification(t *testing.T) {
	hash := HashPassword("Password") // MS-NLMP 4.2.2.1.2
	require.Equal(t, "a4f49c406510bdcab6824ee7c30fd852", hex.EncodeToString(hash[:]))
}

func TestNTLMLogon(t *testing.T) {
	authenticator := newTestAuthenticator(t, Config{BackupOperators: []string{"staff"}})
	for _, name := range []string{"alice", "ALICE", "alice@example.test"} {
		result, err := logOnWithNTLM(t, authenticator.NewExchange("a"), smbtest.Credentials{User: name, NTHash: alice.NTHash})
		require.NoError(t, err)
		require.Equal(t, "alice", result.Token.Name)
		require.True(t, result.Token.Contains(security.DeriveGroupSID("staff")))
		require.True(t, result.Token.HasPrivilege(security.PrivilegeBackup))
		require.False(t, result.Token.Contains(security.Administrators))
	}
	for _, credentials := range []smbtest.Credentials{{User: "alice", NTHash: HashPassword("wrong")}, {User: "unknown"}, {User: "staff"}} {
		_, err := logOnWithNTLM(t, authenticator.NewExchange("a"), credentials)
		require.ErrorIs(t, err, ErrLogonFailed, credentials.User)
	}
}

func TestNTLMRefusesAnyChangedByte(t *testing.T) {
	authenticator := newTestAuthenticator(t, Config{MaxFailedLogons: 1000})
	for index := 0; ; index++ {
		exchange := authenticator.NewExchange("a")
		challenge, _, _ := exchange.Accept([]byte(smbtest.NTLMNegotiate))
		message, _ := smbtest.BuildNTLMAuthenticate(alice, challenge)
		if index == len(message) {
			return
		}
		message[index] ^= 1
		_, _, err := exchange.Accept(message)
		require.Error(t, err, "byte %d", index)
	}
}

func TestFailedLogonsLockOutOneAddressForOneWindow(t *testing.T) {
	now := time.Now()
	authenticator := newTestAuthenticator(t, Config{MaxFailedLogons: 2, Now: func() time.Time { return now }})
	logOn := func(address string, credentials smbtest.Credentials) error {
		_, err := logOnWithNTLM(t, authenticator.NewExchange(address), credentials)
		return err
	}
	for range 2 {
		require.ErrorIs(t, logOn("a", smbtest.Credentials{User: "ALICE"}), ErrLogonFailed)
	}
	require.ErrorIs(t, logOn("a", alice), ErrLockedOut)
	require.NoError(t, logOn("b", alice))
	for index := range 2 * addressLimitFactor {
		require.ErrorIs(t, logOn("b", smbtest.Credentials{User: fmt.Sprint("user", index)}), ErrLogonFailed)
	}
	require.ErrorIs(t, logOn("b", alice), ErrLockedOut)
	now = now.Add(throttleWindow)
	require.NoError(t, logOn("a", alice))
}

func TestSPNEGOFallsBackToNTLMAndProtectsTheMechanismList(t *testing.T) {
	offered := []objectID{oidNEGOEX, oidKerberos, oidNTLM}
	for name, test := range map[string]struct {
		signedList    []byte
		isMICDeferred bool
		expectedError error
	}{
		"intact":           {signedList: encodeMechanismList(offered...)},
		"intact, late MIC": {signedList: encodeMechanismList(offered...), isMICDeferred: true},
		"changed":          {signedList: encodeMechanismList(oidKerberos, oidNTLM), expectedError: ErrLogonFailed},
		"changed, late":    {signedList: encodeMechanismList(oidNTLM), isMICDeferred: true, expectedError: ErrLogonFailed},
	} {
		t.Run(name, func(t *testing.T) {
			exchange := newTestAuthenticator(t, Config{}).NewExchange("a")
			output, _, err := exchange.Accept(encodeNegTokenInit([]byte("NEGOEXTS"), offered...))
			require.NoError(t, err)
			require.Equal(t, encodeResponse(stateRequestMIC, oidNTLM, nil, nil), output)
			output, _, err = exchange.Accept(encodeResponse(stateIncomplete, nil, []byte(smbtest.NTLMNegotiate), nil))
			require.NoError(t, err)
			token, sessionKey := smbtest.BuildNTLMAuthenticate(alice, parseResponse(t, output).token)
			var serverMIC []byte
			if test.isMICDeferred {
				output, result, err := exchange.Accept(encodeResponse(stateIncomplete, nil, token, nil))
				require.NoError(t, err)
				require.Nil(t, result)
				token, serverMIC = nil, parseResponse(t, output).mic
			}
			output, result, err := exchange.Accept(encodeResponse(stateIncomplete, nil, token, smbtest.ComputeNTLMSignature(sessionKey, "client-to-server", test.signedList)))
			if require.ErrorIs(t, err, test.expectedError); err == nil {
				require.Equal(t, sessionKey, result.SessionKey)
				require.Equal(t, smbtest.ComputeNTLMSignature(sessionKey, "server-to-client", test.signedList), append(serverMIC, parseResponse(t, output).mic...))
			}
		})
	}
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	user := User{Name: "alice", NTHash: alice.NTHash}
	for expected, config := range map[string]Config{
		"more than one":    {Users: []User{user, {Name: "ALICE", NTHash: alice.NTHash}}},
		"has no password":  {Users: []User{{Name: "bob", NTHash: HashPassword("")}}},
		"contains one of":  {Users: []User{{Name: `CORP\bob`, NTHash: alice.NTHash}}},
		"not a local user": {Users: []User{user}, Administrators: []string{"alcie"}},
		"read keytab":      {KeytabPath: t.TempDir() + "/absent"},
	} {
		_, err := NewAuthenticator(config)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzAccept covers the SPNEGO, NTLM and Kerberos parsers. No input can know the server's nonce, and the
// seed's ticket has expired, so none may log on.
func FuzzAccept(f *testing.F) {
	realm := newTestRealm(f)
	authenticator := newTestAuthenticator(f, Config{KeytabPath: realm.keytabPath, MaxFailedLogons: 1 << 30, Now: func() time.Time { return time.Now().AddDate(1, 0, 0) }})
	negotiate := []byte(smbtest.NTLMNegotiate)
	challenge, _, _ := authenticator.NewExchange("a").Accept(negotiate)
	authenticate, _ := smbtest.BuildNTLMAuthenticate(alice, challenge)
	f.Add(negotiate, authenticate)
	f.Add(encodeNegTokenInit(negotiate, oidNTLM), encodeResponse(stateIncomplete, nil, authenticate, bytes.Repeat([]byte{1}, 16)))
	f.Add(encodeNegTokenInit(realm.newTicket().encodeRequest(f), oidMicrosoftKerberos, oidNTLM), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		exchange := authenticator.NewExchange("a")
		_, result, err := exchange.Accept(first)
		if result == nil && err == nil {
			_, result, _ = exchange.Accept(second)
		}
		require.Nil(t, result)
	})
}
