package files

import (
	"errors"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// This file implements Share.HideUnreadable, which Windows calls access-based enumeration.

// visibleAccess is what a user needs on an entry to see it. As on Windows and Samba, the parent adds no right.
const visibleAccess = security.FileReadData | security.FileReadEA | security.FileReadAttributes | security.ReadControl

// viewer decides which names one user sees.
type viewer struct {
	server          *Server
	client          vfs.Client
	token           *security.Token
	hasBackupIntent bool
}

// newViewer returns nil if token sees every name in share. An administrator must find a file to take ownership of it.
func (s *Server) newViewer(share *Share, client vfs.Client, token *security.Token, hasBackupIntent bool) *viewer {
	if !share.HideUnreadable || token.HasPrivilege(security.PrivilegeTakeOwnership) {
		return nil
	}
	return &viewer{s, client, token, hasBackupIntent}
}

func (s *Server) newOpenViewer(request *Request, o *open) *viewer {
	return s.newViewer(&request.Tree.share, o.client, request.Token, o.hasBackupIntent)
}

// isVisible reports whether the user sees the entry at path that info describes.
func (v *viewer) isVisible(path string, info *vfs.Info) bool {
	descriptor, status := v.server.resolveDescriptor(v.client, path, info)
	return status == wire.StatusSuccess && visibleAccess&^security.ComputeMaximalAccess(descriptor, v.token, v.hasBackupIntent) == 0
}

// newListingFilter returns isVisible for the entries of a live directory, during one request. v may be nil.
func (v *viewer) newListingFilter(directory vfs.Handle) func(*vfs.Info) bool {
	if _, isFilteredByHistory := directory.(vfs.HistoryHandle); v == nil || isFilteredByHistory {
		return func(*vfs.Info) bool { return true }
	}
	// Entries without a descriptor all inherit one of two, by IsDirectory.
	isInheritedVisible := map[bool]bool{}
	return func(info *vfs.Info) bool {
		if len(info.SecurityDescriptor) > 0 {
			return v.isVisible(info.Name, info)
		}
		isVisible, isKnown := isInheritedVisible[info.IsDirectory]
		if !isKnown {
			isVisible = v.isVisible(names.Join(directory.Path(), info.Name), info)
			isInheritedVisible[info.IsDirectory] = isVisible
		}
		return isVisible
	}
}

// getHistoryFilter returns vfs.OpenOptions.IsVisible. v may be nil.
func (v *viewer) getHistoryFilter() func([][]byte) bool {
	if v == nil {
		return nil
	}
	return func(descriptors [][]byte) bool {
		return visibleAccess&^v.server.computeDescriptorLimit(v.token, descriptors, v.hasBackupIntent) == 0
	}
}

// changeFilter decides about the changes of one notification.
type changeFilter struct {
	*viewer
	directory string
	// departed describes the files that have left a path during those changes.
	departed map[string]*vfs.Info
	// isPathVisible caches checkPath.
	isPathVisible map[string]bool
}

// errUnknownAccess means that a changed path is gone, and its last descriptor is unknown.
var errUnknownAccess = errors.New("the access rights of a changed path are unknown")

// filterNotification removes the changes of the files that the user does not see, and of those in such directories. If that is
// unknown for one, it tells the client to list directory again. v may be nil.
func (v *viewer) filterNotification(directory vfs.Handle, result notification) notification {
	if v == nil || result.status != wire.StatusSuccess && result.status != wire.StatusNotifyEnumDir {
		return result
	}
	filter := changeFilter{v, directory.Path(), map[string]*vfs.Info{}, map[string]bool{}}
	for _, entry := range result.changes {
		if entry.subject != nil {
			filter.departed[entry.path] = entry.subject
		}
	}
	var visible []change
	for _, entry := range result.changes {
		isVisible, err := filter.checkChange(entry)
		if err != nil {
			return notification{status: wire.StatusNotifyEnumDir, hasUnknownChanges: true}
		}
		if isVisible {
			visible = append(visible, entry)
		}
	}
	result.changes = visible
	return result
}

func (f changeFilter) checkChange(entry change) (isVisible bool, err error) {
	path, _, _ := strings.Cut(entry.path, ":")
	if entry.subject == nil {
		return f.checkPath(path)
	}
	isVisible, err = f.checkPath(names.GetParent(path))
	return isVisible && f.isVisible(names.Join(f.directory, path), entry.subject), err
}

// checkPath reports whether the user sees each component of path, which is relative to the watched directory.
func (f changeFilter) checkPath(path string) (isVisible bool, err error) {
	if isVisible, isCached := f.isPathVisible[path]; isCached || path == "" {
		return isVisible || path == "", nil
	}
	if isVisible, err = f.checkPath(names.GetParent(path)); !isVisible {
		return false, err
	}
	fullPath := names.Join(f.directory, path)
	info, err := f.server.fileSystem.Stat(f.client, fullPath)
	switch departed := f.departed[path]; {
	case err == nil:
		isVisible = f.isVisible(fullPath, &info)
	case departed != nil:
		isVisible = f.isVisible(fullPath, departed)
	default:
		return false, errUnknownAccess
	}
	f.isPathVisible[path] = isVisible
	return isVisible, nil
}
