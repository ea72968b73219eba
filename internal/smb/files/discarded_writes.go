package files

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"

	"sitefs/internal/security"
	"sitefs/internal/smb/files/names"
	"sitefs/internal/smb/wire"
	"sitefs/internal/vfs"
)

// Aborting an open, or ending the process, discards its unflushed writes. macOS and Linux then open the file
// again without telling the application, whose remaining writes would be applied to the previous version.
// So those requests fail. See journal/assumptions.md.

// writerKey identifies a client, a user and a path. It omits the address, which can change at a reconnect.
type writerKey [24]byte

func computeWriterKey(client vfs.Client, path string) writerKey {
	hash := sha256.Sum256([]byte(string(client.GUID[:]) + client.User + "\x00" + names.Fold(path)))
	return writerKey(hash[:])
}

// recordUnflushedWrite precedes the response to each change of the content through o. The caller holds node.mu.
func (s *Server) recordUnflushedWrite(o *open) {
	o.lastWriteSequence = o.node.writeSequence.Add(1)
	if o.writeRecord == nil {
		s.addWriteRecord(o)
	}
	o.marker.makeDurable()
}

// recordTemporaryFile is recordUnflushedWrite for the creation of a temporary file. Until its first write
// there is nothing to lose and no earlier version to mix with, so the marker's sync overlaps that round trip.
func (s *Server) recordTemporaryFile(o *open) {
	o.lastWriteSequence = o.node.writeSequence.Add(1)
	if s.addWriteRecord(o); !o.marker.isDurable.Load() {
		s.startTask(o.marker.makeDurable)
	}
}

func (s *Server) addWriteRecord(o *open) {
	o.marker = s.unflushedWrites.useMarker(o.client)
	o.writeRecord = &writeRecord{
		openID: o.id.Persistent, leaseKey: o.leaseKey.key, writer: computeWriterKey(o.client, o.getClientPath()), isUncached: o.lease == nil && !o.leaseKey.isSet,
	}
	s.unflushedWrites.add(o.writeRecord)
}

// getClientPath returns the name by which the client would reopen o. The caller holds node.mu.
func (o *open) getClientPath() string {
	if o.lease != nil {
		return *o.lease.path.Load()
	}
	return o.requestedPath
}

// setClientPath follows a rename by the client of o, through any open. The caller holds node.mu.
func (s *Server) setClientPath(o *open, path string) {
	if o.requestedPath = path; o.lease != nil {
		o.lease.path.Store(&path)
	}
	if o.writeRecord != nil {
		s.releaseWriteRecord(o, false)
		s.addWriteRecord(o)
	}
}

// clearFlushedWrites follows a flush, close or rename through o, which has made the writes up to flushedSequence
// durable. A client may write its cache back through one open of a lease and flush through another.
func (s *Server) clearFlushedWrites(o *open, flushedSequence uint64) {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	for _, other := range o.node.opens {
		s.endCachingAtSave(o, other)
		if other.lastWriteSequence <= flushedSequence && (other == o || other.state == openConnected && o.sharesWritesWith(other)) {
			s.releaseWriteRecord(other, false)
		}
	}
}

// releaseWriteRecord removes the record of o, or keeps it in the table if isDiscarded. The caller holds node.mu.
func (s *Server) releaseWriteRecord(o *open, isDiscarded bool) {
	switch {
	case o.writeRecord == nil:
	case isDiscarded:
		s.unflushedWrites.markDiscarded(o.writeRecord)
	default:
		s.unflushedWrites.remove(o.writeRecord)
	}
	o.writeRecord = nil
}

// resolveWriterKey returns the key of the records that apply to the request. A Linux lease key identifies an inode, whose
// cached writes outlast a rename of the file or of an ancestor, so its records move to the requested path.
func (c *creation) resolveWriterKey() writerKey {
	writer := computeWriterKey(c.client, c.getLeasePath())
	if c.isLinuxKernel() {
		c.server.unflushedWrites.reassignRecords(c.lease.key, writer)
	}
	return writer
}

// getFailedReconnectStatus answers a durable reconnect to an id that is not durable or no longer exists.
// Linux sends one before every attempt to reopen, and opens by name only after OBJECT_NAME_NOT_FOUND.
func (c *creation) getFailedReconnectStatus(id wire.FileID) wire.Status {
	openID := id.Persistent
	table, writer := &c.server.unflushedWrites, c.resolveWriterKey()
	mayWrite := security.MapGenericRights(c.desiredAccess)&writeDataAccess != 0
	if mayWrite {
		table.assumeDiscarded(c.client, &writeRecord{openID: openID, leaseKey: c.lease.key, writer: writer})
	}
	// After the error of a read-only descriptor, Linux still caches the writes of the lost one.
	if table.refuseReconnect(openID, writer, c.lease.key, mayWrite || !c.isLinuxKernel()) {
		return wire.StatusUnexpectedNetworkError
	}
	if c.hasOtherData(id) {
		return wire.StatusFileInvalid
	}
	return wire.StatusObjectNameNotFound
}

