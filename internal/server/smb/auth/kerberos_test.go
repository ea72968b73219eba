package auth

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jcmturner/gofork/encoding/asn1"
	"github.com/jcmturner/gokrb5/v8/asn1tools"
	"github.com/jcmturner/gokrb5/v8/crypto"
	"github.com/jcmturner/gokrb5/v8/gssapi"
	"github.com/jcmturner/gokrb5/v8/iana/adtype"
	"github.com/jcmturner/gokrb5/v8/iana/asnAppTag"
	"github.com/jcmturner/gokrb5/v8/iana/chksumtype"
	"github.com/jcmturner/gokrb5/v8/iana/etypeID"
	"github.com/jcmturner/gokrb5/v8/iana/flags"
	"github.com/jcmturner/gokrb5/v8/iana/keyusage"
	"github.com/jcmturner/gokrb5/v8/keytab"
	"github.com/jcmturner/gokrb5/v8/messages"
	"github.com/jcmturner/gokrb5/v8/test/testdata"
	"github.com/jcmturner/gokrb5/v8/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/cryptobyte"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
)

const (
	realmName = "EXAMPLE.TEST"
	// domainSID is the domain of the library's sample logon information, for user 1105 in group 1108.
	domainSID = "S-1-5-21-3167651404-3865080224-2280184895"
)

// testRealm issues tickets for the service key in its keytab.
type testRealm struct {
	keytabPath string
	key        types.EncryptionKey
	pac        []byte
}

func newTestRealm(t testing.TB) *testRealm {
	realm := &testRealm{keytabPath: filepath.Join(t.TempDir(), "keytab")}
	realm.setServicePassword(t, "first")
	return realm
}

func (r *testRealm) setServicePassword(t testing.TB, password string) {
	table := keytab.New()
	require.NoError(t, table.AddEntry("GATEWAY$", realmName, password, time.Now(), 1, etypeID.AES256_CTS_HMAC_SHA1_96))
	encoded, err := table.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(r.keytabPath, encoded, 0o600))
	r.key = table.Entries[0].Key

	logonInfo, err := hex.DecodeString(testdata.MarshaledPAC_Kerb_Validation_Info)
	require.NoError(t, err)
	r.pac = smbtest.Encode([]uint32{2, 0, pacServerSignature, 16, 40, 0, pacLogonInfo, uint32(len(logonInfo)), 56, 0},
		chksumtype.HMAC_SHA1_96_AES256, [12]byte{}, logonInfo)
	copy(r.pac[44:], r.computeSignature(t, r.pac))
}

func (r *testRealm) computeSignature(t testing.TB, pac []byte) []byte {
	signature, err := crypto.Aes256CtsHmacSha96{}.GetChecksumHash(r.key.KeyValue, pac, keyusage.KERB_NON_KERB_CKSUM_SALT)
	require.NoError(t, err)
	return signature
}

type testTicket struct {
	serviceKey types.EncryptionKey
	part       messages.EncTicketPart
	pacs       [][]byte
	proof      types.Authenticator
}

func (r *testRealm) newTicket() *testTicket {
	now, client := time.Now().UTC(), types.NewPrincipalName(1, "testuser1")
	return &testTicket{
		serviceKey: r.key,
		pacs:       [][]byte{append([]byte{}, r.pac...)},
		part: messages.EncTicketPart{
			Flags: types.NewKrbFlags(), Key: types.EncryptionKey{KeyType: r.key.KeyType, KeyValue: make([]byte, 32)},
			CRealm: realmName, CName: client, AuthTime: now, StartTime: now, EndTime: now.Add(time.Hour),
		},
		proof: types.Authenticator{AVNO: 5, CRealm: realmName, CName: client, CTime: now},
	}
}

func (k *testTicket) encodeRequest(t testing.TB) []byte {
	for _, pac := range k.pacs {
		container, err := asn1.Marshal(types.AuthorizationData{{ADType: adtype.ADWin2KPAC, ADData: pac}})
		require.NoError(t, err)
		k.part.AuthorizationData = append(k.part.AuthorizationData, types.AuthorizationDataEntry{ADType: adtype.ADIfRelevant, ADData: container})
	}
	plaintext, err := asn1.Marshal(k.part)
	require.NoError(t, err)
	ticket := messages.Ticket{TktVNO: 5, Realm: realmName, SName: types.NewPrincipalName(2, "cifs/Gateway.example.test")}
	ticket.EncPart, err = crypto.GetEncryptedData(asn1tools.AddASNAppTag(plaintext, asnAppTag.EncTicketPart), k.serviceKey, keyusage.KDC_REP_TICKET, 1)
	require.NoError(t, err)
	request, err := messages.NewAPReq(ticket, k.part.Key, k.proof)
	require.NoError(t, err)
	types.SetFlag(&request.APOptions, flags.APOptionMutualRequired)
	encoded, err := request.Marshal()
	require.NoError(t, err)
	return encodeInitialToken(oidKerberos, func(b *cryptobyte.Builder) {
		b.AddUint16(tokenAPRequest)
		b.AddBytes(encoded)
	})
}

