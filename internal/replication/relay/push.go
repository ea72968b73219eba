package relay

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
)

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
	s.subscribers[route.SubscriptionId] = newSubscriber(stream, subscription)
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
	if err = s.pushPack(ctx, target, order.Pack, body); errors.Is(err, errLinkIsFull) && target.acceptsWithdrawals {
		return s.withdrawPush(ctx, target, order, err)
	}
	return err
}

// pushPack sends body, or the stored pack if that is empty.
func (s *Server) pushPack(ctx context.Context, target *subscriber, pack *feedpb.Pack, body []byte) error {
	sizeBytes := cmp.Or(int64(len(body)), pack.GetSizeBytes())
	defer target.queuedBytes.Add(-sizeBytes)
	err := target.addToQueue(pack, sizeBytes)
	if err == nil && len(body) == 0 {
		body, err = s.readStoredPack(ctx, pack.Chunks[0].PackId)
	}
	if err != nil {
		return err
	}
	push, linkCtx := &relaypb.Push{Pack: pack}, priority.AddWork(target.stream.Context(), pack.WorkBytes)
	if err := sendMessage(target.stream.Context(), target.stream, push, nil); err != nil {
		return err
	}
	if err := target.waitForLink(linkCtx, pack, sizeBytes); err != nil {
		return err
	}
	defer target.sending.Release(sizeBytes, 0)
	s.PushedBytes.Add(int64(len(body)))
	return sendMessage(linkCtx, target.stream, push, body)
}

// withdrawPush has the gateway fetch the pack once it is stored, if it uses the file. Otherwise it returns cause.
func (s *Server) withdrawPush(ctx context.Context, target *subscriber, order *relaypb.PushOrder, cause error) error {
	pack := proto.CloneOf(order.Pack)
	if pack.IsFileUsed {
		if cause = nil; !pack.IsStored {
			cause = s.WaitForPack(ctx, pack.Chunks[0].PackId, order.Source)
		}
		pack.IsStored = cause == nil
	}
	return errors.Join(cause, sendMessage(target.stream.Context(), target.stream, &relaypb.Push{Pack: pack, IsWithdrawn: true}, nil))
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
