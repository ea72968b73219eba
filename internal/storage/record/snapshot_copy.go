package record

import "fmt"

// SnapshotCopyPrefix holds copies of the noncurrent objects that named snapshots need, since a backup has only current objects.
const SnapshotCopyPrefix = "named-snapshots/"

// PlainCopySuffix follows FormatSnapshotCopyKey in the key of the copy of an adopted object.
const PlainCopySuffix = ".plain"

// FormatSnapshotCopyKey returns the key of the copy of the entry object that holds content.
func FormatSnapshotCopyKey(content *Content) string {
	return fmt.Sprintf("%s%x", SnapshotCopyPrefix, content.Hash)
}
