package files

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

const (
	leaseAcknowledgementSize = 36
	// revocationTimeout limits the wait for the acknowledgement of a break that another site caused.
	revocationTimeout = 2 * time.Second
)

// All functions in this file that take or are methods of a lease expect node.mu to be held.

// breakForOpen starts the breaks that the new open o requires, and reports whether it must wait for
// them. conflicting is the stream whose share modes forbid o, or nil.
func (s *Server) breakForOpen(n *node, o *open, conflicting *stream, isOverwrite, hasWaited bool) bool {
	mustWait := false
	for _, l := range cmp.Or(conflicting, o.stream).leases {
		harmlessAccess := uint32(attributeAccess)
		if !l.isOplock() {
			harmlessAccess |= security.ReadControl
		}
		if l.isHeldBy(o) || o.access&^harmlessAccess == 0 && !isOverwrite {
			continue
		}
		obstacle := cachingWrite
		switch {
		case conflicting != nil:
			obstacle = cachingHandle
		case o.access&writeDataAccess != 0 && l.mayReusePinnedOpen():
			obstacle |= cachingHandle
		case l.isRevoked && o.access&writeDataAccess == 0:
			continue
		}
		state := l.state &^ obstacle
		if isOverwrite && conflicting == nil {
			state = cachingNone
		}
		isObstacle, wasBreaking := l.state&obstacle != 0, l.isBreaking
		s.breakLease(l, state)
		if isObstacle && l.findSession() != nil || wasBreaking && hasWaited {
			s.startBreakTimer(l, s.breakTimeout)
			mustWait = true
		}
	}
	if isOverwrite && conflicting == nil && !o.isNamedStream { // It removes the named streams.
		for _, named := range n.namedStreams {
			for _, l := range named.leases {
				mustWait = mustWait || l.state&cachingWrite != 0 && l.findSession() != nil
				s.breakLease(l, cachingNone)
			}
		}
	}
	return mustWait
}

// mustAwaitCachePurge reports whether the client of the new open o may still cache an older version, because the break of
// its read caching is queued behind an unacknowledged one. o would add pages of the current version to that cache. The wait
// lasts at most revocationTimeout, after which expireBreak sends the queued break.
func (s *Server) mustAwaitCachePurge(o *open) bool {
	l := o.findLease()
	if l == nil || !l.isBreaking || l.announcedState&^l.requiredState&cachingRead == 0 || o.access&readDataAccess == 0 {
		return false
	}
	isOutdated := slices.ContainsFunc(l.opens, func(other *open) bool { return other.isSuperseded })
	if isOutdated {
		s.revokeLease(l)
	}
	return isOutdated
}

// breakReadCaching breaks the leases that could hold content that o has changed or locked. Nobody waits
// for these breaks. A level II oplock is broken even by its own open.
func (s *Server) breakReadCaching(o *open) {
	for _, l := range o.stream.leases {
		if !l.isHeldBy(o) || l.isOplock() && l.state == cachingRead {
			s.breakLease(l, cachingNone)
		}
	}
}

// breakHandleCaching asks the holders of the leases on n to close the handles that their applications no
// longer use, and reports whether an acknowledgement or a CLOSE is outstanding. It spares the lease of requester.
func (s *Server) breakHandleCaching(n *node, requester *open) bool {
	if s.evictDisconnected(n, func(*open) bool { return true }) {
		return true
	}
	mustWait := false
	for _, other := range n.opens {
		if other.state == openCreating && !requester.sharesCacheWith(other) {
			other.hasMissedHandleBreak = true
		}
		if l := other.lease; l != nil && l.state&cachingHandle != 0 && !l.isHeldBy(requester) {
			s.breakLease(l, l.state&^cachingHandle)
			mustWait = true
		}
	}
	return mustWait || s.awaitsLateClose(n, requester)
}

// revokeLease takes back all caching after a change by another site.
func (s *Server) revokeLease(l *lease) {
	if l.state == cachingNone {
		s.revokeUnconfirmedState(l)
	}
	s.breakLease(l, cachingNone)
	if l.isBreaking && !l.isRevoked {
		l.stopBreakTimer()
		l.isRevoked = true
		s.startBreakTimer(l, min(revocationTimeout, s.breakTimeout))
	}
}

// breakLease lowers l to at most state. A client that does not acknowledge in time loses the whole lease.
func (s *Server) breakLease(l *lease, state caching) {
	if l.state&^state != 0 {
		s.beginBreak(l, state)
		s.startBreakTimer(l, s.breakTimeout)
	}
}

