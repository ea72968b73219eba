package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

const listPageSize = 1024

// Directory is a directory during one period in which it had a path. Name and ParentId are those of that
// period, and the other fields of the record are current.
type Directory struct {
	*record.Directory
	// Move, if not nil, ended the period.
	Move *record.FormerLocation
	// HasLeftPath means that it or an ancestor was moved, so its later changes belong to another path.
	HasLeftPath bool
	// startTime is that of the move that gave it its name, or 0. endTime is math.MaxInt64 while it has the path.
	startTime, endTime int64
	// parent is nil for the root.
	parent *Directory
}

// IsLive reports whether the directory still has the path.
func (d *Directory) IsLive() bool { return d.endTime == math.MaxInt64 }

func (d *Directory) endsAfter(instant time.Time) bool {
	return d.IsLive() || time.Unix(0, d.endTime).After(instant)
}

// ArrivedAfter reports whether a move or rename after instant gave the directory its name.
func (d *Directory) ArrivedAfter(instant time.Time) bool {
	return time.Unix(0, d.startTime).After(instant)
}

// WasCreatedAfter reports whether the creation time, which a client can set, is after instant.
func (d *Directory) WasCreatedAfter(instant time.Time) bool {
	return d.Metadata.GetCreationTime() > namespace.ConvertToFileTime(instant.UnixNano())
}

// newSubdirectory returns the period of stored in d that ended with move, or its last one if move is nil.
// It returns nil if d had left its path before that period, or lies beneath that period.
func (d *Directory) newSubdirectory(stored *record.Directory, move *record.FormerLocation) *Directory {
	result := &Directory{Directory: stored, Move: move, HasLeftPath: d.HasLeftPath || move != nil, startTime: stored.MoveTime, endTime: d.endTime, parent: d}
	if move != nil {
		result.Directory = namespace.CopyDirectory(stored)
		result.ParentId, result.Name = move.ParentId, move.Name
		result.startTime, result.endTime = move.StartTime, min(d.endTime, move.EndTime)
	} else if stored.IsRemoved {
		result.endTime = min(d.endTime, stored.RemovalTime)
	}
	if d.HasLeftPath && result.startTime > d.endTime {
		return nil
	}
	// Periods have the times of different sites, so two directories can each seem to have been in the other.
	for ancestor := d; ancestor != nil; ancestor = ancestor.parent {
		if ancestor.Id == result.Id && ancestor.startTime == result.startTime {
			return nil
		}
	}
	return result
}

// isFromOtherPath reports whether d was made after an ancestor had left the path.
func (d *Directory) isFromOtherPath() bool {
	return d.parent != nil && d.parent.HasLeftPath && d.WasCreatedAfter(time.Unix(0, d.parent.endTime))
}

// Lineage lists the directories that have had one path: the live one, if any, then those that were
// removed or moved away, latest first.
type Lineage []*Directory

// GetLive returns the live directory, or nil.
func (l Lineage) GetLive() *Directory {
	if len(l) == 0 || !l[0].IsLive() {
		return nil
	}
	return l[0]
}

// GetAt returns the directory that had the path at instant, or else the next to get it, or nil. So a
// directory's history follows it to its new path.
func (l Lineage) GetAt(instant time.Time) *Directory {
	for _, directory := range slices.Backward(l) {
		if directory.endsAfter(instant) {
			return directory
		}
	}
	return nil
}

// GetChildAt is GetAt among the directories that were in parent, which is nil for the root's lineage.
func (l Lineage) GetChildAt(parent *Directory, instant time.Time) *Directory {
	return l.selectChildren(parent).GetAt(instant)
}

// selectLastPeriods returns one period of each directory, which has the children of all the others. Otherwise a
// lineage would double at each level whose directory has returned to its name.
func (l Lineage) selectLastPeriods() (selected Lineage) {
	isSelected := map[uint64]bool{}
	for _, directory := range l {
		if !isSelected[directory.Id] {
			isSelected[directory.Id], selected = true, append(selected, directory)
		}
	}
	return selected
}

// selectChildren returns the directories that were in parent, which is nil for the root's lineage.
func (l Lineage) selectChildren(parent *Directory) Lineage {
	return slices.DeleteFunc(slices.Clone(l), func(directory *Directory) bool { return parent != nil && directory.ParentId != parent.Id })
}

func (l Lineage) sort() {
	slices.SortFunc(l, func(a, b *Directory) int {
		return cmp.Or(cmp.Compare(b.endTime, a.endTime), cmp.Compare(b.Metadata.GetCreationTime(), a.Metadata.GetCreationTime()), cmp.Compare(a.Id, b.Id))
	})
}

// File is the file or tombstone of one name in one directory.
type File struct {
	*record.Entry
	Parent *Directory
	// isPastEntry means that Entry is not the current one, and history is read from it backwards.
	isPastEntry bool
	// isFormerName means that Entry is a save under a name that the file has left. Parent is then nil.
	isFormerName bool
}

// Child is everything that one name of a Lineage has held.
type Child struct {
	FoldedName string
	// Files are in the order of the parent Lineage.
	Files       []File
	Directories Lineage
	// lacksLockedFile is set if the name has namespace.ListLockedNames, and the directory has never had any of them.
	lacksLockedFile bool
}

// Exists reports whether the name has ever been used.
func (c *Child) Exists() bool { return len(c.Files)+len(c.Directories) > 0 }

