package vfs

import (
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const (
	// A search for the document of a lock file reads at most maxLockSearchCount names, lockSearchPageCount at a time.
	maxLockSearchCount, lockSearchPageCount = 20_000, 500
	// lockRefreshInterval is how long the result for one lock record is reused.
	lockRefreshInterval = time.Second
)

// LockedDocument is a file for which Client holds an application's lock file.
type LockedDocument struct {
	Path     string
	Client   Client
	LockTime time.Time
}

// LockResolver finds the documents of held lock files. It is safe for concurrent use.
type LockResolver struct {
	volume  *Volume
	mu      sync.Mutex
	results map[*record.HeldLock]resolvedLock
}

type resolvedLock struct {
	// path is empty if the lock file or its document does not exist. foldedName is empty if no search has found that.
	path, foldedName string
	refreshTime      time.Time
}

// NewLockResolver returns a LockResolver. It reads only local state.
func (v *Volume) NewLockResolver() *LockResolver { return &LockResolver{volume: v} }

// ListLockedDocuments returns the documents whose lock files exist and were written by a client that isConnected accepts.
func (r *LockResolver) ListLockedDocuments(isConnected func(Client) bool) (documents []LockedDocument) {
	r.mu.Lock()
	defer r.mu.Unlock()
	results := map[*record.HeldLock]resolvedLock{}
	for lock, key := range r.volume.localState.Locks.ListKeys() {
		client := localstate.DecodeClient(lock.Client)
		if !isConnected(client) {
			continue
		}
		result, isKnown := r.results[lock]
		if now := r.volume.now(); !isKnown || now.Sub(result.refreshTime).Abs() >= lockRefreshInterval {
			if !isKnown { // A document that is saved later binds the lock, which replaces its record.
				result.foldedName = r.volume.findLockedName(key, lock)
			}
			result.path, result.refreshTime = r.volume.getLockedPath(key, result.foldedName), now
		}
		if results[lock] = result; result.path != "" {
			documents = append(documents, LockedDocument{Path: result.path, Client: client, LockTime: time.Unix(0, lock.Time)})
		}
	}
	r.results = results
	return documents
}

// findLockedName returns the folded name of the document of the lock file at key, or "". Office and InDesign shorten
// that name, so it takes a search. Of several matches, it prefers one that the client has open for writing, and then one
// that it has loaded.
func (v *Volume) findLockedName(key namespace.Key, lock *record.HeldLock) (foldedName string) {
	isDocument := func(name string) bool { return conflict.IsLockOf(key.Name, name) && !namespace.IsLockFile(name) }
	if names := v.listWritableNames(key.DirectoryID, lock.Client, isDocument); len(names) > 0 && !slices.Contains(names, lock.Document) {
		return names[0]
	}
	if lock.Document != "" {
		return lock.Document
	}
	stem := strings.TrimSuffix(key.Name, path.Ext(key.Name))
	wholeNames := []string{stem, stem + ".dwg", stem + ".accdb", strings.TrimSuffix(strings.TrimPrefix(key.Name, ".~lock."), "#")}
	if index := slices.IndexFunc(wholeNames, isDocument); index >= 0 {
		return wholeNames[index]
	}
	afterName, isDone := "", false
	for count := 0; count < maxLockSearchCount && !isDone; count += lockSearchPageCount {
		err := v.readIn(key.DirectoryID, func(view *replica.View) error {
			children, err := view.List(key.DirectoryID, afterName, lockSearchPageCount)
			isDone = len(children) < lockSearchPageCount
			for _, child := range children {
				name := child.Version.GetName()
				if child.Directory != nil {
					name = child.Directory.Name
				}
				if afterName = namespace.FoldName(name); child.Directory != nil || !isDocument(afterName) {
					continue
				}
				loaded, _ := v.localState.GetLoadRecord(view, namespace.Key{DirectoryID: key.DirectoryID, Name: afterName}, localstate.DecodeClient(lock.Client))
				if foldedName == "" || loaded != nil {
					foldedName = afterName
				}
			}
			return err
		})
		isDone = isDone || err != nil
	}
	return foldedName
}

// listWritableNames returns the folded names in a directory that isSelected accepts and client has open for writing.
func (v *Volume) listWritableNames(directoryID uint64, client *record.ClientIdentity, isSelected func(string) bool) (names []string) {
	namesByFile := map[*node]string{}
	_ = v.readIn(directoryID, func(view *replica.View) error { // A damaged index is reported by other requests.
		if err := view.LockDirectory(directoryID); err != nil {
			return err
		}
		for _, file := range v.listOpenChildren(directoryID) {
			if !file.isDetached && isSelected(file.key.Name) {
				namesByFile[file] = file.key.Name
			}
		}
		return nil
	})
	for file, name := range namesByFile {
		file.mu.Lock()
		if slices.ContainsFunc(file.handles, func(h *fileHandle) bool { return h.canWrite && localstate.MatchesClient(client, h.client) }) {
			names = append(names, name)
		}
		file.mu.Unlock()
	}
	slices.Sort(names)
	return names
}

// getLockedPath returns the path of the file foldedName beside the lock file at key, or "" unless both exist.
func (v *Volume) getLockedPath(key namespace.Key, foldedName string) (documentPath string) {
	if foldedName == "" {
		return ""
	}
	_ = v.readIn(key.DirectoryID, func(view *replica.View) error { // A damaged index is reported by other requests.
		if err := view.LockDirectory(key.DirectoryID); err != nil {
			return err
		}
		lockFile, err := view.Lookup(key)
		if err != nil || !namespace.IsLive(lockFile.Version) && v.findShownFile(key, nil) == nil {
			return err
		}
		document, err := view.Lookup(namespace.Key{DirectoryID: key.DirectoryID, Name: foldedName})
		if namespace.IsLive(document.Version) {
			documentPath = view.GetChildPath(key.DirectoryID, document.Version.Name)
		}
		return err
	})
	return documentPath
}

// LoadChecker is implemented by the handles of live files.
type LoadChecker interface {
	// MayHaveLoaded is false only if the handle's device has no record of reading or saving any version of the file.
	MayHaveLoaded() bool
}

func (h *fileHandle) MayHaveLoaded() bool {
	mayHaveLoaded := true
	err := h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		if err != nil || !namespace.IsLive(shown.Version) {
			return err
		}
		mayHaveLoaded, err = h.volume.staleness.MayHaveLoaded(view, h.node.getKey(view), h.client, shown)
		return err
	})
	return mayHaveLoaded || err != nil
}
