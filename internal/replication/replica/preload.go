package replica

import (
	"strings"

	"sitefs/internal/filesystem/namespace"
)

// A Read that waits for the disk makes the next commit wait, and every other client behind that. So a
// caller first fills the caches with these functions, which hold no lock during I/O. They decide nothing,
// and leave errors for the Read to meet again. See journal/reads-and-locks.md.

// PreloadPath reads the rows along a slash-separated path. It returns the last name that it reached, and
// the ID of the directory there or 0.
func (r *Replica) PreloadPath(path string) (key namespace.Key, directoryID uint64) {
	directoryID = namespace.RootID
	for path != "" && directoryID != 0 {
		var name string
		name, path, _ = strings.Cut(path, "/")
		key = namespace.NewKey(directoryID, name)
		directory, _ := r.config.Index.GetSubdirectory(key)
		if directory == nil && path != "" {
			r.mu.RLock()
			directory = r.overlay.byName.get(key)
			r.mu.RUnlock()
		}
		directoryID = directory.GetId()
	}
	return key, directoryID
}

// PreloadName reads the rows of key and of the directories above it.
func (r *Replica) PreloadName(key namespace.Key) {
	_, _ = r.config.Index.GetEntry(key)
	r.PreloadAncestors(key.DirectoryID)
}

// PreloadAncestors reads the rows that View.GetPath needs.
func (r *Replica) PreloadAncestors(directoryID uint64) {
	for count := 0; directoryID != 0 && directoryID != namespace.RootID && count < maxAncestorCount; count++ {
		directory, _ := r.config.Index.GetDirectory(directoryID)
		directoryID = directory.GetParentId()
	}
}

// PreloadChildren reads the page that View.List starts with, and returns the IDs of its directories.
func (r *Replica) PreloadChildren(directoryID uint64, afterName string, limit int) (subdirectoryIDs []uint64) {
	children, _ := r.config.Index.ListSharedChildren(directoryID, afterName, limit)
	for _, child := range children {
		if child.Directory != nil {
			subdirectoryIDs = append(subdirectoryIDs, child.Directory.Id)
		}
	}
	return subdirectoryIDs
}

// PreloadDirectoryTimes reads the row of View.GetStoredDirectoryTimes.
func (r *Replica) PreloadDirectoryTimes(id uint64) { _, _ = r.config.Index.GetDirectoryTimes(id) }

// PreloadLocal reads the value of View.GetLocal.
func (r *Replica) PreloadLocal(key []byte) {
	local := r.local
	if _, isCached := local.values.Get(string(key)); isCached {
		return
	}
	r.mu.RLock()
	checkpointCount := local.checkpointCount
	_, isUnstored := local.getUnstored(string(key))
	r.mu.RUnlock()
	if isUnstored {
		return
	}
	value, err := local.store.Get(key)
	r.mu.RLock()
	defer r.mu.RUnlock()
	if err == nil && local.checkpointCount == checkpointCount { // A later checkpoint may have cached a newer value.
		local.values.Set(string(key), value, len(key)+len(value))
	}
}
