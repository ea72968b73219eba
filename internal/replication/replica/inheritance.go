package replica

import (
	"slices"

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

// RestrictRevivedFile returns metadata, that of a file which comes back into directoryID, without the rights that have been
// revoked there since removalTime.
func (v *View) RestrictRevivedFile(directoryID uint64, metadata *record.Metadata, removalTime int64) (*record.Metadata, error) {
	directories, err := v.ListPathDirectories(v.ResolveDirectoryID(directoryID))
	getDirectory := func(id uint64) *record.Directory {
		if index := slices.IndexFunc(directories, func(directory *record.Directory) bool { return directory.Id == id }); index >= 0 {
			return directories[index]
		}
		return nil
	}
	for _, directory := range slices.Backward(directories) {
		metadata = merge.InheritMissedRevocations(metadata, merge.FindInheritedAccess(directory.Id, getDirectory), removalTime, false)
		if !directory.IsRemoved { // A removed one has missed the revocations too.
			break
		}
	}
	return metadata, err
}
