package savestep

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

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

// IsDerivedName reports whether name is beside original and contains the words of its stem, as the name
// of an application's backup does.
func IsDerivedName(name, original namespace.Key) bool {
	joinWords := func(text string) string {
		return " " + strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Number) }), " ") + " "
	}
	stem := strings.TrimSuffix(original.Name, path.Ext(original.Name))
	return name.DirectoryID == original.DirectoryID && strings.Contains(joinWords(name.Name), joinWords(stem))
}

// BackupEvidence holds the facts about a version that has a GetRenameSource, and that a client deletes or
// renames that source onto.
type BackupEvidence struct {
	// Successor is what the source shows now.
	Backup, Successor *record.Version
	// HasLoadedFile is set if the client's device has loaded some version at the source, and RenamesOthersSave
	// if it renames a Successor that another device wrote.
	HasLoadedFile, RenamesOthersSave bool
}

// DiscardsBackup reports whether the client only discards old content of the successor's file.
func DiscardsBackup(evidence BackupEvidence) bool {
	backup, successor := evidence.Backup, evidence.Successor
	// Two devices that each write "x.new" and rename it to "x" do neither of these.
	continuesFile := evidence.HasLoadedFile || evidence.RenamesOthersSave && merge.IsSameDocument(backup.Metadata, successor.GetMetadata())
	// The save time of a version that only changed named streams does not date its rename.
	wasSavedSince := successor.GetSaveTime() > backup.SaveTime || backup.DataId != 0
	return IsRedundantBackup(backup, successor) && (HasBackupName(backup) || continuesFile && wasSavedSince)
}

// HasBackupName reports whether version was renamed, unmodified, to the backup name of a known application.
func HasBackupName(version *record.Version) bool { return version.RenamedFrom != "" }

// AreRacingBackups reports whether a and b, which two sites have put at one name in directoryID, are both
// backups of one file. successor is what the GetRenameSource of a shows.
func AreRacingBackups(directoryID uint64, a, b, successor *record.Version) bool {
	key, source := namespace.NewKey(directoryID, a.Name), GetRenameSource(directoryID, a)
	if source == (namespace.Key{}) || source != GetRenameSource(directoryID, b) {
		return false
	}
	// Two saves that each rename "x.new" to "x" continue the document x, which the next "x.new" is not.
	staysAtSource := merge.IsSameDocument(a.Metadata, b.Metadata) && merge.IsSameDocument(a.Metadata, namespace.GetLastLive(successor).GetMetadata())
	hasOtherPurpose := namespace.IsTemporary(source.Name) || namespace.IsTemporary(key.Name) ||
		namespace.IsBackupName(source.Name, key.Name) || strings.Contains(key.Name, namespace.ConflictMarker)
	return HasBackupName(a) || staysAtSource && IsDerivedName(key, source) && !hasOtherPurpose
}

// ReplacesBackup reports whether the site of backup, in directoryID, had moved other data of the same file to its name and
// left it there. earlier holds the known versions and tombstones of that name, and may hold nil.
func ReplacesBackup(directoryID uint64, backup *record.Version, earlier []*record.Version) bool {
	source := GetRenameSource(directoryID, backup)
	isEarlierBackup := func(version *record.Version) bool {
		hasOtherData := namespace.IsLive(version) && namespace.GetDataID(version) != namespace.GetDataID(backup) && !namespace.HaveSameContent(version, backup)
		return hasOtherData && version.Site == backup.Site && GetRenameSource(directoryID, version) == source
	}
	undoesRename := func(version *record.Version) bool {
		return version.GetMovedTo() != nil && namespace.GetNameKey(version.MovedTo) == source
	}
	return slices.ContainsFunc(earlier, isEarlierBackup) && !slices.ContainsFunc(earlier, undoesRename)
}

// IsRedundantBackup reports whether the save that made backup has finished, given that its GetRenameSource
// now shows successor. The content of backup is then in that file's history.
func IsRedundantBackup(backup, successor *record.Version) bool {
	if !namespace.IsLive(successor) {
		return false
	}
	return backup.WasStoredWhenRenamed || successor.Site == backup.Site || successor.SaveTime > backup.SaveTime
}

// FollowsBackup reports whether version, at the GetRenameSource of backup, ends the save that made backup or keeps its
// edit from racing saves. Another site's save does neither.
func FollowsBackup(backup, version *record.Version) bool {
	isLaterAtSite := version.GetSite() == backup.Site && version.GetSaveTime() >= backup.SaveTime
	return isLaterAtSite && (HasBackupName(backup) || namespace.IsLive(version) && !namespace.HaveSameContent(backup, version))
}
