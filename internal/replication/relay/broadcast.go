package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
)

// maxQueuedBroadcastCount bounds the messages that wait for one gateway's link. It does not get later ones.
const maxQueuedBroadcastCount = 256

// broadcaster repeats each gateway's messages to the others. The zero value has no members.
type broadcaster struct {
	mu     sync.Mutex
	queues map[*transport.Stream]chan []byte
}

// handleBroadcasts confirms the subscription with an empty message, which a server of an older release does not send.
func (s *Server) handleBroadcasts(stream *transport.Stream) error {
	subscription := &relaypb.Subscription{}
	if _, err := receiveMessage(stream, subscription); err != nil {
		return err
	}
	if err := s.checkVolume(subscription.VolumeId); err != nil {
		return err
	}
	queue := make(chan []byte, maxQueuedBroadcastCount)
	queue <- nil
	s.broadcaster.addMember(stream, queue)
	defer s.broadcaster.removeMember(stream)
	go func() {
		for message := range queue {
			_ = sendBroadcast(stream.Context(), stream, message) // Receive fails too.
		}
	}()
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		s.broadcaster.forwardMessage(stream, message)
	}
}

// sendBroadcast lets saves overtake a large message.
func sendBroadcast(ctx context.Context, stream *transport.Stream, message []byte) error {
	return stream.Send(priority.AddWork(ctx, int64(len(message))), message)
}

func (b *broadcaster) addMember(stream *transport.Stream, queue chan []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.queues == nil {
		b.queues = map[*transport.Stream]chan []byte{}
	}
	b.queues[stream] = queue
}

func (b *broadcaster) removeMember(stream *transport.Stream) {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.queues[stream])
	delete(b.queues, stream)
}

func (b *broadcaster) forwardMessage(sender *transport.Stream, message []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for stream, queue := range b.queues {
		if stream != sender && len(queue) < cap(queue) {
			queue <- message
		}
	}
}

// BroadcastChannel exchanges messages with all other gateways through one sequencer. It may lose and reorder them.
type BroadcastChannel struct {
	route *route
	// stream is nil unless the sequencer has confirmed the subscription.
	stream atomic.Pointer[transport.Stream]
}

// NewBroadcastChannels returns a channel for each of ClientConfig.Sequencers.
func (c *Client) NewBroadcastChannels() (channels []*BroadcastChannel) {
	for _, r := range c.routes[len(c.config.Relays):] {
		channels = append(channels, &BroadcastChannel{route: r})
	}
	return channels
}

// IsConnected reports whether Receive has a subscription at a sequencer that answers.
func (b *BroadcastChannel) IsConnected() bool {
	session := b.route.Session()
	return b.stream.Load() != nil && session != nil && session.Statistics().IsResponsive
}

// Send waits until message, which is not empty, has left.
func (b *BroadcastChannel) Send(ctx context.Context, message []byte) error {
	stream := b.stream.Load()
	if stream == nil {
		return errors.New("the sequencer has not confirmed a subscription to broadcasts")
	}
	return sendBroadcast(ctx, stream, message)
}

// Receive passes the other gateways' messages to accept until ctx ends. It subscribes once in each session.
func (b *BroadcastChannel) Receive(ctx context.Context, accept func(message []byte)) error {
	var lastSession *transport.Session
	for ; ctx.Err() == nil; _ = platform.Sleep(ctx, platform.System{}, subscribeInterval) {
		if session := b.route.Session(); session != nil && session != lastSession {
			lastSession = session
			err := b.receiveInSession(ctx, session, accept)
			b.route.config.Logger.Debug("a sequencer's broadcasts ended", "sequencer", b.route.Address(), "reason", err)
		}
	}
	return nil
}

func (b *BroadcastChannel) receiveInSession(ctx context.Context, session *transport.Session, accept func(message []byte)) error {
	stream := session.OpenStream(serviceBroadcast, false)
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	defer b.stream.Store(nil)
	if err := sendMessage(ctx, stream, &relaypb.Subscription{VolumeId: b.route.config.VolumeID}, nil); err != nil {
		return err
	}
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		if b.stream.Store(stream); len(message) > 0 {
			accept(message)
		}
	}
}
