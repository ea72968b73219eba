package replica

import (
	"slices"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// maxTemporaryAge is how long after writing a temporary file an application may remove the document that it will replace.
const maxTemporaryAge = 12 * time.Second

// maxInterleavedSaveCount bounds the temporary files that are tracked for one client in one directory.
const maxInterleavedSaveCount = 8

// clientDirectory identifies the changes of one client in one directory.
type clientDirectory struct{ directoryID, clientID uint64 }

// temporaryWrite is a client's last save of a temporary file that still exists.
type temporaryWrite struct {
	name     string
	saveTime time.Time
}

// linkTemporaryFile records file if it writes or removes a temporary file. In any other tombstone it sets the temporary names.
func (r *Replica) linkTemporaryFile(file *record.FileChange) {
	const writeSizeBytes = 256
	key, version, now := clientDirectory{file.DirectoryId, file.ClientId}, file.Version, r.config.Runtime.Now()
	isTemporary := namespace.IsTemporary(version.Name)
	if file.ClientId == 0 || !version.IsTombstone && (!isTemporary || len(version.PreviousNames) > 0) {
		return
	}
	writes, _ := r.temporaryWrites.Get(key)
	writes = slices.DeleteFunc(slices.Clone(writes), func(write temporaryWrite) bool {
		return write.name == version.Name || now.Sub(write.saveTime) >= maxTemporaryAge
	})
	if !version.IsTombstone {
		writes = append(writes[max(0, len(writes)+1-maxInterleavedSaveCount):], temporaryWrite{version.Name, now})
	}
	if isTemporary {
		r.temporaryWrites.Set(key, writes, writeSizeBytes*(1+len(writes)))
	} else if !namespace.IsEphemeral(version.Name) {
		for _, write := range writes {
			file.TemporaryNames = append(file.TemporaryNames, write.name)
		}
	}
}

// AwaitsTemporaryFile reports whether a temporary file that may replace tombstone still exists.
func (v *View) AwaitsTemporaryFile(tombstone *record.Change) bool {
	file := tombstone.GetFile()
	return slices.ContainsFunc(file.TemporaryNames, func(name string) bool {
		temporary, _ := v.Lookup(namespace.NewKey(file.DirectoryId, name)) // An error only ends a hold.
		return namespace.IsLive(temporary.Version)
	})
}
