// Package smbclient is the testbed's SMB client: one workstation that keeps its
// identity when it reconnects. It is built on go-smb2, which shares no code with
// the gateway's server.
package smbclient

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
)

// NTSTATUS values that callers distinguish.
const (
	StatusDeletePending uint32 = 0xC0000056
	StatusDiskFull      uint32 = 0xC000007F
)

// creditBalance is large enough never to run out. go-smb2 does not deduct the credits of its
// logon requests, so it overruns the server's credit window when it spends its last ones.
const creditBalance = 4096

// Endpoint locates a share and holds the credentials for it.
type Endpoint struct {
	Address, Share, User, Password string
	RequireSigning                 bool
	// IsProgramEncrypted makes RunProgram encrypt instead of sign.
	IsProgramEncrypted bool
}

// Client is one SMB session. It connects on first use and again after a
// connection failure. It is safe for concurrent use.
type Client struct {
	endpoint Endpoint
	guid     [16]byte
	// addressSeed selects the source address.
	addressSeed [3]byte

	mu         sync.Mutex
	connection *monitoredConnection
	share      *smb2.Share
}

// New returns an unconnected client with a random client GUID.
func New(endpoint Endpoint) *Client {
	client := &Client{endpoint: endpoint}
	_, _ = rand.Read(client.guid[:])
	_, _ = rand.Read(client.addressSeed[:])
	return client
}

// Relocate returns an unconnected client of the server at address, with the same user and GUID but another source address.
func (c *Client) Relocate(address string) *Client {
	relocated := New(c.endpoint)
	relocated.endpoint.Address = address
	relocated.guid = c.guid
	return relocated
}

// NewSibling returns an unconnected client with the same user and source address but another GUID, as of a virtual machine on c.
func (c *Client) NewSibling() *Client {
	sibling := New(c.endpoint)
	sibling.addressSeed = c.addressSeed
	return sibling
}

// GUID returns the client GUID.
func (c *Client) GUID() [16]byte { return c.guid }

// Dial opens a TCP connection to the server from the client's source address.
func (c *Client) Dial(ctx context.Context) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: c.getSourceAddress()}).DialContext(ctx, "tcp", c.endpoint.Address)
}

// Run calls operation with the mounted share. After any error other than a
// status from the server it drops the connection, as a crashed client would.
func (c *Client) Run(ctx context.Context, timeout time.Duration, operation func(*smb2.Share) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	share, connection, err := c.connect(ctx)
	if err != nil {
		return &ConnectionError{Cause: err}
	}
	err = operation(share.WithContext(ctx))
	var transportError *smb2.TransportError
	if err != nil && (errors.As(err, &transportError) || errors.Is(err, net.ErrClosed) || ctx.Err() != nil) {
		c.disconnect(share)
		return &ConnectionError{Cause: err, LastResponseTime: time.Unix(0, connection.lastReadTime.Load())}
	}
	return err
}

// Connect establishes the session if there is none.
func (c *Client) Connect(ctx context.Context, timeout time.Duration) error {
	return c.Run(ctx, timeout, func(*smb2.Share) error { return nil })
}

// Close drops the connection. The client remains usable.
func (c *Client) Close() { c.disconnect(nil) }

// disconnect closes the connection of share, or any connection if share is nil.
func (c *Client) disconnect(share *smb2.Share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.share != nil && (share == nil || share == c.share) {
		c.connection.Close()
		c.share = nil
	}
}

func (c *Client) connect(ctx context.Context) (*smb2.Share, *monitoredConnection, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.share != nil && !c.connection.hasFailed.Load() {
		return c.share, c.connection, nil
	}
	c.share = nil
	socket, err := c.Dial(ctx)
	if err != nil {
		return nil, nil, err
	}
	connection := &monitoredConnection{Conn: socket}
	dialer := smb2.Dialer{
		MaxCreditBalance: creditBalance,
		Negotiator:       smb2.Negotiator{ClientGuid: c.guid, RequireMessageSigning: c.endpoint.RequireSigning},
		Initiator:        &smb2.NTLMInitiator{User: c.endpoint.User, Password: c.endpoint.Password},
	}
	host, _, _ := net.SplitHostPort(c.endpoint.Address)
	session, err := dialer.DialConn(ctx, connection, host)
	if err == nil {
		c.share, err = session.WithContext(ctx).Mount(c.endpoint.Share)
	}
	if err != nil {
		connection.Close()
		return nil, nil, fmt.Errorf("mount share %q at %s: %w", c.endpoint.Share, c.endpoint.Address, err)
	}
	c.connection = connection
	return c.share, connection, nil
}

// getSourceAddress gives each client of a loopback server its own address in
// 127.0.0.0/8, because a gateway identifies workstations by address too. Only
// Linux assigns that whole network to the loopback interface.
func (c *Client) getSourceAddress() net.Addr {
	server, err := netip.ParseAddrPort(c.endpoint.Address)
	if err != nil || !server.Addr().Is4() || !server.Addr().IsLoopback() || runtime.GOOS != "linux" {
		return nil
	}
	return &net.TCPAddr{IP: net.IPv4(127, c.addressSeed[0], c.addressSeed[1], 1+c.addressSeed[2]%254)}
}

// monitoredConnection notices a server that closed an idle session, so that the next operation reconnects.
type monitoredConnection struct {
	net.Conn
	hasFailed    atomic.Bool
	lastReadTime atomic.Int64 // Unix nanoseconds.
	// unsentHeader is the transport header of the message that follows.
	unsentHeader []byte
}

// Write sends a transport header together with its message, as other SMB clients do. go-smb2 writes them
// one after the other, which costs each end a second system call and wake-up per request.
func (m *monitoredConnection) Write(data []byte) (int, error) {
	const transportHeaderSize = 4
	if len(m.unsentHeader) == 0 && len(data) == transportHeaderSize {
		m.unsentHeader = append(m.unsentHeader, data...)
		return len(data), nil
	}
	buffers := net.Buffers{m.unsentHeader, data}
	m.unsentHeader = m.unsentHeader[:0]
	if _, err := buffers.WriteTo(m.Conn); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (m *monitoredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := m.Conn.Read(buffer)
	if byteCount > 0 {
		m.lastReadTime.Store(time.Now().UnixNano())
	}
	if err != nil {
		m.hasFailed.Store(true)
		m.Close()
	}
	return byteCount, err
}

// ConnectionError reports that a request got no answer, so its outcome is unknown.
type ConnectionError struct {
	Cause error
	// LastResponseTime is when the connection last received a byte. It is zero if there was no session.
	LastResponseTime time.Time
}

func (e *ConnectionError) Error() string { return e.Cause.Error() }

func (e *ConnectionError) Unwrap() error { return e.Cause }

// IsConnectionError reports whether err wraps a ConnectionError.
func IsConnectionError(err error) bool {
	var connectionError *ConnectionError
	return errors.As(err, &connectionError)
}

// HasStatus reports whether err is the server's response with the given NTSTATUS.
func HasStatus(err error, status uint32) bool {
	var responseError *smb2.ResponseError
	return errors.As(err, &responseError) && responseError.Code == status
}

// IsNotFound reports whether the server answered that a name does not exist.
func IsNotFound(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || HasStatus(err, StatusDeletePending)
}
