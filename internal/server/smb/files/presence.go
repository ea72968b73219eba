package files

import (
	"maps"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

// isWriter reports whether o may write the unnamed stream of a live file.
func (o *open) isWriter() bool {
	return o.access&writeDataAccess != 0 && !o.isDirectory && !o.isNamedStream && !o.isHistory
}

// registerOpen adds o to n, and to the opens of ListWriters. The caller holds n.mu.
func (s *Server) registerOpen(n *node, o *open) {
	if n.addOpen(o); o.isWriter() {
		s.writers.add(o.id.Persistent, o)
	}
}

// unregisterOpen undoes registerOpen. The caller holds n.mu.
func (s *Server) unregisterOpen(n *node, o *open) {
	if n.removeOpen(o); o.isWriter() {
		s.writers.remove(o.id.Persistent, o)
	}
}

// Writer describes an open that may write a file.
type Writer struct {
	OpenInfo
	// DeniesWriters is set if its share mode refuses an open for reading and writing.
	DeniesWriters bool
}

// ListWriters returns the connected opens that may write a file, in no order. It sets only Path, User, Address and
// OpenedAt of each OpenInfo, and its time does not depend on the number of other opens.
func (s *Server) ListWriters() (writers []Writer) {
	s.writers.mu.Lock()
	opens := slices.Collect(maps.Values(s.writers.entries))
	s.writers.mu.Unlock()
	for _, o := range opens {
		o.node.mu.Lock()
		isConnected := o.state == openConnected // A disconnected open yields to any other, also in this office.
		o.node.mu.Unlock()
		if isConnected {
			info := OpenInfo{Path: o.handle.Path(), User: o.client.User, Address: o.client.Address, OpenedAt: o.openedAt}
			writers = append(writers, Writer{info, o.shareAccess&(shareRead|shareWrite) != shareRead|shareWrite})
		}
	}
	return writers
}

// HasSession reports whether the user of client is logged on from its device.
func (s *Server) HasSession(client vfs.Client) bool {
	s.clientsMu.Lock()
	defer s.clientsMu.Unlock()
	return slices.ContainsFunc(s.clients[client.GUID], func(session *Session) bool { return session.identity.Client.User == client.User })
}

// isRefusedByOtherSite reports whether the request opens a document for editing against a share mode at another site.
// Whatever can be a step of a save is admitted: a request that may create, overwrite, rename or delete the file, one that
// cannot read it, and any by a device that may have it loaded or is writing it.
func (c *creation) isRefusedByOtherSite(handle vfs.Handle) bool {
	s := c.server
	file, isFile := handle.(vfs.LoadChecker)
	readsAndWrites := c.desiredAccess&readDataAccess != 0 && c.desiredAccess&writeDataAccess != 0
	isForEditing := c.disposition == dispositionOpen && readsAndWrites && c.desiredAccess&security.Delete == 0 && c.name.Stream == ""
	if s.hasRemoteSharingConflict == nil || !isFile || !isForEditing {
		return false
	}
	return s.hasRemoteSharingConflict(handle.Path(), c.shareAccess&shareWrite != 0) && !file.MayHaveLoaded() && !c.hasWriter(handle.Node())
}

// hasWriter reports whether the requesting device has the node open for writing.
func (c *creation) hasWriter(id vfs.NodeID) bool {
	n := c.server.nodes.find(id)
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.opens, func(o *open) bool { return o.isWriter() && o.client.GUID == c.client.GUID })
}
