package continuity

import "errors"

// CopyMarkerName is a file that Open creates if the disk is a file-level copy of the one that the previous run used.
// Clients may have seen later versions on the original, so the site must catch up before it serves them. The marker
// outlasts restarts, and an administrator overrides it by deleting it.
const CopyMarkerName = "restored-copy"

const copyMarkerText = `This state directory is a copy, and may be older than what clients have seen.
The gateway serves no client until it has caught up with the bucket, and then deletes this file.
If the copy is current, or old versions are acceptable, delete this file to serve at once.
`

func (t *Tracker) createCopyMarker() error {
	file, err := t.config.Disk.Create(CopyMarkerName)
	if err != nil {
		return err
	}
	_, _ = file.WriteAt([]byte(copyMarkerText), 0) // Only the name matters.
	return errors.Join(file.Close(), t.config.Disk.SyncDirectory("."))
}

// HasCopyMarker reports whether the disk has the file CopyMarkerName.
func (t *Tracker) HasCopyMarker() bool {
	_, err := t.config.Disk.Identify(CopyMarkerName)
	return err == nil
}

// RemoveCopyMarker follows the site's catch-up.
func (t *Tracker) RemoveCopyMarker() error {
	if !t.HasCopyMarker() {
		return nil
	}
	_ = t.config.Disk.Remove(CopyMarkerName) // An administrator may have been faster.
	return t.config.Disk.SyncDirectory(".")
}
