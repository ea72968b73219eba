package replica

import (
	"sitefs/internal/conflict"
	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// A client may delete a renamed file because it also sees the content at the old name, or in a conflict copy of that.
//
// Invariant: such a delete is stored only after that other holder, and the rename does not remove the holder later.

// secureRenameSource returns the changes that have to be stored before the delete of node, which key shows.
func (t *Transaction) secureRenameSource(key namespace.Key, node Node) (holderIDs []uint64, err error) {
	source := conflict.GetRenameSource(key.DirectoryID, node.Version)
	if names := node.Version.PreviousNames; source == (namespace.Key{}) && len(names) > 0 {
		source = namespace.GetNameKey(names[len(names)-1])
	}
	if _, hasCopy := t.copyIDs[key]; hasCopy || source == (namespace.Key{}) {
		return nil, nil
	}
	source.DirectoryID = t.ResolveDirectoryID(source.DirectoryID)
	if queue := t.GetQueue(source); !IsMetadataOnly(queue) {
		return t.listAwaitedCopyIDs(queue[len(queue)-1], node.Version), nil
	}
	holderID, err := t.keepRenameSource(source, key, node.Version)
	return []uint64{holderID}, err
}

// listAwaitedCopyIDs returns the prerequisites of change that are conflict copies with the content of version.
func (t *Transaction) listAwaitedCopyIDs(change *record.Change, version *record.Version) (ids []uint64) {
	for _, id := range change.PrerequisiteIds {
		if file := t.GetChange(id).GetFile(); file.GetIsConflictCopy() && namespace.HaveSameContent(file.Version, version) {
			ids = append(ids, id)
		}
	}
	return ids
}

// keepRenameSource saves source again if another site has stored its rename to destination, which shows renamed, but
// not yet its tombstone. That save outranks the tombstone in either order. It returns the ID of the change, or 0.
func (t *Transaction) keepRenameSource(source, destination namespace.Key, renamed *record.Version) (uint64, error) {
	if renamed.Site == t.replica.config.Site {
		return 0, nil
	}
	original, err := t.Lookup(source)
	if err != nil || !namespace.HaveSameContent(original.Version, renamed) || !merge.IsSameDocument(original.Version.Metadata, renamed.Metadata) {
		return 0, err
	}
	if entry, err := t.GetEntry(destination); err != nil || original.Sequence > entry.GetSequence() {
		return 0, err
	}
	if err := t.RequireScope(source.DirectoryID); err != nil {
		return 0, err
	}
	kept := original.Version
	// With its old data ID and save time, it leaves the name to a racing save.
	return t.stageFile(&record.FileChange{DirectoryId: source.DirectoryID, Version: &record.Version{
		Name: kept.Name, User: kept.User, Author: namespace.GetAuthor(kept), SaveTime: kept.SaveTime, WasStoredWhenRenamed: true,
		Metadata: kept.Metadata, Content: kept.Content, Streams: kept.Streams, DataId: namespace.GetDataID(kept), LineId: kept.LineId,
	}}, nil)
}
