package conflict

import (
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// GetReplaced returns the version that a save by saver replaces at a name that shows shown, or nil.
// Applications remove a document before they put its successor there, so that can be a removed version.
func GetReplaced(shown *record.Version, saver *record.Author) *record.Version {
	if !shown.GetIsTombstone() {
		return shown
	}
	// The save that made the backup may never finish, and the next one discards the backup.
	if namespace.IsBackupTombstone(shown) {
		return shown.Replaced
	}
	// Another gateway has judged its own client's removal. A journal or a temporary file is removed by its
	// author, and whoever uses the name next replaces nothing.
	if shown.Site != saver.Site || !namespace.IsHandoff(shown.Replaced, shown) {
		return nil
	}
	deleter := namespace.GetAuthor(shown)
	isOwnDelete := deleter.User == saver.User && (deleter.DeviceId == saver.DeviceId || deleter.DeviceId == 0)
	// A colleague's save that has renamed the version aside will delete it without another check.
	if isOwnDelete || shown.IsRenamed {
		return shown.Replaced
	}
	return nil
}

// GetRenameSource returns the name that version, which is in directoryID, was renamed from unmodified.
// It returns the zero key for any other version. Format 1 has the source only for known backup names.
func GetRenameSource(directoryID uint64, version *record.Version) namespace.Key {
	if name := version.GetRenamedFrom(); name != "" {
		return namespace.Key{DirectoryID: directoryID, Name: name}
	}
	if source := version.GetMovedFrom(); source != nil && version.ConflictOf == "" {
		return namespace.NewKey(source.DirectoryId, source.Name)
	}
	return namespace.Key{}
}

// DiscardsBackup reports whether a client that deletes backup, or renames successor onto it, only discards
// old content of successor's file. hasLoadedFile says that the client's device has loaded that file.
func DiscardsBackup(backup, successor *record.Version, hasLoadedFile bool) bool {
	// Two devices that each write "x.new" and rename it to "x" differ only in that from two that keep backups.
	isEditingSuccessor := hasLoadedFile && successor.GetSaveTime() > backup.SaveTime
	return IsRedundantBackup(backup, successor) && (hasBackupName(backup) || isEditingSuccessor)
}

func hasBackupName(version *record.Version) bool { return version.RenamedFrom != "" }

// IsRedundantBackup reports whether the save that made backup has finished, given that its GetRenameSource
// now shows successor. The content of backup is then in that file's history.
func IsRedundantBackup(backup, successor *record.Version) bool {
	if !namespace.IsLive(successor) {
		return false
	}
	return backup.WasStoredWhenRenamed || successor.Site == backup.Site || successor.SaveTime > backup.SaveTime
}

// SupersedesCopy reports whether a conflict copy of version may replace the conflict copy existing,
// because version continues the same line of edits. A copy that was saved or renamed has no ConflictOf.
func SupersedesCopy(version, existing *record.Version) bool {
	if !namespace.IsLive(existing) || existing.ConflictOf == "" {
		return false
	}
	// The save time of a version that only changed named streams does not date its data.
	hasLaterData := version.DataId == 0 && version.SaveTime > existing.SaveTime
	return hasLaterData && version.LineId == namespace.GetLineID(existing)
}
