package journal

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"sitefs/internal/platform"
)

// Zeros over the last frames of both a segment and its mirror look like a journal that never had them. So a third file, the end
// marker, has the number of a start or group frame that was durable, and its CRC-32C, in little-endian order. It needs no sync,
// since an older value is true as well.

const (
	endMarkerPrefix = "synced-end-of-"
	endMarkerBytes  = 12
)

// writeEndMarker ignores errors, which leave an older marker or none. It requires mirror.lock.
func (j *Journal) writeEndMarker(syncedNumber uint64) {
	if j.endMarker == nil {
		return
	}
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, endMarkerBytes), syncedNumber)
	_, _ = j.endMarker.WriteAt(binary.LittleEndian.AppendUint32(encoded, computeChecksum(0, encoded)), 0)
}

// openEndMarker returns the marker's frame number, or 0 unless it is intact.
func (j *Journal) openEndMarker() (syncedNumber uint64) {
	name := endMarkerPrefix + j.config.Directory
	file, err := j.config.Disk.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = j.config.Disk.Create(name)
	}
	if err != nil {
		return 0
	}
	j.endMarker = file
	encoded := make([]byte, endMarkerBytes)
	if count, _ := file.ReadAt(encoded, 0); count < endMarkerBytes || binary.LittleEndian.Uint32(encoded[8:]) != computeChecksum(0, encoded[:8]) {
		return 0
	}
	return binary.LittleEndian.Uint64(encoded)
}

// RemoveEndMarker must precede the replacement of the journal in DefaultDirectory by a copy that may end earlier.
func RemoveEndMarker(disk platform.Disk) error {
	if err := disk.Remove(endMarkerPrefix + DefaultDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDirectory(".")
}
