package vfs

import (
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/replica"
)

// Most applications take a document from its name before they put the new content there. If the
// gateway is killed in between, the document must stay readable in an outage, unlike a deleted one.

// maxTemporaryFileCount bounds the saves that one client is known to have in progress.
const maxTemporaryFileCount = 16

// temporaryFiles holds the last temporary files of each client, oldest first, until they leave their names.
type temporaryFiles struct {
	mu    sync.Mutex
	files map[Client][]temporaryFile
}

type temporaryFile struct {
	key      namespace.Key
	saveTime time.Time
	// isLossListed is set once a listing has shown the client that another site's file has the name.
	isLossListed bool
}

func (f temporaryFile) isAbandoned(now time.Time) bool { return now.Sub(f.saveTime) >= maxRetryDelay }

func (f *temporaryFiles) add(client Client, key namespace.Key, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files == nil {
		f.files = map[Client][]temporaryFile{}
	}
	if len(f.files)%1024 == 1023 {
		maps.DeleteFunc(f.files, func(_ Client, files []temporaryFile) bool { return files[len(files)-1].isAbandoned(now) })
	}
	f.removeLocked(client, key)
	files := append(f.files[client], temporaryFile{key: key, saveTime: now})
	f.files[client] = files[max(0, len(files)-maxTemporaryFileCount):]
}

// get returns the temporary file that client has most recently written in a directory.
func (f *temporaryFiles) get(client Client, directoryID uint64, now time.Time) (key namespace.Key, exists bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.getLocked(client, directoryID, now)
}

func (f *temporaryFiles) getLocked(client Client, directoryID uint64, now time.Time) (key namespace.Key, exists bool) {
	for _, file := range slices.Backward(f.files[client]) {
		if file.key.DirectoryID == directoryID && !file.isAbandoned(now) {
			return file.key, true
		}
	}
	return key, false
}

// listKeys returns the temporary files in a directory that client still takes for its own.
func (f *temporaryFiles) listKeys(client Client, directoryID uint64) (keys []namespace.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.files[client] {
		if file.key.DirectoryID == directoryID && !file.isLossListed {
			keys = append(keys, file.key)
		}
	}
	return keys
}

// recordListedTemporaryFiles follows a listing of a directory by client.
func (v *Volume) recordListedTemporaryFiles(view *replica.View, client Client, directoryID uint64) {
	f := &v.temporaryFiles
	for _, key := range f.listKeys(client, directoryID) {
		if shown, err := view.Lookup(key); err != nil || shown.Version == nil || shown.Version.Site == v.config.Replica.Site() {
			continue
		}
		f.mu.Lock()
		for index := range f.files[client] {
			file := &f.files[client][index]
			file.isLossListed = file.isLossListed || file.key == key
		}
		f.mu.Unlock()
	}
}

func (f *temporaryFiles) removeLocked(client Client, key namespace.Key) (wasListed bool) {
	files := f.files[client]
	remaining := slices.DeleteFunc(files, func(file temporaryFile) bool { return file.key == key })
	if len(remaining) == 0 {
		delete(f.files, client)
	} else {
		f.files[client] = remaining
	}
	return len(remaining) < len(files)
}

// recordRemoval reports whether the client's removal of key makes way for a temporary file of its own.
func (f *temporaryFiles) recordRemoval(client Client, key namespace.Key, now time.Time) (isSaveStep bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.removeLocked(client, key) {
		return false
	}
	_, isSaveStep = f.getLocked(client, key.DirectoryID, now)
	return isSaveStep
}

func isBackupRename(source, target namespace.Key) bool {
	return target.DirectoryID == source.DirectoryID && namespace.IsBackupName(target.Name, source.Name)
}

// isRenameAside reports whether a rename looks like the step of a save that moves the original away.
func (t *transaction) isRenameAside(source, target namespace.Key) bool {
	return isRenameAside(t.View, source, target)
}

func isRenameAside(view *replica.View, source, target namespace.Key) bool {
	if namespace.IsTemporary(source.Name) || namespace.IsDeletedName(target.Name) {
		return false
	}
	if target.DirectoryID == source.DirectoryID {
		return namespace.IsTemporary(target.Name) || isBackupRename(source, target)
	}
	directory, _ := view.GetDirectory(target.DirectoryID)
	return namespace.IsTemporary(directory.GetName())
}
