package vfs

import (
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
)

// The functions in this file precede a read or a transaction, so that it does not wait for the disk while it
// holds the replica's locks. They hold none.

func (v *Volume) preloadPath(path string) namespace.Key {
	key, directoryID := v.config.Replica.PreloadPath(path)
	if directoryID != 0 {
		v.preloadDirectoryTimes(directoryID)
	}
	return key
}

func (v *Volume) preloadDirectoryTimes(id uint64) {
	v.config.Replica.PreloadDirectoryTimes(id)
	v.config.Replica.PreloadLocal(localstate.MakeKey(localstate.TimeTable, id))
}

func (v *Volume) preloadChildren(directoryID uint64, afterName string, limit int) {
	for _, id := range v.config.Replica.PreloadChildren(directoryID, afterName, limit) {
		v.preloadDirectoryTimes(id)
	}
}

func (v *Volume) preloadNameState(key namespace.Key) {
	v.config.Replica.PreloadLocal(localstate.MakeKey(localstate.NameTable, key.DirectoryID, key.Name))
}

// preloadRecords precedes the use of the handle's data.
func (h *fileHandle) preloadRecords() {
	if !h.wasCreated {
		h.volume.preloadNameState(h.openedKey)
		h.volume.config.Replica.PreloadLocal(localstate.MakeLoadKey(h.openedKey, h.client))
	}
}