func TestKerberosLogonTakesGroupsFromThePAC(t *testing.T) {
	realm := newTestRealm(t)
	authenticator := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath, Administrators: []string{domainSID + "-1108"}})
	ticket := realm.newTicket()
	input := encodeNegTokenInit(ticket.encodeRequest(t), oidMicrosoftKerberos, oidKerberos, oidNTLM)
	output, result, err := authenticator.NewExchange("a").Accept(input)
	require.NoError(t, err)
	require.Equal(t, encodeResponse(stateCompleted, oidMicrosoftKerberos, parseResponse(t, output).token, nil), output)
	require.Equal(t, `TEST\testuser1`, result.Token.Name)
	require.Equal(t, domainSID+"-1105", result.Token.User.String())
	require.True(t, result.Token.Contains(security.Administrators))
	require.WithinDuration(t, ticket.part.EndTime.Add(maxClockSkew), result.ExpiresAt, time.Second)

	_, _, err = authenticator.NewExchange("b").Accept(input)
	require.ErrorContains(t, err, "replay")
}

func TestKerberosAfterNEGOEXExchangesMICs(t *testing.T) {
	realm := newTestRealm(t)
	exchange := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath}).NewExchange("a")
	_, _, err := exchange.Accept(encodeNegTokenInit([]byte("NEGOEXTS"), oidNEGOEX, oidKerberos))
	require.NoError(t, err)
	ticket := realm.newTicket()
	output, result, err := exchange.Accept(encodeResponse(stateIncomplete, nil, ticket.encodeRequest(t), nil))
	require.NoError(t, err)
	require.Nil(t, result)

	var reply messages.APRep
	var replyPart messages.EncAPRepPart
	_, body, _ := parseInitialToken(parseResponse(t, output).token)
	require.NoError(t, reply.Unmarshal(body[2:]))
	plaintext, err := crypto.DecryptEncPart(reply.EncPart, ticket.part.Key, keyusage.AP_REP_ENCPART)
	require.NoError(t, err)
	require.NoError(t, replyPart.Unmarshal(plaintext))

	serverMIC := gssapi.MICToken{Payload: encodeMechanismList(oidNEGOEX, oidKerberos)}
	require.NoError(t, serverMIC.Unmarshal(parseResponse(t, output).mic, true))
	_, err = serverMIC.Verify(replyPart.Subkey, keyusage.GSSAPI_ACCEPTOR_SIGN)
	require.NoError(t, err)
	clientMIC, err := gssapi.NewInitiatorMICToken(serverMIC.Payload, replyPart.Subkey)
	require.NoError(t, err)
	mic, err := clientMIC.Marshal()
	require.NoError(t, err)
	_, result, err = exchange.Accept(encodeResponse(stateCompleted, nil, nil, mic))
	require.NoError(t, err)
	require.Equal(t, replyPart.Subkey.KeyValue, result.SessionKey)
}

func TestKerberosRefusesInvalidTickets(t *testing.T) {
	realm := newTestRealm(t)
	authenticator := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath})
	for expected, change := range map[string]func(*testTicket){
		"no key in the keytab": func(k *testTicket) { k.serviceKey = k.part.Key },
		"not valid now":        func(k *testTicket) { k.part.EndTime = k.part.StartTime.Add(-time.Hour) },
		"clock of client":      func(k *testTicket) { k.proof.CTime = k.proof.CTime.Add(time.Hour) },
		"does not name":        func(k *testTicket) { k.proof.CName = types.NewPrincipalName(1, "other") },
		"found 0 PACs":         func(k *testTicket) { k.pacs = nil },
		"found 2 PACs":         func(k *testTicket) { k.pacs = append(k.pacs, k.pacs[0]) },
		"server signature":     func(k *testTicket) { k.pacs[0][200] ^= 1 },
		"truncated PAC":        func(k *testTicket) { k.pacs[0] = k.pacs[0][:20] },
	} {
		ticket := realm.newTicket()
		change(ticket)
		_, _, err := authenticator.NewExchange("a").Accept(ticket.encodeRequest(t))
		require.ErrorIs(t, err, ErrLogonFailed)
		require.ErrorContains(t, err, expected)
	}
}