// refuseReopen reports whether this request for write access may continue a save whose writes were discarded.
// macOS reopens once, with FILE_OPEN and no lease. An application's new open has a lease, whose key can be
// the old one, so that key counts only until the client has been given an error.
//
// A client without leases may retry a refused reopen, which looks like any other open. So that succeeds,
// and the writes through o fail. So do those of a Linux machine that has had no error yet, because its kernel
// sends the lost handle's cached writes through any other handle of the file.
func (c *creation) refuseReopen(n *node, o *open) bool {
	table := &c.server.unflushedWrites
	hasDiscardedWrites := table.hasDiscardedWrites()
	isUnreportedInCache := func(record *writeRecord) bool {
		return o.hasLinuxCache() && record.leaseKey == c.leaseKey.key && record.mayHaveCachedWrites()
	}
	o.mayFlushLostWrites = hasDiscardedWrites && o.wasOverwritten && table.hasRecord(c.resolveWriterKey(), isUnreportedInCache)
	if o.hasLinuxCache() && joinReopenedHandles(n, o) || !hasDiscardedWrites {
		return false
	}
	writer := c.resolveWriterKey()
	if c.disposition == dispositionOpen && c.oplockLevel == oplockNone {
		table.assumeDiscarded(c.client, &writeRecord{openID: c.server.lastOpenID.Add(1), writer: writer, isUncached: true})
	} else {
		table.recordNewOpen(c.client, writer)
	}
	mayCarryLostWrites := func(record *writeRecord) bool {
		return !c.leaseKey.isSet && record.isUncached || isUnreportedInCache(record)
	}
	if c.action == createActionOpened && table.hasRecord(writer, mayCarryLostWrites) {
		o.handle = &reopenedHandle{o.handle, &reopenState{table: table, writer: writer, isLinux: o.hasLinuxCache()}}
		return false
	}
	isReopen := false
	for _, record := range table.supersedeRecords(writer) {
		isReopen = isReopen || c.oplockLevel == oplockNone || record.leaseKey == c.leaseKey.key && record.state == writesDiscarded
	}
	return isReopen && c.disposition == dispositionOpen
}

// skipFlushOfLostWrites reports whether a FLUSH through o would save only the cached writes of a lost handle. For
// open(O_TRUNC), Linux overwrites the file, writes its cache back, flushes, and then sets the size to 0.
func (o *open) skipFlushOfLostWrites() bool {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	isFirstFlush, hasWritten := false, false
	for _, other := range o.node.opens {
		if o.sharesCacheWith(other) {
			isFirstFlush, hasWritten = isFirstFlush || other.mayFlushLostWrites, hasWritten || other.hasWritten && other.writeRecord != nil
			other.mayFlushLostWrites = false
		}
	}
	return isFirstFlush && hasWritten
}

var errWritesDiscarded = errors.New("the client's earlier writes to the file were discarded")

// reopenedHandle may continue a save whose writes were discarded. Its changes fail, unless the first one
// empties the file. Either way the client's next open is an ordinary one.
type reopenedHandle struct {
	vfs.Handle
	*reopenState
}

// reopenState is shared by the handles of one Linux client cache, which the kernel uses interchangeably.
type reopenState struct {
	table   *writeTable
	writer  writerKey
	isLinux bool

	mu        sync.Mutex
	isDecided bool
	err       error
}

// joinReopenedHandles reports whether o, which opens in place, has joined a reopened handle of its cache. Otherwise
// its writes could succeed behind those that were refused. An overwrite ends their failure. The caller holds n.mu.
func joinReopenedHandles(n *node, o *open) bool {
	for _, other := range n.opens {
		reopened, isReopened := other.handle.(*reopenedHandle)
		if !isReopened || !o.sharesCacheWith(other) {
			continue
		}
		if !o.wasOverwritten {
			o.handle = &reopenedHandle{o.handle, reopened.reopenState}
			return true
		}
		_ = reopened.admitChange(true)
	}
	return false
}

func (s *reopenState) admitChange(isNewSave bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isDecided {
		s.table.supersedeRecords(s.writer)
	}
	if isNewSave && (s.isLinux || !s.isDecided) {
		s.err = nil
	} else if !s.isDecided {
		s.err = errWritesDiscarded
	}
	s.isDecided = true
	return s.err
}

func (h *reopenedHandle) runChange(isNewSave bool, change func() error) error {
	if err := h.admitChange(isNewSave); err != nil {
		return err
	}
	return change()
}

func (h *reopenedHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return h.runChange(false, func() error { return h.Handle.WriteAt(ctx, data, offset) })
}

func (h *reopenedHandle) ZeroRange(ctx context.Context, offset, length int64) error {
	return h.runChange(false, func() error { return h.Handle.ZeroRange(ctx, offset, length) })
}

func (h *reopenedHandle) CopyRange(ctx context.Context, source vfs.Handle, sourceOffset, offset, length int64) error {
	return h.runChange(false, func() error { return h.Handle.CopyRange(ctx, source, sourceOffset, offset, length) })
}

func (h *reopenedHandle) Truncate(ctx context.Context, size int64) error {
	return h.runChange(size == 0, func() error { return h.Handle.Truncate(ctx, size) })
}

func (h *reopenedHandle) Flush(ctx context.Context) error {
	h.mu.Lock()
	isUnused := h.isLinux && !h.isDecided // Linux flushes before each truncation.
	h.mu.Unlock()
	if isUnused {
		return h.Handle.Flush(ctx)
	}
	return h.runChange(false, func() error { return h.Handle.Flush(ctx) })
}
