package feed

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
)

// MaxMessageBytes bounds one message on a Conn.
const MaxMessageBytes = 16 << 20

const protocolVersion = 1

// Conn is an authenticated, reliable and ordered stream of messages. One task at a time calls Send
// and one calls Receive. Both may block until Close, which is idempotent and does not block.
// Send must not retain message.
type Conn interface {
	Send(message []byte) error
	Receive() ([]byte, error)
	Close() error
}

// Dialer connects to one sequencer.
type Dialer interface {
	// Dial opens a connection. If isControl is set, no bandwidth limit may delay its messages.
	Dial(ctx context.Context, isControl bool) (Conn, error)
}

// A session has one connection per lane. Priorities within one connection would not help, because
// bytes in a socket buffer cannot be overtaken.
const (
	controlLane    = iota // Heartbeats, submissions and batches.
	smallLane             // Entry objects up to maxSmallLaneBytes.
	largeLane             // Larger entry objects.
	backgroundLane        // Entry objects of a backlog.
	laneCount

	maxSmallLaneBytes = 128 << 10
)

func selectBodyLane(sizeBytes int) int {
	if sizeBytes <= maxSmallLaneBytes {
		return smallLane
	}
	return largeLane
}

// lane is a Conn that carries protocol messages and that any number of tasks may send on.
type lane struct {
	conn Conn
	// sending guards buffer.
	sending *platform.Semaphore
	buffer  []byte
}

func newLane(runtime platform.Runtime, conn Conn) *lane {
	return &lane{conn: conn, sending: platform.NewSemaphore(runtime, 1)}
}

// send sends message after those of earlier callers. ctx bounds only the wait for them.
func (l *lane) send(ctx context.Context, message proto.Message) error {
	if err := l.sending.Acquire(ctx); err != nil {
		return err
	}
	defer l.sending.Release()
	data, err := proto.MarshalOptions{}.MarshalAppend(l.buffer[:0], message)
	if err != nil {
		return fmt.Errorf("encode %T: %w", message, err)
	}
	if cap(data) <= maxSmallLaneBytes {
		l.buffer = data
	}
	return l.conn.Send(data)
}

func (l *lane) receive(message proto.Message) error {
	data, err := l.conn.Receive()
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(data, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return nil
}

// closeOnCancel closes conn when ctx ends.
func closeOnCancel(ctx context.Context, runtime platform.Runtime, conn Conn) {
	runtime.Go(func() {
		_ = runtime.NewEvent().Wait(ctx)
		_ = conn.Close()
	})
}
