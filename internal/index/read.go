package index

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/kv"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// Child is a live file or a live directory. Exactly one of Entry and Directory is set.
type Child struct {
	FoldedName string
	Entry      *record.Entry
	Directory  *record.Directory
}

// LastApplied returns the number of the last submission of writerID that applied. After a read
// error it returns 0, which only makes the writer submit again.
func (x *Index) LastApplied(writerID uint64) uint64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	number, err := x.view.getNumber(x.view.formatIDKey(tableWriters, writerID))
	if err != nil {
		x.config.Logger.Error("cannot read the writers table", "writer", writerID, "error", err)
	}
	return number
}

// GetEntry returns the live entry or tombstone at key, or nil. The caller must not modify it.
func (x *Index) GetEntry(key namespace.Key) (*record.Entry, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	name, err := x.view.getCachedName(key)
	return name.entry, err
}

func (v *view) getCachedName(key namespace.Key) (nameRows, error) {
	if name, isCached := v.names.Get(key); isCached {
		return name, nil
	}
	name, sizeBytes, err := v.getName(key)
	if err == nil {
		key.Name = strings.Clone(key.Name) // It may be part of a long path.
		v.names.Set(key, name, sizeBytes)
	}
	return name, err
}

// GetDirectory returns a live or removed directory, or nil.
func (x *Index) GetDirectory(id uint64) (*record.Directory, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.view.getCachedDirectory(id)
}

func (v *view) getCachedDirectory(id uint64) (*record.Directory, error) {
	if directory, _ := v.directories.Get(id); directory != nil {
		return directory, nil
	}
	directory, err := v.getDirectory(id)
	if directory != nil {
		const messageOverheadBytes = 300
		v.directories.Set(id, directory, proto.Size(directory)+messageOverheadBytes)
	}
	return directory, err
}

// GetSubdirectory returns the live directory at key, or nil.
func (x *Index) GetSubdirectory(key namespace.Key) (*record.Directory, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	name, err := x.view.getCachedName(key)
	if name.subdirectoryID == 0 || err != nil {
		return nil, err
	}
	return x.view.getCachedDirectory(name.subdirectoryID)
}

// ListChildren returns at most limit live children whose folded names follow afterFoldedName.
func (x *Index) ListChildren(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	if limit <= 0 {
		return nil, nil
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	view := x.view
	start := append(view.formatNameKey(tableChildren, namespace.Key{DirectoryID: directoryID, Name: afterFoldedName}), 0)
	var children []Child
	var err error
	scanErr := view.snapshot.Scan(start, kv.PrefixEnd(start[:nameOffset]), func(rowKey, row []byte) bool {
		key := parseNameKey(rowKey)
		child := Child{FoldedName: key.Name}
		if id := parseSubdirectory(row); id == 0 {
			child.Entry, err = view.decodeEntry(key, row)
		} else if child.Directory, err = view.getCachedDirectory(id); err == nil && child.Directory == nil {
			err = fmt.Errorf("%w: index has no directory %x", record.ErrCorrupt, id)
		}
		children = append(children, child)
		return err == nil && len(children) < limit
	})
	if err = errors.Join(err, scanErr); err != nil {
		return nil, err
	}
	return children, nil
}

type messagePointer[T any] interface {
	*T
	proto.Message
}

func decodeMessage[T any, P messagePointer[T]](_, row []byte) (P, error) {
	message := P(new(T))
	return message, proto.Unmarshal(row, message)
}

// getMessage returns nil if the row is absent.
func getMessage[T any, P messagePointer[T]](rows *rowReader, key []byte) (P, error) {
	row, err := rows.getRow(key)
	if row == nil || err != nil {
		return nil, err
	}
	return decodeMessage[T, P](key, row)
}

// GetImportedObject returns the record of a plain key, or nil.
func (x *Index) GetImportedObject(key string) (*record.ImportedObject, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return getMessage[record.ImportedObject](&x.view.rowReader, append(x.view.formatTableKey(tableImports), key...))
}

// ListReports returns the reports that have not been dismissed.
func (x *Index) ListReports() ([]*record.Report, error) {
	return listMessages[record.Report](x, tableReports)
}

// SelectReports returns the reports that isSelected accepts, and the number of the others.
func (x *Index) SelectReports(isSelected func(*record.Report) bool) (selected []*record.Report, omittedCount int, err error) {
	err = scanTable(x, tableReports, func(_ *view, key, row []byte) error {
		report, err := decodeMessage[record.Report](key, row)
		if err == nil && isSelected(report) {
			selected = append(selected, report)
		} else {
			omittedCount++
		}
		return err
	})
	return selected, omittedCount, err
}

// ListSites returns the last status of each site, by name.
func (x *Index) ListSites() ([]*record.SiteStatus, error) {
	return listMessages[record.SiteStatus](x, tableSites)
}

// ListConflictCopies returns the live entries that have conflict_of set.
func (x *Index) ListConflictCopies() ([]*record.Entry, error) {
	return listTable(x, tableConflicts, func(pinned *view, key, _ []byte) (*record.Entry, error) {
		if len(key) < nameOffset {
			return nil, record.ErrCorrupt
		}
		return pinned.getEntry(parseNameKey(key))
	})
}
