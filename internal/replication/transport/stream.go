package transport

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"

	"sitefs/internal/platform/priority"
)

// maxUnreadBytes bounds the messages that wait for one stream's reader.
const maxUnreadBytes = 256 << 20

// Service tells the server what a stream is for.
type Service uint8

// Stream is a reliable exchange of messages that a client opens. A control stream keeps its messages in
// order, and they precede all others. On any other stream only the client's first message is known to
// arrive first. Both ends must call Close. One goroutine at a time calls Receive.
type Stream struct {
	session   *Session
	id        uint64
	service   Service
	isControl bool
	// ctx ends when either end closes the stream, or the session ends.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	isReadable chan struct{}

	// Session.mu guards the other fields.
	nextSequence, transmittedCount uint64
	untransmitted                  []*outgoingMessage
	lastSent                       *outgoingMessage
	// early holds the messages that wait for a predecessor, by sequence.
	early         map[uint64][]byte
	unread        [][]byte
	unreadBytes   int
	acceptedCount uint64
	// incomingBytes is the size of the message that receivedBytes last grew for.
	receivedBytes, incomingBytes int64
	// finalCount is the number of the peer's messages, once isPeerClosed is set.
	finalCount             uint64
	isClosed, isPeerClosed bool
}

// OpenStream returns a new stream. It sends nothing.
func (s *Session) OpenStream(service Service, isControl bool) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastStreamID++
	stream := s.addStream(s.lastStreamID)
	stream.service, stream.isControl = service, isControl
	return stream
}

func (s *Session) addStream(id uint64) *Stream {
	stream := &Stream{session: s, id: id, isReadable: make(chan struct{}, 1), early: map[uint64][]byte{}}
	stream.ctx, stream.cancel = context.WithCancelCause(s.ctx)
	s.streams[id] = stream
	return stream
}

// Service returns what the client opened the stream for.
func (t *Stream) Service() Service { return t.service }

// LocalAddress returns the address at which a server accepted the session.
func (t *Stream) LocalAddress() string { return t.session.localAddress }

// Context returns a context that ends when either end closes the stream, or the session ends.
func (t *Stream) Context() context.Context { return t.ctx }

