package vfs

import (
	"maps"
	"sync"
	"time"

	"sitefs/internal/namespace"
)

// Most applications take a document from its name before they put the new content there. If the
// gateway is killed in between, the document must stay readable in an outage, unlike a deleted one.

// temporaryFiles holds the last temporary file of each client, until it leaves its name.
type temporaryFiles struct {
	mu    sync.Mutex
	files map[Client]temporaryFile
}

type temporaryFile struct {
	key      namespace.Key
	saveTime time.Time
}

func (f *temporaryFiles) add(client Client, key namespace.Key, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files == nil {
		f.files = map[Client]temporaryFile{}
	}
	if len(f.files)%1024 == 1023 { // Temporary files that were left behind.
		maps.DeleteFunc(f.files, func(_ Client, file temporaryFile) bool { return now.Sub(file.saveTime) >= maxRetryDelay })
	}
	f.files[client] = temporaryFile{key, now}
}

// get returns the temporary file that client has recently written in a directory.
func (f *temporaryFiles) get(client Client, directoryID uint64, now time.Time) (key namespace.Key, exists bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.files[client]
	return file.key, file.isPendingIn(directoryID, now)
}

func (f temporaryFile) isPendingIn(directoryID uint64, now time.Time) bool {
	return f.key.DirectoryID == directoryID && now.Sub(f.saveTime) < maxRetryDelay
}

// recordRemoval reports whether the client's removal of key makes way for its temporary file.
func (f *temporaryFiles) recordRemoval(client Client, key namespace.Key, now time.Time) (isSaveStep bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.files[client]
	if file.key == key {
		delete(f.files, client)
		return false
	}
	return file.isPendingIn(key.DirectoryID, now)
}

func isBackupRename(source, target namespace.Key) bool {
	return target.DirectoryID == source.DirectoryID && namespace.IsBackupName(target.Name, source.Name)
}

// isRenameAside reports whether a rename looks like the step of a save that moves the original away.
func (t *transaction) isRenameAside(source, target namespace.Key) bool {
	if namespace.IsTemporary(source.Name) || namespace.IsDeletedName(target.Name) {
		return false
	}
	if target.DirectoryID == source.DirectoryID {
		return namespace.IsTemporary(target.Name) || isBackupRename(source, target)
	}
	directory, _ := t.GetDirectory(target.DirectoryID)
	return namespace.IsTemporary(directory.GetName())
}
