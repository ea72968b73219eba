package index

import "encoding/binary"

// Listing a directory reads several rows by file ID for each pending name. Nearly all are absent.

// fileRowKey identifies a row of tableFileLocations, tableLineages or tableRevocations.
type fileRowKey struct {
	table byte
	id    uint64
}

// getFileRow returns the published row, or nil if it is absent. The caller must not modify it.
func (x *Index) getFileRow(key fileRowKey) ([]byte, error) {
	if row, isCached := x.published.Load().fileRows.Get(key); isCached {
		return row, nil
	}
	return readPublished(x, func(v *view) ([]byte, error) {
		row, err := v.getRow(v.formatIDKey(key.table, key.id))
		if err == nil {
			v.fileRows.fill(v, key.id, key, row, len(row))
		}
		return row, err
	})
}

func (t *transaction) listChangedFileRows() (keys []fileRowKey) {
	for _, write := range t.writes {
		if key := write.row.key; write.previous == nil && (key[1] == tableFileLocations || key[1] == tableLineages || key[1] == tableRevocations) {
			keys = append(keys, fileRowKey{key[1], binary.BigEndian.Uint64(key[2:])})
		}
	}
	return keys
}
