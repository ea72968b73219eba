package smb

import (
	"sync"
	"time"
)

const (
	// A request that has called PrepareToBlock keeps its connection from being read for at most twice
	// stallInterval. Any other may not hold its open yet, so it gets maxStallTickCount intervals.
	stallInterval     = 5 * time.Millisecond
	maxStallTickCount = 200
)

// stallMonitor looks for stalled requests on all active connections with one timer, because each
// expiry of a timer wakes a thread. It is idle while no connection is active.
type stallMonitor struct {
	mu          sync.Mutex
	connections []*connection
}

// watchLocked has c.detachStalled called within stallInterval. The caller holds c.mu.
func (m *stallMonitor) watchLocked(c *connection) {
	if c.isWatched {
		return
	}
	c.isWatched = true
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.connections = append(m.connections, c); len(m.connections) == 1 {
		time.AfterFunc(stallInterval, m.checkConnections)
	}
}

func (m *stallMonitor) checkConnections() {
	m.mu.Lock()
	connections := m.connections
	m.connections = nil
	m.mu.Unlock()
	for _, c := range connections {
		c.detachStalled()
	}
}

// detachStalled detaches the inline exchange if it has run for too long.
func (c *connection) detachStalled() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isWatched = false
	switch x := c.inline; {
	case x == nil || !c.isAuthenticated.Load():
	case x.mayBlock && x.stallTickCount > 0 || x.stallTickCount >= maxStallTickCount:
		c.detachLocked(x)
	default:
		x.stallTickCount++
		c.server.stalls.watchLocked(c)
	}
}
