package continuity

import (
	"errors"
	"fmt"

	"sitefs/internal/platform"
)

// CopyMarkerName is a file that Open creates if the disk is a file-level copy of the one that the previous run used.
// Clients may have seen later versions on the original, so the site must catch up before it serves them. The marker
// outlasts restarts, and an administrator overrides it by deleting it.
const CopyMarkerName = "restored-copy"

const copyMarkerText = `This state directory is a copy, and may be older than what clients have seen.
The gateway serves no client until it has caught up with the bucket, and then deletes this file.
If the copy is current, or old versions are acceptable, delete this file to serve at once.
`

// identityFileName is an empty file that tells a pair's member from a copy. A standby's journal names no run file of its own.
const identityFileName = "disk-identity"

// DetectCopy creates the copy marker if the identity of disk is no longer previousFileID, which is empty at the first
// call. The caller stores fileID for the next one.
func DetectCopy(disk platform.Disk, previousFileID string) (fileID string, err error) {
	identity, _ := disk.Identify(identityFileName) // Without an identity there is no evidence.
	if identity.FileID != "" && previousFileID != "" {
		if identity.FileID == previousFileID {
			return previousFileID, nil
		}
		if err := CreateCopyMarker(disk); err != nil {
			return "", err
		}
	}
	_ = disk.Remove(identityFileName) // DetectPartialRestore needs a birth time after the restore.
	return createIdentityFile(disk, identityFileName).FileID, nil
}

// CreateCopyMarker durably creates the file CopyMarkerName.
func CreateCopyMarker(disk platform.Disk) error {
	file, err := disk.Create(CopyMarkerName)
	if err == nil {
		_, _ = file.WriteAt([]byte(copyMarkerText), 0) // Only the name matters.
		err = errors.Join(file.Close(), disk.SyncDirectory("."))
	}
	if err != nil {
		return fmt.Errorf("mark the state directory as a copy: %w", err)
	}
	return nil
}

// HasCopyMarker reports whether disk has the file CopyMarkerName.
func HasCopyMarker(disk platform.Disk) bool {
	_, err := disk.Identify(CopyMarkerName)
	return err == nil
}

// RemoveCopyMarker follows the site's catch-up.
func RemoveCopyMarker(disk platform.Disk) error {
	if !HasCopyMarker(disk) {
		return nil
	}
	_ = disk.Remove(CopyMarkerName) // An administrator may have been faster.
	return disk.SyncDirectory(".")
}

// HasCopyMarker is the function of that name for the tracker's disk.
func (t *Tracker) HasCopyMarker() bool { return HasCopyMarker(t.config.Disk) }

// RemoveCopyMarker is the function of that name for the tracker's disk.
func (t *Tracker) RemoveCopyMarker() error { return RemoveCopyMarker(t.config.Disk) }