// GetEntry returns the entry in directory, which may be nil, or nil.
func (c *Child) GetEntry(directory *Directory) *record.Entry {
	for _, file := range c.Files {
		if directory != nil && file.DirectoryId == directory.Id {
			return file.Entry
		}
	}
	return nil
}

// ResolvePath returns the root and each component of a slash-separated path.
func (r *Reader) ResolvePath(path string) ([]*Child, error) {
	root, err := r.config.Index.GetDirectory(namespace.RootID)
	components := []*Child{{Directories: Lineage{{Directory: root, endTime: math.MaxInt64}}}}
	if path == "" || err != nil {
		return components, err
	}
	for name := range strings.SplitSeq(path, "/") {
		parents := components[len(components)-1].Directories
		child, err := r.lookupChild(parents, namespace.FoldName(name))
		if unescaped := namespace.UnescapeName(name); err == nil && unescaped != name && !child.Exists() {
			child, err = r.lookupChild(parents, namespace.FoldName(unescaped))
		}
		if err != nil {
			return nil, err
		}
		components = append(components, child)
	}
	return components, nil
}

func (r *Reader) lookupChild(parents Lineage, foldedName string) (*Child, error) {
	child, err := r.lookupEntries(parents, foldedName)
	if err != nil {
		return nil, err
	}
	for _, name := range namespace.ListLockedNames(foldedName) {
		locked, err := r.lookupEntries(parents, name)
		if err != nil {
			return nil, err
		}
		if child.lacksLockedFile = !locked.Exists(); locked.Exists() {
			break
		}
	}
	return child, nil
}

// lookupEntries is lookupChild without Child.lacksLockedFile.
func (r *Reader) lookupEntries(parents Lineage, foldedName string) (*Child, error) {
	child := &Child{FoldedName: foldedName}
	for _, parent := range parents.selectLastPeriods() {
		key := namespace.Key{DirectoryID: parent.Id, Name: foldedName}
		entry, err := r.config.Index.GetEntry(key)
		if err != nil {
			return nil, err
		}
		live, err := r.config.Index.GetSubdirectory(key)
		if err != nil {
			return nil, err
		}
		child.add(parent, index.Child{Entry: entry, Directory: live}, nil)
		if err := r.visitFormerSubdirectories(key, func(row index.Child, move *record.FormerLocation) { child.add(parent, row, move) }); err != nil {
			return nil, err
		}
	}
	child.Directories.sort()
	return child, nil
}

// visitFormerSubdirectories visits the directories that were removed at key or moved away from it. An
// empty name stands for all names.
func (r *Reader) visitFormerSubdirectories(key namespace.Key, visit func(index.Child, *record.FormerLocation)) error {
	removed, err := r.config.Index.ListRemovedDirectories(key.DirectoryID)
	if err != nil {
		return err
	}
	for _, directory := range removed {
		if name := namespace.FoldName(directory.Name); key.Name == "" || name == key.Name {
			visit(index.Child{FoldedName: name, Directory: directory}, nil)
		}
	}
	moves, err := r.config.Index.ListFormerLocations(key)
	if err != nil {
		return err
	}
	for _, move := range moves {
		directory, err := r.config.Index.GetDirectory(move.DirectoryId)
		if err != nil {
			return err
		}
		visit(index.Child{FoldedName: namespace.FoldName(move.Name), Directory: directory}, move)
	}
	return nil
}

func (c *Child) add(parent *Directory, row index.Child, move *record.FormerLocation) {
	if row.Entry != nil {
		c.Files = append(c.Files, File{Entry: row.Entry, Parent: parent})
	}
	if row.Directory == nil {
		return
	}
	if directory := parent.newSubdirectory(row.Directory, move); directory != nil {
		c.Directories = append(c.Directories, directory)
	}
}

// ListChildren returns every name that the directories of parents hold or held, in order.
func (r *Reader) ListChildren(parents Lineage) ([]*Child, error) {
	children := map[string]*Child{}
	for _, parent := range parents.selectLastPeriods() {
		add := func(row index.Child, move *record.FormerLocation) {
			child := cmp.Or(children[row.FoldedName], &Child{FoldedName: row.FoldedName})
			if child.add(parent, row, move); child.Exists() {
				children[row.FoldedName] = child
			}
		}
		for _, list := range []listFunc{r.config.Index.ListChildren, r.config.Index.ListTombstones} {
			if err := visitPages(list, parent.Id, func(row index.Child) { add(row, nil) }); err != nil {
				return nil, err
			}
		}
		if err := r.visitFormerSubdirectories(namespace.Key{DirectoryID: parent.Id}, add); err != nil {
			return nil, err
		}
	}
	sorted := slices.SortedFunc(maps.Values(children), func(a, b *Child) int { return strings.Compare(a.FoldedName, b.FoldedName) })
	for _, child := range sorted {
		child.Directories.sort()
		lockedNames := namespace.ListLockedNames(child.FoldedName)
		child.lacksLockedFile = lockedNames != nil && !slices.ContainsFunc(lockedNames, func(name string) bool { return children[name] != nil })
	}
	return sorted, nil
}

type listFunc func(directoryID uint64, afterFoldedName string, limit int) ([]index.Child, error)

func visitPages(list listFunc, directoryID uint64, visit func(index.Child)) error {
	for afterName := ""; ; {
		page, err := list(directoryID, afterName, listPageSize)
		if err != nil {
			return err
		}
		for _, row := range page {
			visit(row)
			afterName = row.FoldedName
		}
		if len(page) < listPageSize {
			return nil
		}
	}
}
