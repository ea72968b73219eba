package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// socketBufferBytes limits the data that the kernel queues in front of the link.
const socketBufferBytes = 256 << 10

// A paused target neither accepts nor closes connections. These timeouts release the two file descriptors of each
// one that its client has given up. The kernel still delivers the data that has been written to the target.
const halfCloseTimeout, dialTimeout = 2 * time.Second, 10 * time.Second

// Route forwards the connections of one listening address over a Link.
type Route struct {
	toTarget, toClient *shaper
	listener           net.Listener
	targetAddress      string
	ctx                context.Context
	cancel             context.CancelFunc

	mu sync.Mutex
	// healed is nil while the route is connected, and is closed when a partition ends.
	healed chan struct{}
}

func newRoute(toTarget, toClient *shaper, listenAddress, targetAddress string) (*Route, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for route to %s: %w", targetAddress, err)
	}
	route := &Route{toTarget: toTarget, toClient: toClient, listener: listener, targetAddress: targetAddress}
	route.ctx, route.cancel = context.WithCancel(context.Background())
	go acceptConnections(route.ctx, listener, route.forwardConnection)
	return route, nil
}

// Address returns the listening address.
func (r *Route) Address() string { return r.listener.Addr().String() }

// SetPartitioned starts or ends a partition. A partition is silent: no data,
// close or reset crosses it. As with TCP retransmission, established
// connections deliver their queued data when it ends.
func (r *Route) SetPartitioned(partitioned bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case partitioned && r.healed == nil:
		r.healed = make(chan struct{})
	case !partitioned && r.healed != nil:
		close(r.healed)
		r.healed = nil
	}
}

func (r *Route) getHealedChannel() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.healed
}

func (r *Route) waitUntilConnected(ctx context.Context) error {
	if healed := r.getHealedChannel(); healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (r *Route) close() {
	r.cancel()
	r.listener.Close()
}

func acceptConnections(ctx context.Context, listener net.Listener, handle func(*net.TCPConn)) {
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // Closed, or out of file descriptors.
			continue
		}
		go handle(connection.(*net.TCPConn))
	}
}

func (r *Route) forwardConnection(client *net.TCPConn) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })
	_ = client.SetReadBuffer(socketBufferBytes)

	earlyData, err := r.waitForHandshake(client)
	if err != nil {
		return
	}
	handshakeEnd := time.Now().Add(r.toTarget.config.RoundTrip)
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", r.targetAddress)
	if err != nil {
		time.Sleep(time.Until(handshakeEnd))
		_ = r.waitUntilConnected(ctx)
		_ = client.SetLinger(0)
		return
	}
	target := connection.(*net.TCPConn)
	context.AfterFunc(ctx, func() { target.Close() })
	_ = target.SetReadBuffer(socketBufferBytes)
	time.Sleep(time.Until(handshakeEnd))

	var directions sync.WaitGroup
	directions.Go(func() {
		r.forwardDirection(ctx, cancel, r.toTarget, io.MultiReader(bytes.NewReader(earlyData), client), target)
		time.AfterFunc(r.toTarget.config.RoundTrip+halfCloseTimeout, cancel)
	})
	r.forwardDirection(ctx, cancel, r.toClient, target, client)
	directions.Wait()
}

// waitForHandshake waits for the end of a partition and returns what the client
// sent meanwhile. It fails if the client closes first: on a real network that
// connection would never have been established, so its data must not arrive.
// The close shows only after that data, so up to windowBytes of it are read.
func (r *Route) waitForHandshake(client *net.TCPConn) ([]byte, error) {
	const pollInterval = 20 * time.Millisecond
	var earlyData bytes.Buffer
	for r.getHealedChannel() != nil {
		_ = client.SetReadDeadline(time.Now().Add(pollInterval))
		_, err := io.CopyN(&earlyData, client, int64(windowBytes-earlyData.Len()))
		if err == nil { // The buffer is full.
			time.Sleep(pollInterval)
			err = r.ctx.Err()
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
	return earlyData.Bytes(), client.SetReadDeadline(time.Time{})
}

// forwardDirection copies source to destination through shaper, then forwards
// the close or reset. abort ends both directions of the connection.
func (r *Route) forwardDirection(ctx context.Context, abort func(), shaper *shaper, source io.Reader, destination *net.TCPConn) {
	flow := newFlow(shaper)
	defer flow.close()
	go flow.readFrom(source)
	isWritable := true
	for {
		segments, err := flow.waitForDelivery(ctx)
		if err != nil || r.waitUntilConnected(ctx) != nil {
			return
		}
		var buffers net.Buffers
		for _, segment := range segments {
			buffers = append(buffers, segment.data)
		}
		if isWritable {
			byteCount, err := buffers.WriteTo(destination)
			shaper.deliveredBytes.Add(byteCount)
			if err != nil {
				// The opposite direction may still hold a reply. Let it cross before the reset.
				isWritable = false
				time.AfterFunc(r.toTarget.config.RoundTrip+100*time.Millisecond, func() {
					_ = r.waitUntilConnected(ctx)
					abort()
				})
			}
		}
		flow.releaseWindow(segments)
		switch end := segments[len(segments)-1].end; {
		case errors.Is(end, io.EOF):
			_ = destination.CloseWrite()
			return
		case end != nil:
			_ = destination.SetLinger(0)
			abort()
			return
		}
	}
}
