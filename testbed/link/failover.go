package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	failoverProbeInterval = 50 * time.Millisecond
	failoverDialTimeout   = 250 * time.Millisecond
)

// Failover stands in for a pair's floating address, without privileges. It forwards connections to
// the target that opened its port last, and then resets those of the other, as a moved address does.
type Failover struct {
	listener net.Listener
	targets  [2]string
	cancel   context.CancelFunc

	mu          sync.Mutex
	activeIndex int
	// activeContext ends when activeIndex changes.
	activeContext context.Context
}

// NewFailover listens on listenAddress. It starts with the first target.
func NewFailover(listenAddress string, targets [2]string) (*Failover, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	f := &Failover{listener: listener, targets: targets, cancel: cancel}
	go f.followTargets(ctx, f.activateTarget(ctx, 0))
	go acceptConnections(ctx, listener, f.forwardConnection)
	return f, nil
}

// Close closes the listener and all connections.
func (f *Failover) Close() {
	f.cancel()
	f.listener.Close()
}

// GetActiveIndex returns the index of the target that receives new connections.
func (f *Failover) GetActiveIndex() int {
	_, index := f.getActiveTarget()
	return index
}

func (f *Failover) getActiveTarget() (context.Context, int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.activeContext, f.activeIndex
}

func (f *Failover) activateTarget(ctx context.Context, index int) (deactivate context.CancelFunc) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.activeIndex = index
	f.activeContext, deactivate = context.WithCancel(ctx)
	return deactivate
}

// followTargets switches to the inactive target when that opens its port. A replaced target can keep
// its port open while it is paused or partitioned, so it must first have refused a connection.
func (f *Failover) followTargets(ctx context.Context, deactivate context.CancelFunc) {
	for hasRefused := true; ctx.Err() == nil; time.Sleep(failoverProbeInterval) {
		activeIndex := f.GetActiveIndex()
		err := probePort(f.targets[1-activeIndex])
		hasRefused = hasRefused || errors.Is(err, syscall.ECONNREFUSED)
		if err == nil && (hasRefused || errors.Is(probePort(f.targets[activeIndex]), syscall.ECONNREFUSED)) {
			deactivatePrevious := deactivate
			deactivate = f.activateTarget(ctx, 1-activeIndex)
			deactivatePrevious()
			hasRefused = false
		}
	}
}

func probePort(address string) error {
	connection, err := net.DialTimeout("tcp", address, failoverDialTimeout)
	if err != nil {
		return err
	}
	return connection.Close()
}

// dialActiveTarget waits for a silent target or its replacement, as a retransmitted SYN does.
func (f *Failover) dialActiveTarget(clientIP net.IP) (context.Context, net.Conn, error) {
	var dialer net.Dialer
	for {
		ctx, index := f.getActiveTarget()
		if host, _, _ := net.SplitHostPort(f.targets[index]); net.ParseIP(host).IsLoopback() {
			dialer.LocalAddr = &net.TCPAddr{IP: clientIP} // A gateway tells workstations apart by their addresses.
		}
		connection, err := dialer.DialContext(ctx, "tcp", f.targets[index])
		if err == nil || f.GetActiveIndex() == index {
			return ctx, connection, err
		}
	}
}

func (f *Failover) forwardConnection(client *net.TCPConn) {
	defer client.Close()
	ctx, target, err := f.dialActiveTarget(client.RemoteAddr().(*net.TCPAddr).IP)
	if err != nil {
		_ = client.SetLinger(0)
		return
	}
	defer target.Close()
	defer context.AfterFunc(ctx, func() {
		_ = client.SetLinger(0)
		client.Close()
	})()
	go func() {
		copyWithoutSplice(target, client)
		target.Close()
	}()
	copyWithoutSplice(client, target)
}

// copyWithoutSplice copies until either connection ends. Between TCP connections, io.Copy would hold a pipe for each
// direction, which triples the file descriptors of a forwarded connection.
func copyWithoutSplice(destination io.Writer, source io.Reader) {
	_, _ = io.Copy(struct{ io.Writer }{destination}, struct{ io.Reader }{source})
}
