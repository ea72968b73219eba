package replica

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// getInheritedStamp returns Metadata.inherited_stamp for a new file or directory with metadata in directoryID.
func (v *View) getInheritedStamp(directoryID uint64, metadata *record.Metadata) int64 {
	if len(metadata.SecurityDescriptor) == 0 || v.FormatVersion() < namespace.FormatVersion5 {
		return 0
	}
	directory, _ := v.replica.getDirectory(directoryID) // After an error, every revocation counts as unseen.
	return 1 + directory.GetMetadata().GetSecurityStamp()
}
