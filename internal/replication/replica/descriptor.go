package replica

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ResolveFileDescriptor returns the descriptor in metadata or, if it stores none, the one that a file inherits
// in directoryID.
func (v *View) ResolveFileDescriptor(directoryID uint64, metadata *record.Metadata) ([]byte, error) {
	if stored := metadata.GetSecurityDescriptor(); len(stored) > 0 {
		return stored, nil
	}
	parent, err := v.ResolveDirectoryDescriptor(directoryID)
	if err != nil {
		return nil, err
	}
	return merge.InheritDescriptor(parent, nil, false)
}

// ResolveDirectoryDescriptor returns the stored or inherited descriptor of a live or removed directory.
func (v *View) ResolveDirectoryDescriptor(directoryID uint64) ([]byte, error) {
	directories, err := v.ListPathDirectories(directoryID)
	if err != nil {
		return nil, err
	}
	return merge.InheritAlongPath(directories)
}

// ListPathDirectories returns the directories from the root to a live or removed directory.
func (v *View) ListPathDirectories(directoryID uint64) ([]*record.Directory, error) {
	directories, err := v.replica.listAncestors(v.ResolveDirectoryID(directoryID))
	if err != nil {
		return nil, err
	}
	root, err := v.replica.getDirectory(namespace.RootID)
	directories = append(directories, root)
	slices.Reverse(directories)
	return directories, err
}
