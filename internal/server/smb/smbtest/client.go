// Package smbtest is a message-level SMB 3.1.1 client for tests. It sends exactly the requests and
// compounds that a test builds, and verifies the signature of every signed reply.
package smbtest

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

const (
	ioTimeout        = 20 * time.Second
	requestedCredits = 512
)

// Request is one message. The client fills in the rest of its header.
type Request struct {
	Command wire.Command
	Flags   uint32
	// CreditCharge defaults to 1.
	CreditCharge, ChannelSequence uint16
	Body                          []byte
}

// Related marks the request as related to the previous member of its compound.
func (r Request) Related() Request {
	r.Flags |= wire.FlagRelated
	return r
}

// Reply is one received message.
type Reply struct {
	wire.Header
	Message []byte
}

// Body returns the bytes after the header.
func (r Reply) Body() []byte { return r.Message[wire.HeaderSize:] }

// FileID returns the handle in a CREATE reply.
func (r Reply) FileID() wire.FileID { return wire.ParseFileID(r.Body(), 64) }

// Client is one connection. A transport failure fails the test.
type Client struct {
	Socket        net.Conn
	SessionID     uint64
	TreeID        uint32
	NextMessageID uint64
	// GUID is the client GUID that Negotiate sends.
	GUID [16]byte
	// Signing is the algorithm that Negotiate offers, CMAC by default.
	Signing smbcrypto.SigningAlgorithm
	// Signer is nil before logon. Without it, requests are unsigned.
	Signer *smbcrypto.Signer

	t              require.TestingT
	sentSignatures map[uint64]string // By message ID.
	preauthHash    smbcrypto.PreauthHash
}

// Dial connects to address and closes the connection when the test ends.
func Dial(t testing.TB, address string) *Client {
	socket, err := net.DialTimeout("tcp", address, ioTimeout)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return NewClient(t, socket)
}

// NewClient returns a client on an open connection.
func NewClient(t require.TestingT, socket net.Conn) *Client {
	return &Client{Socket: socket, GUID: defaultGUID, Signing: smbcrypto.SigningCMAC, t: t, sentSignatures: map[uint64]string{}}
}

// Connect dials, negotiates, logs on and connects to share.
func Connect(t testing.TB, address string, credentials Credentials, share string) *Client {
	client := Dial(t, address)
	client.Mount(credentials, share)
	return client
}

// Mount negotiates, logs on and connects to share.
func (c *Client) Mount(credentials Credentials, share string) {
	c.Negotiate()
	require.Equal(c.t, wire.StatusSuccess, c.LogOn(credentials, LogonOptions{}))
	require.Equal(c.t, wire.StatusSuccess, c.ConnectTree(share))
}

// Encode returns requests as one signed compound, and advances NextMessageID.
func (c *Client) Encode(requests ...Request) (payload []byte) {
	for index, request := range requests {
		message := append(make([]byte, wire.HeaderSize), request.Body...)
		header := wire.Header{
			CreditCharge: max(request.CreditCharge, 1), Status: wire.Status(request.ChannelSequence), Command: request.Command,
			Credits: requestedCredits, Flags: request.Flags, MessageID: c.NextMessageID, TreeID: c.TreeID, SessionID: c.SessionID,
		}
		c.NextMessageID += uint64(header.CreditCharge)
		if index+1 < len(requests) {
			message = wire.AppendPadding(message, 8)
			header.NextCommand = uint32(len(message))
		}
		if header.Encode(message); c.Signer != nil {
			c.Signer.Sign(message)
			c.sentSignatures[header.MessageID] = string(message[wire.OffsetSignature:wire.HeaderSize])
		}
		payload = append(payload, message...)
	}
	return payload
}

// SendFrame sends payload after a transport header.
func (c *Client) SendFrame(payload []byte) {
	require.NoError(c.t, c.Socket.SetDeadline(time.Now().Add(ioTimeout)))
	_, err := c.Socket.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...))
	require.NoError(c.t, err)
}

// Send sends requests as one compound.
func (c *Client) Send(requests ...Request) { c.SendFrame(c.Encode(requests...)) }

// Cancel cancels the request with the given interim reply.
func (c *Client) Cancel(interim Reply) {
	message := append(make([]byte, wire.HeaderSize), 4, 0, 0, 0)
	header := wire.Header{Command: wire.CommandCancel, Flags: wire.FlagAsync, AsyncID: interim.AsyncID, SessionID: c.SessionID}
	header.Encode(message)
	c.Signer.Sign(message)
	c.SendFrame(message)
}

