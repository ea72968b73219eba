package monitor

import (
	"context"
	"sync/atomic"

	"sitefs/internal/feed"
	"sitefs/internal/objectstore"
)

// Traffic counts the payload that a gateway exchanges with the store and the sequencers.
type Traffic struct {
	// Bucket counts the requests that are sent through it.
	Bucket                   *objectstore.Counter
	sentBytes, receivedBytes atomic.Int64
}

// NewTraffic wraps bucket.
func NewTraffic(bucket objectstore.Store) *Traffic {
	return &Traffic{Bucket: objectstore.NewCounter(bucket)}
}

// GetTotals returns the bytes since the start.
func (t *Traffic) GetTotals() (uploadedBytes, downloadedBytes int64) {
	counts := t.Bucket.Counts()
	return t.sentBytes.Load() + counts[objectstore.OperationPut].BodyBytes, t.receivedBytes.Load() + counts[objectstore.OperationGet].BodyBytes
}

// WrapDialer returns a dialer whose connections are counted.
func (t *Traffic) WrapDialer(dialer feed.Dialer) feed.Dialer { return countedDialer{dialer, t} }

type countedDialer struct {
	dialer  feed.Dialer
	traffic *Traffic
}

func (d countedDialer) Dial(ctx context.Context, isControl bool) (feed.Conn, error) {
	conn, err := d.dialer.Dial(ctx, isControl)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, d.traffic}, nil
}

type countedConn struct {
	feed.Conn
	traffic *Traffic
}

func (c countedConn) Send(ctx context.Context, message []byte) error {
	c.traffic.sentBytes.Add(int64(len(message)))
	return c.Conn.Send(ctx, message)
}

func (c countedConn) Receive() ([]byte, error) {
	message, err := c.Conn.Receive()
	c.traffic.receivedBytes.Add(int64(len(message)))
	return message, err
}
