package index

import (
	"encoding/binary"

	"sitefs/internal/namespace"
)

// GetFileLocation returns the name that a rename has moved a file ID to, or the zero Key.
func (x *Index) GetFileLocation(id uint64) (namespace.Key, error) {
	return readPublished(x, func(v *view) (namespace.Key, error) { return v.getFileLocation(id) })
}

func (r *rowReader) getFileLocation(id uint64) (namespace.Key, error) {
	const idBytes = 8
	row, err := r.getRow(r.formatIDKey(tableFileLocations, id))
	if len(row) < idBytes {
		return namespace.Key{}, err
	}
	return namespace.Key{DirectoryID: binary.BigEndian.Uint64(row), Name: string(row[idBytes:])}, err
}

func (t *transaction) GetFileLocation(id uint64) namespace.Key {
	location, err := t.getFileLocation(id)
	t.keepError(err)
	return location
}

func (t *transaction) PutFileLocation(id uint64, location namespace.Key) {
	var row []byte
	if location != (namespace.Key{}) {
		row = append(binary.BigEndian.AppendUint64(nil, location.DirectoryID), location.Name...)
	}
	t.setRow(t.formatIDKey(tableFileLocations, id), row)
}
