package files

import (
	"math"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// Estimates of what each object takes of Identity.Memory, including the file system's part.
const (
	handleBytes = 2 << 10
	// writerBytes is added for a working copy, and searchBytes for the longest pattern of a directory.
	writerBytes       = 14 << 10
	searchBytes       = 4 << 10
	streamBytes       = 128
	lockBytes         = 128
	historyEntryBytes = 512
	// changeBytes is a buffered change of a watcher, without its path.
	changeBytes = 64
)

// maxOpensPerFile bounds the time of the operations that visit every open of a file.
const maxOpensPerFile = 8192

// hasCapacityFor shares maxOpensPerFile by the rule of package quota. The caller holds mu.
func (n *node) hasCapacityFor(user security.SID) bool {
	freeCount := maxOpensPerFile - len(n.opens)
	if len(n.opens) < freeCount {
		return true
	}
	ownCount := 0
	for _, o := range n.opens {
		if o.token.User == user {
			ownCount++
		}
	}
	return ownCount < freeCount
}

// openHandleWithin is openHandle, and adds the memory of the open to reservation. A request that is
// refused has created nothing.
func (c *creation) openHandleWithin(reservation *quota.Reservation) (vfs.Handle, wire.Status) {
	// The request holds the path and the metadata of a new file, each of which is kept in two forms.
	if !reservation.Add(handleBytes + writerBytes + 2*len(c.request.Message)) {
		return nil, wire.StatusInsufficientResources
	}
	handle, status := c.openHandle()
	if status != wire.StatusSuccess || c.action == createActionCreated {
		return handle, status
	}
	addedBytes := 2 * (len(c.info.SecurityDescriptor) + len(c.info.ExtendedAttributes))
	for _, stream := range c.info.Streams {
		addedBytes += streamBytes + len(stream.Name)
	}
	if c.info.IsDirectory {
		addedBytes += searchBytes - writerBytes
	} else if c.access&writeDataAccess == 0 && !c.isOverwrite() {
		addedBytes -= writerBytes
	}
	if !reservation.Add(addedBytes) {
		c.server.discardHandle(handle)
		return nil, wire.StatusInsufficientResources
	}
	return handle, status
}

// reserveHistoryListing accounts for the whole listing that the handle of a previous version keeps. Only
// closing the handle frees it, so a refusal does that.
func (s *Server) reserveHistoryListing(o *open) wire.Status {
	children, err := o.handle.List("", math.MaxInt)
	if err == nil && !o.memory.Add(len(children)*historyEntryBytes) {
		s.startTask(func() { s.abortOpen(o) })
		return wire.StatusInsufficientResources
	}
	return s.convertError(err)
}

// updateReservation accounts for the buffered changes, or replaces them by an overflow. The caller holds mu.
func (w *watcher) updateReservation() {
	requiredBytes := cap(w.buffered.changes)*changeBytes + w.buffered.size
	if !w.open.memory.Add(requiredBytes-w.reservedBytes) && requiredBytes > 0 {
		w.buffered = notification{status: wire.StatusNotifyEnumDir, hasUnknownChanges: true}
		w.open.memory.Add(-w.reservedBytes)
		requiredBytes = 0
	}
	w.reservedBytes = requiredBytes
}
