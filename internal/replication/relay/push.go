package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
)

// maxQueuedPushBytes bounds the packs that wait for one gateway's link. Those of more work than
// maxQueuedPushBytes get half of it, so a long transfer leaves room for short ones.
const maxQueuedPushBytes = 64 << 20

// subscriber is a gateway's stream of pushes.
type subscriber struct {
	stream        *transport.Stream
	queuedBytes   atomic.Int64
	acceptsDeltas bool
}

func (s *Server) handleSubscription(stream *transport.Stream) error {
	subscription := &relaypb.Subscription{}
	if _, err := receiveMessage(stream, subscription); err != nil {
		return err
	}
	if err := s.checkVolume(subscription.VolumeId); err != nil {
		return err
	}
	route := &feedpb.Route{RelayId: s.id, Address: stream.LocalAddress(), SubscriptionId: platform.NewID(platform.System{})}
	s.mu.Lock()
	s.subscribers[route.SubscriptionId] = &subscriber{stream: stream, acceptsDeltas: subscription.AcceptsDeltas}
	s.mu.Unlock()
	err := sendMessage(stream.Context(), stream, &relaypb.Push{Route: route, AcceptsDeltas: true}, nil)
	if err == nil {
		<-stream.Context().Done()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.subscribers, route.SubscriptionId)
	return err
}

// executePush sends the notice only once it has the pack, because the gateway's readers then wait for that.
func (s *Server) executePush(ctx context.Context, order *relaypb.PushOrder) error {
	s.mu.Lock()
	target := s.subscribers[order.SubscriptionId]
	s.mu.Unlock()
	if target == nil {
		return errors.New("the subscription has ended")
	}
	if len(order.Pack.GetChunks()) == 0 {
		return sendMessage(priority.AddWork(target.stream.Context(), order.WorkBytes), target.stream, &relaypb.Push{Entry: order.Entry}, nil)
	}
	body, err := s.waitForArrival(ctx, order, target.acceptsDeltas && order.Pack.IsFileUsed)
	if err != nil {
		return err
	}
	limitBytes := int64(maxQueuedPushBytes)
	if order.Pack.WorkBytes > maxQueuedPushBytes {
		limitBytes /= 2
	}
	sizeBytes := cmp.Or(int64(len(body)), order.Pack.GetSizeBytes())
	defer target.queuedBytes.Add(-sizeBytes)
	if queuedBytes := target.queuedBytes.Add(sizeBytes); queuedBytes > limitBytes {
		return fmt.Errorf("%d bytes are queued for the gateway, expected at most %d", queuedBytes, limitBytes)
	}
	if len(body) == 0 {
		if body, err = s.readStoredPack(ctx, order.Pack.Chunks[0].PackId); err != nil {
			return err
		}
	}
	push := &relaypb.Push{Pack: order.Pack}
	if err := sendMessage(target.stream.Context(), target.stream, push, nil); err != nil {
		return err
	}
	s.PushedBytes.Add(int64(len(body)))
	return sendMessage(priority.AddWork(target.stream.Context(), order.Pack.WorkBytes), target.stream, push, body)
}

// waitForArrival returns the ordered pack or, with acceptsDelta, its delta. It returns nothing if the pack must be read
// from the store.
func (s *Server) waitForArrival(ctx context.Context, order *relaypb.PushOrder, acceptsDelta bool) ([]byte, error) {
	packID := order.Pack.Chunks[0].PackId
	if !order.Pack.IsStored {
		return s.callPeer(ctx, order.Source, &relaypb.PeerRequest{Kind: &relaypb.PeerRequest_ReadPackId{ReadPackId: packID}, AcceptsDelta: acceptsDelta})
	}
	var encoded []byte
	if acceptsDelta { // After an error, the store has the pack.
		encoded, _ = s.callPeer(ctx, order.Source, &relaypb.PeerRequest{Kind: &relaypb.PeerRequest_FindDeltaPackId{FindDeltaPackId: packID}})
	}
	return encoded, nil
}