func (s *Server) beginBreak(l *lease, state caching) {
	state &= l.state
	if l.isOplock() {
		state &= cachingRead
	}
	if l.isBreaking {
		l.requiredState &= state
		return
	}
	if l.findSession() == nil {
		l.forfeitedState |= l.state &^ state
		return
	}
	l.epoch++
	l.requiredState = state
	s.announceBreak(l, state)
}

// announceBreak sends the notification.
func (s *Server) announceBreak(l *lease, state caching) {
	l.isBreaking, l.announcedState = true, state
	if l.isOplock() {
		l.unconfirmedBreak = appendOplockBreak(nil, convertToOplockLevel(state), l.opens[0].id)
	} else {
		l.unconfirmedBreak = l.encodeNotification(state)
	}
	s.sendBreak(l)
	if l.state == cachingRead {
		s.storeLeaseState(l)
		l.endBreak(cachingNone)
	}
}

func (s *Server) sendBreak(l *lease) {
	switch session := l.findSession(); {
	case session == nil:
	case l.isOplock():
		session.identity.Connection.SendBreak(session.identity.SessionID, l.unconfirmedBreak)
	default:
		s.findLeaseConnection(session).SendBreak(0, l.unconfirmedBreak)
	}
}

// ResendBreaks follows the loss of the connection that carried the breaks of the session's client. It
// repeats those that the client has not acknowledged.
func (s *Session) ResendBreaks() {
	s.server.clientsMu.Lock()
	sessions := slices.Clone(s.server.clients[s.identity.Client.GUID])
	s.server.clientsMu.Unlock()
	isResent := map[*lease]bool{}
	for _, session := range sessions {
		if session.identity.Client != s.identity.Client {
			continue
		}
		session.mu.Lock()
		opens := slices.SortedFunc(maps.Values(session.opens), compareOpenIDs)
		session.mu.Unlock()
		for _, o := range opens {
			o.node.mu.Lock()
			if l := o.lease; l != nil && l.unconfirmedBreak != nil && !isResent[l] {
				isResent[l] = true
				s.server.sendBreak(l)
			}
			o.node.mu.Unlock()
		}
	}
}

// findSession returns the session of one of the lease's opens, or nil if all are disconnected.
func (l *lease) findSession() *Session {
	for _, o := range l.opens {
		if o.tree != nil {
			return o.tree.session
		}
	}
	return nil
}

func (l *lease) encodeNotification(newState caching) []byte {
	var epoch uint16
	if l.version == 2 {
		epoch = l.epoch
	}
	var requiresAcknowledgement uint32
	if l.isBreaking && l.state != cachingRead {
		requiresAcknowledgement = 1
	}
	body := wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(make([]byte, 0, 44), 44), epoch), requiresAcknowledgement)
	body = wire.AppendUint32(wire.AppendUint32(append(body, l.key.key[:]...), uint32(l.state)), uint32(newState))
	return wire.AppendZeros(body, 12)
}

func appendOplockBreak(buffer []byte, level uint8, id wire.FileID) []byte {
	return id.Append(wire.AppendZeros(append(wire.AppendUint16(buffer, 24), level), 5))
}

// startBreakTimer bounds the break in progress, unless it is bounded already.
func (s *Server) startBreakTimer(l *lease, timeout time.Duration) {
	if !l.isBreaking || l.breakTimer != nil {
		return
	}
	var started *timer
	started = s.startTimer(timeout, func() {
		l.node.mu.Lock()
		defer l.node.mu.Unlock()
		if l.breakTimer == started {
			s.logger.Warn("client did not acknowledge a lease break", "path", *l.path.Load(), "address", l.opens[0].client.Address, "timeout", timeout)
			s.expireBreak(l)
		}
	})
	l.breakTimer = started
}

// expireBreak ends l without an acknowledgement.
func (s *Server) expireBreak(l *lease) {
	if l.state&cachingWrite != 0 && slices.ContainsFunc(l.opens, func(o *open) bool { return o.access&writeDataAccess != 0 }) {
		l.expired = expiredLease{l.state, l.epoch - 1}
	}
	if l.unconfirmedState = l.announcedState; l.requiredState&cachingRead == 0 {
		s.revokeUnconfirmedState(l)
	}
	s.recordHandleCachingLoss(l, cachingNone)
	s.storeLeaseState(l)
	l.endBreak(cachingNone)
}

