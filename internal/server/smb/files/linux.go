package files

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// The Linux kernel client keeps one size and one cache for each file, and uses its handles interchangeably.
// Some of its requests therefore mean something else than another client's.

// isLinuxKernel reports whether the request is that of an application's open or rename, with any dialect and mount options. Only
// the kernel asks for generic rights, or just DELETE, and the file's ID, but not for the maximal access. The POSIX extensions count
// only with a lease key, because Samba's clients may offer them too.
func (c *creation) isLinuxKernel() bool {
	return c.hasKernelAccess && c.shareAccess == shareAll && c.queriesDiskID && !c.queriesMaximalAccess ||
		c.request.getIdentity().OffersPOSIX && c.leaseKey.isSet
}

// isKernelAccess reports whether the kernel asks for access. It adds FILE_READ_ATTRIBUTES to its generic rights, but recent
// releases omit that beside GENERIC_READ.
func isKernelAccess(access uint32) bool {
	generic := access & (security.GenericRead | security.GenericWrite)
	return generic != 0 && access == generic|security.FileReadAttributes || access == generic && generic&security.GenericRead != 0 || access == security.Delete
}

// findKernelCacheKey returns the key of the cache that a change through o alters, or zero. For truncate(2) the kernel opens
// the file without its lease key, and gives the handles that it has already to later readers. The caller holds node.mu.
func (o *open) findKernelCacheKey() [16]byte {
	for _, other := range o.node.opens {
		if other.hasLinuxCache() && other.stream == o.stream && other.client == o.client {
			return other.getCacheKey()
		}
	}
	return [16]byte{}
}

// hasLinuxCache reports whether the lease key of o names the kernel's cache of its file.
func (o *open) hasLinuxCache() bool { return o.isLinux && o.leaseKey.isSet }

// requestWriteBack accompanies the responses to a reconnect and to each WRITE. The kernel only marks the pages of an
// interrupted background write as dirty again, sometimes after the reconnect, and a close() that has passed them succeeds
// and sends its CLOSE without them. Any break notification makes it send them and keep the handle open meanwhile, so this
// one leaves the lease as it is. The caller holds node.mu.
func (s *Server) requestWriteBack(o *open) {
	if l := o.lease; o.mayHaveUnsentPages.Load() && o.getCaching()&cachingWrite != 0 && !l.isBreaking {
		s.findLeaseConnection(o.tree.session).SendBreak(0, l.encodeNotification(l.state))
	}
}

// breakRetryInterval limits the rate of breaks to a mount that never gives up caching, as with `cache=singleclient`.
const breakRetryInterval = 50 * time.Millisecond

// scheduleBreakRetry follows a refused acknowledgement. If a CREATE response crosses a break, the kernel keeps and
// acknowledges its old state, ignores the refusal, and adopts only a break with a new epoch. The caller holds node.mu.
func (s *Server) scheduleBreakRetry(l *lease) {
	if !slices.ContainsFunc(l.opens, (*open).hasLinuxCache) {
		return
	}
	epoch := l.epoch
	s.startTimer(breakRetryInterval, func() {
		l.node.mu.Lock()
		defer l.node.mu.Unlock()
		if l.isBreaking && l.epoch == epoch && l.findSession() != nil {
			l.epoch++
			s.announceBreak(l, l.announcedState)
		}
	})
}

// lateCloseTimeout covers the kernel's default `closetimeo` of one second.
const lateCloseTimeout = 1500 * time.Millisecond

// recordHandleCachingLoss precedes a change of l to state. The kernel sends the CLOSE of a cached handle that it has reused
// only when the timer of its first close ends, even after it has acknowledged a break. The caller holds node.mu.
func (s *Server) recordHandleCachingLoss(l *lease, state caching) {
	if l.state&^state&cachingHandle == 0 || !slices.ContainsFunc(l.opens, (*open).hasLinuxCache) {
		return
	}
	deadline := s.runtime.Now().Add(lateCloseTimeout)
	for _, o := range l.opens {
		o.lateCloseDeadline = deadline
	}
	s.broadcastAt(l.node, deadline)
}

// statusRenameDenied replaces ACCESS_DENIED where access rights refuse the kernel's rename. Applications get EROFS.
const statusRenameDenied = wire.StatusMediaWriteProtected

// isLinuxRename reports whether the request is the kernel's open of the source of a rename.
func (c *creation) isLinuxRename() bool {
	return c.isLinuxKernel() && c.desiredAccess == security.Delete && c.options&(optionDeleteOnClose|optionDirectory) == 0
}

// getDeniedRenameStatus is getBlockedRenameStatus for a rename that access rights refuse.
func (s *Session) getDeniedRenameStatus() wire.Status {
	if s.hasLinuxOpens.Load() {
		return statusRenameDenied
	}
	return wire.StatusAccessDenied
}

// getBlockedRenameStatus returns the status of a rename that an open handle prevents. After ACCESS_DENIED the kernel
// deletes the target and retries, which would fail too and leave no file at that name.
func (s *Session) getBlockedRenameStatus() wire.Status {
	if s.hasLinuxOpens.Load() {
		return wire.StatusSharingViolation
	}
	return wire.StatusAccessDenied
}

// mustAwaitTargetClose reports whether a rename waits for the opens of its target n, since the kernel does not retry after
// getBlockedRenameStatus. The request's first call sets deadline. The caller holds n.mu.
func (s *Session) mustAwaitTargetClose(n *node, deadline *time.Time) bool {
	if deadline.IsZero() {
		*deadline = s.server.runtime.Now().Add(lateCloseTimeout)
	}
	mustWait := s.hasLinuxOpens.Load() && s.server.runtime.Now().Before(*deadline)
	if mustWait {
		s.server.broadcastAt(n, *deadline)
	}
	return mustWait
}

// mayShareMountWith reports whether the client of o may know the deferred closes and cached writes of other. A Linux
// machine has one client GUID, but two users' mounts have separate caches, and so different lease keys.
func (o *open) mayShareMountWith(other *open) bool {
	return other.client.GUID == o.client.GUID && (!other.isLinux || other.client.User == o.client.User || o.sharesCacheWith(other))
}

// awaitsLateClose reports whether an application of another mount than that of requester may have closed an open
// of n already. The caller holds n.mu.
func (s *Server) awaitsLateClose(n *node, requester *open) bool {
	now := s.runtime.Now()
	return slices.ContainsFunc(n.opens, func(other *open) bool {
		return !requester.mayShareMountWith(other) && now.Before(other.lateCloseDeadline)
	})
}

// endCachingBeforeSave ends the exception of open.precedesSave. The caller holds node.mu.
func (s *Server) endCachingBeforeSave(o *open) {
	if o.precedesSave && o.lease != nil {
		s.breakLease(o.lease, cachingNone)
	}
	o.precedesSave = false
}
