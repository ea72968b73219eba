package smb

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/smbcrypto"
)

const (
	transportHeaderSize = 4
	readBufferSize      = 8 << 10
)

// errProtocol marks a message that ends its connection.
var errProtocol = errors.New("protocol violation")

// connection is one transport connection.
type connection struct {
	server       *Server
	id           uint64
	socket       socket
	address      string // The client's host.
	localAddress string
	logger       *slog.Logger
	context      context.Context
	cancel       context.CancelFunc
	// openContext ends at abort, which may be long before the reading goroutine ends context.
	openContext context.Context
	cancelOpen  context.CancelFunc
	// slot counts the connection for its first user.
	slot quota.Reservation
	// bufferBytes is the sum of exchange.bufferBytes. growingExchangeCount counts the exchanges that wait for a second large buffer.
	bufferBytes, growingExchangeCount atomic.Int64
	readProgress, writeProgress       progressCounter
	// reader belongs to the goroutine in readRequests whose exchange is not detached.
	reader *bufio.Reader
	// negotiated is nil until NEGOTIATE succeeds. No request is detached before a session exists.
	negotiated      *negotiation
	isAuthenticated atomic.Bool
	logonTimer      *time.Timer

	// setupMu serializes SESSION_SETUP.
	setupMu sync.Mutex
	setups  map[uint64]*sessionSetup

	writeMu sync.Mutex

	mu       sync.Mutex
	isClosed bool
	credits  creditWindow
	channels map[uint64]channel // By session ID.
	// inline is the exchange that the reading goroutine is executing.
	inline                    *exchange
	detached                  map[*exchange]struct{}
	detachedBytes, asyncBytes int
	capacityFreed             sync.Cond
	isWatched                 bool // By the stallMonitor.
	// lastStarted is the latest exchange.started that is still open.
	lastStarted chan struct{}
	// granting lists the exchanges with an unsent reply that grants a lease or oplock.
	granting []*exchange
	breaks   []*breakNotification
}

// channel is a session's use of one connection.
type channel struct {
	session *session
	signer  *smbcrypto.Signer
}

func newConnection(server *Server, id uint64, accepted net.Conn) *connection {
	c := &connection{
		server:       server,
		id:           id,
		socket:       server.selectSocket(accepted),
		localAddress: accepted.LocalAddr().String(),
		logger:       server.config.Logger.With("connection", id, "client", accepted.RemoteAddr().String()),
		setups:       map[uint64]*sessionSetup{},
		credits:      creditWindow{high: 1},
		channels:     map[uint64]channel{},
		detached:     map[*exchange]struct{}{},
	}
	c.reader = bufio.NewReaderSize(c.socket, readBufferSize)
	c.address, _, _ = net.SplitHostPort(accepted.RemoteAddr().String())
	c.context, c.cancel = context.WithCancel(context.Background())
	c.openContext, c.cancelOpen = context.WithCancel(c.context)
	c.capacityFreed.L = &c.mu
	c.logonTimer = time.AfterFunc(server.config.LogonTimeout, c.abort)
	return c
}

// readRequests reads and executes requests until the connection ends or one of its requests is detached.
func (c *connection) readRequests() {
	for {
		x, err := c.readExchange()
		if err != nil {
			c.fail(err)
			c.release(isClientFailure(err))
			return
		}
		if err := c.executeExchange(x); err != nil {
			c.fail(err)
		}
		if isStillReader := c.finishExchange(x); !isStillReader {
			return
		}
	}
}

func (c *connection) readExchange() (*exchange, error) {
	header, err := c.reader.Peek(transportHeaderSize)
	if err != nil {
		return nil, err
	}
	size, limit := binary.BigEndian.Uint32(header), uint32(maxLogonFrameSize)
	if c.isAuthenticated.Load() {
		limit = maxFrameSize
	}
	if size < 4 || size > limit {
		return nil, fmt.Errorf("%w: frame of %d bytes, expected 4 to %d", errProtocol, size, limit)
	}
	_, _ = c.reader.Discard(transportHeaderSize) // The bytes are buffered.
	c.waitForCapacity()
	x := c.server.exchanges.Get().(*exchange)
	x.connection = c
	if x.frameBuffer = x.acquireBuffer(int(size) + smbcrypto.TransformSlack); x.frameBuffer == nil {
		return nil, net.ErrClosed
	}
	x.frame = (*x.frameBuffer)[:size]
	if err = c.readProgress.transfer(x.frame, c.readFull); err == nil {
		c.server.counters.receivedBytes.Add(uint64(size))
		x.hasBacklog = c.reader.Buffered() > 0
		err = c.admitExchange(x)
	}
	if err != nil {
		x.releaseBuffers()
	}
	return x, err
}

// executeExchange confines a panic to the connection whose message caused it.
func (c *connection) executeExchange(x *exchange) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.logger.Error("SMB request handler panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: handler panicked", errProtocol)
		}
	}()
	return x.execute()
}

// fail aborts the connection because of err.
func (c *connection) fail(err error) {
	if errors.Is(err, errProtocol) {
		c.server.counters.protocolErrors.Add(1)
		c.logger.Info("closing SMB connection", "error", err)
	}
	c.abort()
}

// abort makes the reading goroutine release the connection.
func (c *connection) abort() {
	c.mu.Lock()
	c.isClosed = true
	c.capacityFreed.Broadcast()
	c.mu.Unlock()
	c.socket.Close()
	c.cancelOpen()
}

// isClientFailure reports whether err, from a read, is a timeout or a reset, with which no client ends its work.
func isClientFailure(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ETIMEDOUT) || errors.Is(err, syscall.EHOSTUNREACH)
}

// release ends the sessions that have no other channel.
func (c *connection) release(hasClientFailed bool) {
	c.cancel()
	c.slot.Release()
	c.mu.Lock()
	channels := slices.Collect(maps.Values(c.channels))
	c.logonTimer.Stop()
	c.mu.Unlock()
	for _, channel := range channels {
		channel.session.files.RecordChannelEnd(hasClientFailed)
		channel.session.removeConnection(c)
	}
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	delete(c.server.connections, c)
	delete(c.server.unauthenticated, c)
}

func (c *connection) findChannel(sessionID uint64) (channel, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, exists := c.channels[sessionID]
	return found, exists
}

// addChannel reports false if the connection is closed or full.
func (c *connection) addChannel(added channel) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed || len(c.channels) >= maxSessionsPerConnection {
		return false
	}
	if !c.isAuthenticated.Load() {
		if c.slot.Account = c.server.connectionQuota.GetAccount(added.session.user); !c.slot.Add(1) {
			return false
		}
	}
	c.channels[added.session.id] = added
	c.logonTimer.Stop()
	c.isAuthenticated.Store(true)
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	delete(c.server.unauthenticated, c)
	c.server.sessions[added.session.id] = added.session
	return true
}

func (c *connection) removeChannel(sessionID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.channels, sessionID)
	if len(c.channels) == 0 && !c.isClosed {
		c.logonTimer.Reset(c.server.config.LogonTimeout)
	}
}