// recordLateAcknowledgement follows an acknowledgement after the timeout. The client has sent its cached writes before it.
func (s *Server) recordLateAcknowledgement(l *lease) {
	if l.expired.State != cachingNone {
		l.expired = expiredLease{}
		s.storeLeaseState(l)
	}
}

// repeatExpiredBreak makes the client of a disconnected lease learn of an expired break from a notification, after
// which it writes its cache back. macOS discards its dirty pages if a CREATE response takes write caching away.
func (l *lease) repeatExpiredBreak() {
	if l.expired.State != cachingNone && l.findSession() == nil {
		l.state, l.epoch, l.forfeitedState = l.expired.State, l.expired.Epoch, l.expired.State
		l.unconfirmedState, l.unconfirmedBreak = cachingNone, nil
	}
}

// revokeUnconfirmedState tells a client that let a break time out to drop what that break left it. A
// client that was only slow would otherwise keep reading from its cache.
func (s *Server) revokeUnconfirmedState(l *lease) {
	if l.unconfirmedState != cachingNone {
		l.state, l.unconfirmedState = l.unconfirmedState, cachingNone
		l.epoch++
		s.announceBreak(l, cachingNone)
		l.endBreak(cachingNone)
	}
}

func (l *lease) stopBreakTimer() {
	if l.breakTimer != nil {
		l.breakTimer.stop()
		l.breakTimer = nil
	}
}

func (l *lease) endBreak(state caching) {
	l.stopBreakTimer()
	l.state, l.isBreaking, l.isRevoked, l.isOwnBreak = state, false, false, false
	l.node.broadcast()
}

// acceptAcknowledgement lowers l to state, and continues with the next break if one is required.
func (s *Server) acceptAcknowledgement(l *lease, state caching) {
	l.unconfirmedBreak, l.expired = nil, expiredLease{}
	s.storeLeaseState(l)
	s.recordHandleCachingLoss(l, state)
	if state&^l.requiredState == 0 {
		l.endBreak(state)
		return
	}
	next := l.requiredState
	if state != cachingRead && !l.isRevoked {
		// Windows gives up write and handle caching first, and read caching in a break of its own.
		next |= cachingRead
	}
	// A client adopts only a state with a new epoch (MS-SMB2 3.2.5.19.2). Where clients alone caused
	// both breaks, older Windows servers repeat the epoch, and smbtorture requires that.
	if l.isRevoked || l.isOwnBreak {
		l.epoch++
	}
	l.state = state
	s.announceBreak(l, next)
}

// AcknowledgeLeaseBreak executes a lease break acknowledgement (OPLOCK_BREAK with StructureSize 36),
// which needs no tree. It uses only request.Message and request.Reply.
func (s *Session) AcknowledgeLeaseBreak(request *Request) wire.Status {
	if !request.hasStructureSize(leaseAcknowledgementSize) {
		return wire.StatusInvalidParameter
	}
	body := request.getBody()
	l := s.server.leases.get(leaseKey{s.identity.Client.GUID, [16]byte(body[8:]), true})
	if l == nil {
		return wire.StatusObjectNameNotFound
	}
	state := caching(wire.Uint32(body, 24))
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	switch {
	case !l.isBreaking:
		s.server.recordLateAcknowledgement(l)
		return wire.StatusUnsuccessful
	case state&^l.announcedState != 0:
		s.server.scheduleBreakRetry(l)
		return wire.StatusRequestNotAccepted
	}
	s.server.acceptAcknowledgement(l, state)
	request.Reply = append(wire.AppendUint64(request.Reply, leaseAcknowledgementSize), body[8:28]...)
	request.Reply = wire.AppendUint64(request.Reply, 0)
	return wire.StatusSuccess
}

func (s *Server) acknowledgeOplockBreak(request *Request, o *open) wire.Status {
	level := request.getBody()[2]
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	l := o.lease
	switch {
	case level == oplockLease:
		return wire.StatusInvalidParameter
	case l == nil || !l.isOplock():
		return wire.StatusInvalidOplockProtocol
	case !l.isBreaking:
		s.recordLateAcknowledgement(l)
		return wire.StatusInvalidOplockProtocol
	case !slices.Contains([]uint8{oplockNone, oplockLevelII}, level):
		l.endBreak(cachingNone)
		return wire.StatusInvalidOplockProtocol
	}
	state := convertToCaching(level) & l.announcedState
	s.acceptAcknowledgement(l, state)
	request.Reply = appendOplockBreak(request.Reply, convertToOplockLevel(state), o.id)
	return wire.StatusSuccess
}
