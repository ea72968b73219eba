package files

import (
	"errors"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// rename applies FileRenameInformation (MS-FSA 2.1.5.15.12).
func (s *Server) rename(request *Request, o *open, input []byte) wire.Status {
	mayReplace := input[0] != 0
	encodedName, ok := wire.Slice(input, 20, wire.Uint32(input, 16))
	if !ok || len(encodedName) < 2 || wire.Uint64(input, 8) != 0 {
		return wire.StatusInvalidParameter
	}
	if wire.Uint16(encodedName, 0) == '\\' {
		encodedName = encodedName[2:]
	}
	name, status := names.Parse(encodedName)
	switch {
	case status != wire.StatusSuccess:
		return status
	case name.HasStreamSyntax && name.Path == "":
		return s.renameStream(request, o, name.Stream, mayReplace)
	case name.HasStreamSyntax && o.isNamedStream:
		return wire.StatusSharingViolation
	case name.HasStreamSyntax || name.Path == "":
		return wire.StatusObjectNameInvalid
	case o.isNamedStream:
		return wire.StatusInvalidParameter
	case o.getRelativePath() == "":
		return wire.StatusAccessDenied
	}
	newPath := names.Join(o.share.Path, name.Path)
	if status := s.checkRenameDirectory(request, o, names.GetParent(newPath)); status == wire.StatusAccessDenied {
		return request.Tree.session.getDeniedRenameStatus()
	} else if status != wire.StatusSuccess {
		return status
	}
	var closeDeadline time.Time
	for {
		if status := s.prepareRenameSource(request, o); status != wire.StatusSuccess {
			return status
		}
		if status := s.renameFile(request, o, newPath, mayReplace, &closeDeadline); status != wire.StatusRetry {
			return status
		}
	}
}

// checkRenameDirectory checks the destination directory as if it were opened to add a name to it.
func (s *Server) checkRenameDirectory(request *Request, o *open, directory string) wire.Status {
	_, id, status := s.checkAddition(request, directory, o.isDirectory, o.hasBackupIntent)
	if n := s.nodes.find(id); status == wire.StatusSuccess && n != nil && n != o.node {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.unnamed.sharing.hasConflict(security.FileWriteData, shareRead|shareWrite) {
			return wire.StatusSharingViolation
		}
	}
	return status
}

// prepareRenameSource breaks the handles that other clients cache under the old name, and fails if a file
// beneath a directory stays open.
func (s *Server) prepareRenameSource(request *Request, o *open) wire.Status {
	status := retryAfterChange(request, o, func() wire.Status {
		switch {
		case o.stream.isDeletePending:
			return wire.StatusDeletePending
		case s.breakHandleCaching(o.node, o):
			return wire.StatusPending
		case len(o.node.namedStreams) > 0:
			return request.Tree.session.getBlockedRenameStatus()
		}
		return wire.StatusSuccess
	})
	if status != wire.StatusSuccess || !o.isDirectory {
		return status
	}
	return s.closeDescendants(request, o)
}

func (s *Server) closeDescendants(request *Request, o *open) wire.Status {
	for {
		var signal platform.Event
		isOpen := false
		for _, n := range s.nodes.listDescendants(o.handle.Path()) {
			n.mu.Lock()
			if s.breakHandleCaching(n, o) || n.activeCount < len(n.opens) {
				signal = n.getChangeSignal()
			}
			isOpen = isOpen || len(n.opens) > 0
			n.mu.Unlock()
		}
		if !isOpen {
			return wire.StatusSuccess
		}
		if signal == nil {
			return wire.StatusAccessDenied
		}
		if status := request.wait(signal); status != wire.StatusSuccess {
			return status
		}
	}
}

// checkRenameToOwnPath fails if the client sees another file at path, as it does while temporary names are exchanged.
func (s *Server) checkRenameToOwnPath(o *open, path string) wire.Status {
	own, ownErr := o.handle.Info()
	if shown, err := s.fileSystem.Stat(o.client, path); err == nil && ownErr == nil && shown.Name != own.Name {
		return wire.StatusObjectNameCollision
	}
	return wire.StatusSuccess
}

// renameFile returns StatusRetry if it waited or if the destination changed meanwhile.
func (s *Server) renameFile(request *Request, o *open, newPath string, mayReplace bool, closeDeadline *time.Time) wire.Status {
	oldPath := o.handle.Path()
	if oldPath == newPath {
		return s.checkRenameToOwnPath(o, newPath)
	}
	o.node.mu.Lock()
	writer := computeWriterKey(o.client, o.getClientPath())
	o.node.mu.Unlock()
	s.suspectEmptySource(o, writer)
	if s.unflushedWrites.reportLostWrites(writer) { // The rename may be the last step of that save.
		return wire.StatusUnexpectedNetworkError
	}
	replaced, status := s.reserveRenameTarget(request, o, newPath, mayReplace, closeDeadline)
	if status != wire.StatusSuccess {
		return status
	}
	request.Exchange.PrepareToBlock()
	flushedSequence := o.node.writeSequence.Load()
	info, err := o.handle.Info()
	if err == nil {
		err = o.handle.Rename(request.Context, newPath, replaced != nil)
	}
	if replaced != nil {
		replaced.mu.Lock()
		s.nodes.endRemoval(replaced)
		replaced.mu.Unlock()
		s.nodes.release(replaced)
	}
	if errors.Is(err, vfs.ErrExists) && mayReplace && replaced == nil {
		if _, err := s.fileSystem.Stat(o.client, newPath); err == nil {
			return wire.StatusRetry
		}
	}
	if err != nil {
		return s.convertError(err)
	}
	o.node.mu.Lock()
	for _, other := range o.node.opens {
		if other.client.GUID == o.client.GUID {
			s.setClientPath(other, newPath)
		}
	}
	o.node.mu.Unlock()
	s.clearFlushedWrites(o, flushedSequence)
	s.forgetLostWrites(o.client, newPath)
	s.nodes.recordRemoval(o.node)
	s.tunnel.recordRemoval(o.client.User, oldPath, &info)
	newPath = o.handle.Path() // Watchers are found by the stored names.
	if replaced != nil {
		s.watchers.publish(change{action: actionRemoved, filter: filterFileName, path: newPath})
	}
	s.watchers.publishRename(oldPath, newPath, o.isDirectory)
	if info.Attributes&fscc.AttributeArchive == 0 {
		_ = o.setArchiveAttribute(request.Context) // The rename has happened, and must be reported so.
	}
	return wire.StatusSuccess
}

// reserveRenameTarget checks that the file at newPath may be replaced. It returns that file's node, busy
// and referenced, or nil if nothing is replaced.
func (s *Server) reserveRenameTarget(request *Request, o *open, newPath string, mayReplace bool, closeDeadline *time.Time) (*node, wire.Status) {
	removalCount := s.nodes.removalCount.Load()
	target, err := s.fileSystem.Open(request.Context, o.client, newPath, vfs.OpenOptions{IsForSave: true, IsForCreate: true})
	if err != nil {
		return nil, s.convertError(ignoreNotFound(err))
	}
	defer s.discardHandle(target)
	if target.Node() == o.node.id {
		return nil, wire.StatusSuccess
	}
	if !mayReplace {
		return nil, wire.StatusObjectNameCollision
	}
	info, err := target.Info()
	if errors.Is(err, vfs.ErrNotFound) {
		return nil, wire.StatusRetry
	}
	if err != nil {
		return nil, s.convertError(err)
	}
	access, status := s.computeAccess(request, target.Path(), &info, security.Delete|security.FileWriteAttributes, o.hasBackupIntent)
	if status != wire.StatusSuccess {
		return nil, status
	}
	// After a refusal, Linux would clear the read-only attribute, delete the target and repeat the rename, in three steps.
	isLinux := request.Tree.session.hasLinuxOpens.Load()
	isProtected := info.Attributes&fscc.AttributeReadOnly != 0 && (!isLinux || access&security.FileWriteAttributes == 0)
	if access&security.Delete == 0 || isProtected || info.IsDirectory && !isLinux {
		return nil, request.Tree.session.getDeniedRenameStatus()
	}
	n := s.nodes.acquire(target.Node())
	n.mu.Lock()
	var signal platform.Event
	switch {
	case n.isBusy || s.breakHandleCaching(n, o) || n.activeCount < len(n.opens):
		signal, status = n.getChangeSignal(), wire.StatusRetry
	case s.nodes.mayBeRemoved(n, removalCount):
		status = wire.StatusRetry
	case len(n.opens) > 0 && request.Tree.session.mustAwaitTargetClose(n, closeDeadline):
		signal, status = n.getChangeSignal(), wire.StatusRetry
	case len(n.opens) > 0:
		status = request.Tree.session.getBlockedRenameStatus()
	case info.IsDirectory: // Linux then removes it, if it is empty.
		status = wire.StatusAccessDenied
	default:
		n.isBusy = true
		n.mu.Unlock()
		return n, wire.StatusSuccess
	}
	n.mu.Unlock()
	s.nodes.release(n)
	if signal != nil {
		if waitStatus := request.wait(signal); waitStatus != wire.StatusSuccess {
			return nil, waitStatus
		}
	}
	return nil, status
}

// renameStream gives a named stream another name. It cannot become the unnamed stream, whose share modes
// and leases the open has not been checked against.
func (s *Server) renameStream(request *Request, o *open, newName string, mayReplace bool) wire.Status {
	if !o.isNamedStream {
		return wire.StatusInvalidParameter
	}
	if newName == "" {
		return wire.StatusNotSupported
	}
	n := o.node
	var oldName string
	status := retryAfterChange(request, o, func() wire.Status {
		switch target := n.findStream(newName); {
		case n.isBusy:
			return wire.StatusPending
		case target != nil && target != o.stream && target.openCount > 0 && !mayReplace:
			return wire.StatusObjectNameCollision
		case target != nil && target != o.stream && target.openCount > 0, o.stream.isDeletePending:
			return wire.StatusInvalidParameter
		}
		oldName, n.isBusy = o.stream.name, true
		return wire.StatusSuccess
	})
	if status != wire.StatusSuccess {
		return status
	}
	request.Exchange.PrepareToBlock()
	var err error
	if oldName != newName {
		err = o.handle.RenameStream(request.Context, newName, mayReplace)
	}
	n.mu.Lock()
	if err == nil {
		o.stream.name = newName
	}
	s.nodes.endRemoval(n)
	n.mu.Unlock()
	if err == nil {
		s.publishModification(o, filterStreamName)
	}
	return s.convertError(err)
}
