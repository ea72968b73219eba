package files

import (
	"cmp"
	"time"

	"sitefs/internal/smb/files/names"
	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
)

const (
	defaultDurableTimeout = 60 * time.Second
	maxDurableTimeout     = 300 * time.Second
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
	expiryTimer   *time.Timer
}

// grantDurability makes o survive the loss of its connection if it has handle caching. The caller holds
// node.mu.
func (c *creation) grantDurability(o *open) {
	if c.durable == nil && c.durableV2 == nil {
		return
	}
	o.durable = &durableState{isGranted: o.getCaching()&cachingHandle != 0, action: c.action, timeout: defaultDurableTimeout}
	if c.durableV2 != nil {
		requested := time.Duration(wire.Uint32(c.durableV2, 0)) * time.Millisecond
		o.durable.timeout = min(cmp.Or(requested, defaultDurableTimeout), maxDurableTimeout)
		o.durable.key, o.durable.appInstanceID = c.getCreateKey(), c.appInstanceID
		c.server.replayables.add(o.durable.key, o)
	}
	if o.durable.isGranted {
		c.server.durables.add(o.id.Persistent, o)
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
		o.durable.expiryTimer.Stop()
	}
	s.durables.remove(o.id.Persistent, o)
	s.replayables.remove(o.durable.key, o)
}

// disconnectOpen keeps an open of an ended session for a reconnect, and reports whether it did.
func (s *Server) disconnectOpen(o *open) bool {
	o.node.mu.Lock()
	isDurable := o.durable != nil && o.durable.isGranted
	o.node.mu.Unlock()
	if !isDurable {
		return false
	}
	s.detachOpen(o)
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	l := o.lease
	// The connection was lost before it could deliver a revocation that left the data unchanged.
	if l.revokedState&cachingHandle != 0 && !o.isSuperseded && len(l.opens) == o.stream.openCount {
		l.endBreak(l.revokedState)
		l.revokedState, l.unconfirmedState, l.unconfirmedBreak, l.hasMissedRevocation = cachingNone, cachingNone, nil, true
	}
	if l.state&cachingHandle == 0 || l.isBreaking && l.breakTimer != nil {
		return false
	}
	o.state, o.tree = openDisconnected, nil
	o.node.broadcast()
	if l.isBreaking && l.findSession() == nil {
		l.endBreak(l.state)
	}
	var timer *time.Timer
	timer = time.AfterFunc(o.durable.timeout, func() {
		o.node.mu.Lock()
		defer o.node.mu.Unlock()
		if o.state == openDisconnected && o.durable.expiryTimer == timer {
			o.state = openDetached
			s.startTask(func() { s.closeOpen(o, true) })
		}
	})
	o.durable.expiryTimer = timer
	return true
}

// reconnectDurable attaches a disconnected open to the request's tree (MS-SMB2 3.3.5.9.7, 3.3.5.9.12).
func (c *creation) reconnectDurable() wire.Status {
	context := c.reconnect
	if context == nil {
		context = c.reconnectV2
	}
	c.name, _ = names.Parse(c.encodedName) // An invalid name matches no record and no file.
	c.path = names.Join(c.request.Tree.share.Path, c.name.Path)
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
	if status := c.checkReconnect(o, path); status != wire.StatusSuccess {
		return status
	}
	if !c.server.attachOpen(o, c.request.Tree) {
		return wire.StatusNetworkNameDeleted
	}
	c.resumeOpen(o, &info, createActionOpened)
	return wire.StatusSuccess
}

func (c *creation) waitForDisconnect(o *open) {
	timeout := time.After(disconnectTimeout)
	for {
		o.node.mu.Lock()
		state, changed := o.state, o.node.getChangeSignal()
		o.node.mu.Unlock()
		if state != openConnected && state != openDetached {
			return
		}
		c.request.Exchange.PrepareToBlock()
		select {
		case <-changed:
		case <-timeout:
			return
		}
	}
}

// resumeOpen answers a reconnect or a replay, and then sends the break that o has missed. The caller
// holds node.mu.
func (c *creation) resumeOpen(o *open, info *vfs.Info, action uint32) {
	c.action, c.maximalAccess = action, o.access
	c.appendResponse(o, info)
	if l := o.lease; l != nil && l.hasMissedRevocation {
		l.hasMissedRevocation = false
		c.server.revokeLease(l)
	}
}

// attachOpen reconnects o, unless tree has been disconnected. The caller holds node.mu.
func (s *Server) attachOpen(o *open, tree *Tree) bool {
	if o.tree = tree; !tree.session.addOpen(o) {
		o.tree = nil
		return false
	}
	o.state = openConnected
	o.durable.expiryTimer.Stop()
	s.schedulePublication(o.lease)
	return true
}

func (c *creation) checkReconnect(o *open, path string) wire.Status {
	canResume := o.state == openDisconnected && !o.isSuperseded
	if !canResume && o.writeRecord != nil {
		return wire.StatusUnexpectedNetworkError // See getFailedReconnectStatus.
	}
	if !canResume || *o.share != c.request.Tree.share ||
		c.reconnectV2 != nil && o.durable.key.createGUID != [16]byte(c.reconnectV2[16:]) {
		return wire.StatusObjectNameNotFound
	}
	hasLease := c.lease.version != 0
	if hasLease != o.leaseKey.isSet || hasLease && o.leaseKey != (leaseKey{c.client.GUID, c.lease.key, true}) {
		return wire.StatusObjectNameNotFound
	}
	if hasLease {
		var status wire.Status
		c.name, status = names.Parse(c.encodedName)
		c.path = names.Join(o.share.Path, c.name.Path)
		// The two names differ after another site has renamed a directory.
		if status != wire.StatusSuccess || !names.IsEqual(c.name.Path, path) && !names.IsEqual(c.getLeasePath(), *o.lease.path.Load()) {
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
	if o.state == openDisconnected && !o.isSuperseded && !c.server.attachOpen(o, c.request.Tree) {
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