func TestChangedKeytabIsReadAgain(t *testing.T) {
	realm := newTestRealm(t)
	require.NoError(t, os.Chtimes(realm.keytabPath, time.Time{}, time.Now().Add(-time.Hour)))
	authenticator := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath})
	oldTicket := realm.newTicket()
	realm.setServicePassword(t, "second")
	_, _, err := authenticator.NewExchange("a").Accept(realm.newTicket().encodeRequest(t))
	require.NoError(t, err)
	_, _, err = authenticator.NewExchange("a").Accept(oldTicket.encodeRequest(t))
	require.ErrorIs(t, err, ErrLogonFailed)
}

func TestTicketOfReadOnlyDomainControllerIsAccepted(t *testing.T) {
	const serverSignatureOffset, identifierOffset = 60, 88
	realm := newTestRealm(t)
	authenticator := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath})
	logonInfo, identifier := realm.pac[56:], []byte{0x12, 0x34}
	for _, signedIdentifier := range [][]byte{identifier, {0, 0}} {
		encoded := smbtest.Encode([]uint32{3, 0, pacServerSignature, 16, 56, 0, pacKDCSignature, 18, 72, 0, pacLogonInfo, uint32(len(logonInfo)), 96, 0},
			chksumtype.HMAC_SHA1_96_AES256, [12]byte{}, chksumtype.HMAC_SHA1_96_AES256, [12]byte{}, signedIdentifier, [6]byte{}, logonInfo)
		copy(encoded[serverSignatureOffset:], realm.computeSignature(t, encoded))
		copy(encoded[identifierOffset:], identifier)
		realm.pac = encoded
		_, _, err := authenticator.NewExchange("a").Accept(realm.newTicket().encodeRequest(t))
		require.NoError(t, err)

		realm.pac[200] ^= 1
		_, _, err = authenticator.NewExchange("a").Accept(realm.newTicket().encodeRequest(t))
		require.ErrorContains(t, err, "server signature")
	}
}

func TestDomainComesFromTicketsOfTheKeytabRealm(t *testing.T) {
	require.Zero(t, newTestAuthenticator(t, Config{}).GetDomain())
	realm := newTestRealm(t)
	getDomainAfterLogon := func(configured security.Domain, clientRealm string) security.Domain {
		authenticator, ticket := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath, Domain: configured}), realm.newTicket()
		ticket.part.CRealm, ticket.proof.CRealm = clientRealm, clientRealm
		_, _, err := authenticator.NewExchange("a").Accept(ticket.encodeRequest(t))
		require.NoError(t, err)
		return authenticator.GetDomain()
	}
	sid, err := security.ParseSID(domainSID)
	require.NoError(t, err)
	const dnsName = "example.test"
	require.Equal(t, security.Domain{Name: "EXAMPLE", DNSName: dnsName, ForestName: dnsName}, getDomainAfterLogon(security.Domain{}, "TRUSTED.TEST"))
	require.Equal(t, security.Domain{Name: "TEST", DNSName: dnsName, ForestName: dnsName, SID: sid}, getDomainAfterLogon(security.Domain{}, realmName))
	configured := security.Domain{Name: "CORP", DNSName: dnsName, ForestName: "forest.test", SID: security.NewSID(5, 21, 1, 2, 3)}
	require.Equal(t, configured, getDomainAfterLogon(configured, realmName))
}

func TestKerberosRefusesAReplayAfterARestart(t *testing.T) {
	realm := newTestRealm(t)
	input := encodeNegTokenInit(realm.newTicket().encodeRequest(t), oidKerberos)
	_, _, err := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath, AllowsUnsigned: true}).NewExchange("a").Accept(input)
	require.ErrorContains(t, err, "replay")
}

func TestKerberosRefusesGuest(t *testing.T) {
	realm := newTestRealm(t)
	ticket := realm.newTicket()
	pac := bytes.Replace(ticket.pacs[0], smbtest.Encode(uint32(1105)), smbtest.Encode(uint32(501)), 1)
	clear(pac[44:56])
	copy(pac[44:], realm.computeSignature(t, pac))
	ticket.pacs[0] = pac
	_, _, err := newTestAuthenticator(t, Config{KeytabPath: realm.keytabPath}).NewExchange("a").Accept(encodeNegTokenInit(ticket.encodeRequest(t), oidKerberos))
	require.ErrorContains(t, err, "guest")
}
