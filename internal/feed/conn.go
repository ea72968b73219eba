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

// A session has one connection per lane. The sequencer bounds each by itself, so that a backlog cannot
// use up the room of new saves.
const (
	controlLane    = iota // Heartbeats, submissions and batches.
	foregroundLane        // Entry objects.
	backgroundLane        // Entry objects of a backlog.
	laneCount
)

// lane is a Conn that carries protocol messages.
type lane struct{ conn Conn }

func (l *lane) send(ctx context.Context, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode %T: %w", message, err)
	}
	return l.conn.Send(ctx, data)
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
