package files

import (
	"context"
	"slices"
	"time"
)

// Handle caching lets a client return from close() before it sends the CLOSE that saves the file.
//
// Invariant: when a change of data is answered, either it is saved, or its client has been told to stop caching handles.
// An open that announces a save never gets handle caching, and any other loses it with its first change. Write
// caching is harmless then, because a client sends its data before its CLOSE. scheduleOwnBreak has the exceptions.
// See journal/leases-and-publication.md.

const (
	// ownBreakTimeout limits how long a request waits for its own client to give up handle caching. A client may be
	// unable to acknowledge until that request ends. It has then still received the break before the reply.
	ownBreakTimeout = 100 * time.Millisecond
	// ownBreakDelay is the delay of scheduleOwnBreak.
	ownBreakDelay = 100 * time.Millisecond
	// An append to a log has at most maxLogAppendBytes, and starts within logTailBytes of the end of the file, because
	// a client cache writes whole pages, and not always in order.
	maxLogAppendBytes = 64 << 10
	logTailBytes      = 8 << 10
)

// announcesSave reports whether o must do without handle caching from the start.
func (c *creation) announcesSave(o *open) bool {
	switch {
	case o.isDirectory, !o.leaseKey.isSet, o.access&writeDataAccess == 0 && !o.wasOverwritten:
		return false
	case c.disposition != dispositionOpen && c.disposition != dispositionOpenIf:
		return true
	}
	// Once Linux has reused a cached handle, it defers that CLOSE despite a break. It reuses only readable handles.
	isLog, _ := c.server.logFiles.get(c.info.FileID)
	mayBeLog := isLog || c.info.Size == 0
	return o.isLinux && o.access&readDataAccess != 0 && !mayBeLog
}

// mustSendCloses reports whether an open of l forbids handle caching. The caller holds node.mu.
func (l *lease) mustSendCloses() bool {
	return slices.ContainsFunc(l.opens, func(o *open) bool { return o.mustSendClose })
}

// breakOwnHandleCaching has no acknowledgement timeout, because no other client depends on it. The caller holds node.mu.
func (s *Server) breakOwnHandleCaching(l *lease) {
	s.beginBreak(l, cachingRead|cachingWrite)
	l.isOwnBreak = l.isBreaking
}

// mustAwaitOwnBreak ends the handle caching of the lease that o is about to join, if o announces a save, and
// reports whether o must wait for that. The caller holds n.mu.
func (c *creation) mustAwaitOwnBreak(n *node, o *open) bool {
	l, now := o.findLease(), c.server.runtime.Now()
	if !o.mustSendClose || l == nil || l.state&cachingHandle == 0 {
		return false
	}
	c.server.breakOwnHandleCaching(l)
	if c.ownBreakDeadline.IsZero() {
		c.ownBreakDeadline = now.Add(ownBreakTimeout)
		c.server.broadcastAt(n, c.ownBreakDeadline)
	}
	return l.isBreaking && now.Before(c.ownBreakDeadline)
}

// scheduleOwnBreak ends the handle caching of l, which may be nil, after ownBreakDelay. It serves where clients rely on
// Windows' behavior, and Samba's client library fails a request that a break overtakes: for an oplock, a change of
// the size alone, and the upgrade of a lease that had no handle caching when it was written. The caller holds node.mu.
func (s *Server) scheduleOwnBreak(l *lease) {
	if l == nil || l.state&cachingHandle == 0 || l.isOwnBreakScheduled {
		return
	}
	l.isOwnBreakScheduled = true
	s.startTimer(ownBreakDelay, func() {
		l.node.mu.Lock()
		defer l.node.mu.Unlock()
		if l.isOwnBreakScheduled = false; l.state&cachingHandle != 0 {
			s.breakOwnHandleCaching(l)
		}
	})
}

// endHandleCaching precedes the reply to a change through o that is not saved yet.
func (s *Server) endHandleCaching(ctx context.Context, o *open, kind changeKind) {
	o.node.mu.Lock()
	isFirstChange, mayDeferClose := !o.mustSendClose, o.getCaching()&cachingHandle != 0
	isDelayed := !o.leaseKey.isSet || kind >= changeOfSize && !o.isLinux
	if isDelayed {
		s.scheduleOwnBreak(o.lease)
	} else if o.mustSendClose = o.mustSendClose || mayDeferClose || o.isLinux; mayDeferClose {
		s.breakOwnHandleCaching(o.lease)
	}
	o.node.mu.Unlock()
	if isFirstChange && mayDeferClose && !isDelayed {
		s.waitUntil(ctx, o.node, ownBreakTimeout, func() bool { return o.getCaching()&cachingHandle == 0 || o.state != openConnected })
	}
}

// isLogAppend reports whether a write through o is to be saved before its reply, so that its client keeps handle
// caching. Without a cached handle, Linux takes a file's size from a CREATE response that another process's append
// has overtaken, and overwrites that row. An early save of an append replaces nothing.
func (s *Server) isLogAppend(o *open, offset, length int64) bool {
	if !o.hasLinuxCache() {
		return false
	}
	o.node.mu.Lock()
	// A save has ended handle caching, but the lease keeps its state until the client acknowledges that.
	continuesSave := o.mustSendClose && o.writeRecord != nil
	keepsHandles := o.getCaching()&cachingHandle != 0 && !continuesSave
	isFirstChange := !o.isModified
	o.node.mu.Unlock()
	if !keepsHandles && (!isFirstChange || o.wasCreated) {
		return false
	}
	info, err := o.handle.Info()
	if err != nil {
		return false
	}
	wasLog, _ := s.logFiles.get(info.FileID)
	isNearEnd := max(offset-info.Size, info.Size-offset) <= logTailBytes && length <= maxLogAppendBytes
	// Pages and buffers are multiples of blockBytes. The first row of a log, which a second can overtake, rarely is.
	const blockBytes = 256
	startsRewrite := offset == 0 && length%blockBytes == 0 && length < info.Size
	isLog := isNearEnd && !startsRewrite && (wasLog || offset+length > info.Size)
	if isLog || wasLog {
		s.logFiles.add(info.FileID, isLog)
	}
	return isLog && keepsHandles
}

// mayReusePinnedOpen reports whether the client could serve a later open with a cached handle of the current version.
func (l *lease) mayReusePinnedOpen() bool {
	return !l.isOplock() && l.state&cachingHandle != 0 && slices.ContainsFunc(l.opens, func(o *open) bool { return o.isPinned })
}
