package smb

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// member is one request of a frame.
type member struct {
	header  wire.Header
	message []byte
	// isCancelled and cancel are guarded by connection.mu.
	isCancelled bool
	cancel      context.CancelFunc
}

// exchange is one received frame, which holds one request or a compound, and its replies.
type exchange struct {
	connection  *connection
	frameBuffer *[]byte
	frame       []byte
	// hasBacklog means that more input had arrived when the frame was read.
	hasBacklog bool

	// These fields are written under connection.mu.
	members                  []member
	payloadBytes, asyncBytes int
	interimTimer             *time.Timer
	mayBlock                 bool
	stallTickCount           int
	// started is closed when the first member holds its open or has finished. It is nil unless the
	// exchange was detached on arrival. predecessorStarted is that of the exchange before it.
	started, predecessorStarted chan struct{}

	// mu is held by the executing goroutine except while package files runs, when the interim timer
	// may take it. It guards the remaining fields.
	mu sync.Mutex
	// cipher and encryptedSessionID are set if the frame was encrypted.
	cipher             *smbcrypto.Cipher
	encryptedSessionID uint64
	// bufferBytes counts the buffers from acquireBuffer, and largeBufferBytes those that hold the payloadBudget.
	bufferBytes, largeBufferBytes int64
	waitMemory                    quota.Reservation
	bulk                          bulkPermit
	outputBuffer                  *[]byte
	output                        []byte
	replies                       []pendingReply
	isGranting                    bool
	slowDuration                  time.Duration
	chain                         compoundChain
	memberState
}

// compoundChain is what a related member inherits (MS-SMB2 3.3.5.2.7.2).
type compoundChain struct {
	sessionID    uint64
	treeID       uint32
	fileID       wire.FileID
	hasFileID    bool
	createStatus wire.Status
}

// memberState describes the member being executed.
type memberState struct {
	current *member
	// sessionID and treeID are the effective identifiers, which the reply carries.
	sessionID uint64
	treeID    uint32
	session   *session
	// signer signs the reply, and onEncoded then sees it.
	signer      *smbcrypto.Signer
	onEncoded   func(message []byte)
	request     files.Request
	isAsync     bool
	waitContext context.Context
	// fatalError ends the connection without a reply.
	fatalError error
}

// execute runs the frame's requests in order and sends their replies. An error ends the connection.
func (x *exchange) execute() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	defer func() { x.current = nil }()
	payload := x.frame
	switch wire.Uint32(payload, 0) {
	case wire.ProtocolSMB1:
		return x.connection.negotiateFromSMB1(payload)
	case wire.ProtocolTransform:
		if payload = x.decryptFrame(); payload == nil {
			return fmt.Errorf("%w: cannot decrypt a frame of %d bytes", errProtocol, len(x.frame))
		}
	}
	if err := x.parseMembers(payload); err != nil {
		return err
	}
	for index := range x.members {
		if err := x.executeMember(&x.members[index]); err != nil {
			return err
		}
	}
	x.flushReplies()
	return nil
}

func (x *exchange) decryptFrame() []byte {
	sessionID, isValid := smbcrypto.ParseTransformHeader(x.frame)
	channel, exists := x.connection.findChannel(sessionID)
	if !isValid || !exists || channel.session.cipher == nil {
		return nil
	}
	payload, isValid := channel.session.cipher.Decrypt(x.frame)
	if !isValid {
		return nil
	}
	x.cipher, x.encryptedSessionID = channel.session.cipher, sessionID
	channel.session.hasEncrypted.Store(true)
	return payload
}

// parseMembers splits a compound and consumes its message IDs.
func (x *exchange) parseMembers(payload []byte) error {
	c := x.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	chargedBytes := 0
	for len(payload) > 0 {
		header, ok := wire.ParseHeader(payload)
		if !ok || header.Flags&wire.FlagResponse != 0 || len(x.members) == maxCompoundLength {
			return fmt.Errorf("%w: member %d of the frame is not an SMB2 request or exceeds the limit", errProtocol, len(x.members))
		}
		size := len(payload)
		if next := header.NextCommand; next != 0 {
			if next%8 != 0 || next < wire.HeaderSize || uint64(next) >= uint64(size) {
				return fmt.Errorf("%w: NextCommand is %d with %d bytes left", errProtocol, next, size)
			}
			size = int(next)
		}
		if (header.Command == wire.CommandNegotiate) != (c.negotiated == nil) {
			return fmt.Errorf("%w: unexpected %s, NEGOTIATE must come first and once", errProtocol, header.Command)
		}
		charge := c.getCreditCharge(&header)
		if header.Command != wire.CommandCancel && !c.credits.consume(header.MessageID, charge) {
			return fmt.Errorf("%w: message ID %d with charge %d is outside the credit window", errProtocol, header.MessageID, charge)
		}
		if c.negotiated == nil && header.NextCommand != 0 {
			return fmt.Errorf("%w: NEGOTIATE in a compound", errProtocol)
		}
		chargedBytes += int(charge) * creditSize
		x.members = append(x.members, member{header: header, message: payload[:size:size]})
		payload = payload[size:]
	}
	c.setPayloadBytesLocked(x, max(x.payloadBytes, min(chargedBytes, 2*maxPayloadSize)))
	return nil
}

func (c *connection) getCreditCharge(header *wire.Header) uint16 {
	if c.negotiated == nil || c.negotiated.dialect == wire.Dialect202 {
		return 1
	}
	return max(header.CreditCharge, 1)
}

func (x *exchange) waitUntilCurrent() error {
	if wait := x.connection.server.config.WaitUntilCurrent; wait != nil {
		return wait(x.connection.context)
	}
	return nil
}

func (x *exchange) executeMember(current *member) error {
	header, server := &current.header, x.connection.server
	x.memberState = memberState{current: current, sessionID: header.SessionID, treeID: header.TreeID}
	if header.Flags&wire.FlagRelated == 0 {
		x.chain = compoundChain{}
	} else if x.chain.sessionID != 0 {
		x.sessionID, x.treeID = x.chain.sessionID, x.chain.treeID
	}
	var startedAt time.Time
	if server.isTracing.Load() {
		startedAt = time.Now()
	}
	if !x.reserveReply(0) {
		return x.fatalError
	}
	if err := x.waitUntilCurrent(); err != nil {
		return err
	}
	status := x.dispatch()
	if x.fatalError == nil { // A server that was replaced meanwhile must not confirm a write that its successor lacks.
		x.fatalError = x.waitUntilCurrent()
	}
	if x.waitContext != nil {
		current.cancel()
	}
	if !startedAt.IsZero() {
		x.traceRequest(status, time.Since(startedAt))
	}
	if x.fatalError != nil {
		return x.fatalError
	}
	if header.Command == wire.CommandCreate {
		x.chain.createStatus = status
	}
	if header.Command != wire.CommandCancel {
		x.appendReply(status)
	}
	return x.fatalError
}
