package smb

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Estimates of what each object takes of Config.MaxStateBytes. TestStateEstimatesCoverTheHeap checks them.
const (
	sessionBytes        = 4 << 10
	tokenMemberBytes    = 96
	treeBytes           = 512
	pipeBytes           = 2 << 10
	waitingRequestBytes = 12 << 10
	memberBytes         = 256
)

const (
	// maxSmallBufferSize is the largest buffer that never waits for the payloadBudget.
	maxSmallBufferSize = creditSize + bufferSlack
	// A connection is unresponsive once progressSize bytes of a frame have taken a whole progressInterval.
	progressSize     = 128 << 10
	progressInterval = time.Second
)

// payloadBudget bounds the buffers of the requests in progress on all connections.
type payloadBudget struct {
	limitBytes int64
	// largeBuffers is held for the buffers above maxSmallBufferSize.
	largeBuffers *semaphore.Weighted
	// detachedBytes is the sum of connection.detachedBytes.
	detachedBytes atomic.Int64
}

// getPipelineBytes returns the payload in progress beyond which a connection starts no further request.
// It falls to zero, which means one request at a time, before the budget is exhausted.
func (b *payloadBudget) getPipelineBytes() int {
	return int(max(0, b.limitBytes*2/3-b.detachedBytes.Load()) / 4)
}

// getUnresponsiveBytes returns what unresponsive connections may hold together.
func (b *payloadBudget) getUnresponsiveBytes() int64 { return b.limitBytes / 4 }

// acquireBuffer returns a buffer of at least size bytes, or nil if the connection closes while it waits
// for the budget. It counts until releaseBuffers.
func (x *exchange) acquireBuffer(size int) *[]byte {
	c, capacity := x.connection, int64(computeBufferSize(size))
	if capacity > maxSmallBufferSize {
		if budget := c.server.payload.largeBuffers; !budget.TryAcquire(capacity) {
			// Exchanges that wait while they hold a part of the budget could deadlock, so they count as unresponsive.
			if x.largeBufferBytes > 0 {
				c.growingExchangeCount.Add(1)
				defer c.growingExchangeCount.Add(-1)
			}
			if budget.Acquire(c.openContext, capacity) != nil {
				return nil
			}
		}
		x.largeBufferBytes += capacity
	}
	x.bufferBytes += capacity
	c.bufferBytes.Add(capacity)
	return c.server.buffers.get(size)
}

// releaseBuffers stops counting the buffers of x as payload.
func (x *exchange) releaseBuffers() {
	if x.largeBufferBytes > 0 {
		x.connection.server.payload.largeBuffers.Release(x.largeBufferBytes)
	}
	x.connection.bufferBytes.Add(-x.bufferBytes)
	x.bufferBytes, x.largeBufferBytes = 0, 0
}

// progressCounter detects a transfer that does not advance, without reading the clock.
type progressCounter struct {
	// count rises before and after each step, so it is odd during one.
	count atomic.Uint64
	// checkedCount belongs to the caller of isStuck.
	checkedCount uint64
}

// transfer calls step for each progressSize bytes of data.
func (p *progressCounter) transfer(data []byte, step func([]byte) (int, error)) error {
	for part := range slices.Chunk(data, progressSize+bufferSlack) {
		p.count.Add(1)
		_, err := step(part)
		p.count.Add(1)
		if err != nil {
			return err
		}
	}
	return nil
}

// isStuck reports whether one step has been running since the previous call.
func (p *progressCounter) isStuck() bool {
	previous := p.checkedCount
	p.checkedCount = p.count.Load()
	return p.checkedCount%2 == 1 && p.checkedCount == previous
}

func (c *connection) readFull(buffer []byte) (int, error) { return io.ReadFull(c.reader, buffer) }

// watchProgress calls closeUnresponsiveConnections until the server closes.
func (s *Server) watchProgress() {
	for {
		select {
		case <-time.After(progressInterval):
			s.closeUnresponsiveConnections()
		case <-s.closed:
			return
		}
	}
}

// closeUnresponsiveConnections closes those that hold most, until the others fit their part of the budget.
func (s *Server) closeUnresponsiveConnections() {
	s.mu.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mu.Unlock()
	heldBytes := map[*connection]int64{}
	for _, c := range connections {
		isReadStuck, isWriteStuck := c.readProgress.isStuck(), c.writeProgress.isStuck()
		if isReadStuck || isWriteStuck || c.growingExchangeCount.Load() > 0 {
			heldBytes[c] = c.bufferBytes.Load()
		}
	}
	var totalBytes int64
	for _, c := range slices.SortedFunc(maps.Keys(heldBytes), func(a, b *connection) int { return cmp.Compare(heldBytes[a], heldBytes[b]) }) {
		if totalBytes += heldBytes[c]; totalBytes > s.payload.getUnresponsiveBytes() {
			c.logger.Warn("closing an unresponsive SMB connection to free memory", "buffer_bytes", heldBytes[c])
			s.counters.evictedConnections.Add(1)
			c.abort()
		}
	}
}
