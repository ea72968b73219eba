package files

import (
	"crypto/sha256"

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

// recordUnflushedWrite precedes the response to each change of the content through o. A client without a
// lease or an oplock is taken to report a lost connection itself. The caller holds node.mu.
func (s *Server) recordUnflushedWrite(o *open) {
	o.lastWriteSequence = o.node.writeSequence.Add(1)
	if o.writeRecord != nil || o.lease == nil && !o.leaseKey.isSet {
		return
	}
	o.writeRecord = &writeRecord{openID: o.id.Persistent, leaseKey: o.leaseKey.key, writer: computeWriterKey(o.client, o.getClientPath())}
	s.unflushedWrites.add(o.writeRecord)
}

// getClientPath returns the name by which the client would reopen o. The caller holds node.mu.
func (o *open) getClientPath() string {
	if o.lease != nil {
		return *o.lease.path.Load()
	}
	return o.requestedPath
}

// clearFlushedWrites follows a flush or a rename through o, which has made the writes up to flushedSequence
// durable. A client may write its cache back through one open of a lease and flush through another.
func (s *Server) clearFlushedWrites(o *open, flushedSequence uint64) {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	opens := []*open{o}
	if o.lease != nil {
		opens = o.lease.opens
	}
	for _, other := range opens {
		if other.lastWriteSequence <= flushedSequence && (other == o || other.state == openConnected) {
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

// getFailedReconnectStatus answers a durable reconnect to an openID that is not durable or no longer exists.
// Linux sends one before every attempt to reopen, and opens by name only after OBJECT_NAME_NOT_FOUND.
func (c *creation) getFailedReconnectStatus(openID uint64) wire.Status {
	c.name, _ = names.Parse(c.encodedName) // An invalid name matches no record.
	c.path = names.Join(c.request.Tree.share.Path, c.name.Path)
	if c.server.unflushedWrites.refuseReconnect(openID, computeWriterKey(c.client, c.getLeasePath()), c.lease.key) {
		return wire.StatusUnexpectedNetworkError
	}
	return wire.StatusObjectNameNotFound
}

// refuseReopen reports whether this request for write access may continue a save whose writes were discarded.
// macOS reopens once, with FILE_OPEN and no lease. An application's new open has a lease, whose key can be
// the old one, so that key counts only until the client has been given an error.
func (c *creation) refuseReopen() bool {
	table := &c.server.unflushedWrites
	if !table.hasDiscardedWrites() {
		return false
	}
	isReopen := false
	for _, record := range table.supersedeRecords(computeWriterKey(c.client, c.getLeasePath())) {
		isReopen = isReopen || c.oplockLevel == oplockNone || record.leaseKey == c.leaseKey.key && record.state == writesDiscarded
	}
	return isReopen && c.disposition == dispositionOpen
}
