package vfs

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// node is an open file or directory. The node of a file belongs to one document. After another site has
// given its name to another document, both have a node with that key. See document.go.
type node struct {
	id NodeID
	// isReopened is set, before any client, if the node has a handle of the previous process.
	isReopened bool
	// referenceCount counts handles and branches. Guarded by Volume.tableMu.
	referenceCount int
	// operationLock serializes the changes of sessions, saves, renames and deletes of a file.
	operationLock *platform.Semaphore

	// directoryID repeats key.DirectoryID of a file. It changes only in a transaction on all directories.
	directoryID atomic.Uint64

	// The effects of a transaction change these, so a reader or a transaction on the file's directory may
	// read them, and so may a holder of mu for a file. A directory has only key.DirectoryID, which is its own ID.
	key  namespace.Key
	name string
	// isDetached is set once a local client has removed or replaced the file. Its handles keep
	// their data, but nothing that they write becomes a version.
	isDetached bool
	// lastVersion is what a detached file showed, if anything. The node retains its content, because
	// a handle that was opened just before may not have chosen a version yet.
	lastVersion *record.Version
	// formerPaths holds the names that the file's ancestors have lost to other sites while it was open.
	formerPaths []formerPath
	// movedAside is set while a step of a save keeps the file from its name. A holder of operationLock may read it too.
	movedAside *movedAsideState

	// mu guards the lists, and the fields of their elements that are documented so.
	mu sync.Mutex
	// hasRemoteStreamWrite is set once another site has written a user's named stream while the file was open.
	hasRemoteStreamWrite atomic.Bool
	// knownVersion is the last version of the node's document that it has seen at its name. A new file has
	// only its metadata. It is nil once another node has continued the document there.
	knownVersion   *record.Version
	handles        []*fileHandle
	writerSpelling namespace.PathSpelling
	// closingHandles have left handles, but not yet their sessions.
	closingHandles []*fileHandle
	branches       []*branch
	exclusions     []*exclusion
	overwriteStart *overwriteStart
	// record is nil unless the journal describes the open file.
	record      *fileRecord
	unconfirmed confirmation
	// streamCopies, by folded name, are those of a directory.
	streamCopies map[string]*streamCopy
	// streamSavers has the open handles of a directory that have created or emptied their stream.
	streamSavers []*directoryHandle
	// pendingDeleteID is that of the file's record in pendingDeleteTable, or 0. Guarded by operationLock.
	pendingDeleteID uint64
	// hasRefusedRecreate is set if the client of that delete has failed to create the file again.
	hasRefusedRecreate atomic.Bool
	// deleteRequestTime is when that delete became pending, in Unix nanoseconds, or 0 if that is unknown.
	deleteRequestTime atomic.Int64
	// pendingRemovalIDs has those of a directory under "", and of named streams under their folded names. Guarded by
	// operationLock.
	pendingRemovalIDs map[string]uint64
	// deleter is the client whose delete is pending, or nil. Guarded by operationLock.
	deleter *Client
	// hasZeroHeader is set while a rollback journal is marked as finished.
	hasZeroHeader bool
	// hasJournalMagic is set once a client has read the header of an SQLite journal from the file.
	hasJournalMagic bool
	// partialReaders are the handles that have read less than half of a version, but more than any other
	// handle of their client.
	partialReaders []*fileHandle
}

// getKey returns the node's key after any directory merge.
func (n *node) getKey(view *replica.View) namespace.Key {
	return namespace.Key{DirectoryID: view.ResolveDirectoryID(n.key.DirectoryID), Name: n.key.Name}
}

func (v *Volume) newNode(key namespace.Key, name string) *node {
	v.lastNodeID++
	v.counters.openNodes.Add(1)
	return &node{id: v.lastNodeID, key: key, name: name, operationLock: platform.NewSemaphore(v.config.Runtime, 1)}
}

// acquireFile returns file with a new reference. If file is nil or has been released, it makes a node for version.
func (v *Volume) acquireFile(file *node, key namespace.Key, name string, version *record.Version) *node {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	if file == nil || file.referenceCount == 0 {
		file = v.newNode(key, name)
		file.knownVersion = version
	}
	v.insertFile(file)
	file.referenceCount++
	return file
}

