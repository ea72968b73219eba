package portal

import (
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

const (
	// searchTimeout bounds the walk of the index. The page says if that has left directories out.
	searchTimeout = 5 * time.Second
	// maxMatchCount bounds the matches that a search sorts.
	maxMatchCount = 20 * rowsPerPage
)

type searchPage struct {
	// Path is set with HasPath. Otherwise the search covers every share.
	Path, Query                          string
	HasPath, IsDeletedOnly, IsIncomplete bool
	Rows                                 []entryRow
	HasRestorableRow                     bool
	Pager                                pager
}

// searchDirectory is a path, and the live and removed directories that have had it.
type searchDirectory struct {
	path    string
	lineage history.Lineage
}

// showSearch lists the stored files, live or deleted, whose paths have every word of the query.
func (r *userRequest) showSearch() (err error) {
	form := r.request.Form
	data := searchPage{Query: form.Get("query"), HasPath: form.Has("path"), IsDeletedOnly: r.request.URL.Path == "/deleted"}
	var rootPaths []string
	if data.HasPath {
		if data.Path, err = r.parsePath(form.Get("path")); err != nil {
			return err
		}
		rootPaths = []string{data.Path}
	} else {
		for _, share := range r.config.Shares {
			rootPaths = append(rootPaths, share.Path)
		}
	}
	if data.IsDeletedOnly || strings.TrimSpace(data.Query) != "" {
		if err := r.searchFiles(rootPaths, &data); err != nil {
			return err
		}
	}
	slices.SortStableFunc(data.Rows, func(a, b entryRow) int { return b.Version.Time.Compare(a.Version.Time) })
	data.Rows, data.Pager = selectPage(r.request, data.Rows)
	data.HasRestorableRow = slices.ContainsFunc(data.Rows, func(row entryRow) bool { return row.RestoreValue != "" })
	if data.IsDeletedOnly {
		return r.renderPage("search", page{Tab: "deleted", Title: "Deleted files", Data: data})
	}
	return r.renderPage("search", page{Tab: "files", Title: "Search", Data: data})
}

// searchFiles walks breadth first, so that a search that runs out of time has covered the upper directories.
func (r *userRequest) searchFiles(rootPaths []string, data *searchPage) error {
	var queue []searchDirectory
	for _, rootPath := range rootPaths {
		components, err := r.site.History.ResolvePath(rootPath)
		if err != nil {
			return err
		}
		queue = append(queue, searchDirectory{rootPath, components[len(components)-1].Directories})
	}
	words := strings.Fields(namespace.FoldName(strings.NewReplacer(`\`, "/", "*", " ").Replace(data.Query)))
	isSearched := map[string]bool{}
	deadline := time.Now().Add(searchTimeout)
	for ; len(queue) > 0 && r.ctx.Err() == nil; queue = queue[1:] {
		if data.IsIncomplete = time.Now().After(deadline) || len(data.Rows) >= maxMatchCount; data.IsIncomplete {
			break
		}
		directory := queue[0]
		foldedPath := namespace.FoldName(directory.path)
		if isSearched[foldedPath] { // Shares can be nested.
			continue
		}
		isSearched[foldedPath] = true
		children, err := r.site.History.ListChildren(r.selectListable(directory))
		if err != nil {
			return err
		}
		searchedPath := ""
		for _, component := range r.listLinks(directory.path) {
			searchedPath += namespace.FoldName(namespace.ParseVariantName(component.Name)) + "/"
		}
		for _, child := range children {
			if len(child.Directories) > 0 {
				queue = append(queue, searchDirectory{path.Join(directory.path, child.Directories[0].Name), child.Directories})
			}
			if len(child.Files) == 0 {
				continue
			}
			childPath := "/" + searchedPath + namespace.FoldName(namespace.ParseVariantName(child.Files[0].Version.Name))
			if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(childPath, word) }) {
				if data.IsIncomplete = time.Now().After(deadline); data.IsIncomplete { // A deleted file can need the store.
					return nil
				}
				r.addMatch(data, directory.path, child)
			}
		}
	}
	return r.ctx.Err()
}

// selectListable returns the directories that the user may list. One that has moved is searched at its new path.
func (r *userRequest) selectListable(directory searchDirectory) history.Lineage {
	if !r.hasRights(directory.path, security.FileReadData) {
		return nil
	}
	return slices.DeleteFunc(directory.lineage, func(candidate *history.Directory) bool {
		return candidate.HasLeftPath || !r.mayListFormerDirectory(directory.path, candidate.Id)
	})
}

// isMoved reports whether version is the tombstone of a rename, other than that by which macOS deletes an open file.
func isMoved(version *record.Version) bool {
	return version.IsTombstone && version.IsRenamed && !namespace.IsDeletedName(version.MovedTo.GetName())
}

// addMatch adds the latest file of child, unless that has only been renamed or the user may not read it.
func (r *userRequest) addMatch(data *searchPage, directoryPath string, child *history.Child) {
	file := child.Files[0]
	version, last := file.Version, namespace.GetLastLive(file.Version)
	if last == nil || isMoved(version) || data.IsDeletedOnly && !version.IsTombstone || child.IsDisposable() {
		return
	}
	if data.Query == "" && namespace.IsTemporary(version.Name) { // Each save of some applications deletes one.
		return
	}
	row := entryRow{Path: path.Join(directoryPath, version.Name), Version: api.NewVersion(version), IsConflictCopy: last.ConflictOf != ""}
	if !r.mayReadLastState(row.Path, file.DirectoryId, version) || !r.mayReadName(row.Path) {
		return
	}
	if version.IsTombstone {
		if node, err := r.lookupPath(row.Path); err != nil || node.IsLive() { // This site has restored it, or reused its name.
			return
		}
		if row.Version.Size = namespace.DataSize(last); r.mayReplace(row.Path) {
			row.RestoreValue = formatRestoreValue(r.encodePath(row.Path), api.FormatID(last.SaveId), row.Version.ID)
		}
	}
	data.Rows = append(data.Rows, row)
}
