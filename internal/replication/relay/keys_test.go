package relay

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore/memstore"
)

func TestKeyLimitsTheServicesAndTheSiteOfASession(t *testing.T) {
	administrator, bucket, logger := enrollment.GenerateAdministrator(), memstore.New(time.Now), slog.New(slog.DiscardHandler)
	newAuthenticator := func(site string) transport.Authenticator {
		key, err := administrator.Enroll(enrollment.Holder{Site: site})
		require.NoError(t, err)
		authenticator, err := enrollment.NewAuthenticator(key, "")
		require.NoError(t, err)
		return authenticator
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	sequencer := feed.NewSequencer(feed.SequencerConfig{Runtime: platform.System{}, Store: bucket, Logger: logger})
	server := NewServer(ServerConfig{Authenticator: newAuthenticator(""), Bucket: bucket, Sequencer: sequencer, Logger: logger})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	connect := func(site string) *transport.Session {
		client, err := transport.NewClient(listener.Addr().String(), newAuthenticator(site), bandwidth.Limits{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		session, err := client.Connect(t.Context())
		require.NoError(t, err)
		return session
	}
	gateway, peerRequest := connect("paris"), &relaypb.PeerRequest{RelayId: server.id, Kind: &relaypb.PeerRequest_FindDeltaPackId{FindDeltaPackId: []byte{1}}}
	_, err = sendToRelay(t.Context(), connect(""), servicePeer, peerRequest, nil)
	require.NoError(t, err)
	_, err = sendToRelay(t.Context(), gateway, servicePeer, peerRequest, nil)
	require.Error(t, err)

	for site, expectedRefusal := range map[string]string{"paris": "", "london": `site is "london", expected "paris", the site of the client's key`} {
		stream := gateway.OpenStream(serviceFeed, true)
		defer stream.Close()
		for _, message := range []proto.Message{&feedpb.Hello{ProtocolVersion: 3, Site: site}, &feedpb.Request{IsHeartbeat: true}} {
			encoded, err := proto.Marshal(message)
			require.NoError(t, err)
			_ = stream.Send(t.Context(), encoded) // A refusal can close the stream first.
		}
		encoded, err := stream.Receive()
		require.NoError(t, err)
		response := &feedpb.Response{}
		require.NoError(t, proto.Unmarshal(encoded, response))
		require.Equal(t, expectedRefusal, response.Refusal)
	}
}