// Send queues message with the priority of ctx and waits until all of it has left. The stream keeps
// message for retransmissions. If ctx ends first, the message is never delivered, except on a control stream.
func (t *Stream) Send(ctx context.Context, data []byte) error {
	if len(data) > MaxMessageBytes {
		return fmt.Errorf("message has %d bytes, expected at most %d", len(data), MaxMessageBytes)
	}
	s, isTransmitted := t.session, make(chan struct{})
	message := &outgoingMessage{header: messageHeader{streamID: t.id, flags: uint64(t.service) << serviceShift}, data: data}
	if t.isControl {
		message.header.flags |= flagControl
	}
	message.onTransmitted = func() {
		t.transmittedCount++
		t.forgetMessage(message)
		close(isTransmitted)
	}
	s.mu.Lock()
	if t.ctx.Err() == nil {
		message.header.sequence = t.nextSequence
		t.nextSequence++
		t.untransmitted, t.lastSent = append(t.untransmitted, message), message
		s.outbox.add(message, priority.GetWorkBytes(ctx))
		s.startSending()
	}
	s.mu.Unlock()
	select {
	case <-isTransmitted:
		return nil
	case <-t.ctx.Done():
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if message.onTransmitted == nil {
		return nil
	}
	if !t.isControl {
		t.forgetMessage(message)
		s.outbox.finish(message)
	}
	return cmp.Or(ctx.Err(), context.Cause(t.ctx))
}

func (t *Stream) forgetMessage(message *outgoingMessage) {
	t.untransmitted = slices.DeleteFunc(t.untransmitted, func(other *outgoingMessage) bool { return other == message })
}

// Receive returns the next message. It returns io.EOF after the last message of a peer that has closed.
func (t *Stream) Receive() ([]byte, error) {
	for {
		if message, isDone, err := t.takeUnread(); isDone {
			return message, err
		}
		select {
		case <-t.isReadable:
		case <-t.session.ctx.Done():
		}
	}
}

// Progress describes the transfers of a Stream.
type Progress struct {
	// AcknowledgedBytes is the part of the last sent message that the peer has, rounded down to whole blocks.
	AcknowledgedBytes int64
	// ReceivedBytes includes parts of messages. IncomingBytes is the size of the last message of which a part has arrived.
	ReceivedBytes, IncomingBytes int64
}

// GetProgress returns the current Progress of a stream from OpenStream.
func (t *Stream) GetProgress() Progress {
	t.session.mu.Lock()
	defer t.session.mu.Unlock()
	progress := Progress{ReceivedBytes: t.receivedBytes, IncomingBytes: t.incomingBytes}
	if message := t.lastSent; message != nil {
		progress.AcknowledgedBytes = min(int64(message.acknowledgedBlockCount)*maxDataShards*fullShardBytes, int64(message.header.sizeBytes))
	}
	return progress
}

func (t *Stream) takeUnread() (message []byte, isDone bool, err error) {
	t.session.mu.Lock()
	defer t.session.mu.Unlock()
	switch {
	case t.isClosed:
		return nil, true, net.ErrClosed
	case len(t.unread) > 0:
		message = t.unread[0]
		t.unread[0] = nil
		t.unread = t.unread[1:]
		t.unreadBytes -= len(message)
		return message, true, nil
	case t.hasAllMessages():
		return nil, true, io.EOF
	}
	err = context.Cause(t.session.ctx)
	return nil, err != nil, err
}

func (t *Stream) hasAllMessages() bool { return t.isPeerClosed && t.acceptedCount >= t.finalCount }

// Close cancels the calls in progress. The messages whose Send has returned nil are still delivered.
func (t *Stream) Close() error {
	s := t.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.isClosed {
		return nil
	}
	t.isClosed = true
	t.cancel(net.ErrClosed)
	for _, message := range t.untransmitted {
		s.outbox.finish(message)
	}
	notify(t.isReadable)
	isUnknownToPeer := s.isClient() && t.transmittedCount == 0
	if isUnknownToPeer || t.hasAllMessages() {
		delete(s.streams, t.id)
	}
	if !isUnknownToPeer {
		s.outbox.add(&outgoingMessage{header: messageHeader{streamID: t.id, sequence: t.transmittedCount, flags: flagClose}}, 0)
		s.startSending()
	}
	return nil
}

// deliver passes a complete message to its stream. A stream stays in Session.streams until the peer's
// last message has arrived, so an unknown ID is a new stream.
func (s *Session) deliver(header messageHeader, message []byte) error {
	t := s.streams[header.streamID]
	if t == nil && s.isClient() {
		return fmt.Errorf("%w: stream %d is not open", errMalformedFrame, header.streamID)
	} else if t == nil {
		t = s.addStream(header.streamID)
	}
	if header.flags&flagClose != 0 {
		t.isPeerClosed, t.finalCount = true, header.sequence
		t.cancel(io.ErrClosedPipe)
	} else {
		t.addMessage(header, message)
	}
	if t.isClosed && t.hasAllMessages() {
		delete(s.streams, t.id)
	}
	if t.unreadBytes > maxUnreadBytes {
		return fmt.Errorf("stream %d has %d unread bytes, expected at most %d", t.id, t.unreadBytes, maxUnreadBytes)
	}
	notify(t.isReadable)
	return nil
}

func (t *Stream) addMessage(header messageHeader, message []byte) {
	t.unreadBytes += len(message)
	t.early[header.sequence] = message
	isNew := !t.session.isClient() && t.acceptedCount == 0
	if isNew && header.sequence != 0 {
		return
	} else if isNew {
		t.service = Service(header.flags >> serviceShift)
		t.isControl = header.flags&flagControl != 0
		t.session.accept(t)
	}
	for _, sequence := range slices.Sorted(maps.Keys(t.early)) {
		if t.isControl && sequence != t.acceptedCount {
			break
		}
		t.unread = append(t.unread, t.early[sequence])
		t.acceptedCount++
		delete(t.early, sequence)
	}
}
