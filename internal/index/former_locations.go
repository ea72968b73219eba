package index

import (
	"encoding/binary"
	"errors"

	"sitefs/internal/kv"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

func (t *transaction) PutFormerLocation(location *record.FormerLocation) {
	key := append(t.formatNameKey(tableFormerLocations, namespace.NewKey(location.ParentId, location.Name)), 0)
	t.setMessage(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, location.DirectoryId), uint64(location.EndTime)), location)
}

// ListFormerLocations returns the moves and renames of directories away from key or, if its name is
// empty, away from any name in its directory.
func (x *Index) ListFormerLocations(key namespace.Key) (locations []*record.FormerLocation, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	prefix := x.view.formatNameKey(tableFormerLocations, key)
	if key.Name != "" {
		prefix = append(prefix, 0)
	}
	scanErr := x.view.snapshot.Scan(prefix, kv.PrefixEnd(prefix), func(rowKey, row []byte) bool {
		var location *record.FormerLocation
		location, err = decodeMessage[record.FormerLocation](rowKey, row)
		locations = append(locations, location)
		return err == nil
	})
	return locations, errors.Join(err, scanErr)
}
