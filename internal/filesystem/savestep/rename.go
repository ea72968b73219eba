package savestep

import (
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// isAsideName excludes the temporary names by which macOS deletes an open file.
func isAsideName(name string) bool {
	return namespace.IsTemporary(name) && !namespace.IsDeletedName(name)
}

// HasAsideName reports whether the live version has a name to which saves move their original.
func HasAsideName(version *record.Version) bool {
	return HasBackupName(version) || isAsideName(version.Name)
}

// IsBackupRename reports whether target is a name that a known application gives to the backup of source.
func IsBackupRename(source, target namespace.Key) bool {
	return target.DirectoryID == source.DirectoryID && namespace.IsBackupName(target.Name, source.Name)
}

// Directories looks up directories by ID.
type Directories interface {
	GetDirectory(id uint64) (*record.Directory, error)
}

// IsRenameAside reports whether a rename looks like the step of a save that moves a document away.
func IsRenameAside(directories Directories, source, target namespace.Key) bool {
	if namespace.IsTemporary(source.Name) || namespace.IsDeletedName(target.Name) {
		return false
	}
	if target.DirectoryID == source.DirectoryID {
		return namespace.IsTemporary(target.Name) || IsBackupRename(source, target)
	}
	return isInTemporaryDirectory(directories, target)
}

// IsRenameAway reports whether a rename cannot be a step of a save, even of an unknown application.
func IsRenameAway(directories Directories, source, target namespace.Key) bool {
	return !IsRenameAside(directories, source, target) && !IsDerivedName(target, source)
}

// IsTemporaryLocation reports whether the file at key, or its directory, has a temporary name.
func IsTemporaryLocation(directories Directories, key namespace.Key) bool {
	return namespace.IsTemporary(key.Name) || isInTemporaryDirectory(directories, key)
}

func isInTemporaryDirectory(directories Directories, key namespace.Key) bool {
	directory, _ := directories.GetDirectory(key.DirectoryID) // After an error, the rename is an ordinary one.
	return namespace.IsTemporary(directory.GetName())
}

// MayEndSave reports whether the names allow a rename to be the last step of a save of target.
func MayEndSave(directories Directories, source, target namespace.Key) bool {
	hasTemporaryName := IsRenameAside(directories, target, source) || strings.HasPrefix(source.Name, target.Name)
	return hasTemporaryName && !IsBackupRename(target, source)
}
