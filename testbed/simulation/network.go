package simulation

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
)

// retransmissionInterval is how often a message that met a partition is sent again.
const retransmissionInterval = 2 * time.Second

// connection is one end of a simulated TCP connection.
type connection struct {
	owner *process
	peer  *connection
	// localNetwork is set if the ends are the members of a pair.
	localNetwork *machine
	// inFlight holds what this end has sent. A nil message is the end of the stream.
	inFlight     [][]byte
	lastArrival  time.Duration
	received     [][]byte
	readable     *platform.Signal
	isClosed     bool
	isPeerClosed bool
}

// dialer connects a gateway's process to whichever process a sequencer runs at the time.
type dialer struct {
	source *process
	target *sequencerMachine
}

func (d dialer) Dial(ctx context.Context, _ bool) (feed.Conn, error) {
	source := d.source.machine
	if err := platform.Sleep(ctx, d.source, 2*source.drawDelay()); err != nil {
		return nil, err
	}
	if source.isCutOff() || d.target.isCutOff() {
		return nil, errors.Join(errTimeout, platform.Sleep(ctx, d.source, requestTimeout))
	}
	target, sequencer := d.target.process, d.target.sequencer
	if target.isDead || d.source.isDead {
		return nil, errors.New("connection refused")
	}
	client, server := d.source.newConnection(), target.newConnection()
	client.peer, server.peer = server, client
	target.Go(func() { d.target.serve(target.ctx, sequencer, server) })
	return client, nil
}

func (p *process) newConnection() *connection {
	added := &connection{owner: p, readable: platform.NewSignal(p)}
	p.connections = append(slices.DeleteFunc(p.connections, func(other *connection) bool { return other.isClosed }), added)
	return added
}

func (c *connection) Send(_ context.Context, message []byte) error {
	if c.isClosed || c.isPeerClosed {
		return net.ErrClosed
	}
	c.transmit(append([]byte{}, message...))
	return nil
}

func (c *connection) transmit(message []byte) {
	if c.owner.isDead {
		return
	}
	source := c.owner.machine
	now := source.scheduler.Now()
	c.inFlight = append(c.inFlight, message)
	c.lastArrival = max(c.lastArrival, now+c.drawDelay())
	source.scheduler.After(c.lastArrival-now, c.deliver)
}

func (c *connection) drawDelay() time.Duration {
	if c.localNetwork != nil {
		return c.localNetwork.drawDelay()
	}
	return c.owner.machine.drawDelay() + c.peer.owner.machine.linkDelay
}

func (c *connection) isInterrupted() bool {
	if c.localNetwork != nil {
		return c.localNetwork.isPartitioned
	}
	return c.owner.machine.isCutOff() || c.peer.owner.machine.isCutOff()
}

// deliver hands the oldest message in flight to the peer.
func (c *connection) deliver() {
	source := c.owner.machine
	if c.peer.isClosed || c.peer.owner.isDead {
		return
	}
	if c.isInterrupted() {
		source.scheduler.After(retransmissionInterval, c.deliver)
		return
	}
	if message := c.inFlight[0]; message == nil {
		c.peer.isPeerClosed = true
	} else {
		c.peer.received = append(c.peer.received, message)
	}
	c.inFlight = c.inFlight[1:]
	c.peer.readable.Broadcast()
}

func (c *connection) Receive() ([]byte, error) {
	err := c.readable.WaitUntil(c.owner.ctx, func() bool { return len(c.received) > 0 || c.isClosed || c.isPeerClosed })
	switch {
	case err != nil || c.isClosed:
		return nil, net.ErrClosed
	case len(c.received) == 0:
		return nil, io.EOF
	}
	message := c.received[0]
	c.received = c.received[1:]
	return message, nil
}

func (c *connection) Close() error {
	if !c.isClosed {
		c.isClosed = true
		c.transmit(nil)
		c.readable.Broadcast()
	}
	return nil
}
