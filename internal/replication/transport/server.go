package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/network"
)

const (
	// maxHandshakes bounds the connections that have not authenticated yet.
	maxHandshakes    = 1024
	acceptRetryDelay = 100 * time.Millisecond
)

type server struct {
	ctx           context.Context
	config        *tls.Config
	authenticator Authenticator
	handle        func(context.Context, *Stream) error
	logger        *slog.Logger
	handlers      sync.WaitGroup

	mu       sync.RWMutex
	sessions map[uint64]*Session
	// sockets has a UDP socket for each local address that a client has connected to, so that datagrams
	// are answered from the address they were sent to. It holds nil where none could be opened.
	sockets map[netip.AddrPort]*socket
}

// Serve calls handle for each stream of the clients that authenticator admits, and closes the stream afterwards.
// It also uses the UDP port of listener. It closes listener and returns once ctx has ended and every
// handler has returned.
func Serve(ctx context.Context, listener net.Listener, authenticator Authenticator, handle func(context.Context, *Stream) error, logger *slog.Logger) error {
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	v := &server{
		ctx: ctx, config: newServerTLSConfig(authenticator), authenticator: authenticator, handle: handle, logger: logger,
		sessions: map[uint64]*Session{}, sockets: map[netip.AddrPort]*socket{},
	}
	defer func() {
		cancel()
		v.handlers.Wait()
		for _, socket := range v.sockets {
			socket.close()
		}
	}()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return ctx.Err()
		} else if err != nil {
			logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		handshakes <- struct{}{}
		v.handlers.Go(func() {
			defer func() { <-handshakes }()
			err := v.acceptConnection(socket)
			if err != nil {
				_ = socket.Close()
			}
			if errors.Is(err, ErrRefused) {
				logger.Warn("refused a connection", "address", socket.RemoteAddr().String(), "error", err)
			}
		})
	}
}

func (v *server) acceptConnection(socket net.Conn) error {
	ctx, cancel := context.WithTimeout(v.ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	network.SelectBBR(socket)
	conn := tls.Server(socket, v.config)
	handshakeDuration, err := performHandshake(ctx, conn)
	if err != nil {
		return err
	}
	var message hello
	if err := binary.Read(conn, binary.BigEndian, &message); err != nil {
		return err
	}
	if message.SessionID == 0 {
		return v.startSession(conn, message, handshakeDuration)
	}
	s := v.findSession(message.SessionID)
	if s == nil {
		return errors.New("the session to join has ended")
	}
	if !conn.ConnectionState().PeerCertificates[0].Equal(s.handshake.PeerCertificates[0]) {
		return fmt.Errorf("%w: the session to join has another client", ErrRefused)
	}
	s.addConnection(conn)
	return nil
}

func (v *server) findSession(id uint64) *Session {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.sessions[id]
}

func (v *server) startSession(conn *tls.Conn, message hello, handshakeDuration time.Duration) error {
	keys, err := exportKeys(conn, false)
	if err != nil {
		return err
	}
	peer, err := identifyPeer(v.authenticator, conn.ConnectionState())
	if err != nil {
		return err
	}
	s := newSession(keys, bandwidth.NewLimits(max(message.DownloadBytesPerSecond, 0), 0))
	s.localAddress, s.handshake, s.peer = conn.LocalAddr().String(), conn.ConnectionState(), peer
	s.accept = func(stream *Stream) {
		v.handlers.Go(func() {
			defer stream.Close()
			if err := v.handle(v.ctx, stream); err != nil {
				v.logger.Debug("a stream ended", "address", conn.RemoteAddr().String(), "reason", err)
			}
		})
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	address := conn.LocalAddr().(*net.TCPAddr).AddrPort()
	if v.sockets[address] == nil {
		if v.sockets[address], err = listenUDP("udp", net.UDPAddrFromAddrPort(address), v.receiveDatagram); err != nil {
			v.logger.Warn("cannot use UDP; continuing with TCP", "error", err)
		}
	}
	v.sessions[keys.sessionID] = s
	s.start(conn, handshakeDuration)
	v.handlers.Go(func() {
		s.watchPeer(v.ctx, v.authenticator)
		if err := context.Cause(s.ctx); errors.Is(err, ErrRefused) {
			v.logger.Warn("closed a session", "address", conn.RemoteAddr().String(), "reason", err)
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		delete(v.sessions, keys.sessionID)
	})
	return nil
}

// receiveDatagram never answers a datagram that it cannot authenticate.
func (v *server) receiveDatagram(source *socket, datagram []byte, sender *net.UDPAddr, receiveTime time.Time) {
	if len(datagram) < datagramHeaderBytes {
		return
	}
	if s := v.findSession(binary.BigEndian.Uint64(datagram)); s != nil {
		s.receiveDatagram(source, datagram, sender, receiveTime)
	}
}
