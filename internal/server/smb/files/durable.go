package files

import (
	"cmp"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/files/rangelock"
	"sitefs/internal/server/smb/wire"
)

const (
	durableFlagPersistent = 2

	defaultDurableTimeout = 60 * time.Second
	maxDurableTimeout     = 300 * time.Second
	// reclaimTimeout is how long a disconnected open keeps what other clients ask for.
	reclaimTimeout = 5 * time.Second
	// abandonTimeout is how long after its logon a client has to reclaim its persistent handles.
	abandonTimeout = 15 * time.Second
	// disconnectTimeout is how long a reconnect waits for the end of the connection that it has overtaken.
	disconnectTimeout = 500 * time.Millisecond
)

// createKey identifies a version 2 durable request, so that its replay does not open the file twice.
type createKey struct{ client, createGUID [16]byte }

// durableState belongs to an open that requested durability. It is guarded by node.mu.
type durableState struct {
	isGranted     bool
	key           createKey
	appInstanceID [16]byte
	action        uint32
	timeout       time.Duration
	expiryTimer   *timer
	// isRestored means that the open is of an earlier process.
	isPersistent, isRestored        bool
	disconnectTime, reclaimDeadline time.Time
	// hasClientReturned means that a logon has postponed reclaimDeadline, which happens once for each disconnection.
	hasClientReturned bool
	// isEvicted means that the disconnected open is being aborted.
	isEvicted bool
}

// isProtected reports whether conflicting opens, like all conflicting locks, wait until reclaimDeadline.
func (d *durableState) isProtected() bool { return d.isPersistent || d.isRestored }

// grantDurability makes o survive the loss of its connection. MS-SMB2 requires handle caching for that. Here it is
// enough to have asked for it, since a client reopens any other handle by name. The caller holds node.mu.
func (c *creation) grantDurability(o *open) {
	if c.durable == nil && c.durableV2 == nil {
		return
	}
	isGranted := !o.isDirectory && c.lease.state&cachingHandle != 0 || c.oplockLevel == oplockBatch && o.getCaching()&cachingWrite != 0
	o.durable = &durableState{isGranted: isGranted, action: c.action, timeout: defaultDurableTimeout}
	if c.durableV2 != nil {
		requested := time.Duration(wire.Uint32(c.durableV2, 0)) * time.Millisecond
		o.durable.timeout = min(cmp.Or(requested, defaultDurableTimeout), maxDurableTimeout)
		o.durable.key, o.durable.appInstanceID = c.getCreateKey(), c.appInstanceID
		o.durable.isPersistent = isGranted && c.request.getIdentity().GetsPersistentHandles() && wire.Uint32(c.durableV2, 4)&durableFlagPersistent != 0
	}
	c.server.registerDurable(o)
}

// isDurable needs node.mu.
func (o *open) isDurable() bool { return o.durable != nil && o.durable.isGranted }

// registerDurable lets reconnects and replays find o. The caller holds node.mu.
func (s *Server) registerDurable(o *open) {
	if o.durable.key != (createKey{}) {
		s.replayables.add(o.durable.key, o)
	}
	if o.durable.isGranted {
		s.durables.add(o.id.Persistent, o)
	}
}

func (c *creation) getCreateKey() createKey {
	return createKey{c.client.GUID, [16]byte(c.durableV2[16:])}
}

// unregisterDurable forgets a closing open. The caller holds node.mu.
func (s *Server) unregisterDurable(o *open) {
	if o.durable == nil {
		return
	}
	if o.durable.expiryTimer != nil {
		o.durable.expiryTimer.stop()
	}
	s.durables.remove(o.id.Persistent, o)
	s.replayables.remove(o.durable.key, o)
}

// disconnectOpen keeps an open of an ended session for a reconnect, and reports whether it did.
func (s *Server) disconnectOpen(o *open) bool {
	o.node.mu.Lock()
	isDurable := o.isDurable()
	o.node.mu.Unlock()
	if !isDurable {
		return false
	}
	s.detachOpen(o)
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	s.awaitReconnect(o)
	if l := o.lease; l != nil && l.isBreaking && l.findSession() == nil { // The client may not have received the break.
		l.forfeitedState, l.unconfirmedBreak = l.forfeitedState|l.state&^l.requiredState, nil
		l.endBreak(l.state)
	}
	return true
}

// awaitReconnect marks o as disconnected, until its timeout. The caller holds node.mu.
func (s *Server) awaitReconnect(o *open) {
	if o.state, o.tree = openDisconnected, nil; o.lease != nil {
		o.lease.repeatExpiredBreak()
	}
	o.node.broadcast()
	o.durable.disconnectTime = s.runtime.Now()
	o.durable.hasClientReturned, o.durable.reclaimDeadline = false, o.durable.disconnectTime.Add(reclaimTimeout)
	s.broadcastAt(o.node, o.durable.reclaimDeadline)
	var started *timer
	started = s.startTimer(o.durable.timeout, func() {
		o.node.mu.Lock()
		defer o.node.mu.Unlock()
		if o.state == openDisconnected && o.durable.expiryTimer == started {
			s.evictOpen(o)
		}
	})
	o.durable.expiryTimer = started
}

