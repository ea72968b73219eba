package replica

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ListCurrentFileDescriptors returns the descriptors that stand for the current ACL of past, an earlier version in directoryID:
// those of its file and of any other that has taken its name, wherever they are now. It does not need the store.
func (v *View) ListCurrentFileDescriptors(directoryID uint64, past *record.Version) ([][]byte, error) {
	key := namespace.NewKey(directoryID, past.Name)
	node, err := v.Lookup(key)
	if err != nil {
		return nil, err
	}
	descriptors, err := v.listDocumentDescriptors(key, node, past.Metadata)
	if other := namespace.GetLastLive(node.Version).GetMetadata(); err == nil && other != nil && !merge.IsSameDocument(other, past.Metadata) {
		var added [][]byte
		added, err = v.listDocumentDescriptors(key, node, other)
		descriptors = append(descriptors, added...)
	}
	return descriptors, err
}

// listDocumentDescriptors finds the document of metadata, which has been at key. That now shows node.
func (v *View) listDocumentDescriptors(key namespace.Key, node Node, metadata *record.Metadata) ([][]byte, error) {
	if namespace.IsLive(node.Version) && merge.IsSameDocument(node.Version.Metadata, metadata) {
		descriptor, err := v.ResolveFileDescriptor(key.DirectoryID, node.Version.Metadata)
		return [][]byte{descriptor}, err
	}
	reader := v.replica.newFileReader()
	if renamed := namespace.FindRenamedDocument(reader, metadata); renamed != (namespace.Key{}) {
		key = renamed
	}
	// A pending rename is found by the file ID, which a save by temporary file may have changed.
	if stored := namespace.GetLastLive(reader.GetEntry(key).GetVersion()).GetMetadata(); merge.IsSameDocument(stored, metadata) {
		metadata = stored
	}
	revocations := reader.GetLineageRevocations(merge.GetDocumentID(metadata)).GetRevocations()
	renamedKey, renamed, err := v.FindRenamedFile(metadata, node.Version.GetMovedTo())
	if err := cmp.Or(err, reader.err); err != nil {
		return nil, err
	}
	if renamed.Version != nil {
		return v.listDocumentDescriptors(renamedKey, renamed, metadata)
	}
	return v.listDeletedFileDescriptors(key, metadata, revocations)
}

// listDeletedFileDescriptors follows the tombstones of a document from key. No change of a whole tree's ACLs
// reaches a deleted file, so its directory limits it too. revocations may be nil.
func (v *View) listDeletedFileDescriptors(key namespace.Key, metadata, revocations *record.Metadata) ([][]byte, error) {
	last := revocations // It outlasts the tombstone.
	for range 2 * maxPreviousNameCount {
		node, err := v.Lookup(key)
		if err != nil {
			return nil, err
		}
		if stored := namespace.GetLastLive(node.Version).GetMetadata(); merge.IsSameDocument(stored, metadata) {
			if last = stored; node.Version.MovedTo != nil {
				key = namespace.GetNameKey(node.Version.MovedTo)
				continue
			}
		} else if revocations != nil {
			last = revocations
		}
		break
	}
	descriptors, err := v.ListCurrentDirectoryDescriptors(key.DirectoryID)
	if err != nil {
		return nil, err
	}
	descriptor, err := v.ResolveFileDescriptor(key.DirectoryID, cmp.Or(last, metadata))
	return append(descriptors, descriptor), err
}

// ListCurrentDirectoryDescriptors returns the descriptor of a directory and, if it is removed, that of its nearest live ancestor.
func (v *View) ListCurrentDirectoryDescriptors(directoryID uint64) ([][]byte, error) {
	directories, err := v.ListPathDirectories(directoryID)
	if err != nil {
		return nil, err
	}
	descriptor, err := merge.InheritAlongPath(directories)
	liveCount := slices.IndexFunc(directories, (*record.Directory).GetIsRemoved)
	if liveCount < 0 || err != nil {
		return [][]byte{descriptor}, err
	}
	ancestor, err := merge.InheritAlongPath(directories[:liveCount])
	return [][]byte{descriptor, ancestor}, err
}
