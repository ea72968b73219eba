package portal

import (
	"net/url"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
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
		return returnURL.Query().Get("path")
	}
	return r.request.Form.Get("path")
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

// getKnownPath returns the path of name in a directory that the user used at useTime. It returns "" if that
// directory or an ancestor has been renamed or moved since.
func (r *userRequest) getKnownPath(directoryID uint64, name string, useTime time.Time) (path string) {
	_ = r.site.Replica.Read(func(view *replica.View) error {
		directories, err := view.ListPathDirectories(directoryID)
		if err == nil && !slices.ContainsFunc(directories, func(directory *record.Directory) bool { return directory.GetMoveTime() > useTime.UnixNano() }) {
			path = view.GetChildPath(directoryID, name)
		}
		return nil
	})
	return path
}

// mayDiscoverConflict counts the directory of each side that the user has saved as known.
func (r *userRequest) mayDiscoverConflict(item api.Conflict) bool {
	var knownPaths []string
	addSide := func(path, user string, saveTime time.Time) {
		if r.isUser(user) {
			parent, _ := r.lookupPath(getParent(path))
			knownPaths = append(knownPaths, r.getKnownPath(parent.Directory.GetId(), "", saveTime))
		}
	}
	if addSide(item.CopyPath, item.User, item.Time); item.Original != nil {
		addSide(item.Path, item.Original.User, item.Original.Time)
	}
	return r.mayDiscoverPath(item.Path, knownPaths...) && r.mayDiscoverPath(item.CopyPath, knownPaths...)
}
