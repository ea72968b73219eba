package replica

import (
	"cmp"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// getCopiedDocumentID returns the document of which queue ends with a new conflict copy, or 0.
func getCopiedDocumentID(queue []*record.Change) uint64 {
	if len(queue) == 0 || !queue[0].GetFile().IsConflictCopy {
		return 0
	}
	return queue[len(queue)-1].GetFile().Version.Metadata.GetCopiedDocumentId()
}

// FindDocumentCopy returns the name and the node of the conflict copy that the document of version has become, under any
// name, or a zero Node. The document was still at its name at the feed position seenSequence. A copy that grants more than
// version does in directoryID does not count.
func (v *View) FindDocumentCopy(directoryID uint64, version *record.Version, seenSequence uint64) (namespace.Key, Node, error) {
	key, node, err := v.findLatestCopy(version, seenSequence)
	if err != nil || !namespace.IsLive(node.Version) {
		return key, Node{}, err
	}
	descriptor, err := v.ResolveFileDescriptor(key.DirectoryID, node.Version.Metadata)
	limit, limitErr := v.ResolveFileDescriptor(directoryID, version.Metadata)
	if _, grantsMore := merge.RestrictDACL(&record.Metadata{SecurityDescriptor: descriptor}, &record.Metadata{SecurityDescriptor: limit}); grantsMore {
		node = Node{}
	}
	return key, node, cmp.Or(err, limitErr)
}

func (v *View) findLatestCopy(version *record.Version, seenSequence uint64) (namespace.Key, Node, error) {
	documentID := merge.GetDocumentID(version.Metadata)
	findCopy := func(key namespace.Key, copied *record.Version) (namespace.Key, Node, error) {
		return v.FindRenamedFile(copied.Metadata, &record.FileName{DirectoryId: key.DirectoryID, Name: key.Name})
	}
	if changes := v.replica.pending.copies.get(documentID); len(changes) > 0 {
		file := changes[len(changes)-1].GetFile()
		if key, node, err := findCopy(GetKey(file), file.Version); err != nil || node.IsLive() {
			return key, node, err
		}
	}
	key, err := v.replica.getFileLocation(namespace.GetCopyLocationID(documentID))
	if err != nil || key == (namespace.Key{}) {
		return key, Node{}, err
	}
	entry, err := v.GetEntry(key)
	copied := namespace.GetLastLive(entry.GetVersion())
	// A copy is stored before its original leaves. Any other copy from before seenSequence is of an earlier conflict.
	if copied == nil || entry.Sequence <= seenSequence && namespace.GetDataID(copied) != namespace.GetDataID(version) {
		return key, Node{}, err
	}
	return findCopy(key, copied)
}
