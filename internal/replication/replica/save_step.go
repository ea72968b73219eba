package replica

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// SaveSteps returns the tracker that labels the changes of this site.
func (r *Replica) SaveSteps() *savestep.Tracker { return &r.saveSteps }

// GetSaveScope returns the scope of the changes that actor makes in a directory.
func GetSaveScope(actor *record.Author, directoryID uint64) savestep.Scope {
	return savestep.Scope{ClientID: getClientID(actor), DirectoryID: directoryID}
}

// AwaitsTemporaryFile is savestep.AwaitsTemporaryFile for the files of the view.
func (v *View) AwaitsTemporaryFile(change *record.Change) bool {
	return savestep.AwaitsTemporaryFile(change, func(key namespace.Key) bool {
		temporary, _ := v.Lookup(key) // An error only ends a hold.
		return namespace.IsLive(temporary.Version)
	})
}
