package files

import (
	"log/slog"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
)

// AccessChecker gives another protocol the rights that a CREATE without backup intent could get. Paths are as they
// are stored. Any error grants nothing. It is safe for concurrent use.
type AccessChecker struct {
	// server has only the fields that an access check reads.
	server *Server
	shares []Share
}

// NewAccessChecker returns a checker for the files in shares.
func NewAccessChecker(fileSystem vfs.FileSystem, shares []Share, logger *slog.Logger) *AccessChecker {
	return &AccessChecker{&Server{fileSystem: fileSystem, logger: logger, descriptors: newDescriptorCache()}, shares}
}

// getShareLimit returns the rights that the shares permit at path. Every user may connect to every share.
func (c *AccessChecker) getShareLimit(path string) (limit uint32) {
	for _, share := range c.shares {
		if _, isInside := names.TrimDirectory(path, share.Path); isInside && share.ReadOnly {
			limit |= readOnlyAccess
		} else if isInside {
			limit = security.FileAllAccess
		}
	}
	return limit
}

// ComputeAccess returns the rights of token on the file or directory that info describes, if it were at path.
func (c *AccessChecker) ComputeAccess(token *security.Token, path string, info *vfs.Info) uint32 {
	access, _ := c.server.computeUserAccess(vfs.Client{}, token, path, info, security.FileAllAccess, false)
	if info.Attributes&fscc.AttributeReadOnly != 0 && !info.IsDirectory {
		access &^= writeDataAccess | security.Delete
	}
	return access & c.getShareLimit(path)
}

// ComputePathAccess returns the rights of token on what has path now or, if that is absent, on its nearest ancestor.
func (c *AccessChecker) ComputePathAccess(token *security.Token, path string) uint32 {
	info, err := c.server.fileSystem.Stat(vfs.Client{}, path)
	if err == nil {
		return c.ComputeAccess(token, path, &info)
	}
	if path == "" || ignoreNotFound(err) != nil {
		return 0
	}
	return c.ComputePathAccess(token, names.GetParent(path))
}

// ComputeHistoryAccess returns the rights of token on an earlier state of path.
func (c *AccessChecker) ComputeHistoryAccess(token *security.Token, path string, handle vfs.HistoryHandle) uint32 {
	info, err := handle.Info()
	if err != nil {
		return 0
	}
	return c.ComputeAccess(token, path, &info) & readOnlyAccess & c.server.computeHistoryLimit(vfs.Client{}, token, path, handle, false)
}
