package namespace

import (
	"path"
	"strings"

	"sitefs/internal/storage/record"
)

const (
	// maxLockFileBytes exceeds the size of a lock file that names one user and one machine.
	maxLockFileBytes = 1 << 10
	// maxAccessLockFileBytes exceeds the size of the lock file of Access, which has 64 bytes for each of up to 255 users.
	maxAccessLockFileBytes = 16 << 10
)

// IsDisposable reports whether version, which has the given name, holds nobody's work. It is IsEphemeral, except that
// content too large for a lock file is a document's.
func IsDisposable(name string, version *record.Version) bool {
	if !IsEphemeral(name) {
		return false
	}
	foldedName, size := FoldName(name), DataSize(GetLastLive(version))
	return size <= maxLockFileBytes || !IsLockFile(foldedName) || path.Ext(foldedName) == ".laccdb" && size <= maxAccessLockFileBytes
}

// ListLockedNames returns the names of the files that foldedName would lock if it has the extension .lck, which belongs to no single
// application. Such a name is a document's unless its directory has or had one of them. It returns nil for any other name.
func ListLockedNames(foldedName string) []string {
	if stem, isGeneric := strings.CutSuffix(foldedName, ".lck"); isGeneric {
		return []string{stem, strings.TrimPrefix(stem, "~")}
	}
	return nil
}
