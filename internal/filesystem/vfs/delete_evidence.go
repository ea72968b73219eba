package vfs

import (
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file gathers the facts about a delete for package conflict.

// describeDelete returns the evidence about client's delete of the live file at key, and the name that the file's last
// writer meant to save, if that is another.
func (t *transaction) describeDelete(client Client, key namespace.Key, shown replica.Node) (evidence conflict.Evidence, savedName *record.FileName, err error) {
	v, version := t.volume, shown.Version
	state, err := getNameState(t.View, key)
	if err != nil {
		return evidence, nil, err
	}
	own, err := v.getOwnRecord(t.View, key, client)
	if err != nil {
		return evidence, nil, err
	}
	deleted := v.newSnapshot(state, shown)
	evidence = conflict.Evidence{Operation: conflict.OperationDelete, Name: conflict.ClassifyName(key.Name, version)}
	evidence.ArrivedRecently, evidence.Delete.IsConflictCopy = deleted.isRecentArrival, version.ConflictOf != ""
	if own.GetUnloadedDataId() == namespace.GetDataID(version) && own.GetReplacedAt() != nil {
		evidence.Delete.Deferred = conflict.Verdict(own.DeferredVerdict)
		if directory, err := t.GetDirectory(t.ResolveDirectoryID(own.ReplacedAt.DirectoryId)); directory != nil || err != nil {
			return evidence, own.ReplacedAt, err // A copy here would be deleted with the directory.
		}
	}
	if own.GetUnloadedDataId() == namespace.GetDataID(version) && v.getAge(version.SaveTime) <= savestep.AbandonTimeout {
		evidence.Delete.Deferred = conflict.Verdict(own.GetDeferredVerdict())
	}
	if evidence.Delete.WasSavedAside, err = t.wasSavedAside(client, key, own, version); err != nil || evidence.Delete.WasSavedAside {
		return evidence, own.GetMovedFrom(), err
	}
	// For any other file, the other facts can only prevent a copy, and cost lookups for each file of a tree.
	if !evidence.ArrivedRecently && !evidence.Delete.IsConflictCopy {
		return evidence, nil, nil
	}
	found, err := v.findRecord(t.View, key, client, deleted)
	wasScanned := !evidence.Delete.IsConflictCopy && found.Record.GetScannedDataId() == namespace.GetDataID(version)
	evidence.Record, evidence.Delete.WasRead = found.state, found.state.HasVersion() || isWrittenBy(version, client) || wasScanned
	if err == nil && found.hasMovedAside(version) {
		evidence.DiscardsBackup, err = t.hasSuccessor(client, key.DirectoryID, version)
	} else if err == nil {
		evidence.DiscardsBackup, err = t.isBackupOfLoadedFile(client, key.DirectoryID, version)
	}
	return evidence, nil, err
}

// wasSavedAside returns conflict.DeleteEvidence.WasSavedAside for version at key. own, which may be nil, is client's record there.
func (t *transaction) wasSavedAside(client Client, key namespace.Key, own *record.LoadRecord, version *record.Version) (bool, error) {
	if !own.GetIsRenamedAside() || own.MovedFrom == nil || isOwnSave(version, client, own) {
		return false, nil
	}
	formerKey := namespace.NewKey(t.ResolveDirectoryID(own.MovedFrom.DirectoryId), own.MovedFrom.Name)
	hasMovedData := t.volume.namesVersion(own, version) || own.UnloadedDataId == namespace.GetDataID(version)
	isMovedByOtherSave := version.MovedFrom != nil &&
		namespace.NewKey(t.ResolveDirectoryID(version.MovedFrom.DirectoryId), version.MovedFrom.Name) == formerKey
	if hasMovedData || isMovedByOtherSave || savestep.IsBackupRename(formerKey, key) { // Users open backups by their own names.
		return false, nil
	}
	successor, err := t.Lookup(formerKey)
	return namespace.IsLive(successor.Version) && isWrittenBy(successor.Version, client), err
}

// hasSuccessor reports whether the save that moved version aside, by itself or with its directory, has finished.
func (t *transaction) hasSuccessor(client Client, directoryID uint64, version *record.Version) (bool, error) {
	source := savestep.GetRenameSource(directoryID, version)
	if source == (namespace.Key{}) || version.User != client.User {
		return true, nil
	}
	successor, err := t.Lookup(source)
	return successor.IsLive(), err
}

func (t *transaction) isBackupOfLoadedFile(client Client, directoryID uint64, version *record.Version) (bool, error) {
	source := savestep.GetRenameSource(directoryID, version)
	if source == (namespace.Key{}) {
		return false, nil
	}
	original, err := t.Lookup(source)
	if err != nil || !namespace.IsLive(original.Version) {
		return false, err
	}
	found, err := t.volume.findRecord(t.View, source, client, &snapshot{version: original.Version})
	hasRenamersSave := original.Version.User == version.User && original.Version.Site == version.Site && found.state.HasVersion()
	if hasRenamersSave && isWrittenBy(original.Version, client) && original.Version.SaveTime >= version.SaveTime {
		return true, err // The client's own save has moved the version here, and was judged against it.
	}
	if hasRenamersSave { // Some applications keep their backups in another directory.
		directoryID = source.DirectoryID
	}
	_, isSaving := t.volume.findTemporaryFile(client, source.DirectoryID)
	makesRoomForBackup := hasRenamersSave && isSaving
	if !makesRoomForBackup && version.RenamedFrom == "" && !savestep.IsDerivedName(namespace.NewKey(directoryID, version.Name), source) {
		return false, err // A user has moved the file here.
	}
	hasLoadedFile := found.hasLoadedFile() && found.state != conflict.RecordLost
	return savestep.DiscardsBackup(savestep.BackupEvidence{Backup: version, Successor: original.Version, HasLoadedFile: hasLoadedFile}), err
}
