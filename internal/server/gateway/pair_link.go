package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"sitefs/internal/replication/pair"
	"sitefs/internal/replication/transport"
)

const (
	// pairProtocolName is negotiated by TLS. It changes with the messages of package pair, and with the format
	// of the files that they carry.
	pairProtocolName = "sitefs-pair/1"
	// maxPairMessageBytes is far above the largest group of feed batches.
	maxPairMessageBytes = 256 << 20
	// pairSendBufferBytes bounds how much of a large save a small one waits behind. It fills 10 Gbit/s at a round trip of 0.4 ms.
	pairSendBufferBytes = 256 << 10
	handshakeTimeout    = 2 * time.Second
	maxHandshakeCount   = 64
)

// pairLink makes TLS connections between the two holders of one secret.
type pairLink struct {
	config *tls.Config
	logger *slog.Logger
}

func newPairLink(secret string, logger *slog.Logger) (*pairLink, error) {
	config, err := transport.NewPeerTLSConfig("sitefs pair", secret, pairProtocolName)
	return &pairLink{config, logger}, err
}

func (l *pairLink) dial(ctx context.Context, address string) (pair.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.performHandshake(ctx, socket, tls.Client)
}

func (l *pairLink) performHandshake(ctx context.Context, socket net.Conn, newEnd func(net.Conn, *tls.Config) *tls.Conn) (pair.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := &pairConn{socket: &batchingSocket{Conn: socket, reader: bufio.NewReaderSize(socket, pairSendBufferBytes)}}
	conn.secure = newEnd(conn.socket, l.config)
	err := errors.Join(socket.(*net.TCPConn).SetWriteBuffer(pairSendBufferBytes), conn.secure.HandshakeContext(ctx))
	if errors.Is(err, transport.ErrWrongSecret) {
		err = errors.New("the peer has another pair.secret")
	}
	if err != nil {
		_ = socket.Close() // The handshake may have closed it.
		return nil, fmt.Errorf("%s handshake with %s: %w", pairProtocolName, socket.RemoteAddr(), err)
	}
	return conn, nil
}

// serve passes each authenticated connection to accept, until ctx ends.
func (l *pairLink) serve(ctx context.Context, listener net.Listener, accept func(context.Context, pair.Conn)) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for handshakes := make(chan struct{}, maxHandshakeCount); ctx.Err() == nil; {
		socket, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // File descriptors may become free.
			continue
		}
		handshakes <- struct{}{}
		connections.Go(func() {
			conn, err := l.performHandshake(ctx, socket, tls.Server)
			if <-handshakes; err != nil {
				l.logger.Debug("refused a connection to pair.listen", "error", err)
				return
			}
			accept(ctx, conn)
		})
	}
}

// batchingSocket saves the system call that TLS would make for each record of 16 KiB.
type batchingSocket struct {
	net.Conn
	reader *bufio.Reader
	// mu is needed because a TLS read can write an alert.
	mu         sync.Mutex
	isBatching bool
	batch      []byte
}

func (s *batchingSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isBatching {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// writeBatch sends what write writes in one system call.
func (s *batchingSocket) writeBatch(write func() error) error {
	s.mu.Lock()
	s.isBatching = true
	s.batch = s.batch[:0]
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isBatching = false; err == nil {
		_, err = s.Conn.Write(s.batch)
	}
	return err
}

// pairConn is a pair.Conn whose messages each follow their length: 4 bytes, little-endian.
type pairConn struct {
	socket   *batchingSocket
	secure   *tls.Conn
	received []byte
}

func (c *pairConn) Send(messages [][]byte) error {
	var buffers net.Buffers
	for _, message := range messages {
		buffers = append(buffers, binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message)
	}
	return c.socket.writeBatch(func() error {
		_, err := buffers.WriteTo(c.secure)
		return err
	})
}

func (c *pairConn) Receive() ([]byte, error) {
	var length uint32
	if err := binary.Read(c.secure, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length > maxPairMessageBytes {
		return nil, fmt.Errorf("a message has %d bytes, expected at most %d", length, maxPairMessageBytes)
	}
	c.received = slices.Grow(c.received[:0], int(length))[:length]
	_, err := io.ReadFull(c.secure, c.received)
	return c.received, err
}

// Close skips the alert of TLS, which could block.
func (c *pairConn) Close() error { return c.socket.Close() }