// Receive returns the messages of the next frame.
func (c *Client) Receive() (replies []Reply) {
	var size uint32
	require.NoError(c.t, c.Socket.SetDeadline(time.Now().Add(ioTimeout)))
	require.NoError(c.t, binary.Read(c.Socket, binary.BigEndian, &size))
	payload := make([]byte, size)
	_, err := io.ReadFull(c.Socket, payload)
	require.NoError(c.t, err)
	for len(payload) > 0 {
		header, ok := wire.ParseHeader(payload)
		require.True(c.t, ok, "reply has no SMB2 header")
		message := payload
		if header.NextCommand != 0 {
			require.Zero(c.t, header.NextCommand%8)
			message = payload[:header.NextCommand]
		}
		isLogonResult := header.Command == wire.CommandSessionSetup && header.Status == wire.StatusSuccess
		// An error that the server cannot sign echoes the request's signature.
		isEcho := header.Status.IsError() && c.sentSignatures[header.MessageID] == string(message[wire.OffsetSignature:wire.HeaderSize])
		delete(c.sentSignatures, header.MessageID)
		if header.Flags&wire.FlagSigned != 0 && !isLogonResult && !isEcho {
			require.True(c.t, c.Signer.Verify(message), "signature of the %s reply", header.Command)
		}
		replies, payload = append(replies, Reply{header, message}), payload[len(message):]
	}
	return replies
}

// CallCompound sends requests and returns their final replies.
func (c *Client) CallCompound(requests ...Request) []Reply {
	c.Send(requests...)
	return c.ReceiveFinal(len(requests))
}

// ReceiveFinal returns the next count replies, skipping interim replies and breaks.
func (c *Client) ReceiveFinal(count int) (replies []Reply) {
	for len(replies) < count {
		replies = append(replies, slices.DeleteFunc(c.Receive(), func(reply Reply) bool {
			return reply.Status == wire.StatusPending || reply.MessageID == ^uint64(0)
		})...)
	}
	return replies
}

// Call is CallCompound for one request.
func (c *Client) Call(request Request) Reply { return c.CallCompound(request)[0] }

// RequireSuccess is Call for a request that must succeed.
func (c *Client) RequireSuccess(request Request) Reply {
	reply := c.Call(request)
	require.Equal(c.t, wire.StatusSuccess, reply.Status, "%s failed with %s", request.Command, reply.Status)
	return reply
}

// RequireDisconnect fails the test unless the server closes the connection without another reply.
func (c *Client) RequireDisconnect() {
	_ = c.Socket.SetDeadline(time.Now().Add(ioTimeout)) // If it fails, so does Read.
	_, err := c.Socket.Read(make([]byte, 1))
	require.Error(c.t, err)
	netError, isNetError := err.(net.Error) //nolint:errorlint // Read returns it unwrapped.
	require.False(c.t, isNetError && netError.Timeout(), "the server kept the connection open")
}

// Negotiate negotiates SMB 3.1.1 with Client.Signing.
func (c *Client) Negotiate() {
	const guidOffset = 12
	request := NewNegotiate(c.Signing)
	copy(request.Body[guidOffset:], c.GUID[:])
	payload := c.Encode(request)
	c.SendFrame(payload)
	reply := c.Receive()[0]
	require.Equal(c.t, wire.StatusSuccess, reply.Status)
	c.preauthHash.Update(payload)
	c.preauthHash.Update(reply.Message)
}

// LogonOptions holds the optional fields of SESSION_SETUP.
type LogonOptions struct {
	// IsBinding adds the connection to the session given by Client.SessionID and Client.Signer.
	IsBinding         bool
	PreviousSessionID uint64
}

// LogOn authenticates with bare NTLMSSP. On a connection with a session it re-authenticates.
func (c *Client) LogOn(credentials Credentials, options LogonOptions) wire.Status {
	material := smbcrypto.KeyMaterial{Dialect: wire.Dialect311, PreauthHash: c.preauthHash}
	needsKeys := c.SessionID == 0 || options.IsBinding
	exchangeToken := func(token []byte) Reply {
		payload := c.Encode(NewSessionSetup(token, options))
		material.PreauthHash.Update(payload)
		c.SendFrame(payload)
		return c.Receive()[0]
	}
	reply := exchangeToken([]byte(NTLMNegotiate))
	if reply.Status != wire.StatusMoreProcessingRequired {
		return reply.Status
	}
	material.PreauthHash.Update(reply.Message)
	c.SessionID = reply.SessionID
	var token []byte
	token, material.SessionKey = BuildNTLMAuthenticate(credentials, reply.Message[wire.Uint16(reply.Body(), 4):])
	if reply = exchangeToken(token); reply.Status != wire.StatusSuccess {
		return reply.Status
	}
	if needsKeys {
		c.Signer = smbcrypto.NewSigner(c.Signing, &material)
	}
	require.True(c.t, c.Signer.Verify(reply.Message), "signature of the last SESSION_SETUP reply")
	return reply.Status
}

// ConnectTree makes share the tree of later requests.
func (c *Client) ConnectTree(share string) wire.Status {
	reply := c.Call(NewTreeConnect(share))
	c.TreeID = reply.TreeID
	return reply.Status
}
