package smb

import (
	"context"
	"net"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/smb/wire"
)

const (
	// parallelSize is the payload from which copying and signing outweigh a goroutine switch.
	parallelSize = 128 << 10
	// interimDelay is when a slow request gets its interim reply. A compound waits longer, because
	// macOS stops compounding after one split reply.
	interimDelay         = 500 * time.Millisecond
	compoundInterimDelay = 10 * time.Second
	// maxAsyncBytes bounds a connection's waiting requests. Each counts as at least creditSize.
	maxAsyncBytes = 1024 * creditSize
)

// waitForCapacity returns when the connection may start another request, or is closed.
func (c *connection) waitForCapacity() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.detachedBytes > c.server.payload.getPipelineBytes() && !c.isClosed {
		c.capacityFreed.Wait()
	}
}

// admitExchange makes x the inline exchange.
func (c *connection) admitExchange(x *exchange) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.inline, x.payloadBytes = x, max(len(x.frame), creditSize)
	if !c.isAuthenticated.Load() {
		return nil
	}
	if len(x.frame) >= parallelSize || c.lastStarted != nil {
		x.predecessorStarted, x.started = c.lastStarted, make(chan struct{})
		c.lastStarted = x.started
		c.detachLocked(x)
	} else {
		c.server.stalls.watchLocked(c)
	}
	return nil
}

// waitForPredecessor keeps requests starting in the order of their arrival, although large frames are
// verified in parallel. Otherwise a pipelined CLOSE could overtake the WRITE before it.
func (x *exchange) waitForPredecessor() {
	if x.predecessorStarted != nil {
		<-x.predecessorStarted
	}
}

// markStartedLocked lets the next exchange start. The caller has called waitForPredecessor.
func (c *connection) markStartedLocked(x *exchange) {
	if x.started == nil {
		return
	}
	if c.lastStarted == x.started {
		c.lastStarted = nil
	}
	close(x.started)
	x.started = nil
}

// detachLocked starts another reading goroutine if x is the inline exchange.
func (c *connection) detachLocked(x *exchange) {
	if c.inline != x {
		return
	}
	c.inline = nil
	c.detached[x] = struct{}{}
	c.addDetachedBytesLocked(x.payloadBytes)
	x.interimTimer = time.AfterFunc(interimDelay, x.sendInterimIfSlow)
	c.server.goroutines.Go(func() {
		platform.GrowStack()
		c.readRequests()
	})
}

func (c *connection) addDetachedBytesLocked(size int) {
	c.detachedBytes += size
	c.server.payload.detachedBytes.Add(int64(size))
}

// setPayloadBytesLocked changes what x counts in waitForCapacity.
func (c *connection) setPayloadBytesLocked(x *exchange, size int) {
	if c.inline != x {
		c.addDetachedBytesLocked(size - x.payloadBytes)
		c.capacityFreed.Signal()
	}
	x.payloadBytes = size
}

// finishExchange recycles x and reports whether the calling goroutine still reads the connection.
func (c *connection) finishExchange(x *exchange) (isStillReader bool) {
	x.waitForPredecessor()
	c.mu.Lock()
	c.markStartedLocked(x)
	if isStillReader = c.inline == x; isStillReader {
		c.inline = nil
	} else {
		delete(c.detached, x)
		c.setPayloadBytesLocked(x, 0)
		c.asyncBytes -= x.asyncBytes
	}
	c.mu.Unlock()
	x.releaseBuffers()
	c.server.buffers.put(x.frameBuffer)
	c.server.buffers.put(x.outputBuffer)
	if !isStillReader {
		x.waitMemory.Release()
		x.interimTimer.Stop() // Its function may be running, so x is not reused.
		return false
	}
	clear(x.members)
	*x = exchange{members: x.members[:0], replies: x.replies[:0]}
	c.server.exchanges.Put(x)
	return true
}

// PrepareToBlock implements files.Exchange. A client that sends one request at a time gains nothing
// from a second goroutine; if it does send another, the stallMonitor starts one.
func (x *exchange) PrepareToBlock() {
	c := x.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	x.mayBlock = true
	c.markStartedLocked(x)
	if x.hasBacklog || c.detachedBytes > 0 {
		c.detachLocked(x)
	}
}

// GoAsync implements files.Exchange.
func (x *exchange) GoAsync() (context.Context, wire.Status) {
	x.mu.Lock()
	defer x.mu.Unlock()
	isLast := x.current == &x.members[len(x.members)-1]
	if !isLast && x.current.header.Command == wire.CommandChangeNotify {
		return nil, wire.StatusInternalError // As Windows does: the rest of the compound could wait for ever.
	}
	if x.waitContext == nil && !x.registerWait() {
		return nil, wire.StatusInsufficientResources
	}
	// An unsent grant holds back breaks, perhaps the one that this request waits for.
	if isLast || x.isGranting {
		x.sendInterim()
	}
	return x.waitContext, wire.StatusSuccess
}

// registerWait detaches x and makes its current member cancellable. It reports false at the limit.
func (x *exchange) registerWait() bool {
	c := x.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	if x.asyncBytes == 0 {
		size := max(len(x.frame)+cap(x.output), creditSize)
		if c.asyncBytes+size > maxAsyncBytes {
			return false
		}
		if x.waitMemory.Account = x.session.memory.Account; !x.waitMemory.Add(waitingRequestBytes + len(x.members)*memberBytes) {
			return false
		}
		x.asyncBytes, c.asyncBytes = size, c.asyncBytes+size
	}
	// The wait has no bound, so the buffers move from the payload budget to the user's account.
	if !x.waitMemory.Add(int(x.bufferBytes)) {
		return false
	}
	x.releaseBuffers()
	c.setPayloadBytesLocked(x, 0)
	c.markStartedLocked(x)
	c.detachLocked(x)
	x.waitContext, x.current.cancel = context.WithCancel(c.context)
	if x.current.isCancelled {
		x.current.cancel()
	}
	return true
}

func (x *exchange) sendInterimIfSlow() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.current == nil {
		return
	}
	x.slowDuration += interimDelay
	if len(x.members) == 1 || x.slowDuration >= compoundInterimDelay {
		x.sendInterim()
	}
	x.connection.mu.Lock()
	defer x.connection.mu.Unlock()
	x.interimTimer.Reset(interimDelay)
}

// sendInterim sends the finished replies and then STATUS_PENDING for the current member, once.
func (x *exchange) sendInterim() {
	if x.isAsync {
		return
	}
	x.flushReplies()
	header := x.buildReplyHeader(wire.StatusPending)
	x.isAsync = true
	header.Flags, header.AsyncID = header.Flags&^wire.FlagRelated|wire.FlagAsync, header.MessageID
	x.connection.send(encodeFrame(header, []byte(errorBody)), x.cipher, x.bulk)
}

// cancelRequest executes CANCEL. A request's async ID is its message ID.
func (c *connection) cancelRequest(header *wire.Header) {
	messageID := header.MessageID
	if header.Flags&wire.FlagAsync != 0 {
		messageID = header.AsyncID
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for x := range c.detached {
		for index := range x.members {
			if target := &x.members[index]; target.header.MessageID == messageID {
				if target.isCancelled = true; target.cancel != nil {
					target.cancel()
				}
			}
		}
	}
}
