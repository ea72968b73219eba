package staleness

import (
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file gathers the facts about a delete for package conflict.

// describeDelete returns the evidence about client's delete of the live file at key, and the name that the file's last
// writer meant to save, if that is another.
func (t *Transaction) describeDelete(client localstate.Client, key namespace.Key, shown replica.Node) (evidence conflict.Evidence, savedName *record.FileName, err error) {
	tracker, version := t.Tracker, shown.Version
	state, err := localstate.GetNameState(t.View, key)
	if err != nil {
		return evidence, nil, err
	}
	own, err := tracker.config.State.GetLoadRecord(t.View, key, client)
	if err != nil {
		return evidence, nil, err
	}
	deleted := tracker.config.State.NewSnapshot(state, shown)
	evidence = conflict.Evidence{Operation: conflict.OperationDelete, Name: conflict.ClassifyName(key.Name, version)}
	evidence.ArrivedRecently, evidence.Delete.IsConflictCopy = deleted.IsRecentArrival, version.ConflictOf != ""
	if own.GetUnloadedDataId() == namespace.GetDataID(version) && own.GetReplacedAt() != nil {
		evidence.Delete.Deferred = conflict.Verdict(own.DeferredVerdict)
		if directory, err := t.GetDirectory(t.ResolveDirectoryID(own.ReplacedAt.DirectoryId)); directory != nil || err != nil {
			return evidence, own.ReplacedAt, err // A copy here would be deleted with the directory.
		}
	}
	if own.GetUnloadedDataId() == namespace.GetDataID(version) && tracker.config.State.GetAge(version.SaveTime) <= savestep.AbandonTimeout {
		evidence.Delete.Deferred = conflict.Verdict(own.GetDeferredVerdict())
	}
	if evidence.Delete.WasSavedAside = t.holdsOtherFile(key, own, version); evidence.Delete.WasSavedAside {
		if savestep.IsTemporaryLocation(t, key) { // A copy here would look temporary too, or be deleted with the directory.
			return evidence, own.MovedFrom, nil
		}
		return evidence, nil, nil
	}
	found, err := tracker.FindRecord(t.View, key, client, deleted)
	wasScanned := !evidence.Delete.IsConflictCopy && found.Record.GetScannedDataId() == namespace.GetDataID(version)
	evidence.Record, evidence.Delete.WasRead = found.State, found.State.HasVersion() || localstate.IsWrittenBy(version, client) || wasScanned
	evidence.WasScanned = wasScanned
	if own != nil && !own.IsPossibleLoad && tracker.namesVersion(own, version) { // found may be of the file that had this path before.
		evidence.Delete.WasRead = true
	}
	// For any other file, the last fact can spare nothing, and costs lookups for each file of a tree.
	if !evidence.ArrivedRecently && found.State != conflict.RecordOther {
		return evidence, nil, err
	}
	if err == nil && found.HasMovedAside(version) {
		evidence.DiscardsBackup, err = t.hasSuccessor(client, key.DirectoryID, version)
	} else if err == nil {
		evidence.DiscardsBackup, err = t.isBackupOfLoadedFile(client, key.DirectoryID, version)
	}
	return evidence, nil, err
}

// holdsOtherFile reports whether version, which is at key, has taken the place of what a save of the device has moved there. own,
// which may be nil, is the device's record at key. A load or a save at that name ends it, and a later save of the same document only
// continues the series of backups.
func (t *Transaction) holdsOtherFile(key namespace.Key, own *record.LoadRecord, version *record.Version) bool {
	if own.GetMovedFrom() == nil {
		return false
	}
	if !own.IsRenamedAside { // It had done so at an earlier temporary name.
		return true
	}
	formerKey := namespace.NewKey(t.ResolveDirectoryID(own.MovedFrom.DirectoryId), own.MovedFrom.Name)
	source := savestep.GetRenameSource(key.DirectoryID, version)
	source.DirectoryID = t.ResolveDirectoryID(source.DirectoryID)
	// Users open a backup by its own name, and a write of a named stream drops the source.
	isLaterBackup := source == formerKey || savestep.IsBackupRename(formerKey, key) && merge.GetDocumentID(version.Metadata) == own.DocumentId
	hasMovedData := t.Tracker.namesVersion(own, version) || own.UnloadedDataId == namespace.GetDataID(version)
	return !hasMovedData && !isLaterBackup
}

// hasSuccessor reports whether the save that moved version aside, by itself or with its directory, has finished.
func (t *Transaction) hasSuccessor(client localstate.Client, directoryID uint64, version *record.Version) (bool, error) {
	source := savestep.GetRenameSource(directoryID, version)
	if source == (namespace.Key{}) || version.User != client.User {
		return true, nil
	}
	successor, err := t.Lookup(source)
	return successor.IsLive(), err
}

func (t *Transaction) isBackupOfLoadedFile(client localstate.Client, directoryID uint64, version *record.Version) (bool, error) {
	source := savestep.GetRenameSource(directoryID, version)
	if source == (namespace.Key{}) {
		return false, nil
	}
	original, err := t.Lookup(source)
	if err != nil || !namespace.IsLive(original.Version) {
		return false, err
	}
	found, err := t.Tracker.FindRecord(t.View, source, client, &localstate.Snapshot{Version: original.Version})
	hasRenamersSave := original.Version.User == version.User && original.Version.Site == version.Site && found.State.HasVersion()
	if hasRenamersSave && localstate.IsWrittenBy(original.Version, client) && original.Version.SaveTime >= version.SaveTime {
		return true, err // The client's own save has moved the version here, and was judged against it.
	}
	if hasRenamersSave { // Some applications keep their backups in another directory.
		directoryID = source.DirectoryID
	}
	_, isSaving := t.Tracker.host.FindTemporaryFile(client, source.DirectoryID)
	makesRoomForBackup := hasRenamersSave && isSaving
	if !makesRoomForBackup && version.RenamedFrom == "" && !savestep.IsDerivedName(namespace.NewKey(directoryID, version.Name), source) {
		return false, err // A user has moved the file here.
	}
	hasLoadedFile := found.hasLoadedFile() && found.State != conflict.RecordLost
	return savestep.DiscardsBackup(savestep.BackupEvidence{Backup: version, Successor: original.Version, HasLoadedFile: hasLoadedFile}), err
}
