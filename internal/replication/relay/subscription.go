package relay

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
)

const (
	subscribeInterval = 200 * time.Millisecond
	// pushTimeout is the longest time for which a pack is expected after its notice.
	pushTimeout = 10 * time.Second
	// maxAcceptedPacks are cached at once. A disk that is slower than the link drops the others.
	maxAcceptedPacks = 16
)

// ReceivePushes implements feed.RelayClient.
func (c *Client) ReceivePushes(ctx context.Context, handler feed.PushHandler) error {
	var tasks sync.WaitGroup
	for _, r := range c.routes {
		tasks.Go(func() {
			for ; ctx.Err() == nil; _ = platform.Sleep(ctx, platform.System{}, subscribeInterval) {
				if session := r.Session(); session != nil {
					err := c.subscribe(ctx, r, session, handler)
					c.config.Logger.Debug("a relay's pushes ended", "relay", r.Address(), "reason", err)
				}
			}
		})
	}
	tasks.Wait()
	<-ctx.Done() // There may be no routes.
	return ctx.Err()
}

// openSubscription returns a stream of pushes, which is closed when ctx ends.
func (r *route) openSubscription(ctx context.Context, session *transport.Session) (*transport.Stream, error) {
	stream := session.OpenStream(servicePush, false)
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	return stream, sendMessage(ctx, stream, &relaypb.Subscription{VolumeId: r.config.VolumeID, AcceptsDeltas: true, AcceptsWithdrawals: true}, nil)
}

func (c *Client) subscribe(ctx context.Context, r *route, session *transport.Session, handler feed.PushHandler) error {
	ctx, cancel := context.WithCancel(ctx)
	var accepting errgroup.Group
	accepting.SetLimit(maxAcceptedPacks)
	defer func() { _ = accepting.Wait() }() // Its tasks log their errors.
	defer cancel()
	defer r.subscription.Store(nil)
	defer r.acceptsDeltas.Store(false)
	stream, err := r.openSubscription(ctx, session)
	if err != nil {
		return err
	}
	var expectations sync.Map // The context.CancelFunc of each expected pack, by ID.
	for {
		push := &relaypb.Push{}
		body, err := receiveMessage(stream, push)
		if err != nil {
			return err
		}
		if push.Route != nil {
			r.acceptsDeltas.Store(push.AcceptsDeltas)
			r.subscription.Store(push.Route)
			continue
		}
		if len(push.Pack.GetChunks()) == 0 {
			handler.AcceptEntry(push.Entry)
			continue
		}
		packID := string(push.Pack.Chunks[0].PackId)
		endExpectation := func() {
			if end, isExpected := expectations.Load(packID); isExpected {
				end.(context.CancelFunc)()
			}
		}
		if push.IsWithdrawn {
			if endExpectation(); push.Pack.IsStored && push.Pack.IsFileUsed {
				handler.Pull(push.Pack)
			}
			continue
		}
		if isNotice := len(body) == 0; isNotice {
			noticeTime, preferred, release := time.Now(), c.preferred.Load(), handler.Expect(push.Pack)
			expectation, end := cancelWhen(ctx, func() bool {
				return c.observeTransfer(r, preferred, noticeTime) || !session.Statistics().IsResponsive || time.Since(noticeTime) > pushTimeout
			})
			expectations.Store(packID, end)
			context.AfterFunc(expectation, func() {
				expectations.Delete(packID)
				release()
			})
			continue
		}
		if isAccepted := accepting.TryGo(func() error {
			defer endExpectation()
			if err := r.acceptPushedPack(ctx, session, handler, push.Pack, body); err != nil {
				c.config.Logger.Warn("a pushed pack was not cached", "error", err)
			}
			return nil
		}); !isAccepted {
			endExpectation()
		}
	}
}

// GetRoute implements feed.RelayClient.
func (c *Client) GetRoute() *feedpb.Route {
	if r, _ := c.selectRoute(nil); r != nil {
		return r.subscription.Load()
	}
	return nil
}
