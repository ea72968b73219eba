// Package remote is the SMB client of a migration (MS-SMB2 3.2). No Go library lists named streams,
// opens with backup intent or creates a file together with its security descriptor, and a migration
// needs all three.
package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

const (
	// replyTimeout is longer than a server waits for another client's lease break.
	replyTimeout     = 2 * time.Minute
	creditBytes      = 64 << 10
	maxTransferBytes = 1 << 20
	targetCredits    = 128
	framePrefixSize  = 4
)

// ErrDisconnected is wrapped by every error after which the Share is unusable.
var ErrDisconnected = errors.New("SMB connection lost")

// StatusError is a server's refusal of one request.
type StatusError struct {
	Command wire.Command
	Status  wire.Status
}

func (e *StatusError) Error() string { return fmt.Sprintf("%s failed with %s", e.Command, e.Status) }

// HasStatus reports whether err is a refusal with one of statuses.
func HasStatus(err error, statuses ...wire.Status) bool {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	return isRefusal && slices.Contains(statuses, refusal.Status)
}

// Share is one connection to one share. It has one compound in flight, and is not safe for concurrent use.
type Share struct {
	// FiltersListings is set if the share omits from its listings what the account cannot read.
	FiltersListings bool

	socket      net.Conn
	stopClosing func() bool
	// failure is nil, or wraps ErrDisconnected.
	failure error

	sessionID, nextMessageID uint64
	treeID                   uint32
	credits                  int
	maxTransferBytes         int
	// clockOffset is the server's time less this machine's.
	clockOffset time.Duration
	// signer is nil before logon. cipher is nil unless the session or the share requires encryption.
	signer *smbcrypto.Signer
	cipher *smbcrypto.Cipher

	requestsLeases bool
	// brokenLeaseKey is that of the latest break.
	brokenLeaseKey leaseKey

	sendBuffer []byte
}

type request struct {
	command wire.Command
	// The body is fixed followed by data.
	fixed, data []byte
	// replyBytes is the largest output that the request asks for.
	replyBytes int
}

// newRequest encodes fields, which have fixed sizes, after the structure size.
func newRequest(command wire.Command, structureSize uint16, fields ...any) request {
	fixed := appendFields(wire.AppendUint16(make([]byte, 0, 64), structureSize), fields...)
	return request{command: command, fixed: wire.AppendZeros(fixed, max(int(structureSize&^1)-len(fixed), 0))}
}

func appendFields(buffer []byte, fields ...any) []byte {
	for _, field := range fields {
		var err error
		if buffer, err = binary.Append(buffer, binary.LittleEndian, field); err != nil {
			panic(err)
		}
	}
	return buffer
}

// withData sets the variable part, which has at least one byte on the wire.
func (r request) withData(data []byte) request {
	if r.data = data; len(data) == 0 {
		r.data = []byte{0}
	}
	return r
}

func (r request) withReplyBytes(size int) request {
	r.replyBytes = size
	return r
}

type reply struct {
	wire.Header
	message []byte
}

// getBody returns the body of a successful reply, which must have minSize bytes.
func (r reply) getBody(minSize int) ([]byte, error) {
	if r.Status != wire.StatusSuccess {
		return nil, &StatusError{r.Command, r.Status}
	}
	body := r.message[wire.HeaderSize:]
	if len(body) < minSize {
		return nil, r.newFormatError()
	}
	return body, nil
}

func (r reply) getError() error {
	_, err := r.getBody(0)
	return err
}

// getOutput returns the buffer of a QUERY_INFO, QUERY_DIRECTORY or READ reply.
func (r reply) getOutput() ([]byte, error) {
	body, err := r.getBody(8)
	if err != nil {
		return nil, err
	}
	offset := uint32(wire.Uint16(body, 2))
	if r.Command == wire.CommandRead {
		offset = uint32(body[2])
	}
	output, isValid := wire.Slice(r.message, offset, wire.Uint32(body, 4))
	if !isValid {
		return nil, r.newFormatError()
	}
	return output, nil
}

func (r reply) newFormatError() error {
	return fmt.Errorf("malformed %s reply of %d bytes", r.Command, len(r.message))
}

// Close closes the connection, and with it every handle.
func (s *Share) Close() {
	s.stopClosing()
	s.socket.Close()
}

// IsConnected reports whether no call has failed with ErrDisconnected.
func (s *Share) IsConnected() bool { return s.failure == nil }

// GetServerTime estimates the server's clock.
func (s *Share) GetServerTime() time.Time { return time.Now().Add(s.clockOffset) }

// GetTransferLimit returns the size of the largest read or write. It leaves credits for the rest of a compound.
func (s *Share) GetTransferLimit() int {
	return min(s.maxTransferBytes, max(s.credits/2, 1)*creditBytes)
}

func (s *Share) fail(cause error) error {
	s.failure = fmt.Errorf("%w: %s: %w", ErrDisconnected, s.socket.RemoteAddr(), cause)
	s.Close()
	return s.failure
}

