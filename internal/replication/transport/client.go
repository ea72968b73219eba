package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/network"
)

const (
	handshakeTimeout = 10 * time.Second
	// Without UDP, a session has a connection for each roundTripPerConnection of its round trip, because
	// what one connection carries under loss falls with distance.
	roundTripPerConnection = 6 * time.Millisecond
	minConnectionCount     = 2
	maxConnectionCount     = 32
	// BBR needs fewer, and each keeps a better estimate of its rate if it carries more.
	maxBBRConnectionCount = 12
	// A proxy sends with its own TCP, which carries about 3 Mbit/s per connection at 250 ms and 0.1% loss.
	proxiedConnectionFactor = 3
	redialInterval          = 500 * time.Millisecond
)

// hello is the first bytes that a client sends on a connection.
type hello struct {
	// SessionID is the session to join, or 0 to start one.
	SessionID uint64
	// DownloadBytesPerSecond is the client's limit, or 0.
	DownloadBytesPerSecond int64
}

// Client keeps one Session with a server. It is safe for concurrent use.
type Client struct {
	// IsLocal, if set before Connect, selects TCP without a proxy, which is cheaper within a data center.
	IsLocal bool

	address, host string
	authenticator Authenticator
	limits        bandwidth.Limits
	// connecting is held while a session is being established.
	connecting chan struct{}
	session    atomic.Pointer[Session]
}

// dialState is how far a client is with repairing the paths of a session.
type dialState struct {
	dialCount, maxCount          int
	nextDialTime, nextRebindTime time.Duration
}

// NewClient returns a client of the server at address (host:port), whose traffic counts against limits.
// It does not connect.
func NewClient(address string, authenticator Authenticator, limits bandwidth.Limits) (*Client, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("address is %q, expected host:port: %w", address, err)
	}
	return &Client{address: address, host: host, authenticator: authenticator, limits: limits, connecting: make(chan struct{}, 1)}, nil
}

// Address returns the server's address.
func (c *Client) Address() string { return c.address }

// Session returns the current session, or nil.
func (c *Client) Session() *Session {
	if s := c.session.Load(); s != nil && s.ctx.Err() == nil {
		return s
	}
	return nil
}

// Connect returns the current session, or establishes one.
func (c *Client) Connect(ctx context.Context) (*Session, error) {
	select {
	case c.connecting <- struct{}{}:
		defer func() { <-c.connecting }()
	case <-ctx.Done():
		return nil, fmt.Errorf("connect to %s: %w", c.address, ctx.Err())
	}
	if s := c.Session(); s != nil {
		return s, nil
	}
	conn, handshakeDuration, err := c.dial(ctx, 0)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", c.address, err)
	}
	keys, err := exportKeys(conn, true)
	if err != nil {
		return nil, errors.Join(err, conn.NetConn().Close())
	}
	s := newSession(keys, c.limits)
	s.client, s.handshake = c, conn.ConnectionState()
	s.dialState.maxCount = maxConnectionCount
	s.pool.isProxied = !c.IsLocal && network.IsProxied(c.address)
	if !c.IsLocal && !s.pool.isProxied {
		if network.SelectBBR(conn.NetConn()) {
			s.dialState.maxCount = maxBBRConnectionCount
		}
		s.udp.peer = net.UDPAddrFromAddrPort(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
	}
	s.start(conn, handshakeDuration)
	go s.watchPeer(context.WithoutCancel(ctx), c.authenticator)
	c.session.Store(s)
	return s, nil
}

// Close ends the current session.
func (c *Client) Close() error {
	if s := c.Session(); s != nil {
		s.closeWithError(net.ErrClosed)
	}
	return nil
}

func (c *Client) dial(ctx context.Context, sessionID uint64) (conn *tls.Conn, handshakeDuration time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	config, err := newClientTLSConfig(ctx, c.authenticator, c.host)
	if err != nil {
		return nil, 0, err
	}
	var socket net.Conn
	if c.IsLocal {
		socket, err = new(net.Dialer).DialContext(ctx, "tcp", c.address)
	} else {
		socket, err = network.DialThroughProxy(ctx, c.address)
	}
	if err != nil {
		return nil, 0, err
	}
	conn = tls.Client(socket, config)
	if handshakeDuration, err = performHandshake(ctx, conn); err == nil {
		message := hello{SessionID: sessionID}
		if c.limits.Download != nil {
			message.DownloadBytesPerSecond = int64(c.limits.Download.Limit())
		}
		err = binary.Write(conn, binary.BigEndian, message)
	}
	if err != nil {
		_ = socket.Close()
	}
	return conn, handshakeDuration, err
}

// repairPaths replaces the silent connections and the silent socket of s, whose mu the caller holds.
// A firewall that has dropped a flow usually admits a new one.
func (c *Client) repairPaths(s *Session, now time.Duration) {
	state, udp := &s.dialState, &s.udp
	retryDelay := 2*s.pool.roundTrip + minStallTimeout
	if udp.isUsable {
		state.nextRebindTime = 0
	} else if udp.peer != nil && now >= state.nextRebindTime {
		state.nextRebindTime = now + retryDelay + min(now-udp.failureTime, time.Minute)
		family := "udp6"
		if udp.peer.IP.To4() != nil {
			family = "udp4"
		}
		udp.socket.close()
		udp.socket, _ = listenUDP(family, nil, s.receiveDatagram) // Without a socket, the connections carry everything.
		udp.nextPingTime = now
	}
	expectedCount := minConnectionCount
	isUDPExpected := udp.isUsable || udp.peer != nil && now-udp.failureTime < retryDelay
	if roundTrip := s.pool.minRoundTrip.get(); !isUDPExpected && roundTrip > maxLocalRoundTrip {
		expectedCount = min(reservedStride+int(roundTrip/roundTripPerConnection), state.maxCount)
		if s.pool.isProxied {
			expectedCount *= proxiedConnectionFactor
		}
	}
	missingCount := expectedCount - s.pool.countResponsive() - state.dialCount
	if missingCount <= 0 || now < state.nextDialTime || len(s.pool.connections) >= 3*expectedCount && s.pool.countResponsive() > 0 {
		return
	}
	state.nextDialTime = now + redialInterval
	state.dialCount += missingCount
	for range missingCount {
		go func() {
			if conn, _, err := c.dial(s.ctx, s.keys.sessionID); err == nil {
				s.addConnection(conn)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			state.dialCount--
		}()
	}
}
