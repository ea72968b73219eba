package files

import (
	"errors"
	"hash/maphash"
	"sync/atomic"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// descriptorCache is a direct-mapped cache of parsed descriptors. Most files share a few of them.
type descriptorCache struct {
	seed    maphash.Seed
	entries *[1024]atomic.Pointer[cachedDescriptor]
	// root is the descriptor of a volume root that stores none.
	root *security.Descriptor
	// adopter owns the files that store no descriptor.
	adopter *security.Token
}

type cachedDescriptor struct {
	encoded    string
	descriptor *security.Descriptor
}

func newDescriptorCache() descriptorCache {
	return descriptorCache{
		seed:    maphash.MakeSeed(),
		entries: new([1024]atomic.Pointer[cachedDescriptor]),
		root:    security.NewRootDescriptor(),
		adopter: security.NewToken("", security.Administrators, security.Users),
	}
}

func (c *descriptorCache) parse(encoded []byte) (*security.Descriptor, error) {
	slot := &c.entries[maphash.Bytes(c.seed, encoded)%uint64(len(c.entries))]
	if entry := slot.Load(); entry != nil && entry.encoded == string(encoded) {
		return entry.descriptor, nil
	}
	descriptor, err := security.ParseDescriptor(encoded)
	if err == nil {
		slot.Store(&cachedDescriptor{string(encoded), descriptor})
	}
	return descriptor, err
}

// resolveDescriptor returns the descriptor of the file at path. A file that stores none, such as an
// imported one, inherits from its nearest ancestor that does.
func (s *Server) resolveDescriptor(client vfs.Client, path string, info *vfs.Info) (*security.Descriptor, wire.Status) {
	if len(info.SecurityDescriptor) > 0 {
		descriptor, err := s.descriptors.parse(info.SecurityDescriptor)
		if err != nil {
			s.logger.Error("stored security descriptor is invalid", "path", path, "error", err)
			return nil, wire.StatusAccessDenied
		}
		return descriptor, wire.StatusSuccess
	}
	if path == "" {
		return s.descriptors.root, wire.StatusSuccess
	}
	parent, status := s.loadDescriptor(client, names.GetParent(path))
	if status != wire.StatusSuccess {
		return nil, status
	}
	descriptor, err := security.Inherit(parent, nil, info.IsDirectory, s.descriptors.adopter)
	return descriptor, convertSecurityError(err)
}

// loadDescriptor returns the current descriptor of path or, if it is absent, of its nearest ancestor.
func (s *Server) loadDescriptor(client vfs.Client, path string) (*security.Descriptor, wire.Status) {
	info, err := s.fileSystem.Stat(client, path)
	if err == nil {
		return s.resolveDescriptor(client, path, &info)
	}
	if path != "" && ignoreNotFound(err) == nil {
		return s.loadDescriptor(client, names.GetParent(path))
	}
	return nil, s.convertError(err)
}

// computeAccess returns the rights of the request's user on the file at path. The parent directory can
// add Delete and FileReadAttributes; it is consulted only if they are among the relevant rights.
func (s *Server) computeAccess(request *Request, path string, info *vfs.Info, relevant uint32, hasBackupIntent bool) (uint32, wire.Status) {
	return s.computeUserAccess(request.getIdentity().Client, request.Token, path, info, relevant, hasBackupIntent)
}

// computeUserAccess is computeAccess without a request.
func (s *Server) computeUserAccess(client vfs.Client, token *security.Token, path string, info *vfs.Info, relevant uint32, hasBackupIntent bool) (uint32, wire.Status) {
	descriptor, status := s.resolveDescriptor(client, path, info)
	if status != wire.StatusSuccess {
		return 0, status
	}
	access := security.ComputeMaximalAccess(descriptor, token, hasBackupIntent)
	if path == "" || relevant&^access&(security.Delete|security.FileReadAttributes) == 0 {
		return access, wire.StatusSuccess
	}
	parent, status := s.loadDescriptor(client, names.GetParent(path))
	if status != wire.StatusSuccess {
		return 0, status
	}
	parentAccess := security.ComputeMaximalAccess(parent, token, hasBackupIntent)
	if parentAccess&security.FileDeleteChild != 0 {
		access |= security.Delete
	}
	if parentAccess&security.FileReadData != 0 {
		access |= security.FileReadAttributes
	}
	return access, wire.StatusSuccess
}

func convertSecurityError(err error) wire.Status {
	switch {
	case err == nil:
		return wire.StatusSuccess
	case errors.Is(err, security.ErrInvalidOwner):
		return wire.StatusInvalidOwner
	case errors.Is(err, security.ErrPrivilegeNotHeld):
		return wire.StatusPrivilegeNotHeld
	case errors.Is(err, security.ErrInvalidDescriptor):
		return wire.StatusInvalidSecurityDescr
	}
	return wire.StatusAccessDenied
}

// getSecurityAccess returns the rights needed to query or set the selected parts of a descriptor.
func getSecurityAccess(information uint32, isSet bool) uint32 {
	if information&security.InformationBackup != 0 {
		information |= security.InformationOwner | security.InformationDACL | security.InformationSACL
	}
	var access uint32
	if information&(security.InformationOwner|security.InformationGroup) != 0 {
		access |= security.WriteOwner
	}
	if information&security.InformationDACL != 0 {
		access |= security.WriteDAC
	}
	if access != 0 && !isSet {
		access = security.ReadControl
	}
	if information&security.InformationSACL != 0 {
		access |= security.AccessSystemSecurity
	}
	return access
}

func (s *Server) getOpenDescriptor(o *open) (*security.Descriptor, wire.Status) {
	info, err := o.handle.Info()
	if err != nil {
		return nil, s.convertError(err)
	}
	return s.resolveDescriptor(o.client, o.handle.Path(), &info)
}

// querySecurity appends the whole response, because a short buffer has an error body of its own.
func (s *Server) querySecurity(request *Request, o *open, information, maxLength uint32) wire.Status {
	if getSecurityAccess(information, false)&^o.access != 0 {
		return wire.StatusAccessDenied
	}
	descriptor, status := s.getOpenDescriptor(o)
	if status != wire.StatusSuccess {
		return status
	}
	encoded := descriptor.Select(information).Encode()
	if uint32(len(encoded)) > maxLength {
		request.Reply = wire.AppendUint32(wire.AppendUint32(wire.AppendUint32(request.Reply, 9), 4), uint32(len(encoded)))
		return wire.StatusBufferTooSmall
	}
	start := request.beginOutput()
	request.Reply = append(request.Reply, encoded...)
	return request.endOutput(start, wire.StatusSuccess)
}

func (s *Server) setSecurity(request *Request, o *open, information uint32, input []byte) wire.Status {
	required := getSecurityAccess(information, true)
	if required&^o.access != 0 || o.share.ReadOnly {
		return wire.StatusAccessDenied
	}
	supplied, err := security.ParseDescriptor(input)
	if err != nil || required == 0 {
		return convertSecurityError(err)
	}
	request.Exchange.PrepareToBlock()
	o.node.metadataMu.Lock(s.runtime)
	defer o.node.metadataMu.Unlock()
	current, status := s.getOpenDescriptor(o)
	if status != wire.StatusSuccess {
		return status
	}
	merged, err := security.Merge(current, supplied, information, request.Token)
	if err != nil {
		return convertSecurityError(err)
	}
	return s.setMetadata(request, o, vfs.MetadataChange{SecurityDescriptor: merged.Encode()}, filterSecurity)
}
