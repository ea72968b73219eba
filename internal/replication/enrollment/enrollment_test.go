package enrollment

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

const (
	testSecret = "0123456789abcdef"
	timeout    = time.Minute
)

// fixture is a volume that does not require keys yet, with an authority and one server.
type fixture struct {
	*testing.T
	store         objectstore.Store
	administrator Administrator
	server        *Authenticator
	address       string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, store: memstore.New(time.Now), administrator: GenerateAdministrator()}
	require.NoError(t, PublishAuthority(t.Context(), f.store, f.administrator.Authority()))
	f.server = f.newAuthenticator(f.enroll(""))
	f.address = f.startServer(f.server)
	return f
}

func (f *fixture) enroll(site string) *Key {
	revocations, err := ListRevocations(f.Context(), f.store)
	require.NoError(f, err)
	key, err := f.administrator.Enroll(revocations.NewHolder(site))
	require.NoError(f, err)
	key, err = DecodeKey(key.Encode())
	require.NoError(f, err)
	return key
}

func (f *fixture) requestEnrollment(site, member string) *Key {
	revocations, err := ListRevocations(f.Context(), f.store)
	require.NoError(f, err)
	key, err := GenerateUpgradeKey(revocations.NewHolder(site))
	require.NoError(f, err)
	require.NoError(f, RequestEnrollment(f.Context(), f.store, key, Request{Member: member}))
	return key
}

func (f *fixture) admitRequests(sites ...string) {
	requests, err := ListRequests(f.Context(), f.store, sites)
	require.NoError(f, err)
	require.NoError(f, requests.Admit(f.Context(), f.store))
	require.NoError(f, f.server.Refresh(f.Context(), f.store))
}

func (f *fixture) revoke(site string) {
	require.NoError(f, Revoke(f.Context(), f.store, site))
	require.NoError(f, f.server.Refresh(f.Context(), f.store))
}

func (f *fixture) newAuthenticator(key *Key) *Authenticator {
	authenticator, err := NewAuthenticator(key, testSecret)
	require.NoError(f, err)
	require.NoError(f, authenticator.Refresh(f.Context(), f.store))
	return authenticator
}

// startServer answers each stream with its peer.
func (f *fixture) startServer(authenticator transport.Authenticator) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	var serving sync.WaitGroup
	f.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = transport.Serve(f.Context(), listener, authenticator, func(ctx context.Context, stream *transport.Stream) error {
			err := stream.Send(ctx, fmt.Append(nil, stream.Peer()))
			<-stream.Context().Done()
			return err
		}, slog.New(slog.DiscardHandler))
	})
	return listener.Addr().String()
}

// openStream returns a stream that the server has answered, and the peer that it saw.
func (f *fixture) openStream(address string, authenticator transport.Authenticator) (_ *transport.Stream, peer string, err error) {
	client, err := transport.NewClient(address, authenticator, bandwidth.Limits{})
	require.NoError(f, err)
	f.Cleanup(func() { _ = client.Close() })
	session, err := client.Connect(f.Context())
	if err != nil {
		return nil, "", err
	}
	stream := session.OpenStream(0, true)
	if err := stream.Send(f.Context(), []byte("request")); err != nil {
		return nil, "", err
	}
	answer, err := stream.Receive()
	return stream, string(answer), err
}

func (f *fixture) requireAdmitted(authenticator transport.Authenticator, expected transport.Peer) *transport.Stream {
	f.Helper()
	stream, peer, err := f.openStream(f.address, authenticator)
	require.NoError(f, err)
	require.Equal(f, fmt.Sprint(expected), peer)
	return stream
}

func (f *fixture) requireRefused(authenticator transport.Authenticator) {
	f.Helper()
	_, _, err := f.openStream(f.address, authenticator)
	require.Error(f, err)
}

func (f *fixture) requireClosed(stream *transport.Stream) {
	f.Helper()
	select {
	case <-stream.Context().Done():
	case <-time.After(timeout):
		f.Fatal("the session is still open")
	}
}

func TestRevocationEndsOpenSessionsAndSparesOtherKeys(t *testing.T) {
	f := newFixture(t)
	f.admitRequests()
	paris, london := f.newAuthenticator(f.enroll("paris")), f.newAuthenticator(f.enroll("london"))
	revokedStream, otherStream := f.requireAdmitted(paris, transport.Peer{Site: "paris"}), f.requireAdmitted(london, transport.Peer{Site: "london"})
	f.revoke("paris")
	f.requireClosed(revokedStream)
	f.requireRefused(paris)
	require.NoError(t, otherStream.Context().Err())
	require.ErrorIs(t, f.newAuthenticator(paris.GetKey()).CheckOwnKey(), ErrRevoked)

	replacement := f.newAuthenticator(f.enroll("paris"))
	f.requireAdmitted(replacement, transport.Peer{Site: "paris"})
	f.requireRefused(paris)
	f.revoke("paris")
	f.requireRefused(replacement)

	require.NoError(t, f.server.Refresh(t.Context(), memstore.New(time.Now)))
	f.requireRefused(replacement)
}

