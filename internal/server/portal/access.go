package portal

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/storage/record"
)

var (
	// errNotFound does not tell whether something exists that the user may not read.
	errNotFound = api.Errorf(http.StatusNotFound, "There is nothing here that you may read. It may have been renamed, deleted or resolved.")
	errReadOnly = api.Errorf(http.StatusForbidden, "You may not change this file.")
)

// parsePath returns the stored form of a path of the volume. It fails unless a share has that path.
func (r *userRequest) parsePath(text string) (string, error) {
	path, err := api.ParsePath("/" + r.decodePath(text))
	if err != nil || len(path) > vfs.MaxPathBytes || strings.Count(path, "/") >= vfs.MaxPathDepth {
		return "", errNotFound
	}
	if path, err = r.site.Volume.GetStoredPath(path); err != nil {
		return "", errNotFound
	}
	if !slices.ContainsFunc(r.config.Shares, func(share files.Share) bool { return api.IsWithin(path, share.Path) }) {
		return "", errNotFound
	}
	return path, nil
}

// lookupPath returns what path shows. It is zero if the parent is absent.
func (r *userRequest) lookupPath(path string) (node replica.Node, err error) {
	err = r.site.Replica.Read(func(view *replica.View) (err error) {
		_, node, err = view.LookupPath(path)
		return err
	})
	return node, err
}

// hasRights reports whether the user has all of rights on what has path or, if that is absent, on its nearest ancestor.
func (r *userRequest) hasRights(path string, rights uint32) bool {
	return r.access.ComputePathAccess(r.token, path)&rights == rights
}

// mayReadNode reports whether the user may read a file or list a directory at path.
func (r *userRequest) mayReadNode(path string, node replica.Node) bool {
	return r.access.ComputeAccess(r.token, path, new(vfs.DescribeNode(node)))&security.FileReadData != 0
}

// mayReadLastState reports whether the last ACL of the file of version, a save or delete in directoryID, lets the user read it.
// A deleted file also needs mayListFormerDirectory and mayReadDeleted.
func (r *userRequest) mayReadLastState(path string, directoryID uint64, version *record.Version) bool {
	var info vfs.Info
	err := r.site.Replica.Read(func(view *replica.View) (err error) {
		info.SecurityDescriptor, err = view.ResolveFileDescriptor(directoryID, namespace.GetLastLive(version).GetMetadata())
		return err
	})
	return err == nil && r.access.ComputeAccess(r.token, path, &info)&security.FileReadData != 0 &&
		(!version.IsTombstone || isMoved(version) || r.mayListFormerDirectory(getParent(path), directoryID) && r.mayReadDeleted(path, directoryID, version))
}

// mayReadDeleted applies the limits of history to the file that tombstone has deleted. Among them is the ACL of the
// document whose backup or conflict copy it was.
func (r *userRequest) mayReadDeleted(path string, directoryID uint64, tombstone *record.Version) bool {
	ctx, cancel := context.WithTimeout(r.ctx, searchTimeout)
	defer cancel()
	if !r.site.Monitor.IsReachable() { // What needs the store is then hidden without a wait.
		cancel()
	}
	descriptors, err := r.site.History.ListDeletedLimits(ctx, directoryID, tombstone)
	return err == nil && !slices.ContainsFunc(descriptors, func(descriptor []byte) bool {
		return r.access.ComputeAccess(r.token, path, &vfs.Info{SecurityDescriptor: descriptor})&security.FileReadData == 0
	})
}

// mayListFormerDirectory reports whether the user may see what was deleted in directoryID, which has or had path.
func (r *userRequest) mayListFormerDirectory(path string, directoryID uint64) bool {
	descriptors, err := r.site.History.ListDirectoryLimits(directoryID)
	return err == nil && !slices.ContainsFunc(descriptors, func(descriptor []byte) bool {
		return r.access.ComputeAccess(r.token, path, &vfs.Info{IsDirectory: true, SecurityDescriptor: descriptor})&security.FileReadData == 0
	})
}

// mayReadName reports whether the user may read what has path, or what last had it.
func (r *userRequest) mayReadName(path string) bool {
	var key namespace.Key
	var node replica.Node
	if err := r.site.Replica.Read(func(view *replica.View) (err error) {
		key, node, err = view.LookupPath(path)
		return err
	}); err != nil || !r.hasRights(path, security.FileReadData) {
		return false
	}
	if !node.IsLive() && node.Version == nil { // It may have been in a directory that has left its path.
		components, err := r.site.History.ResolvePath(path)
		if err != nil {
			return false
		}
		if files := components[len(components)-1].Files; len(files) > 0 {
			key.DirectoryID, node.Version = files[0].DirectoryId, files[0].Version
		}
	} else if node.IsLive() {
		return true
	}
	return namespace.GetLastLive(node.Version) == nil || r.mayReadLastState(path, key.DirectoryID, node.Version)
}

// mayReplace reports whether the user could put another file at path over SMB, with any directories that it needs.
func (r *userRequest) mayReplace(path string) bool {
	node, err := r.lookupPath(path)
	if err != nil || node.Directory != nil || node.IsLive() && !r.hasRights(path, security.FileReadData|security.FileWriteData|security.Delete) {
		return false
	}
	var required uint32 = security.FileWriteData
	parent, err := r.lookupPath(getParent(path))
	if parent.Directory == nil {
		required |= security.FileAppendData
	}
	return err == nil && r.hasRights(getParent(path), required)
}

// isUser reports whether name, as versions and reports have it, is the user's. A local user is not the domain user of that name.
func (r *userRequest) isUser(name string) bool {
	return strings.EqualFold(strings.TrimSuffix(name, api.PortalSuffix), r.token.Name)
}
