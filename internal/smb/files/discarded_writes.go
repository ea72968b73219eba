package files

import (
	"time"

	"sitefs/internal/smb/files/names"
)

// Aborting an open discards its unflushed writes. After a lost connection, macOS and Linux open the file
// again without telling the application, whose remaining writes would then be applied to the previous
// version. So that open fails once. See journal/assumptions.md.

// discardedWritesTimeout covers a laptop that sleeps over a weekend.
const discardedWritesTimeout = 72 * time.Hour

// writerKey has no address, which can change at a reconnect.
type writerKey struct {
	client           [16]byte
	user, foldedPath string
}

// recordDiscardedWrites follows the abort of o. A client without a lease is taken to report a lost
// connection itself. The caller holds node.mu.
func (s *Server) recordDiscardedWrites(o *open) {
	isOnlyTruncated := o.isModified && !o.hasWritten
	if o.lease == nil || !o.hasUnreportedWrite.Load() && !isOnlyTruncated {
		return
	}
	key, openID := writerKey{o.client.GUID, o.client.User, names.Fold(*o.lease.path.Load())}, o.id.Persistent
	if s.discardedWrites.add(key, openID) {
		time.AfterFunc(discardedWritesTimeout, func() { s.discardedWrites.remove(key, openID) })
	}
}

// takeDiscardedWrites reports whether the client's writes to the requested name were discarded, and
// deletes that record.
func (c *creation) takeDiscardedWrites() bool {
	key := writerKey{c.client.GUID, c.client.User, names.Fold(c.getLeasePath())}
	openID := c.server.discardedWrites.get(key)
	if openID != 0 {
		c.server.discardedWrites.remove(key, openID)
	}
	return openID != 0
}
