package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// peerRequestTimeout covers the wait of a pack for a slow uplink.
	peerRequestTimeout = 30 * time.Second
	peerConnectTimeout = time.Second
	peerRetryInterval  = 20 * time.Second
)

var errPeerUnreachable = errors.New("the relay was recently unreachable")

// PushPack implements feed.Relays.
func (s *Server) PushPack(ctx context.Context, pack *feedpb.Pack, source, destination *feedpb.Route) error {
	order := &relaypb.PushOrder{SubscriptionId: destination.SubscriptionId, Pack: pack, Source: source}
	_, err := s.callPeer(ctx, destination, &relaypb.PeerRequest{Kind: &relaypb.PeerRequest_Push{Push: order}})
	return err
}

// PushEntry implements feed.Relays.
func (s *Server) PushEntry(ctx context.Context, entry *feedpb.Delivery, destination *feedpb.Route) error {
	order := &relaypb.PushOrder{SubscriptionId: destination.SubscriptionId, Entry: entry, WorkBytes: priority.GetWorkBytes(ctx)}
	_, err := s.callPeer(ctx, destination, &relaypb.PeerRequest{Kind: &relaypb.PeerRequest_Push{Push: order}})
	return err
}

// WaitForPack implements feed.Relays.
func (s *Server) WaitForPack(ctx context.Context, packID []byte, source *feedpb.Route) error {
	_, err := s.callPeer(ctx, source, &relaypb.PeerRequest{Kind: &relaypb.PeerRequest_ConfirmPackId{ConfirmPackId: packID}})
	return err
}

// callPeer executes request at the relay of route, which may be this one, and returns the body of the response.
func (s *Server) callPeer(ctx context.Context, route *feedpb.Route, request *relaypb.PeerRequest) ([]byte, error) {
	if route == nil {
		return nil, errors.New("the gateway uses no relay")
	}
	ctx, cancel := context.WithTimeout(ctx, peerRequestTimeout)
	defer cancel()
	if request.RelayId = route.RelayId; route.RelayId == s.id {
		return s.executeForPeer(ctx, request)
	}
	session, err := s.connectToPeer(ctx, route)
	if err != nil {
		return nil, err
	}
	object, err := sendToRelay(ctx, session, servicePeer, request, nil)
	return object.Body, err
}

// peer is another relay. Server.mu guards its fields.
type peer struct {
	*transport.Client
	// The process with failedID was not reached at failureTime.
	failedID    uint64
	failureTime time.Time
}

// connectToPeer fails at once after a recent failure, so that a firewall between relays does not delay every push.
func (s *Server) connectToPeer(ctx context.Context, route *feedpb.Route) (*transport.Session, error) {
	p, err := s.findPeer(route)
	if err != nil {
		return nil, err
	}
	connectCtx, cancel := context.WithTimeout(ctx, peerConnectTimeout)
	defer cancel()
	session, err := p.Connect(connectCtx)
	if err != nil && ctx.Err() == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		p.failedID, p.failureTime = route.RelayId, time.Now()
		s.peerWarnings.Do(func() { s.Logger.Warn("cannot reach another relay; large files cross more slowly", "error", err) })
	}
	return session, err
}

func (s *Server) findPeer(route *feedpb.Route) (*peer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peers[route.Address]
	if p == nil {
		client, err := transport.NewClient(route.Address, s.Authenticator, bandwidth.Limits{})
		if err != nil {
			return nil, err
		}
		client.IsLocal = true
		p = &peer{Client: client}
		s.peers[route.Address] = p
	}
	if p.failedID == route.RelayId && time.Since(p.failureTime) < peerRetryInterval {
		return nil, errPeerUnreachable
	}
	return p, nil
}

func (s *Server) closePeers() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, peer := range s.peers {
		_ = peer.Close() // It returns no error.
	}
}

func (s *Server) handlePeerRequest(stream *transport.Stream) error {
	request := &relaypb.PeerRequest{}
	if _, err := receiveMessage(stream, request); err != nil {
		return err
	}
	body, err := s.executeForPeer(stream.Context(), request)
	return sendResponse(stream, objectstore.Object{Body: body}, err, 0)
}

func (s *Server) executeForPeer(ctx context.Context, request *relaypb.PeerRequest) ([]byte, error) {
	if request.RelayId != s.id {
		return nil, fmt.Errorf("relay ID is %016x, expected %016x", request.RelayId, s.id)
	}
	switch kind := request.Kind.(type) {
	case *relaypb.PeerRequest_ReadPackId:
		return s.uploads.waitForPack(ctx, s.formatPackKey(kind.ReadPackId), true, request.AcceptsDelta)
	case *relaypb.PeerRequest_ConfirmPackId:
		return s.uploads.waitForPack(ctx, s.formatPackKey(kind.ConfirmPackId), false, false)
	case *relaypb.PeerRequest_FindDeltaPackId:
		return s.uploads.findDelta(s.formatPackKey(kind.FindDeltaPackId)), nil
	case *relaypb.PeerRequest_Push:
		return nil, s.executePush(ctx, kind.Push)
	}
	return nil, errors.New("the kind of the request is unknown")
}

func (s *Server) formatPackKey(packID []byte) string { return s.Prefix + record.FormatPackKey(packID) }

func (s *Server) readStoredPack(ctx context.Context, packID []byte) ([]byte, error) {
	object, err := s.execute(ctx, &relaypb.Request{VolumeId: s.VolumeID, Key: s.formatPackKey(packID), MaxStoreSilenceNanoseconds: int64(maxStoreSilence)}, nil)
	return object.Body, err
}
