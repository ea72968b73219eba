package index

import (
	"encoding/binary"
	"math"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func (t *transaction) PutFormerLocation(location *record.FormerLocation) {
	key := append(t.formatNameKey(tableFormerLocations, namespace.NewKey(location.ParentId, location.Name)), 0)
	t.setMessage(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, location.DirectoryId), uint64(location.EndTime)), location)
}

// ListFormerLocations returns the moves and renames of directories away from key or, if its name is
// empty, away from any name in its directory.
func (x *Index) ListFormerLocations(key namespace.Key) ([]*record.FormerLocation, error) {
	return readPublished(x, func(v *view) ([]*record.FormerLocation, error) {
		prefix := v.formatNameKey(tableFormerLocations, key)
		if key.Name != "" {
			prefix = append(prefix, 0)
		}
		return listRows(v, prefix, prefix, math.MaxInt, decodeMessage[record.FormerLocation])
	})
}
