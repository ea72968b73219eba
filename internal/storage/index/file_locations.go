package index

import (
	"encoding/binary"

	"sitefs/internal/filesystem/namespace"
)

// GetFileLocation returns the name that a rename has moved a file ID to, or the zero Key.
func (x *Index) GetFileLocation(id uint64) (namespace.Key, error) {
	row, err := x.getFileRow(fileRowKey{tableFileLocations, id})
	return decodeFileLocation(row), err
}

func decodeFileLocation(row []byte) namespace.Key {
	const idBytes = 8
	if len(row) < idBytes {
		return namespace.Key{}
	}
	return namespace.Key{DirectoryID: binary.BigEndian.Uint64(row), Name: string(row[idBytes:])}
}

func (t *transaction) GetFileLocation(id uint64) namespace.Key {
	row, err := t.getRow(t.formatIDKey(tableFileLocations, id))
	t.keepError(err)
	return decodeFileLocation(row)
}

func (t *transaction) PutFileLocation(id uint64, location namespace.Key) {
	var row []byte
	if location != (namespace.Key{}) {
		row = append(binary.BigEndian.AppendUint64(nil, location.DirectoryID), location.Name...)
	}
	t.setRow(t.formatIDKey(tableFileLocations, id), row)
}