func TestUpgradeAdmitsRegisteredGatewaysAndWithdrawsTheSecret(t *testing.T) {
	f := newFixture(t)
	secret, err := transport.NewSecret(testSecret)
	require.NoError(t, err)
	oldStream := f.requireAdmitted(secret, transport.Peer{IsServer: true})
	stolen := f.requestEnrollment("paris", "")
	f.revoke("paris") // It is reinstated, with a new disk.
	paris, retired, unregistered := f.requestEnrollment("paris", ""), f.requestEnrollment("oslo", ""), f.requestEnrollment("rome", "")
	require.NoError(t, f.newAuthenticator(paris).CheckServerKey(t.Context(), f.address))
	require.Error(t, f.newAuthenticator(paris).CheckServerKey(t.Context(), f.startServer(secret)))
	require.NoError(t, fleet.SetRetired(t.Context(), platform.System{}, f.store, "oslo", true))

	f.admitRequests("paris", "oslo")
	f.requireClosed(oldStream)
	f.requireRefused(secret)
	f.requireAdmitted(f.newAuthenticator(paris), transport.Peer{Site: "paris"})
	late := f.requestEnrollment("paris", "")
	f.admitRequests("paris", "oslo", "rome")
	for _, key := range []*Key{stolen, retired, unregistered, late} {
		f.requireRefused(f.newAuthenticator(key))
	}
	_, _, err = f.openStream(f.startServer(secret), f.newAuthenticator(paris))
	require.Error(t, err, "a server with the secret is used")
	f.revoke("paris")
	f.requireRefused(f.newAuthenticator(paris))
}

func TestUpgradeWaitsForEveryGateway(t *testing.T) {
	f := newFixture(t)
	sites := []string{"london", "oslo", "paris"}
	listMissing := func() []string {
		requests, err := ListRequests(t.Context(), f.store, sites)
		require.NoError(t, err)
		return requests.ListMissing(sites)
	}
	f.requestEnrollment("london", "")
	f.requestEnrollment("paris", "a")
	require.Regexp(t, "oslo.*one member.*paris", fmt.Sprint(listMissing()))
	f.requestEnrollment("oslo", "")
	f.requestEnrollment("paris", "b")
	require.Empty(t, listMissing())
}

func TestPutsToTheBucketEnrollNobodyAndUndoNoRevocation(t *testing.T) {
	f := newFixture(t)
	f.admitRequests()
	revoked := f.enroll("paris")
	f.revoke("paris")
	other := GenerateAdministrator()
	otherKey, err := other.Enroll(Holder{Site: "rome"})
	require.NoError(t, err)
	selfSigned := f.requestEnrollment("rome", "")
	list, err := json.Marshal(upgradedKeyList{objectFormatVersion, []upgradedKey{{selfSigned.Holder, selfSigned.getPublicKey()}}})
	require.NoError(t, err)
	revocations, err := ListRevocations(t.Context(), f.store)
	require.NoError(t, err)
	for key, body := range map[string][]byte{
		formatAuthorityKey(other.Authority()): nil, formatAuthorityKey(f.administrator.Authority()): encodeAuthority(other.Authority()),
		UpgradedKeysKey: list, revocationPrefix + "paris/" + revocations["paris"][0]: nil,
	} {
		require.NoError(t, putObject(t.Context(), f.store, key, body, objectstore.Condition{}))
	}

	require.ErrorIs(t, PublishAuthority(t.Context(), f.store, other.Authority()), ErrOtherAuthority)
	f.address = f.startServer(f.newAuthenticator(f.enroll("")))
	otherKey.Authority = f.administrator.Authority() // Its holder accepts the server.
	for _, key := range []*Key{revoked, otherKey, selfSigned} {
		f.requireRefused(f.newAuthenticator(key))
	}
	f.requireAdmitted(f.newAuthenticator(f.enroll("rome")), transport.Peer{Site: "rome"})
}

// A versioned backup holds these versions too, once it has mirrored the replacement.
func TestDeletedAuthorityDoesNotReturn(t *testing.T) {
	f := newFixture(t)
	replacedKey, replacement := formatAuthorityKey(f.administrator.Authority()), GenerateAdministrator().Authority()
	require.NoError(t, f.store.Delete(t.Context(), replacedKey, ""))
	require.NoError(t, PublishAuthority(t.Context(), f.store, replacement))
	require.ErrorIs(t, PublishAuthority(t.Context(), f.store, f.administrator.Authority()), ErrOtherAuthority)
	require.NoError(t, putObject(t.Context(), f.store, replacedKey, nil, objectstore.Condition{}))
	trust, err := ReadTrust(t.Context(), f.store)
	require.NoError(t, err)
	require.Equal(t, replacement, trust.Authority)
}

func TestGatewayKeyActsNeitherAsServerNorForAnotherSite(t *testing.T) {
	f := newFixture(t)
	upgraded := f.requestEnrollment("paris", "")
	f.admitRequests("paris")
	keys := []*Key{f.enroll("paris"), upgraded}
	for _, holder := range []Holder{{Site: "london"}, {}} {
		relabeled, err := createKey(holder, upgraded.privateKey, upgraded.privateKey)
		require.NoError(t, err)
		keys = append(keys, relabeled)
	}
	london := f.newAuthenticator(f.enroll("london"))
	for _, key := range keys {
		authenticator := f.newAuthenticator(key)
		f.requireAdmitted(authenticator, transport.Peer{Site: "paris"})
		_, _, err := f.openStream(f.startServer(authenticator), london)
		require.ErrorIs(t, err, transport.ErrRefused)
	}
}

func TestInvalidKeyFilesAreRefused(t *testing.T) {
	f := newFixture(t)
	key, other := f.enroll("paris"), f.enroll("paris")
	for name, data := range map[string][]byte{
		"empty":               nil,
		"truncated":           key.Encode()[:300],
		"administrator":       f.administrator.Encode(),
		"another private key": slices.Concat(encodePrivateKey(other.privateKey), key.Encode()),
		"another authority":   slices.Concat(encodeAuthority(GenerateAdministrator().Authority()), key.Encode()),
	} {
		_, err := DecodeKey(data)
		assert.Error(t, err, name)
	}
	_, err := DecodeAdministrator(key.Encode())
	assert.Error(t, err)
}
