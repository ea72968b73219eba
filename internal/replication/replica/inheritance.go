package replica

import (
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// DescribeInheritance returns Metadata.inheritance for a new file or directory with metadata in directoryID. replaced is the
// deleted file whose name it takes, or nil.
func (v *View) DescribeInheritance(directoryID uint64, metadata *record.Metadata, replaced *record.Version) *record.Inheritance {
	if len(metadata.SecurityDescriptor) == 0 || v.FormatVersion() < namespace.FormatVersion5 {
		return nil
	}
	parent := merge.FindInheritedAccess(directoryID, func(id uint64) *record.Directory {
		directory, _ := v.replica.getDirectory(id) // After an error, every revocation counts as unseen.
		return directory
	})
	return &record.Inheritance{
		SeenRevocationIds:     merge.ListForeignRevocationIDs(parent, v.replica.config.Site),
		ReplacedSecurityStamp: replaced.GetMetadata().GetSecurityStamp(),
	}
}

// resolveReplacedDescriptor returns Version.replaced_descriptor for the successor of base, which may be nil, in directoryID.
func (v *View) resolveReplacedDescriptor(directoryID uint64, base *record.Version) ([]byte, error) {
	replaced := namespace.GetLastLive(base)
	// A save can first move its file aside.
	if replaced == nil || base.IsTombstone && !base.IsRenamed || len(replaced.Metadata.GetSecurityDescriptor()) > 0 || v.FormatVersion() < namespace.FormatVersion5 {
		return nil, nil
	}
	return v.ResolveFileDescriptor(directoryID, replaced.Metadata)
}
