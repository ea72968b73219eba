package files

import (
	"errors"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

func (c *creation) hasBackupIntent() bool { return c.options&optionBackupIntent != 0 }

// checkAccess checks the request against the descriptor and attributes of c.info, whose path is given,
// and sets access and maximalAccess. isWrite means that the request changes the content by itself.
func (c *creation) checkAccess(path string, isWrite bool) wire.Status {
	required := c.desiredAccess &^ security.MaximumAllowed
	if isWrite {
		required |= security.FileWriteData
	}
	if isWrite && c.name.Stream == "" { // An overwrite replaces the attributes (MS-FSA 2.1.5.1.2).
		if (c.attributes^c.info.Attributes)&fscc.SettableAttributes&^fscc.AttributeArchive != 0 {
			required |= security.FileWriteAttributes
		}
		if len(c.extendedAttributes) > 0 || len(c.info.ExtendedAttributes) > 0 {
			required |= security.FileWriteEA
		}
	}
	if c.options&optionDeleteOnClose != 0 || c.action == createActionSuperseded {
		required |= security.Delete
	}
	if status := c.checkSecurityPrivilege(); status != wire.StatusSuccess {
		return status
	}
	required &^= security.AccessSystemSecurity
	relevant := required
	if c.desiredAccess&security.MaximumAllowed != 0 || c.queriesMaximalAccess {
		relevant = security.FileAllAccess
	}
	maximal, status := c.server.computeAccess(c.request, path, &c.info, relevant, c.hasBackupIntent())
	if status != wire.StatusSuccess {
		return status
	}
	if c.history != nil {
		if isWrite {
			return wire.StatusMediaWriteProtected
		}
		maximal &= readOnlyAccess & c.computeCurrentAccess(path)
	}
	if c.request.Tree.share.ReadOnly {
		maximal &= readOnlyAccess
	}
	c.maximalAccess = maximal
	isReadOnly := c.info.Attributes&fscc.AttributeReadOnly != 0
	if isReadOnly && !c.info.IsDirectory {
		maximal &^= writeDataAccess
	}
	const protectedAttributes = fscc.AttributeHidden | fscc.AttributeSystem
	switch {
	case required&^maximal != 0, maximal == 0 && c.desiredAccess&security.AccessSystemSecurity == 0,
		isWrite && c.name.Stream == "" && c.info.Attributes&protectedAttributes&^c.attributes != 0:
		return wire.StatusAccessDenied
	case c.options&optionDeleteOnClose != 0 && (isReadOnly || c.name.Path == "" && c.name.Stream == ""):
		return wire.StatusCannotDelete
	}
	c.grantAccess(maximal)
	return wire.StatusSuccess
}

func (c *creation) checkSecurityPrivilege() wire.Status {
	if c.desiredAccess&security.AccessSystemSecurity != 0 && !c.request.Token.HasPrivilege(security.PrivilegeSecurity) {
		return wire.StatusPrivilegeNotHeld
	}
	return wire.StatusSuccess
}

func (c *creation) grantAccess(maximal uint32) {
	c.access = c.desiredAccess &^ security.MaximumAllowed
	if c.desiredAccess&security.MaximumAllowed != 0 {
		c.access |= maximal
	}
}

// createName creates the absent file, directory or stream.
func (c *creation) createName() (vfs.Handle, wire.Status) {
	s := c.server
	switch {
	case !c.asOf.IsZero():
		return nil, wire.StatusObjectNameNotFound
	case c.request.Tree.share.ReadOnly, c.isVersionsPath():
		return nil, wire.StatusAccessDenied
	}
	if _, status := fscc.ParseExtendedAttributes(c.extendedAttributes); status != wire.StatusSuccess {
		return nil, status
	}
	if status := c.checkLeaseKey(nil, nil); status != wire.StatusSuccess {
		return nil, status
	}
	options, status := c.checkCreation()
	if status != wire.StatusSuccess {
		return nil, status
	}
	c.request.Exchange.PrepareToBlock()
	handle, err := s.fileSystem.Open(c.request.Context, c.client, c.path, options)
	if errors.Is(err, vfs.ErrExists) {
		return nil, wire.StatusRetry
	}
	if err != nil {
		return nil, s.convertError(err)
	}
	if !handle.WasCreated() {
		s.discardHandle(handle)
		return nil, wire.StatusRetry
	}
	c.action = createActionCreated
	storedPath := handle.Path()
	if c.isNewFile {
		c.info = vfs.Info{IsDirectory: options.Directory}
		s.watchers.publish(change{action: actionAdded, filter: getNameFilter(options.Directory), path: storedPath})
	}
	if c.name.Stream != "" {
		s.watchers.publish(change{action: actionAddedStream, filter: filterStreamName, path: storedPath + ":" + c.name.Stream})
	}
	return handle, wire.StatusSuccess
}

// checkCreation checks the right to add a stream to an existing file, or else a name to its directory.
func (c *creation) checkCreation() (vfs.OpenOptions, wire.Status) {
	s := c.server
	options := vfs.OpenOptions{Create: true, Stream: c.name.Stream}
	if c.name.Stream != "" {
		file, err := s.fileSystem.Open(c.request.Context, c.client, c.path, vfs.OpenOptions{IsForSave: true})
		if err == nil {
			defer s.discardHandle(file)
			return options, c.checkStreamCreation(file)
		}
		if !errors.Is(err, vfs.ErrNotFound) {
			return options, s.convertError(err)
		}
	}
	c.isNewFile = true
	options.Directory = c.options&optionDirectory != 0
	options.Attributes = c.attributes & fscc.SettableAttributes
	if !options.Directory {
		options.Attributes |= fscc.AttributeArchive
	}
	switch {
	case c.name.HasDirectorySyntax && !options.Directory:
		return options, wire.StatusObjectNameInvalid
	case c.attributes&fscc.AttributeEncrypted != 0:
		return options, wire.StatusAccessDenied
	case c.options&optionDeleteOnClose != 0 && c.attributes&fscc.AttributeReadOnly != 0:
		return options, wire.StatusCannotDelete
	}
	if status := c.checkSecurityPrivilege(); status != wire.StatusSuccess {
		return options, status
	}
	parent, _, status := s.checkAddition(c.request, names.GetParent(c.path), options.Directory, c.hasBackupIntent())
	if status != wire.StatusSuccess {
		return options, status
	}
	descriptor, status := c.inheritDescriptor(parent, options.Directory)
	if status != wire.StatusSuccess {
		return options, status
	}
	options.SecurityDescriptor = descriptor.Encode()
	c.maximalAccess = security.ComputeMaximalAccess(descriptor, c.request.Token, c.hasBackupIntent())
	// The creator gets the access that it asks for, whatever the new descriptor says.
	c.grantAccess(security.FileAllAccess)
	return options, wire.StatusSuccess
}

func (c *creation) checkStreamCreation(file vfs.Handle) wire.Status {
	info, err := file.Info()
	switch {
	case err != nil:
		return c.server.convertError(err)
	case !c.request.Tree.contains(file.Path()):
		return wire.StatusObjectPathNotFound
	case c.server.isDeletePending(file.Node(), ""):
		return wire.StatusDeletePending
	}
	c.info, c.isNewFile = info, false
	return c.checkAccess(file.Path(), true)
}

func (c *creation) inheritDescriptor(parent *security.Descriptor, isDirectory bool) (*security.Descriptor, wire.Status) {
	var supplied *security.Descriptor
	if len(c.descriptor) > 0 {
		var err error
		if supplied, err = security.ParseDescriptor(c.descriptor); err != nil {
			return nil, convertSecurityError(err)
		}
	}
	descriptor, err := security.Inherit(parent, supplied, isDirectory, c.request.Token)
	return descriptor, convertSecurityError(err)
}

// checkAddition checks that the user may add a file or subdirectory to directory, and returns the
// directory's descriptor and node.
func (s *Server) checkAddition(request *Request, directory string, isDirectory, hasBackupIntent bool) (*security.Descriptor, vfs.NodeID, wire.Status) {
	client := request.getIdentity().Client
	handle, err := s.fileSystem.Open(request.Context, client, directory, vfs.OpenOptions{IsForSave: true})
	if errors.Is(err, vfs.ErrNotFound) {
		err = vfs.ErrPathNotFound
	}
	if err != nil {
		return nil, 0, s.convertError(err)
	}
	defer s.discardHandle(handle)
	info, err := handle.Info()
	switch {
	case err != nil:
		return nil, 0, s.convertError(err)
	case !info.IsDirectory || !request.Tree.contains(handle.Path()):
		return nil, 0, wire.StatusObjectPathNotFound
	case s.isDeletePending(handle.Node(), ""):
		return nil, 0, wire.StatusDeletePending
	}
	descriptor, status := s.resolveDescriptor(client, handle.Path(), &info)
	if status != wire.StatusSuccess {
		return nil, 0, status
	}
	var required uint32 = security.FileWriteData
	if isDirectory {
		required = security.FileAppendData
	}
	if security.ComputeMaximalAccess(descriptor, request.Token, hasBackupIntent)&required == 0 {
		return nil, 0, wire.StatusAccessDenied
	}
	return descriptor, handle.Node(), wire.StatusSuccess
}
