package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
)

// ClientConfig configures a Client.
type ClientConfig struct {
	// Sequencers and Relays are host:port addresses. Content goes through a sequencer only if no relay works.
	Sequencers, Relays []string
	Authenticator      transport.Authenticator
	// Site decides which relay is preferred.
	Site     string
	VolumeID uint64
	// Bucket is the whole bucket, and Prefix its part that holds the volume. If Bucket is set, only the servers
	// that use it too are used.
	Bucket objectstore.Store
	Prefix string
	Limits bandwidth.Limits
	Logger *slog.Logger
}

// Client is one process's sessions with the sequencers and relays. It is safe for concurrent use.
type Client struct {
	config ClientConfig
	// routes are in order of preference for content.
	routes     []*route
	sequencers []feed.Dialer
	// preferred, if set, is the relay that balanceRelays has put before routes.
	preferred atomic.Pointer[route]
}

// route is one sequencer or relay.
type route struct {
	*transport.Client
	config *ClientConfig
	// checking guards the next three fields, which describe the last probe.
	checking       *platform.Semaphore
	probedServerID uint64
	sharesBucket   bool
	probeTime      time.Time
	checkedSession atomic.Pointer[transport.Session]
	// penaltyEndTime is when it may be used again after it has given a request back.
	penaltyEndTime atomic.Pointer[time.Time]
	// lateTime is when a transfer on it was last seen to be late.
	lateTime atomic.Pointer[time.Time]
	// subscription is nil unless a stream of pushes is open.
	subscription atomic.Pointer[feedpb.Route]
	// acceptsDeltas is what the relay has stated on that stream.
	acceptsDeltas atomic.Bool
}

// NewClient returns a Client. It does not connect.
func NewClient(config ClientConfig) (*Client, error) {
	c := &Client{config: config}
	for index, address := range slices.Concat(config.Relays, config.Sequencers) {
		client, err := transport.NewClient(address, config.Authenticator, config.Limits)
		if err != nil {
			return nil, err
		}
		c.routes = append(c.routes, &route{Client: client, config: &c.config, checking: platform.NewSemaphore(platform.System{}, 1)})
		if index >= len(config.Relays) {
			c.sequencers = append(c.sequencers, c.routes[index])
		}
	}
	// Rendezvous hashing spreads the sites over the relays, and moves only the sites of one that fails.
	// A site uses one at a time, so that one sender in each direction knows the rate of its link.
	compareRanks := func(a, b *route) int {
		first, second := sha256.Sum256([]byte(config.Site+"\x00"+a.Address())), sha256.Sum256([]byte(config.Site+"\x00"+b.Address()))
		return bytes.Compare(first[:], second[:])
	}
	slices.SortFunc(c.getRelays(), compareRanks)
	slices.SortFunc(c.routes[len(config.Relays):], compareRanks)
	return c, nil
}

// Sequencers returns a dialer for each of ClientConfig.Sequencers.
func (c *Client) Sequencers() []feed.Dialer { return slices.Clone(c.sequencers) }

// ConnectPreferred returns the session of the route that is preferred for content.
func (c *Client) ConnectPreferred(ctx context.Context) (*transport.Session, error) {
	return c.routes[0].Connect(ctx)
}

// Dial implements feed.Dialer.
func (r *route) Dial(ctx context.Context, isControl bool) (feed.Conn, error) {
	session, err := r.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return session.OpenStream(serviceFeed, isControl), nil
}

func (c *Client) getRelays() []*route { return c.routes[:len(c.config.Relays)] }

// Run keeps a session with each relay, and leaves one that is overloaded, until ctx ends. The feed connects to the sequencers.
func (c *Client) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	if len(c.getRelays()) > 1 {
		tasks.Go(func() { balanceRelays(ctx, c, rand.New(rand.NewPCG(rand.Uint64(), 0))) })
	}
	for _, relay := range c.getRelays() {
		tasks.Go(func() {
			for wasConnected := true; ctx.Err() == nil; _ = platform.Sleep(ctx, platform.System{}, time.Second) {
				_, err := relay.Connect(ctx)
				if err != nil && wasConnected && ctx.Err() == nil {
					c.config.Logger.Warn("no connection to a relay; reconnecting", "error", err)
				}
				wasConnected = err == nil
			}
		})
	}
	tasks.Wait()
	return nil
}

// Close ends the sessions.
func (c *Client) Close() (err error) {
	for _, r := range c.routes {
		err = errors.Join(err, r.Close())
	}
	return err
}

const (
	// A relay that gave a request back is not used for three times as long as that took, within these bounds.
	minFailurePenalty, maxFailurePenalty = 3 * time.Second, 3 * maxStoreSilence
	// After maxFailedRoutes for one request, the cause is probably common to all relays.
	maxFailedRoutes = 2
)

// selectRoute returns the first usable route that is not excluded, with its session, or nil.
func (c *Client) selectRoute(excluded []*route) (*route, *transport.Session) {
	if len(excluded) >= maxFailedRoutes {
		return nil, nil
	}
	for _, routes := range [][]*route{{c.preferred.Load()}, c.routes} {
		for _, r := range routes {
			if r == nil || slices.Contains(excluded, r) {
				continue
			}
			if session := r.getUsableSession(); session != nil {
				return r, session
			}
		}
	}
	return nil, nil
}

// getUsableSession returns nil if r is silent, or has recently given a request back.
func (r *route) getUsableSession() *transport.Session {
	penaltyEndTime, session := r.penaltyEndTime.Load(), r.Session()
	hasFailed := penaltyEndTime != nil && time.Now().Before(*penaltyEndTime)
	if hasFailed || session == nil || !session.Statistics().IsResponsive {
		return nil
	}
	return session
}

// AreSessionsSilent reports whether there is a session with a sequencer or relay, and none is responsive. It does not block.
func (c *Client) AreSessionsSilent() (areSilent bool) {
	for _, r := range c.routes {
		if session := r.Session(); session != nil {
			if session.Statistics().IsResponsive {
				return false
			}
			areSilent = true
		}
	}
	return areSilent
}

// GetContentLink describes the session that carries content. The address is empty if the store is used directly.
func (c *Client) GetContentLink() (address string, statistics transport.Statistics) {
	if r, session := c.selectRoute(nil); r != nil {
		return r.Address(), session.Statistics()
	}
	return "", transport.Statistics{}
}