// call sends requests as one related compound, and returns their final replies.
func (s *Share) call(requests ...request) ([]reply, error) {
	if s.failure != nil {
		return nil, s.failure
	}
	messageIDs := s.encodeFrame(requests)
	_ = s.socket.SetDeadline(time.Now().Add(replyTimeout)) // If it fails, so does Write.
	if _, err := s.socket.Write(s.sendBuffer); err != nil {
		return nil, s.fail(err)
	}
	replies, err := s.receiveReplies(messageIDs)
	if err != nil {
		return nil, s.fail(err)
	}
	return replies, nil
}

// callForOutput is call for one request with an output buffer.
func (s *Share) callForOutput(only request) ([]byte, error) {
	replies, err := s.call(only)
	if err != nil {
		return nil, err
	}
	return replies[0].getOutput()
}

// encodeFrame fills sendBuffer.
func (s *Share) encodeFrame(requests []request) (messageIDs []uint64) {
	frame := wire.AppendZeros(s.sendBuffer[:0], framePrefixSize)
	if s.cipher != nil {
		frame = wire.AppendZeros(frame, smbcrypto.TransformHeaderSize)
	}
	for index, next := range requests {
		charge := max(1, (max(len(next.data), next.replyBytes)+creditBytes-1)/creditBytes)
		s.credits -= charge
		header := wire.Header{
			CreditCharge: uint16(charge), Command: next.command, Credits: uint16(max(1, targetCredits-s.credits)),
			MessageID: s.nextMessageID, TreeID: s.treeID, SessionID: s.sessionID,
		}
		messageIDs, s.nextMessageID = append(messageIDs, header.MessageID), s.nextMessageID+uint64(charge)
		start := len(frame)
		frame = append(append(wire.AppendZeros(frame, wire.HeaderSize), next.fixed...), next.data...)
		if index > 0 {
			header.Flags = wire.FlagRelated
		}
		if index+1 < len(requests) {
			header.NextCommand = uint32(wire.Align(len(frame)-start, 8))
			frame = wire.AppendZeros(frame, start+int(header.NextCommand)-len(frame))
		}
		if header.Encode(frame[start:]); s.signer != nil && s.cipher == nil {
			s.signer.Sign(frame[start:])
		}
	}
	if s.cipher != nil {
		frame = slices.Grow(frame, smbcrypto.TransformSlack)
		s.cipher.Encrypt(frame[framePrefixSize:])
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-framePrefixSize))
	s.sendBuffer = frame
	return messageIDs
}

func (s *Share) receiveReplies(messageIDs []uint64) ([]reply, error) {
	replies := make([]reply, len(messageIDs))
	for pendingCount := len(messageIDs); pendingCount > 0; {
		payload, isEncrypted, err := s.receiveFrame()
		if err != nil {
			return nil, err
		}
		for len(payload) > 0 {
			header, isValid := wire.ParseHeader(payload)
			size := len(payload)
			if header.NextCommand != 0 {
				size = int(header.NextCommand)
			}
			if !isValid || size < wire.HeaderSize || size > len(payload) {
				return nil, fmt.Errorf("malformed SMB2 header in a message of %d bytes", len(payload))
			}
			received := reply{header, payload[:size]}
			payload = payload[size:]
			s.credits += int(header.Credits)
			s.recordLeaseBreak(received)
			index := slices.Index(messageIDs, header.MessageID)
			if isInterim := header.Status == wire.StatusPending; isInterim || index < 0 || replies[index].message != nil {
				continue
			}
			switch header.Status {
			case wire.StatusNetworkSessionExpired, wire.StatusUserSessionDeleted, wire.StatusNetworkNameDeleted:
				return nil, received.getError()
			}
			if s.signer != nil && !isEncrypted && !s.signer.Verify(received.message) {
				return nil, fmt.Errorf("the %s reply with status %s has no valid signature", header.Command, header.Status)
			}
			replies[index] = received
			pendingCount--
		}
	}
	return replies, nil
}

func (s *Share) receiveFrame() (payload []byte, isEncrypted bool, err error) {
	const maxFrameSize = 1<<24 - 1
	var size uint32
	if err := binary.Read(s.socket, binary.BigEndian, &size); err != nil {
		return nil, false, err
	}
	if size > maxFrameSize {
		return nil, false, fmt.Errorf("frame prefix is %08x, expected an SMB frame", size)
	}
	payload = make([]byte, size, size+smbcrypto.TransformSlack)
	if _, err := io.ReadFull(s.socket, payload); err != nil {
		return nil, false, err
	}
	if _, isEncrypted = smbcrypto.ParseTransformHeader(payload); !isEncrypted || s.cipher == nil {
		return payload, false, nil
	}
	payload, isAuthentic := s.cipher.Decrypt(payload)
	if !isAuthentic {
		return nil, false, errors.New("an encrypted reply failed authentication")
	}
	return payload, true, nil
}

// dial opens the socket, which is closed once ctx is done.
func dial(ctx context.Context, address string) (*Share, error) {
	socket, err := (&net.Dialer{Timeout: 20 * time.Second}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDisconnected, err)
	}
	return &Share{socket: socket, credits: 1, stopClosing: context.AfterFunc(ctx, func() { socket.Close() })}, nil
}
