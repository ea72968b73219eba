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

// FindFormerLocation returns the location that directoryID had at instant (Unix nanoseconds) and has left since, or nil. It scans
// the locations of all directories.
func (x *Index) FindFormerLocation(directoryID uint64, instant int64) (*record.FormerLocation, error) {
	return readPublished(x, func(v *view) (*record.FormerLocation, error) {
		prefix := v.formatTableKey(tableFormerLocations)
		locations, err := listRows(v, prefix, prefix, math.MaxInt, decodeMessage[record.FormerLocation])
		for _, location := range locations {
			if location.DirectoryId == directoryID && location.StartTime <= instant && instant < location.EndTime {
				return location, err
			}
		}
		return nil, err
	})
}