// evictOpen starts to abort the disconnected open o. The caller holds node.mu.
func (s *Server) evictOpen(o *open) {
	o.state, o.durable.isEvicted = openDetached, true
	s.startTask(func() { s.closeOpen(o, true) })
}

func (o *open) isEvicted() bool { return o.durable != nil && o.durable.isEvicted }

// evictDisconnected aborts the disconnected opens of n that isObstacle accepts, and reports whether the caller must
// wait for a change of n. The caller holds n.mu.
func (s *Server) evictDisconnected(n *node, isObstacle func(*open) bool) (mustWait bool) {
	for _, o := range n.opens {
		if o.state == openDisconnected && isObstacle(o) {
			if mustWait = true; !o.durable.isProtected() || s.isReclaimOverdue(o) {
				s.evictOpen(o)
			}
		}
		mustWait = mustWait || o.isEvicted()
	}
	return mustWait
}

// isReclaimOverdue reports whether reclaimTimeout has passed since o was disconnected, and since its client
// returned. The caller holds node.mu.
func (s *Server) isReclaimOverdue(o *open) bool {
	if logonTime := s.findLastLogon(o.client); !o.durable.hasClientReturned && logonTime.Add(reclaimTimeout).After(o.durable.reclaimDeadline) {
		o.durable.hasClientReturned, o.durable.reclaimDeadline = true, logonTime.Add(reclaimTimeout)
		s.broadcastAt(o.node, o.durable.reclaimDeadline)
	}
	return !s.runtime.Now().Before(o.durable.reclaimDeadline)
}

// scheduleEviction ends the persistent handles that the client of the new session leaves unreclaimed. It reclaims all
// that it still uses at once, and until then a file that one of the others has created would exist only at this site.
func (s *Server) scheduleEviction(session *Session) {
	if !session.identity.GetsPersistentHandles() {
		return
	}
	s.startTimer(abandonTimeout, func() {
		client := session.identity.Client
		if s.findLastLogon(client).After(session.logonTime) { // That session has its own timer.
			return
		}
		for _, n := range s.nodes.listNodes() {
			n.mu.Lock()
			s.evictDisconnected(n, func(o *open) bool {
				isOfClient := o.client.GUID == client.GUID && o.client.User == client.User
				return isOfClient && o.durable.isPersistent && o.durable.disconnectTime.Before(session.logonTime.Add(disconnectTimeout))
			})
			n.mu.Unlock()
		}
	})
}

// evictLockHolders is evictDisconnected after the request of o for locks has met a conflict. The caller holds node.mu.
func (s *Server) evictLockHolders(o *open, locks []rangelock.Lock) bool {
	return s.evictDisconnected(o.node, func(other *open) bool {
		return o.stream.locks.HasBlockingLock(other.id.Persistent, locks) && s.isReclaimOverdue(other)
	})
}

// competesWith reports whether the new open o cannot coexist with the disconnected open other, whatever their share
// modes. A reader can, since it keeps to one version. The caller holds node.mu.
func (o *open) competesWith(other *open) bool {
	if o.sharesCacheWith(other) {
		// If the client has returned but does not reclaim other, those writes are to be cut off, so o must not see them.
		isAbandonedSave := other.durable.isProtected() && other.writeRecord != nil
		holdsOlderVersion := other.isSuperseded && other.writeRecord == nil
		return isAbandonedSave || holdsOlderVersion
	}
	if other.stream != o.stream || o.access&writeDataAccess == 0 && !o.wasOverwritten {
		return false
	}
	mayHaveCachedWrites := other.access&writeDataAccess != 0 && other.getCaching()&cachingWrite != 0
	// The opens of one device share their unsaved writes, so o would save half of an abandoned update.
	isSameDevice := other.client.GUID == o.client.GUID || other.client.Address == o.client.Address
	return mayHaveCachedWrites || isSameDevice && other.writeRecord != nil
}

// reconnectDurable attaches a disconnected open to the request's tree (MS-SMB2 3.3.5.9.7, 3.3.5.9.12).
func (c *creation) reconnectDurable() wire.Status {
	context := c.reconnect
	if context == nil {
		context = c.reconnectV2
	}
	c.name, _ = names.Parse(c.encodedName) // An invalid name matches no record and no file.
	c.path = names.Join(c.request.Tree.share.Path, c.name.Path)
	if c.lease.version != 0 {
		c.leaseKey = leaseKey{c.client.GUID, c.lease.key, true}
	}
	o := c.server.durables.get(wire.Uint64(context, 0))
	if o == nil {
		return c.getFailedReconnectStatus(wire.ParseFileID(context, 0))
	}
	status := c.reconnectOpen(o)
	if status == wire.StatusObjectNameNotFound && c.hasOtherData(wire.ParseFileID(context, 0)) {
		return wire.StatusFileInvalid
	}
	return status
}

