package replica

import (
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// A client may delete a renamed file because it also sees the content at the old name, or in a conflict copy of that.
//
// Invariant: such a delete is stored only after that other holder, and the rename does not remove the holder later.

// secureRenameSource returns the changes that have to be stored before the delete of node, which key shows.
func (t *Transaction) secureRenameSource(key namespace.Key, node Node) (holderIDs []uint64, err error) {
	if _, hasCopy := t.copyIDs[key]; hasCopy {
		return nil, nil
	}
	source, storedKey := savestep.GetRenameSource(key.DirectoryID, node.Version), key
	if names := node.Version.PreviousNames; len(names) > 0 {
		source, storedKey = namespace.GetNameKey(names[len(names)-1]), namespace.GetNameKey(names[0])
	}
	if queue := t.GetQueue(source); len(queue) > 0 {
		holderIDs = t.listAwaitedCopyIDs(queue[len(queue)-1], node.Version)
	}
	renamed, err := t.GetEntry(storedKey)
	if err != nil {
		return nil, err
	}
	holderID, err := t.keepRenameSource(renamed, node.Version.Metadata)
	if holderID == 0 && err == nil {
		holderID, err = t.keepSourceOfChangedFile(key, node.Version)
	}
	return append(holderIDs, holderID), err
}

// keepSourceOfChangedFile is keepRenameSource for deleted at key, whose link to the source a later version has replaced.
func (t *Transaction) keepSourceOfChangedFile(key namespace.Key, deleted *record.Version) (uint64, error) {
	if savestep.HasAsideName(deleted) {
		return 0, nil
	}
	source, err := t.replica.getFileLocation(namespace.GetSourceLocationID(deleted.Metadata))
	if err != nil || source == (namespace.Key{}) || source == key {
		return 0, err
	}
	original, err := t.GetEntry(source)
	if err != nil {
		return 0, err
	}
	return t.repeatShownSource(source, original.GetVersion())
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

// keepRenameSource saves the document of deleted again at its old name if another site has stored its rename as renamed,
// but not yet the tombstone. That save survives the tombstone in either order. It returns the ID of the change, or 0.
func (t *Transaction) keepRenameSource(renamed *record.Entry, deleted *record.Metadata) (uint64, error) {
	source := savestep.GetRenameSource(renamed.GetDirectoryId(), renamed.GetVersion())
	if source == (namespace.Key{}) || renamed.Version.Site == t.replica.config.Site {
		return 0, nil
	}
	original, err := t.GetEntry(source)
	isSameFile := namespace.HaveSameContent(original.GetVersion(), renamed.Version) && merge.IsSameDocument(original.Version.Metadata, deleted)
	if !isSameFile || original.Sequence > renamed.Sequence {
		return 0, err
	}
	return t.repeatShownSource(source, original.Version)
}

// repeatShownSource calls stageRenameSource if source still shows the data of original.
func (t *Transaction) repeatShownSource(source namespace.Key, original *record.Version) (uint64, error) {
	shown, err := t.Lookup(source)
	if err != nil || !namespace.IsLive(shown.Version) || namespace.GetDataID(shown.Version) != namespace.GetDataID(original) {
		return 0, err
	}
	return t.stageRenameSource(source.DirectoryID, shown.Version)
}

// MustRestoreRenameSource reports whether tombstone renames the file of entry away, and another site has deleted it
// since. That site saw both names, but may have changed the file too much for keepRenameSource to know.
func (v *View) MustRestoreRenameSource(tombstone *record.Change, entry *record.Entry) (bool, error) {
	removal, queue := v.ResolveNames(tombstone.GetFile().Version), v.GetQueue(GetKey(tombstone.GetFile()))
	renamed := removal.Replaced.GetMetadata()
	hasReturned := merge.IsSameDocument(renamed, queue[len(queue)-1].GetFile().Version.Metadata)
	if hasReturned || !merge.IsSameDocument(renamed, entry.Version.Metadata) {
		return false, nil
	}
	return v.isDestinationDeleted(removal)
}

// RestoreRenameSource keeps such a file at its name, or as a conflict copy if later changes have reused that or it
// needs a stricter DACL.
func (r *Reconciliation) RestoreRenameSource(tombstone *record.Change, entry *record.Entry) error {
	kept, queue := tombstone.GetFile().Version.Replaced, r.GetQueue(GetKey(tombstone.GetFile()))
	if namespace.GetDataID(kept) == namespace.GetDataID(entry.Version) && queue[0] == tombstone {
		kept = namespace.LocateVersion(entry) // It may have newer named streams.
	}
	restricted, err := r.restrictTemporaryFile(entry.DirectoryId, kept, r.ResolveNames(tombstone.GetFile().Version).MovedTo)
	if err != nil {
		return err
	}
	if tombstone == queue[len(queue)-1] && restricted == kept {
		if tombstone.GetFile().Attempt != nil { // If that put still succeeds, the restored file follows it.
			r.Modify(tombstone).GetFile().Attempt = nil
		}
		_, err := r.stageRenameSource(entry.DirectoryId, kept)
		return err
	}
	_, copyID, err := r.stageConflictCopy(entry.DirectoryId, restricted, entry.Version)
	modified := r.Modify(tombstone)
	modified.GetFile().IsRenameSource = false // The copy is made only once.
	if copyID != 0 {
		modified.PrerequisiteIds = append(modified.PrerequisiteIds, copyID)
	}
	return err
}

// restrictTemporaryFile returns kept, or a copy with only the access that movedTo grants if kept is a temporary file
// with another DACL. The rename that ends a save gives it the DACL of its document.
func (v *View) restrictTemporaryFile(directoryID uint64, kept *record.Version, movedTo *record.FileName) (*record.Version, error) {
	if !namespace.IsTemporary(kept.Name) || kept.Metadata == nil {
		return kept, nil
	}
	destination, err := v.GetEntry(namespace.GetNameKey(movedTo))
	document := namespace.GetLastLive(destination.GetVersion())
	if err != nil || document == nil || merge.HaveSameDACL(kept.Metadata, document.Metadata) {
		return kept, err
	}
	restricted := namespace.WithMetadata(kept, merge.CopyMetadata(kept.Metadata))
	return restricted, v.restrictAccess(directoryID, restricted.Metadata, document)
}

// isDestinationDeleted reports whether another site has deleted the file that the tombstone removal has renamed.
func (v *View) isDestinationDeleted(removal *record.Version) (bool, error) {
	if removal.MovedTo == nil {
		return false, nil
	}
	for count, movedTo := 0, removal.MovedTo; movedTo != nil && count < maxPreviousNameCount; count++ {
		key := namespace.GetNameKey(movedTo)
		destination, err := v.GetEntry(key)
		isRemovedRemotely := destination.GetVersion().GetIsTombstone() && destination.Version.Site != v.replica.config.Site
		wasNeverStored := count > 0 && namespace.IsEmpty(destination)
		if err != nil || !isRemovedRemotely && !wasNeverStored {
			return false, err
		}
		if count == 0 && v.survivesDelete(key, removal.Replaced, destination) {
			return false, nil
		}
		movedTo = destination.GetVersion().GetMovedTo()
	}
	_, renamed, err := v.FindRenamedFile(removal.Replaced.Metadata, removal.MovedTo)
	return err == nil && !renamed.IsLive(), err
}

// survivesDelete reports whether temporary is a temporary file whose rename to key is unaffected by the tombstone of
// destination: that has removed an earlier version or another file, or a later save at this site overrides it.
func (v *View) survivesDelete(key namespace.Key, temporary *record.Version, destination *record.Entry) bool {
	if !namespace.IsTemporary(temporary.Name) {
		return false
	}
	if deleted := destination.Version.Replaced; deleted != nil && (deleted.SaveTime <= temporary.SaveTime || !mayBeDuplicate(deleted, temporary)) {
		return true
	}
	queue := v.GetQueue(key)
	return len(queue) > 0 && queue[0].GetFile().BaseWasLive && !isTombstone(queue[len(queue)-1]) && !IsOverridden(queue, destination)
}

// mayBeDuplicate reports whether version has the identity or the content of source, as the destination of its rename has.
func mayBeDuplicate(version, source *record.Version) bool {
	hasSameFileID := version.Metadata.GetFileId() == source.Metadata.GetFileId()
	return hasSameFileID || merge.IsSameDocument(version.Metadata, source.Metadata) || namespace.HaveSameContent(version, source)
}

// EndsWithRenameSource reports whether queue ends with the unedited data of a change of stageRenameSource.
func EndsWithRenameSource(queue []*record.Change) bool {
	first, last := queue[0].GetFile().Version, queue[len(queue)-1].GetFile().Version
	return keepsRenameSource(last) || keepsRenameSource(first) && last.DataId == first.DataId
}

// keepsRenameSource reports whether stageRenameSource made version, which may be nil.
func keepsRenameSource(version *record.Version) bool {
	return version.GetWasStoredWhenRenamed() && version.RenamedFrom == ""
}

// stageRenameSource saves kept again. With its old data ID and save time, it leaves the name to a racing save.
func (t *Transaction) stageRenameSource(directoryID uint64, kept *record.Version) (uint64, error) {
	if err := t.RequireScope(directoryID); err != nil {
		return 0, err
	}
	return t.stageFile(&record.FileChange{DirectoryId: directoryID, Version: &record.Version{
		Name: kept.Name, User: kept.User, Author: namespace.GetAuthor(kept), SaveTime: kept.SaveTime, WasStoredWhenRenamed: true,
		Metadata: kept.Metadata, Content: kept.Content, Streams: kept.Streams, DataId: namespace.GetDataID(kept), LineId: kept.LineId,
	}}, nil)
}
