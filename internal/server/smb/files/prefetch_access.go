package files

import (
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// enablePrefetch lets the reads of o prefetch the files that the request's user may read without a backup privilege.
func (s *Server) enablePrefetch(request *Request, o *open) {
	handle, isLiveFile := o.handle.(vfs.PrefetchEnabler)
	if !isLiveFile || o.isNamedStream || o.hasRead.Load() {
		return
	}
	client, token := o.client, request.Token
	handle.EnablePrefetch(func(path string, encoded []byte) bool {
		descriptor, status := s.resolveDescriptor(client, path, &vfs.Info{SecurityDescriptor: encoded})
		return status == wire.StatusSuccess && security.ComputeMaximalAccess(descriptor, token, false)&security.FileReadData != 0
	})
}
