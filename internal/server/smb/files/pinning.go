package files

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/vfs"
)

// A read-only open is pinned to one version, unless it shares a client cache with a writer or takes a
// byte-range lock.

// hasWriterInCache reports whether an open with write access shares the client cache of o. A disconnected one counts only
// for its unflushed writes, because its program may have closed it, and not once the client takes it for lost. The caller holds node.mu.
func (o *open) hasWriterInCache() bool {
	if o.leaseKey.isSet {
		for _, other := range o.node.opens {
			isInUse := (other.state != openDisconnected || other.writeRecord != nil) && !other.isReclaimRefused
			if isInUse && other.leaseKey == o.leaseKey && other.access&writeDataAccess != 0 && !o.hasIdleOutdatedWriter(other) {
				return true
			}
		}
	}
	return false
}

// hasIdleOutdatedWriter reports whether other, with the lease key of o, could write to an older version, but has
// neither unflushed writes nor any caching. On Linux it must never have written. The caller holds node.mu.
func (o *open) hasIdleOutdatedWriter(other *open) bool {
	isIdle := !other.isModified || !other.isLinux && other.writeRecord == nil
	return o.sharesCacheWith(other) && other.access&writeDataAccess != 0 && other.isSuperseded && isIdle && other.getCaching() == cachingNone
}

// hasIdleOutdatedOpen is hasIdleOutdatedWriter, but also true of a reader that has joined the working copy of that version.
func (o *open) hasIdleOutdatedOpen(other *open) bool {
	isReader := other.access&writeDataAccess == 0 && other.access&readDataAccess != 0 && !other.isPinned && !other.isLinux
	return o.hasIdleOutdatedWriter(other) || isReader && o.sharesCacheWith(other) && other.isSuperseded && other.getCaching() == cachingNone
}

// detachOutdatedOpens lets the new writer o start from the current version if all other writers of its cache are idle
// and outdated. That excludes Linux, which sends a descriptor's requests through any handle. The caller holds node.mu.
func (o *open) detachOutdatedOpens() {
	isActiveWriter := func(other *open) bool {
		return other != o && o.sharesCacheWith(other) && other.access&writeDataAccess != 0 && !o.hasIdleOutdatedWriter(other)
	}
	if o.isLinux || !slices.ContainsFunc(o.node.opens, o.hasIdleOutdatedOpen) || slices.ContainsFunc(o.node.opens, isActiveWriter) {
		return
	}
	for _, other := range o.node.opens {
		if other == o || !o.sharesCacheWith(other) || !other.isSuperseded || other.isPinned {
			continue
		}
		if file := getFileHandle(other.handle); file != nil {
			file.LeaveCache()
			other.hasLeftCache = true
		}
	}
}

func (o *open) sharesCacheWith(other *open) bool {
	return o.leaseKey.isSet && other.leaseKey == o.leaseKey && other.stream == o.stream
}

// sharesWritesWith reports whether a flush or close of o saves the writes of other. The caller holds node.mu.
func (o *open) sharesWritesWith(other *open) bool {
	return o.sharesCacheWith(other) && !o.hasLeftCache && !other.hasLeftCache
}

func (o *open) getCacheKey() [16]byte { return o.leaseKey.getCacheKey() }

// getCacheKey returns the vfs cache key, which is zero without a lease key. Two clients may choose the same lease key.
func (k leaseKey) getCacheKey() [16]byte {
	for index := range k.key {
		k.key[index] ^= k.client[index]
	}
	return k.key
}

// unpinCache makes the read-only opens that share the client cache of writer see its writes.
func (s *Server) unpinCache(ctx context.Context, writer *open) {
	var readers []*open
	writer.node.mu.Lock()
	for _, other := range writer.node.opens {
		if other.leaseKey == writer.leaseKey && other.isPinned && !other.isSuperseded && other.state == openConnected {
			readers = append(readers, other)
		}
	}
	writer.node.mu.Unlock()
	for _, reader := range readers {
		if err := reader.shareWorkingCopy(ctx); err != nil {
			s.logger.Debug("read-only handle keeps its version", "path", writer.handle.Path(), "error", err)
		}
	}
}

// shareWorkingCopy makes a pinned open see the writes of other opens, unless it would mix two versions.
func (o *open) shareWorkingCopy(ctx context.Context) error {
	if err := o.handle.OpenData(ctx, vfs.DataOptions{ShareWorkingCopy: true}); err != nil {
		return err
	}
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	file := getFileHandle(o.handle)
	o.isPinned = file != nil && file.IsPinned()
	o.isSuperseded = o.isSuperseded || o.isPinned
	return nil
}

// endCachingAtSave follows a flush or close through saver. The writes of an overlapping save have broken no lease
// that was granted after them. The caller holds node.mu.
func (s *Server) endCachingAtSave(saver, other *open) {
	s.endCachingBeforeSave(other)
	if other == saver || other.stream != saver.stream || other.state == openCreating || !saver.isModified {
		return
	}
	if l := other.lease; l != nil && l.state == cachingNone && !l.isHeldBy(saver) {
		s.revokeUnconfirmedState(l)
	}
	if cachesOnlyAttributes := other.access&(readDataAccess|writeDataAccess) == 0; cachesOnlyAttributes && other.lease != nil && !other.lease.isHeldBy(saver) {
		s.breakLease(other.lease, cachingNone)
	}
	if file := getFileHandle(other.handle); file != nil && file.IsOvertaken() {
		other.isSuperseded = other.isSuperseded || !other.isModified
		if other.lease != nil {
			s.breakLease(other.lease, cachingNone)
		}
	}
}

// mayBeShared reports whether the client may give o to a later open of any application, with no request. Linux and
// macOS do so as long as one application has the file open, if the share mode denies nothing.
func (o *open) mayBeShared() bool {
	return o.shareAccess == shareAll && (o.leaseKey.isSet || o.isLinux)
}

// isAppleSharedHandle reports whether o is the handle that all descriptors of a Mac use, except those with O_SHLOCK or
// O_EXLOCK. The caller holds node.mu.
func (o *open) isAppleSharedHandle() bool {
	return o.tree != nil && o.tree.session.isApple.Load() && o.shareAccess == shareAll
}

// findReplacedOpen returns the read-only open whose descriptors the client moves to the new open o, or nil. macOS does so
// when a second program opens the file for writing. The caller holds node.mu.
func (o *open) findReplacedOpen() *open {
	if !o.isAppleSharedHandle() || o.access&writeDataAccess == 0 {
		return nil
	}
	for _, other := range o.node.opens {
		isReader := other.access&readDataAccess != 0 && other.access&writeDataAccess == 0
		if isReader && other.state == openConnected && other.tree == o.tree && other.stream == o.stream && other.isAppleSharedHandle() {
			return other
		}
	}
	return nil
}

// retireOlderOpens follows the first READ through o. Its client has then seen the current version, and must not go
// back to an older one through a cached handle, which Linux reuses even after a break.
func (o *open) retireOlderOpens() {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if !o.isPinned || o.isSuperseded {
		return
	}
	for _, other := range o.node.opens {
		if o.hasIdleOutdatedWriter(other) && other.isLinux {
			other.isRetired.Store(true)
		}
	}
}
