package files

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"sitefs/internal/smb/files/names"
	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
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

// hasLinuxCache reports whether the lease key of o names the kernel's cache of its file.
func (o *open) hasLinuxCache() bool { return o.isLinux && o.leaseKey.isSet }

// breakRetryInterval limits the rate of breaks to a mount that never gives up caching, as with `cache=singleclient`.
const breakRetryInterval = 50 * time.Millisecond

// scheduleBreakRetry follows a refused acknowledgement. If a CREATE response crosses a break, the kernel keeps and
// acknowledges its old state, ignores the refusal, and adopts only a break with a new epoch. The caller holds node.mu.
func (s *Server) scheduleBreakRetry(l *lease) {
	if !slices.ContainsFunc(l.opens, (*open).hasLinuxCache) {
		return
	}
	epoch := l.epoch
	time.AfterFunc(breakRetryInterval, func() {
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
func (l *lease) recordHandleCachingLoss(state caching) {
	if l.state&^state&cachingHandle == 0 || !slices.ContainsFunc(l.opens, (*open).hasLinuxCache) {
		return
	}
	deadline := time.Now().Add(lateCloseTimeout)
	for _, o := range l.opens {
		o.lateCloseDeadline = deadline
	}
	l.node.broadcastAt(deadline)
}

// broadcastAt wakes the requests that wait for n at deadline.
func (n *node) broadcastAt(deadline time.Time) {
	time.AfterFunc(time.Until(deadline), func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.broadcast()
	})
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
		*deadline = time.Now().Add(lateCloseTimeout)
	}
	mustWait := s.hasLinuxOpens.Load() && time.Now().Before(*deadline)
	if mustWait {
		n.broadcastAt(*deadline)
	}
	return mustWait
}

// mayShareMountWith reports whether the client of o may know the deferred closes and cached writes of other. A Linux
// machine has one client GUID, but two users' mounts have separate caches, and so different lease keys.
func (o *open) mayShareMountWith(other *open) bool {
	return other.client.GUID == o.client.GUID && (!other.isLinux || other.client.User == o.client.User || o.sharesCacheWith(other))
}

// awaitsLateClose reports whether another mount's application may have closed other already. The caller holds other.node.mu.
func (o *open) awaitsLateClose(other *open) bool {
	return !o.mayShareMountWith(other) && time.Now().Before(other.lateCloseDeadline)
}

// awaitsLateSave is awaitsLateClose for a handle with unflushed writes.
func (o *open) awaitsLateSave(other *open) bool {
	return other.stream == o.stream && other.hasWritten && other.writeRecord != nil && o.awaitsLateClose(other)
}

// pinnedVersions describes files by folded name.
type pinnedVersions map[string]vfs.Info

// listPinnedVersions returns the superseded versions that the session's Linux client has open in directory. Its
// next open of such a name reuses that handle, and takes the size from the last listing.
func (s *Session) listPinnedVersions(directory *open) pinnedVersions {
	if !s.hasLinuxOpens.Load() || directory.isPreviousVersion() {
		return nil
	}
	s.mu.Lock()
	opens := slices.Collect(maps.Values(s.opens))
	s.mu.Unlock()
	opens = slices.DeleteFunc(opens, func(o *open) bool {
		return !o.isLinux || o.isDirectory || o.isNamedStream || o.isPreviousVersion() || o.access&(readDataAccess|writeDataAccess) == 0
	})
	if !slices.ContainsFunc(opens, (*open).readsOlderVersion) {
		return nil
	}
	// The client reuses its latest open for reading. One for writing appends at the listed size, so that must be current.
	slices.SortFunc(opens, func(a, b *open) int { return cmp.Compare(b.id.Persistent, a.id.Persistent) })
	versions, isSeen, directoryPath := pinnedVersions{}, map[string]bool{}, names.Fold(directory.handle.Path())
	for _, o := range opens {
		path := names.Fold(o.handle.Path())
		if names.GetParent(path) != directoryPath {
			continue
		}
		name := strings.TrimPrefix(path[len(directoryPath):], "/")
		if o.access&writeDataAccess != 0 {
			delete(versions, name)
		} else if !isSeen[name] && o.readsOlderVersion() {
			if info, err := o.handle.Info(); err == nil {
				versions[name] = info
			}
		}
		isSeen[name] = true
	}
	return versions
}

// readsOlderVersion is false once a later open of its client has ended the reads of o.
func (o *open) readsOlderVersion() bool {
	o.node.mu.Lock()
	isOutdated := o.isPinned && o.isSuperseded
	o.node.mu.Unlock()
	file := getFileHandle(o.handle)
	return isOutdated && file != nil && !file.IsInvalidated()
}

// applyTo gives the entry of a listing the size and write time of its pinned version, if it has one.
func (v pinnedVersions) applyTo(entry *vfs.Info) {
	if len(v) == 0 || entry.IsDirectory {
		return
	}
	if pinned, exists := v[names.Fold(entry.Name)]; exists {
		entry.Size, entry.WriteTime = pinned.Size, pinned.WriteTime
	}
}

// endCachingBeforeSave ends the exception of open.precedesSave. The caller holds node.mu.
func (s *Server) endCachingBeforeSave(o *open) {
	if o.precedesSave && o.lease != nil {
		s.breakLease(o.lease, cachingNone)
	}
	o.precedesSave = false
}
