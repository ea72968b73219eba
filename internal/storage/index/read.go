package index

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// LastApplied returns the number of the last submission of writerID that applied. After a read
// error it returns 0, which only makes the writer submit again.
func (x *Index) LastApplied(writerID uint64) uint64 {
	number, err := readPublished(x, func(v *view) (uint64, error) { return v.getNumber(v.formatIDKey(tableWriters, writerID)) })
	if err != nil {
		x.config.Logger.Error("cannot read the writers table", "writer", writerID, "error", err)
	}
	return number
}

// GetEntry returns the live entry or tombstone at key, or nil. The caller must not modify it.
func (x *Index) GetEntry(key namespace.Key) (*record.Entry, error) {
	name, err := x.getCachedName(key)
	return name.entry, err
}

func (x *Index) getCachedName(key namespace.Key) (nameRows, error) {
	if name, isCached := x.published.Load().names.Get(key); isCached {
		return name, nil
	}
	return readPublished(x, func(v *view) (nameRows, error) {
		name, err := v.getName(key)
		if err == nil {
			key.Name = strings.Clone(key.Name) // It may be part of a long path.
			v.names.fill(v, key.DirectoryID, key, name, name.sizeBytes)
		}
		return name, err
	})
}

// GetDirectory returns a live or removed directory, or nil.
func (x *Index) GetDirectory(id uint64) (*record.Directory, error) {
	if directory, isCached := x.published.Load().directories.Get(id); isCached {
		return directory, nil
	}
	return readPublished(x, func(v *view) (*record.Directory, error) { return v.getCachedDirectory(id) })
}

func (v *view) getCachedDirectory(id uint64) (*record.Directory, error) {
	if directory, isCached := v.directories.Get(id); isCached && v.directories.isCurrent(id, v.checkpoint.Position) {
		return directory, nil
	}
	directory, err := v.getDirectory(id)
	if err == nil {
		const messageOverheadBytes = 300
		v.directories.fill(v, id, id, directory, proto.Size(directory)+messageOverheadBytes)
	}
	return directory, err
}

// GetSubdirectory returns the live directory at key, or nil.
func (x *Index) GetSubdirectory(key namespace.Key) (*record.Directory, error) {
	for {
		published := x.published.Load()
		name, err := x.getCachedName(key)
		if name.subdirectoryID == 0 || err != nil {
			return nil, err
		}
		// Both rows must be of one state.
		if directory, err := x.GetDirectory(name.subdirectoryID); err != nil || x.published.Load() == published {
			return directory, err
		}
	}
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
	return readPublished(x, func(v *view) (*record.ImportedObject, error) {
		return getMessage[record.ImportedObject](&v.rowReader, append(v.formatTableKey(tableImports), key...))
	})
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
