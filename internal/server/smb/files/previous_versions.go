package files

import (
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
)

// isVersionsPath reports whether the request names vfs.VersionsDirectoryName or something in it. A stored
// file or directory of that name takes precedence.
func (c *creation) isVersionsPath() bool {
	_, _, isWithinShare := vfs.CutVersionsPath(c.name.Path)
	if !isWithinShare || !c.asOf.IsZero() {
		return false
	}
	directory, _, _ := vfs.CutVersionsPath(c.path)
	_, err := c.server.fileSystem.Stat(c.client, names.Join(directory, vfs.VersionsDirectoryName))
	return err != nil
}

// computeCurrentAccess returns the rights on the file that a previous version belongs to, wherever it is now,
// and on what has its path now. They limit the rights on the version, so that a revocation covers history.
func (c *creation) computeCurrentAccess(path string) uint32 {
	if directory, rest, _ := vfs.CutVersionsPath(path); c.isVersionsPath() {
		path = strings.Trim(directory+"/"+rest, "/")
	}
	return c.server.computeHistoryLimit(c.client, c.request.Token, path, c.history, c.hasBackupIntent())
}

// computeHistoryLimit is computeCurrentAccess without a request, for a path outside vfs.VersionsDirectoryName.
func (s *Server) computeHistoryLimit(client vfs.Client, token *security.Token, path string, history vfs.HistoryHandle, hasBackupIntent bool) uint32 {
	descriptor, status := s.loadDescriptor(client, path)
	if status.IsError() {
		return 0
	}
	access := security.ComputeMaximalAccess(descriptor, token, hasBackupIntent)
	for _, encoded := range history.CurrentDescriptors() {
		descriptor, err := s.descriptors.parse(encoded)
		if err != nil {
			return 0
		}
		access &= security.ComputeMaximalAccess(descriptor, token, hasBackupIntent)
	}
	return access
}

// selectHistoryNode returns the node for the open of a previous version. It shares no state with the current
// file or with other opens, except with those of the same path in vfs.VersionsDirectoryName under its lease.
func (c *creation) selectHistoryNode(openID uint64) vfs.NodeID {
	if c.leaseKey.isSet && c.isVersionsPath() {
		if l := c.server.leases.get(c.leaseKey); l != nil && names.IsEqual(*l.path.Load(), c.getLeasePath()) {
			return l.node.id
		}
	}
	return vfs.NodeID(^openID)
}
