package portal

import (
	"net/url"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/storage/record"
)

// Access to a file needs none to its directories, so an unlistable directory hides the names beneath it, and with
// them their content. Each path that a page takes from a record, and not from a listing, must pass mayDiscoverPath.

// mayDiscoverPath reports whether the user could find path over SMB, by listing directories from a share's root,
// from the path of the requested page, or from one of knownPaths.
func (r *userRequest) mayDiscoverPath(path string, knownPaths ...string) bool {
	knownPaths = append(knownPaths, r.getPagePath())
	for ; path != ""; path = getParent(path) {
		if slices.ContainsFunc(knownPaths, func(knownPath string) bool { return api.IsWithin(knownPath, path) }) ||
			slices.ContainsFunc(r.config.Shares, func(share files.Share) bool { return api.IsWithin(share.Path, path) }) {
			break
		}
		if !r.mayListDirectory(getParent(path)) {
			return false
		}
	}
	return true
}

// getPagePath returns the path parameter of the requested page, or of the page that a form came from. It is unchecked.
func (r *userRequest) getPagePath() string {
	if returnURL, err := url.Parse(r.request.PostForm.Get("return")); err == nil && returnURL.Query().Has("path") {
		return r.decodePath(returnURL.Query().Get("path"))
	}
	return r.decodePath(r.request.Form.Get("path"))
}

func (r *userRequest) mayListDirectory(path string) bool {
	isListable, isCached := r.isListableByPath[path]
	if !isCached {
		if node, _ := r.lookupPath(path); node.Directory != nil {
			isListable = r.hasRights(path, security.FileReadData)
		} else if components, err := r.site.History.ResolvePath(path); err == nil { // hasRights would check only an ancestor.
			lineage := components[len(components)-1].Directories
			isListable = len(lineage) > 0 && len(r.selectListable(searchDirectory{path, lineage})) == len(lineage)
		}
		r.isListableByPath[path] = isListable
	}
	return isListable
}

// getKnownPath returns the path of name in a directory in which the user has saved. It returns "" if that directory or an
// ancestor has ever been renamed or moved, unless the user has used its current path. The time of the save proves
// nothing, since its site may not have seen an earlier move.
func (r *userRequest) getKnownPath(directoryID uint64, name string) (path string) {
	hasMoved := true
	_ = r.site.Replica.Read(func(view *replica.View) error {
		directories, err := view.ListPathDirectories(directoryID)
		hasMoved = err != nil || slices.ContainsFunc(directories, func(directory *record.Directory) bool { return directory.GetMoveTime() != 0 })
		path = view.GetChildPath(directoryID, name)
		return nil
	})
	if hasMoved && !r.hasUsedPath(directoryID) {
		return ""
	}
	return path
}

func (r *userRequest) hasUsedPath(directoryID uint64) bool {
	hasUsed, isCached := r.hasUsedPathByDirectoryID[directoryID]
	if !isCached {
		hasUsed, _ = r.site.Volume.HasUsedPath(r.token.Name, directoryID) // An error hides the path.
		r.hasUsedPathByDirectoryID[directoryID] = hasUsed
	}
	return hasUsed
}

// mayDiscoverReport counts the file of one of the user's reports as known.
func (r *userRequest) mayDiscoverReport(item admin.ConflictRecord) bool {
	return r.mayDiscoverPath(item.Path) || r.mayDiscoverPath(item.Path, r.getKnownPath(item.Report.DirectoryId, item.Report.Name))
}

// mayDiscoverConflict counts the directory of each side that the user has saved as known.
func (r *userRequest) mayDiscoverConflict(item api.Conflict) bool {
	if r.mayDiscoverPath(item.Path) && r.mayDiscoverPath(item.CopyPath) {
		return true
	}
	var knownPaths []string
	addSide := func(path, user string) {
		if r.isUser(user) {
			parent, _ := r.lookupPath(getParent(path))
			knownPaths = append(knownPaths, r.getKnownPath(parent.Directory.GetId(), ""))
		}
	}
	if addSide(item.CopyPath, item.User); item.Original != nil {
		addSide(item.Path, item.Original.User)
	}
	return r.mayDiscoverPath(item.Path, knownPaths...) && r.mayDiscoverPath(item.CopyPath, knownPaths...)
}
