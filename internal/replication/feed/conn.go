package feed

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
)

const protocolVersion = 3

// Conn is an authenticated and reliable exchange of messages. A control connection keeps their order.
// On the others, small messages overtake large ones, except that the gateway's first arrives first. Any
// number of tasks call Send, which keeps message, and one calls Receive. Both may block until Close,
// which is idempotent and does not block.
type Conn interface {
	Send(ctx context.Context, message []byte) error
	Receive() ([]byte, error)
	Close() error
}

// Dialer connects to one sequencer.
type Dialer interface {
	// Dial opens a connection. If isControl is set, neither other messages nor a bandwidth limit may delay its own.
	Dial(ctx context.Context, isControl bool) (Conn, error)
}

// A session has two streams. The transport orders the messages of both by their priority.
const (
	controlStream = iota // Heartbeats, submissions and batches.
	objectStream         // Entry objects.
	streamCount
)

// stream is a Conn that carries protocol messages.
type stream struct{ conn Conn }

func (s *stream) send(ctx context.Context, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode %T: %w", message, err)
	}
	return s.conn.Send(ctx, data)
}

func (s *stream) receive(message proto.Message) error {
	data, err := s.conn.Receive()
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