func (v *Volume) acquireDirectory(id uint64) *node {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	directory := v.directories[id]
	if directory == nil {
		directory = v.newNode(namespace.Key{DirectoryID: id}, "")
		v.directories[id] = directory
	}
	directory.referenceCount++
	return directory
}

func (v *Volume) retainNode(n *node) {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	n.referenceCount++
}

// releaseNode needs no other lock, because node.key changes only under tableMu as well.
func (v *Volume) releaseNode(n *node) {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	if n.referenceCount--; n.referenceCount > 0 {
		return
	}
	v.counters.openNodes.Add(-1)
	if v.directories[n.key.DirectoryID] == n {
		delete(v.directories, n.key.DirectoryID)
	}
	v.deleteFile(n)
	v.config.Cache.Release(n.lastVersion.GetContent())
}

// insertFile and deleteFile edit the table under tableMu. insertFile makes file the last node of its key.
func (v *Volume) insertFile(file *node) {
	file.directoryID.Store(file.key.DirectoryID)
	if files := v.files[file.key.DirectoryID][file.key.Name]; len(files) > 0 && files[len(files)-1] == file {
		return
	}
	v.deleteFile(file)
	siblings := v.files[file.key.DirectoryID]
	if siblings == nil {
		siblings = map[string][]*node{}
		v.files[file.key.DirectoryID] = siblings
	}
	siblings[file.key.Name] = append(slices.Clip(siblings[file.key.Name]), file)
}

func (v *Volume) deleteFile(file *node) {
	siblings := v.files[file.key.DirectoryID]
	files := siblings[file.key.Name]
	switch index := slices.Index(files, file); {
	case index < 0:
	case len(files) > 1:
		siblings[file.key.Name] = slices.Concat(files[:index], files[index+1:])
	case len(siblings) > 1:
		delete(siblings, file.key.Name)
	default:
		delete(v.files, file.key.DirectoryID)
	}
}

// moveFile and detachFile run as effects of a transaction.
func (v *Volume) moveFile(file *node, key namespace.Key, name string) {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	v.deleteFile(file)
	file.mu.Lock()
	file.key, file.name = key, name
	file.refreshRecords()
	file.mu.Unlock()
	if file.referenceCount > 0 {
		v.insertFile(file)
	}
}

func (v *Volume) detachFile(file *node, lastVersion *record.Version) {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	v.deleteFile(file)
	file.mu.Lock()
	file.isDetached = true
	file.refreshRecords()
	file.mu.Unlock()
	if file.referenceCount > 0 && namespace.IsLive(lastVersion) {
		v.config.Cache.Retain(lastVersion.Content)
		file.lastVersion = lastVersion
	}
}

// mergeNodes moves the open nodes of a merged directory. It runs as an effect of a transaction.
func (v *Volume) mergeNodes(oldID, newID uint64) {
	for _, file := range v.listOpenChildren(oldID) {
		v.moveFile(file, namespace.Key{DirectoryID: newID, Name: file.key.Name}, file.name)
	}
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	if directory := v.directories[oldID]; directory != nil {
		delete(v.directories, oldID)
		directory.key.DirectoryID = newID
		v.directories[newID] = directory
	}
}

// listFiles returns the nodes with key. The caller must not modify the slice.
func (v *Volume) listFiles(key namespace.Key) []*node {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	return v.files[key.DirectoryID][key.Name]
}

func (v *Volume) findDirectory(id uint64) *node {
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	return v.directories[id]
}

// listOpenChildren returns the open files of a directory, by folded name. The caller has a view.
func (v *Volume) listOpenChildren(directoryID uint64) []*node {
	v.tableMu.Lock()
	files := slices.Concat(slices.Collect(maps.Values(v.files[directoryID]))...)
	v.tableMu.Unlock()
	slices.SortStableFunc(files, func(a, b *node) int { return cmp.Compare(a.key.Name, b.key.Name) })
	return files
}

// listOpenFiles returns all open files, by key. The caller has a view.
func (v *Volume) listOpenFiles() (files []*node) {
	v.tableMu.Lock()
	directoryIDs := slices.Sorted(maps.Keys(v.files))
	v.tableMu.Unlock()
	for _, id := range directoryIDs {
		files = append(files, v.listOpenChildren(id)...)
	}
	return files
}

// getID returns zero for a nil node.
func (n *node) getID() NodeID {
	if n == nil {
		return 0
	}
	return n.id
}