func (c *creation) reconnectOpen(o *open) wire.Status {
	c.waitForDisconnect(o)
	path := o.getRelativePath()
	info, err := o.handle.Info()
	if err != nil {
		return wire.StatusObjectNameNotFound
	}
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if status := c.checkReconnect(o, path); status == wire.StatusObjectNameNotFound && o.writeRecord != nil {
		o.isReclaimRefused = o.isReclaimRefused || o.state == openDetached && o.leaseKey == c.leaseKey
		return wire.StatusUnexpectedNetworkError // See getFailedReconnectStatus.
	} else if status != wire.StatusSuccess {
		return status
	}
	if !c.server.attachOpen(o, c.request.Tree) {
		return wire.StatusNetworkNameDeleted
	}
	c.resumeOpen(o, &info, createActionOpened)
	o.mayHaveUnsentPages.Store(o.hasLinuxCache() && o.access&writeDataAccess != 0)
	c.server.requestWriteBack(o)
	return wire.StatusSuccess
}

func (c *creation) waitForDisconnect(o *open) {
	c.request.Exchange.PrepareToBlock()
	c.server.waitUntil(c.request.Context, o.node, disconnectTimeout, func() bool { return o.state != openConnected && o.state != openDetached })
}

// resumeOpen answers a reconnect or a replay, and then sends the break that o has missed. The caller
// holds node.mu.
func (c *creation) resumeOpen(o *open, info *vfs.Info, action uint32) {
	c.action, c.maximalAccess = action, o.access
	c.appendResponse(o, info)
	c.sendMissedBreak(o.lease)
}

// sendMissedBreak follows each response that reports the state of l, which may be nil. A client may open the file
// again before it reclaims the disconnected opens of l. The caller holds node.mu.
func (c *creation) sendMissedBreak(l *lease) {
	if l == nil {
		return
	}
	if c.server.limitWriteCaching(l); l.forfeitedState == cachingNone {
		return
	}
	if l.forfeitedState&cachingRead != 0 {
		c.server.revokeLease(l)
	} else {
		c.server.breakLease(l, l.state&^l.forfeitedState)
	}
	l.forfeitedState = cachingNone
}

// attachOpen reconnects o, unless tree has been disconnected. The caller holds node.mu.
func (s *Server) attachOpen(o *open, tree *Tree) bool {
	if o.tree = tree; !tree.session.addOpen(o) {
		o.tree = nil
		return false
	}
	o.state, o.isReclaimRefused = openConnected, false
	o.durable.expiryTimer.stop()
	return true
}

func (c *creation) checkReconnect(o *open, path string) wire.Status {
	if o.state != openDisconnected || *o.share != c.request.Tree.share ||
		c.reconnectV2 != nil && o.durable.key.createGUID != [16]byte(c.reconnectV2[16:]) {
		return wire.StatusObjectNameNotFound
	}
	if o.leaseKey != c.leaseKey {
		return wire.StatusObjectNameNotFound
	}
	if c.leaseKey.isSet {
		var status wire.Status
		c.name, status = names.Parse(c.encodedName)
		c.path = names.Join(o.share.Path, c.name.Path)
		// The two names differ after another site has renamed a directory.
		if status != wire.StatusSuccess || !names.IsEqual(c.name.Path, path) && !names.IsEqual(c.getLeasePath(), o.getClientPath()) {
			return wire.StatusInvalidParameter
		}
	}
	if o.token.User != c.request.Token.User {
		return wire.StatusAccessDenied
	}
	return wire.StatusSuccess
}

// replayCreate answers a request whose create GUID belongs to an existing open, and reports whether it did.
func (c *creation) replayCreate() (wire.Status, bool) {
	if c.durableV2 == nil {
		return 0, false
	}
	o := c.server.replayables.get(c.getCreateKey())
	if o == nil {
		return 0, false
	}
	if wire.Uint32(c.request.Message, wire.OffsetFlags)&wire.FlagReplay == 0 {
		return wire.StatusDuplicateObjectID, true
	}
	info, err := o.handle.Info()
	if err != nil {
		return c.server.convertError(err), true
	}
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if o.token.User != c.request.Token.User || o.leaseKey != c.leaseKey || *o.share != c.request.Tree.share {
		return wire.StatusAccessDenied, true
	}
	if o.state == openDisconnected && !c.server.attachOpen(o, c.request.Tree) {
		return wire.StatusNetworkNameDeleted, true
	}
	if o.state != openConnected || o.tree != c.request.Tree {
		return wire.StatusDuplicateObjectID, true
	}
	c.resumeOpen(o, &info, o.durable.action)
	return wire.StatusSuccess, true
}

// abortEarlierInstance closes the opens that the same user's application instance left on n before it
// moved to another machine, and reports whether there are any. The caller holds n.mu.
func (c *creation) abortEarlierInstance(n *node) bool {
	if c.durableV2 == nil || c.appInstanceID == [16]byte{} {
		return false
	}
	isFound, s := false, c.server
	for _, o := range n.opens {
		if o.durable != nil && o.durable.appInstanceID == c.appInstanceID && o.client.GUID != c.client.GUID && o.token.User == c.request.Token.User {
			s.startTask(func() { s.abortOpen(o) })
			isFound = true
		}
	}
	return isFound
}
