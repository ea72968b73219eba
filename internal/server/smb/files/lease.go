package files

import (
	"slices"
	"sync/atomic"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// caching is a lease state.
type caching uint32

const (
	cachingNone   caching = 0
	cachingRead   caching = 1
	cachingHandle caching = 2
	cachingWrite  caching = 4
	cachingAll            = cachingRead | cachingHandle | cachingWrite
)

func (c caching) String() string {
	return [...]string{"", "R", "H", "RH", "W", "RW", "WH", "RWH"}[c&cachingAll]
}

// Oplock levels.
const (
	oplockNone      = 0x00
	oplockLevelII   = 0x01
	oplockExclusive = 0x08
	oplockBatch     = 0x09
	oplockLease     = 0xFF
)

// leaseKey names one client cache.
type leaseKey struct {
	client, key [16]byte
	isSet       bool
}

// lease is the right of a client to cache one stream. An oplock is a lease with no key and one open.
type lease struct {
	// These fields do not change.
	key     leaseKey
	version uint8
	node    *node
	stream  *stream
	fileID  uint64

	// path is the name by which the client knows the file. Only the client's own rename changes it.
	path atomic.Pointer[string]

	// These fields are guarded by node.mu.
	opens []*open
	state caching
	epoch uint16

	isBreaking bool
	// announcedState is the target of the break in progress. requiredState is lower if another break was
	// needed meanwhile.
	announcedState, requiredState caching
	// unconfirmedState is the target of the last break that timed out.
	unconfirmedState caching
	// expired is set from the timeout of a break of write caching until an acknowledgement or an upgrade.
	expired expiredLease
	// unconfirmedBreak is the last notification, until the client acknowledges it or the lease is upgraded.
	unconfirmedBreak []byte
	// isRevoked means that the break in progress was caused by another site.
	isRevoked bool
	// isOwnBreak means that breakOwnHandleCaching has started or lowered the break in progress.
	isOwnBreak, isOwnBreakScheduled bool
	// forfeitedState is what breaks have taken while all opens were disconnected. A reconnect announces that.
	forfeitedState caching
	// breakTimer is nil while nothing depends on the acknowledgement of the break in progress.
	breakTimer *timer
	// cachingTimer is nil, or that of limitWriteCaching.
	cachingTimer *timer
}

// expiredLease is what a client that has not received a break still holds. It is part of handleRecord.
type expiredLease struct {
	State caching
	Epoch uint16
}

func (l *lease) isOplock() bool { return !l.key.isSet }

// isHeldBy reports whether o shares the client cache behind l.
func (l *lease) isHeldBy(o *open) bool { return l == o.lease || l.key.isSet && l.key == o.leaseKey }

// findLease returns the lease of the client cache behind o, which o need not have joined, or nil. The caller holds node.mu.
func (o *open) findLease() *lease {
	for _, l := range o.stream.leases {
		if l.isHeldBy(o) {
			return l
		}
	}
	return nil
}

// getCaching returns what the client may cache through o. The caller holds node.mu.
func (o *open) getCaching() caching {
	if o.lease == nil {
		return cachingNone
	}
	return o.lease.state
}

// getOplockLevel returns the level that a CREATE response reports. The caller holds node.mu.
func (o *open) getOplockLevel() uint8 {
	if o.lease != nil && !o.lease.isOplock() {
		return oplockLease
	}
	return convertToOplockLevel(o.getCaching())
}

func convertToOplockLevel(state caching) uint8 {
	switch state {
	case cachingAll:
		return oplockBatch
	case cachingRead | cachingWrite:
		return oplockExclusive
	case cachingRead, cachingRead | cachingHandle:
		return oplockLevelII
	}
	return oplockNone
}

func convertToCaching(oplockLevel uint8) caching {
	switch oplockLevel {
	case oplockBatch:
		return cachingAll
	case oplockExclusive:
		return cachingRead | cachingWrite
	case oplockLevelII:
		return cachingRead
	}
	return cachingNone
}

// attributeAccess is the access that breaks no oplock. ReadControl breaks no lease either.
const attributeAccess = security.FileReadAttributes | security.FileWriteAttributes | security.Synchronize

// checkLeaseKey rejects a lease key that is in use for another file. n and target are nil for a new file.
func (c *creation) checkLeaseKey(n *node, target *stream) wire.Status {
	if !c.leaseKey.isSet {
		return wire.StatusSuccess
	}
	// After another site has deleted or renamed the file, the client uses its key for the new file of
	// that name, or for the old file's new name. That open succeeds without a lease.
	l := c.server.leases.get(c.leaseKey)
	isRenamedFile := l != nil && n != nil && l.node != n && l.fileID == c.info.FileID
	if l != nil && l.stream != target && !isRenamedFile && !names.IsEqual(*l.path.Load(), c.getLeasePath()) {
		return wire.StatusInvalidParameter
	}
	return wire.StatusSuccess
}

func (c *creation) getLeasePath() string {
	if c.name.Stream == "" {
		return c.path
	}
	return c.path + ":" + c.name.Stream
}

// grantCaching gives o the lease or oplock that it requested, as far as other opens allow. The caller
// holds node.mu.
func (c *creation) grantCaching(o *open, mayCache bool) {
	requested := c.lease.state
	if !o.leaseKey.isSet {
		requested = convertToCaching(c.oplockLevel)
		if o.access&^attributeAccess == 0 && c.action == createActionOpened {
			return
		}
	}
	if requested&cachingRead == 0 {
		requested = cachingNone
	}
	l := o.findLease()
	if o.mustSendClose || o.hasMissedHandleBreak || l != nil && l.mustSendCloses() {
		requested &^= cachingHandle
	}
	granted := cachingNone
	if mayCache && !o.isPreviousVersion() {
		granted = o.limitCaching(requested)
		// A descriptor whose handle lost writes must not get to cache more, which another handle would send.
		if o.leaseKey.isSet && c.server.unflushedWrites.hasCacheLostWrites(o.getCacheKey()) {
			granted &^= cachingWrite
		}
	} else if mayCache && c.isVersionsPath() {
		// The content never changes, and unlike a snapshot it has its own path. Without read caching,
		// sendfile into a pipe can hang in the Linux 6.1 client. A cached handle would outlive a revocation.
		granted = requested & cachingRead
	}
	if !o.leaseKey.isSet && granted == cachingNone {
		return
	}
	if l == nil {
		l = &lease{version: c.lease.version, fileID: c.info.FileID, state: granted, epoch: c.lease.epoch}
		if !c.server.addLease(l, o, c.getLeasePath()) {
			return
		}
		if granted != cachingNone {
			l.epoch++
		}
	} else {
		// An upgrade is all or nothing.
		if !l.isBreaking && granted == requested && granted != l.state && granted&l.state == l.state {
			l.state, l.unconfirmedBreak, l.expired = granted, nil, expiredLease{}
			l.epoch++
			c.server.storeLeaseState(l)
		}
		if slices.ContainsFunc(l.opens, func(other *open) bool { return other.writeRecord != nil && !other.isLinux }) {
			c.server.scheduleOwnBreak(l)
		}
	}
	o.lease, l.opens = l, append(l.opens, o)
	c.server.limitWriteCaching(l)
}

// addLease registers l as the lease of the client cache behind o, unless its key is in use for another file. The
// caller holds node.mu.
func (s *Server) addLease(l *lease, o *open, path string) bool {
	l.key, l.node, l.stream = o.leaseKey, o.node, o.stream
	l.path.Store(&path)
	if l.key.isSet && !s.leases.add(l.key, l) {
		return false
	}
	o.stream.leases = append(o.stream.leases, l)
	return true
}

// limitCaching returns the part of requested that the stream's other opens allow. The caller holds node.mu.
func (o *open) limitCaching(requested caching) caching {
	granted := requested
	if o.stream.locks.Len() > 0 && o.stream.openCount > 1 {
		granted &^= cachingRead
	}
	for _, other := range o.node.opens {
		switch {
		case other.stream != o.stream:
		case other == o || o.leaseKey.isSet && other.leaseKey == o.leaseKey:
			// The cache could be filled with old content through a superseded open.
			if other.precedesSave {
				granted &= cachingRead
			} else if other.isSuperseded {
				return cachingNone
			}
		case other.getCaching()&cachingWrite != 0 && !other.lease.isRevoked:
			return cachingNone
		case other.lease != nil && other.lease.isOplock() && other.lease.state != cachingNone:
			granted &^= cachingWrite | cachingHandle
		case !o.leaseKey.isSet && other.getCaching()&cachingHandle != 0:
			return cachingNone
		case other.access&^attributeAccess != 0 || other.getCaching() != cachingNone:
			granted &^= cachingWrite
		}
	}
	switch {
	case granted&cachingRead == 0:
		return cachingNone
	case !o.leaseKey.isSet && granted&cachingWrite == 0:
		return cachingRead
	}
	return granted
}

// sharesCacheWithOtherUser reports whether o could read from a cache that another user of the same
// machine filled, in which case no base version would be recorded for its user. The caller holds node.mu.
func (c *creation) sharesCacheWithOtherUser(o *open) bool {
	return o.lease != nil && o.access&readDataAccess != 0 &&
		slices.ContainsFunc(o.lease.opens, func(other *open) bool { return other.token.User != o.token.User })
}

// leaveLease removes a closing open from its lease. The caller holds node.mu.
func (s *Server) leaveLease(o *open) {
	l := o.lease
	if l == nil {
		return
	}
	o.lease = nil
	if l.opens = slices.DeleteFunc(l.opens, func(other *open) bool { return other == o }); len(l.opens) > 0 {
		return
	}
	if l.endBreak(cachingNone); l.cachingTimer != nil {
		l.cachingTimer.stop()
	}
	l.stream.leases = slices.DeleteFunc(l.stream.leases, func(other *lease) bool { return other == l })
	if l.key.isSet {
		s.leases.remove(l.key, l)
	}
}
