package files

import (
	"bytes"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
)

// A cached version that is served in place of the current one keeps its own access rights, for its size too.

// mayReadVersion reports whether the user of o may read a version of the file at path that has descriptor.
func (s *Server) mayReadVersion(request *Request, o *open, path string, descriptor []byte) bool {
	access, _ := s.computeAccess(request, path, &vfs.Info{SecurityDescriptor: descriptor}, security.FileReadData, o.hasBackupIntent)
	return access&security.FileReadData != 0
}

// hideDeniedFallback makes info describe the current version if the user would be refused the cached one. info describes
// the file of o, or an entry of its directory.
func (s *Server) hideDeniedFallback(request *Request, o *open, info *vfs.Info) {
	if info.Fallback == nil || bytes.Equal(info.Fallback.SecurityDescriptor, info.SecurityDescriptor) {
		return
	}
	path := o.handle.Path()
	if o.isDirectory {
		path = names.Join(path, info.Name)
	}
	if !s.mayReadVersion(request, o, path, info.Fallback.SecurityDescriptor) {
		info.RemoveFallback()
	}
}
