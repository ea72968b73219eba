package smb

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/wire"
)

// Volumes share the payload budget and each client's connection, whose reading stops while too much of its payload is in
// progress. On a server with several volumes, three rules keep a stalled volume from holding either:
//
//   - A large READ gets its buffer from the volume's part of the budget. It waits for that without a buffer.
//   - A request that outlasts interimDelay stops counting for its connection, and counts for its volume instead.
//   - Once those requests exceed the volume's part and none has ended for stallTimeout, large WRITEs are refused.
//     Until then the excess stays in its connection's count, which slows the writer down.
//
// See journal/smb-volumes.md.

const (
	// volumeBudgetDivisor gives the part of Config.MaxPayloadBytes for one volume's reads, and that for its slow requests.
	volumeBudgetDivisor = 8
	stallTimeout        = 2 * time.Second
)

// volumeBudget bounds what the requests of one volume hold of the payloadBudget.
type volumeBudget struct {
	limitBytes int
	reads      *semaphore.Weighted

	mu sync.Mutex
	// slowBytes is the payload of the slow requests other than large READs.
	slowBytes int
	// progressTime is when one of them last ended, or when slowBytes last rose from zero.
	progressTime time.Time
}

func (b *volumeBudget) initialize(maxPayloadBytes int64) {
	b.limitBytes = int(maxPayloadBytes / volumeBudgetDivisor)
	b.reads = semaphore.NewWeighted(int64(b.limitBytes))
}

// addSlowBytes reports false if the request must go on counting for its connection.
func (b *volumeBudget) addSlowBytes(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.slowBytes == 0 {
		b.progressTime = time.Now()
	}
	if b.isStalledLocked() || b.slowBytes < b.limitBytes {
		b.slowBytes += size
		return true
	}
	return false
}

func (b *volumeBudget) releaseSlowBytes(size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slowBytes, b.progressTime = b.slowBytes-size, time.Now()
}

func (b *volumeBudget) isStalled() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.isStalledLocked()
}

func (b *volumeBudget) isStalledLocked() bool {
	return b.slowBytes >= b.limitBytes && time.Since(b.progressTime) >= stallTimeout
}

// admitPayload applies the budget of volume to a large request. After success, the caller calls releaseReadBudget.
func (x *exchange) admitPayload(volume *Volume, requestSize, replySize int) wire.Status {
	switch command := x.request.Command; {
	case command == wire.CommandWrite && requestSize >= parallelSize && volume.budget.isStalled():
		return x.refuseRequest(wire.StatusInsufficientResources)
	case command != wire.CommandRead || replySize < parallelSize:
		return wire.StatusSuccess
	}
	size, status := int64(min(replySize, maxTransferSize)), wire.StatusSuccess
	if !volume.budget.reads.TryAcquire(size) {
		status = x.callFiles(func(*files.Request) wire.Status {
			ctx, status := x.GoAsync()
			if status == wire.StatusSuccess && volume.budget.reads.Acquire(ctx, size) != nil {
				return wire.StatusCancelled
			}
			return status
		})
	}
	if status == wire.StatusSuccess {
		x.readBudgetBytes = size
	}
	return status
}

func (x *exchange) releaseReadBudget(volume *Volume) {
	if x.readBudgetBytes > 0 {
		volume.budget.reads.Release(x.readBudgetBytes)
	}
}

// leavePipelineLocked moves the payload of a slow request from its connection's count to its volume's. It stays in the
// server's count. The caller holds x.mu and connection.mu.
func (x *exchange) leavePipelineLocked() {
	c := x.connection
	if x.volume == nil || x.payloadBytes == 0 || !c.server.routes.Load().hasSeveralVolumes {
		return
	}
	if x.readBudgetBytes > 0 || x.volume.budget.addSlowBytes(x.payloadBytes) {
		x.slowBytes, x.payloadBytes = x.payloadBytes, 0
		c.detachedBytes -= x.slowBytes
		c.capacityFreed.Signal()
	}
}

// rejoinPipeline undoes leavePipelineLocked when the volume has answered.
func (x *exchange) rejoinPipeline() {
	if x.slowBytes == 0 {
		return
	}
	if x.readBudgetBytes == 0 {
		x.volume.budget.releaseSlowBytes(x.slowBytes)
	}
	c := x.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	c.detachedBytes += x.slowBytes
	x.payloadBytes, x.slowBytes = x.payloadBytes+x.slowBytes, 0
}
