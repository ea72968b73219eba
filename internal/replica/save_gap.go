package replica

import (
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// maxTemporaryAge is how long after writing a temporary file an application may remove the document that it will replace.
const maxTemporaryAge = 12 * time.Second

// clientDirectory identifies the changes of one client in one directory.
type clientDirectory struct{ directoryID, clientID uint64 }

// temporaryWrite is a client's last save of a temporary file.
type temporaryWrite struct {
	name     string
	saveTime time.Time
}

// linkTemporaryFile records file if it writes a temporary file, and sets its temporary name if it is a tombstone.
func (r *Replica) linkTemporaryFile(file *record.FileChange) {
	const entryOverheadBytes = 128
	key, version, now := clientDirectory{file.DirectoryId, file.ClientId}, file.Version, r.config.Runtime.Now()
	switch isTemporary := namespace.IsTemporary(version.Name); {
	case file.ClientId == 0:
	case isTemporary && !version.IsTombstone && len(version.PreviousNames) == 0:
		r.temporaryWrites.Set(key, temporaryWrite{version.Name, now}, entryOverheadBytes+len(version.Name))
	case !isTemporary && version.IsTombstone && !namespace.IsEphemeral(version.Name):
		if last, exists := r.temporaryWrites.Get(key); exists && now.Sub(last.saveTime) < maxTemporaryAge {
			file.TemporaryName = last.name
		}
	}
}

// AwaitsTemporaryFile reports whether the temporary file that may replace tombstone still exists.
func (v *View) AwaitsTemporaryFile(tombstone *record.Change) bool {
	file := tombstone.GetFile()
	if file.TemporaryName == "" {
		return false
	}
	temporary, _ := v.Lookup(namespace.NewKey(file.DirectoryId, file.TemporaryName)) // An error only ends a hold.
	return namespace.IsLive(temporary.Version)
}
