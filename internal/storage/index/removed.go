package index

import (
	"encoding/binary"
	"fmt"
	"math"

	"sitefs/internal/storage/record"
)

// ListTombstones returns at most limit tombstones whose folded names follow afterFoldedName.
func (x *Index) ListTombstones(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	return readPublished(x, func(v *view) ([]Child, error) {
		return v.listNames(tableTombstones, pageKey{directoryID, afterFoldedName, limit}, v.decodeFile)
	})
}

// ListRemovedDirectories returns the removed directories whose last parent was parentID.
func (x *Index) ListRemovedDirectories(parentID uint64) ([]*record.Directory, error) {
	return readPublished(x, func(v *view) ([]*record.Directory, error) {
		prefix := v.formatIDKey(tableRemovals, parentID)
		return listRows(v, prefix, prefix, math.MaxInt, func(rowKey, _ []byte) (directory *record.Directory, err error) {
			if len(rowKey) == len(prefix)+8 {
				directory, err = v.getDirectory(binary.BigEndian.Uint64(rowKey[len(prefix):]))
			}
			if err == nil && directory == nil {
				err = fmt.Errorf("%w: index has no directory for row %x", record.ErrCorrupt, rowKey)
			}
			return directory, err
		})
	})
}
