package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const fileName = "settings"

// LocalCopy is a version in a state directory. It is not encrypted, so that it outlasts a change of the secret.
type LocalCopy struct {
	// VolumeID is that of the volume whose bucket has the version.
	VolumeID uint64   `json:"volume_id,string"`
	Version  *Version `json:"version"`
}

// ReadLocalCopy returns nil if the copy on disk is absent, damaged or of another volume than volumeID.
func ReadLocalCopy(disk platform.Disk, volumeID uint64, logger *slog.Logger) (*Version, error) {
	var framed wrapperspb.BytesValue
	var saved LocalCopy
	encoded, err := platform.ReadFile(disk, fileName)
	if err == nil {
		err = record.Decode(encoded, &framed)
	}
	if err == nil {
		saved, err = decodeDocument[LocalCopy](framed.Value)
	}
	switch {
	case errors.Is(err, record.ErrCorrupt):
		logger.Error("the copy of the firm's settings is damaged, and will be read from the store", "path", fileName, "error", err)
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("read %s in state_directory: %w", fileName, err)
	case saved.VolumeID == volumeID:
		return saved.Version, nil
	}
	return nil, nil
}

// Write durably replaces the copy on disk.
func (c LocalCopy) Write(disk platform.Disk) error {
	if err := platform.ReplaceFile(disk, fileName, record.Encode(wrapperspb.Bytes(encodeDocument(c)))); err != nil {
		return fmt.Errorf("save version %d in state_directory: %w", c.Version.Number, err)
	}
	return nil
}
