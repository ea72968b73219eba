package site

import (
	"sitefs/internal/platform"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/journal"
)

// DetectPartialRestore is continuity.DetectPartialRestore for the files that change with this site's saves and with the feed.
func DetectPartialRestore(disk platform.Disk) error {
	return continuity.DetectPartialRestore(disk, journal.DefaultDirectory, positionFileName)
}
