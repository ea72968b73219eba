package index

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ErrReleased means that a named snapshot no longer exists.
var ErrReleased = errors.New("the named snapshot has been released")

// ListNamedSnapshots returns every named snapshot, oldest first.
func (x *Index) ListNamedSnapshots() ([]*record.NamedSnapshot, error) {
	snapshots, err := readPublished(x, func(v *view) ([]*record.NamedSnapshot, error) {
		prefix := v.formatTableKey(tableNamedSnapshots)
		return listRows(v, prefix, v.formatIDKey(tableNamedSnapshots, 0), 1<<31-1, decodeMessage[record.NamedSnapshot])
	})
	slices.SortStableFunc(snapshots, func(a, b *record.NamedSnapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return snapshots, err
}

// GetNamedSnapshot returns nil if there is none with id.
func (x *Index) GetNamedSnapshot(id uint64) (*record.NamedSnapshot, error) {
	return readPublished(x, func(v *view) (*record.NamedSnapshot, error) { return v.getNamedSnapshot(id) })
}

// ListContainingSnapshots returns the named snapshots in which a directory is live, oldest first.
func (x *Index) ListContainingSnapshots(directoryID uint64) ([]*record.NamedSnapshot, error) {
	return readPublished(x, func(v *view) (containing []*record.NamedSnapshot, err error) {
		snapshots, err := v.newScopeReader().listSnapshots(directoryID)
		for index := 0; index < len(snapshots) && err == nil; index++ {
			var directory *record.Directory
			if directory, err = v.newPastReader(snapshots[index]).getDirectory(directoryID); directory != nil && !directory.IsRemoved {
				containing = append(containing, snapshots[index])
			}
		}
		return containing, err
	})
}

// newPastReader returns a reader of the children and directories that snapshot contains. Its other rows are current.
func (v *view) newPastReader(snapshot *record.NamedSnapshot) *rowReader {
	getRow := func(key []byte) ([]byte, error) {
		row, err := v.getRow(formatPreservedKey(key))
		value, isPreserved, decodeErr := findPreserved(row, snapshot.Sequence)
		if err = cmp.Or(err, decodeErr); isPreserved || err != nil {
			return value, err
		}
		return v.getRow(key)
	}
	return &rowReader{v.slot, getRow, v.descriptors}
}

// findPreserved returns the value at sequence from a row of tablePreserved, which may be nil.
func findPreserved(row []byte, sequence uint64) (value []byte, isPreserved bool, _ error) {
	values, err := decodePreserved(row)
	if index := slices.IndexFunc(values, func(preserved preservedValue) bool { return preserved.endSequence > sequence }); index >= 0 {
		return values[index].value, true, err
	}
	return nil, false, err
}

// Tree reads a named snapshot. Its arguments must be directories that the snapshot contains. Once that is released,
// every method returns ErrReleased.
type Tree struct {
	index    *Index
	Snapshot *record.NamedSnapshot
}

// OpenTree returns the Tree of snapshot, which needs no Close.
func (x *Index) OpenTree(snapshot *record.NamedSnapshot) Tree { return Tree{x, snapshot} }

func readTree[T any](tree Tree, read func(v *view, past *rowReader) (T, error)) (T, error) {
	return readPublished(tree.index, func(v *view) (result T, _ error) {
		if isKept, err := v.hasNamedSnapshot(tree.Snapshot.Id); !isKept {
			return result, cmp.Or(err, ErrReleased)
		}
		return read(v, v.newPastReader(tree.Snapshot))
	})
}

// GetDirectory returns a directory as it was.
func (tree Tree) GetDirectory(id uint64) (*record.Directory, error) {
	return readTree(tree, func(_ *view, past *rowReader) (*record.Directory, error) { return past.getLinkedDirectory(id) })
}

func (r *rowReader) getLinkedDirectory(id uint64) (*record.Directory, error) {
	directory, err := r.getDirectory(id)
	if err == nil && directory == nil {
		err = fmt.Errorf("%w: index has no directory %x", record.ErrCorrupt, id)
	}
	return directory, err
}

// GetChild returns the file or directory that key had, or the zero value.
func (tree Tree) GetChild(key namespace.Key) (Child, error) {
	return readTree(tree, func(_ *view, past *rowReader) (Child, error) {
		row, err := past.getRow(past.formatNameKey(tableChildren, key))
		if row == nil || err != nil {
			return Child{}, err
		}
		return past.decodeChild(key, row)
	})
}

func (r *rowReader) decodeChild(key namespace.Key, row []byte) (child Child, err error) {
	child.FoldedName = key.Name
	if id := parseSubdirectory(row); id != 0 {
		child.Directory, err = r.getLinkedDirectory(id)
	} else {
		child.Entry, err = r.decodeEntry(key, row)
	}
	return child, err
}

// ListChildren is Index.ListChildren as it was.
func (tree Tree) ListChildren(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	return readTree(tree, func(v *view, past *rowReader) (children []Child, _ error) {
		for key, hasMore := (namespace.Key{DirectoryID: directoryID, Name: afterFoldedName}), true; hasMore && len(children) < limit; {
			rows, lastName, err := v.readPastPage(key, tree.Snapshot.Sequence, max(limit, minPastPageSize))
			if err != nil {
				return nil, err
			}
			for _, name := range slices.Sorted(maps.Keys(rows)) {
				if rows[name] == nil || len(children) == limit {
					continue
				}
				child, err := past.decodeChild(namespace.Key{DirectoryID: directoryID, Name: name}, rows[name])
				if err != nil {
					return nil, err
				}
				children = append(children, child)
			}
			key.Name, hasMore = lastName, lastName != ""
		}
		return children, nil
	})
}

// minPastPageSize bounds the scans that pass over the names which were created after a snapshot.
const minPastPageSize = 64

// readPastPage returns the rows that the names after key had at sequence, up to lastName, which is "" at the end of the
// directory. It reads at most pageSize rows of each table. A nil row is an absent name.
func (v *view) readPastPage(key namespace.Key, sequence uint64, pageSize int) (rows map[string][]byte, lastName string, _ error) {
	rows = map[string][]byte{}
	start := append(v.formatNameKey(tableChildren, key), 0)
	scanPage := func(start []byte, offset int, visit func(name string, row []byte) error) error {
		rowCount := 0
		return v.scanRows(start[:offset], start, func(rowKey, row []byte) error {
			name := string(rowKey[offset:])
			if lastName != "" && name > lastName {
				return errStopScan
			}
			if err := visit(name, bytes.Clone(row)); err != nil {
				return err
			}
			if rowCount++; rowCount == pageSize {
				lastName = name
			}
			return nil
		})
	}
	currentErr := scanPage(start, nameOffset, func(name string, row []byte) error {
		rows[name] = row
		return nil
	})
	preservedErr := scanPage(formatPreservedKey(start), nameOffset+1, func(name string, row []byte) error {
		value, isPreserved, err := findPreserved(row, sequence)
		if isPreserved {
			rows[name] = value
		}
		return err
	})
	maps.DeleteFunc(rows, func(name string, _ []byte) bool { return lastName != "" && name > lastName })
	return rows, lastName, cmp.Or(currentErr, preservedErr)
}

// PreservedFile is a state of a file that has changed since a named snapshot.
type PreservedFile struct {
	*record.Entry
	// SnapshotID is that of one snapshot that shows it.
	SnapshotID uint64
}

// ListPreservedFiles returns the earlier entries of key that named snapshots show.
func (x *Index) ListPreservedFiles(key namespace.Key) ([]PreservedFile, error) {
	return readPublished(x, func(v *view) ([]PreservedFile, error) {
		rowKey := formatPreservedKey(v.formatNameKey(tableChildren, key))
		row, err := v.getRow(rowKey)
		if row == nil || err != nil {
			return nil, err
		}
		return v.newScopeReader().decodePreservedFiles(rowKey, row)
	})
}

func (r *scopeReader) decodePreservedFiles(rowKey, row []byte) (files []PreservedFile, err error) {
	values, err := r.listNeededValues(rowKey, row)
	for index := 0; index < len(values) && err == nil; index++ {
		if isFileRow(values[index].value) {
			file := PreservedFile{SnapshotID: values[index].snapshotID}
			file.Entry, err = r.decodeEntry(parseNameKey(rowKey[1:]), values[index].value)
			files = append(files, file)
		}
	}
	return files, err
}

// VisitPreservedFiles calls visit with the ListPreservedFiles of every name of one state. visit must not use the index.
func (x *Index) VisitPreservedFiles(visit func(PreservedFile) error) error {
	return x.visitPublished(func(v *view) error {
		scopes, prefix := v.newScopeReader(), formatPreservedKey(v.formatTableKey(tableChildren))
		return v.scanRows(prefix, prefix, func(key, row []byte) error {
			files, err := scopes.decodePreservedFiles(key, row)
			for index := 0; index < len(files) && err == nil; index++ {
				err = visit(files[index])
			}
			return err
		})
	})
}

// ListPrunableKeys returns, in order, at most limit keys after startAfter of rows that hold something for released snapshots only.
func (x *Index) ListPrunableKeys(startAfter []byte, limit int) ([][]byte, error) {
	return readPublished(x, func(v *view) (keys [][]byte, err error) {
		scopes := v.newScopeReader()
		for _, table := range []byte{tableSnapshotScopes, tablePreserved} {
			prefix := v.formatTableKey(table)
			start := slices.MaxFunc([][]byte{prefix, slices.Concat(prefix[:1], startAfter, []byte{0})}, bytes.Compare)
			if !bytes.HasPrefix(start, prefix) || err != nil {
				continue
			}
			err = v.scanRows(prefix, start, func(key, row []byte) error {
				if len(keys) == limit {
					return errStopScan
				}
				pruned, err := scopes.pruneRow(key, row)
				if !bytes.Equal(pruned, row) {
					keys = append(keys, bytes.Clone(key[1:]))
				}
				return err
			})
		}
		return keys, err
	})
}
