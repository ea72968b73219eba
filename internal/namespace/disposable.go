package namespace

import "sitefs/internal/record"

// maxLockFileBytes exceeds the size of every known lock file. The largest is that of Access, with 255 users.
const maxLockFileBytes = 16 << 10

// IsDisposable reports whether version, which has the given name, holds nobody's work. It is IsEphemeral, except that
// content too large for a lock file is a document's.
func IsDisposable(name string, version *record.Version) bool {
	return IsEphemeral(name) && (DataSize(GetLastLive(version)) <= maxLockFileBytes || !IsLockFile(FoldName(name)))
}
