package portal

import (
	"cmp"
	"errors"
	"path"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/files/fscc"
)

// entryRow is a file or directory that the user may read.
type entryRow struct {
	Path string
	// Version is nil for a directory.
	Version        *api.Version
	Editors        []api.Editor
	IsConflictCopy bool
	// RestoreValue is the form value that restores a deleted file, or empty.
	RestoreValue string
}

type directoryPage struct {
	Path string
	Rows []entryRow
	// NextName, if set, continues the list.
	NextName string
	// IsShareList means that Rows are the shares, and that Path is not set.
	IsShareList bool
	MaxPinDays  int
}

type filePage struct {
	Path string
	// Status is nil for a deleted file.
	Status       *api.PathStatus
	Editors      []api.Editor
	HasConflict  bool
	Versions     []versionRow
	HistoryError string
	Pager        pager
}

func (r *userRequest) showPath() error {
	if !r.request.Form.Has("path") && len(r.config.Shares) > 1 {
		return r.showShares()
	}
	text := r.request.Form.Get("path")
	if !r.request.Form.Has("path") {
		text = r.encodePath(r.config.Shares[0].Path)
	}
	storedPath, err := r.parsePath(text)
	if err != nil || !r.mayReadName(storedPath) {
		return errNotFound
	}
	node, err := r.lookupPath(storedPath)
	if err != nil {
		return err
	} else if node.Directory != nil {
		return r.showDirectory(storedPath, node.Directory.Id)
	}
	return r.showFile(storedPath, node.IsLive())
}

func (r *userRequest) showShares() error {
	data := directoryPage{IsShareList: true}
	for _, share := range r.config.Shares {
		isListed := slices.ContainsFunc(data.Rows, func(row entryRow) bool { return row.Path == share.Path })
		if !isListed && r.hasRights(share.Path, security.FileReadData) {
			data.Rows = append(data.Rows, entryRow{Path: share.Path})
		}
	}
	return r.renderPage("directory", page{Tab: "files", Title: "Files", Data: data})
}

// listEditors returns who has each file at or beneath storedPath open for editing, by folded path.
func (r *userRequest) listEditors(storedPath string) map[string][]api.Editor {
	editors, _ := r.config.Admin.ListEditors(r.ctx, api.PathRequest{Path: cmp.Or(storedPath, "/")}) // Presence only informs.
	editorsByPath := map[string][]api.Editor{}
	for _, editor := range editors {
		editorsByPath[namespace.FoldName(editor.Path)] = append(editorsByPath[namespace.FoldName(editor.Path)], editor)
	}
	return editorsByPath
}

// visitReadableChildren calls visit, until it returns false, for each child after afterName that the user may read.
func (r *userRequest) visitReadableChildren(directoryPath string, directoryID uint64, afterName string, visit func(path string, node replica.Node) bool) error {
	return r.visitChildren(directoryPath, directoryID, afterName, func(childPath string, node replica.Node) bool {
		return !r.mayReadNode(childPath, node) || visit(childPath, node)
	})
}

// visitChildren is visitReadableChildren without the access check.
func (r *userRequest) visitChildren(directoryPath string, directoryID uint64, afterName string, visit func(path string, node replica.Node) bool) error {
	const pageSize = 256 // Saves wait for the lock.
	for r.ctx.Err() == nil {
		var nodes []replica.Node
		r.site.Replica.PreloadChildren(directoryID, namespace.FoldName(afterName), pageSize)
		if err := r.site.Replica.Read(func(view *replica.View) (err error) {
			nodes, err = view.List(directoryID, namespace.FoldName(afterName), pageSize)
			return err
		}); err != nil {
			return err
		}
		for _, node := range nodes {
			afterName = cmp.Or(node.Directory.GetName(), node.Version.GetName())
			if !visit(path.Join(directoryPath, afterName), node) {
				return nil
			}
		}
		if len(nodes) < pageSize {
			break
		}
	}
	return r.ctx.Err()
}

func (r *userRequest) showDirectory(storedPath string, directoryID uint64) error {
	data, editors := directoryPage{Path: storedPath, MaxPinDays: r.getMaxPinDays()}, r.listEditors(storedPath)
	err := r.visitReadableChildren(storedPath, directoryID, r.request.Form.Get("after"), func(childPath string, node replica.Node) bool {
		if vfs.DescribeNode(node).Attributes&fscc.AttributeHidden != 0 || node.Directory == nil && namespace.IsDisposable(path.Base(childPath), node.Version) {
			return true
		}
		if len(data.Rows) == rowsPerPage {
			data.NextName = path.Base(data.Rows[rowsPerPage-1].Path)
			return false
		}
		row := entryRow{Path: childPath, Editors: editors[namespace.FoldName(childPath)]}
		if node.Directory == nil {
			row.Version, row.IsConflictCopy = api.NewVersion(node.Version), node.Version.ConflictOf != ""
			row.Version.IsPending = node.IsPending
		}
		data.Rows = append(data.Rows, row)
		return true
	})
	if err != nil {
		return err
	}
	isFile := func(row entryRow) bool { return row.Version != nil }
	data.Rows = append(slices.DeleteFunc(slices.Clone(data.Rows), isFile), slices.DeleteFunc(data.Rows, func(row entryRow) bool { return !isFile(row) })...)
	return r.renderPage("directory", page{Tab: "files", Title: r.getName(storedPath), Data: data})
}

func (r *userRequest) showFile(storedPath string, isLive bool) (err error) {
	data := filePage{Path: storedPath}
	if isLive {
		status, err := r.config.Admin.GetPathStatus(r.ctx, api.PathRequest{Path: storedPath})
		if err != nil || status.Path != storedPath || status.Version == nil {
			return errNotFound
		}
		data.Status, data.Editors = &status, r.listEditors(storedPath)[namespace.FoldName(storedPath)]
	}
	data.Versions, data.Pager, err = r.listVersions(storedPath)
	if !isLive && len(data.Versions) == 0 {
		return cmp.Or(err, errNotFound)
	} else if err != nil && !errors.Is(err, errNotFound) {
		data.HistoryError = r.describeError(err)
	}
	if lists, err := r.listConflicts(); err == nil {
		rows, _ := r.selectReadable(lists, func(item api.Conflict) bool {
			return api.IsWithin(item.Path, storedPath) || api.IsWithin(item.CopyPath, storedPath)
		})
		data.HasConflict = len(rows) > 0
	}
	return r.renderPage("file", page{Tab: "files", Title: r.getName(storedPath), Data: data})
}
