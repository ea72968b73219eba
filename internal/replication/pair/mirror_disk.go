package pair

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/storage/journal"
)

// getPriority keeps the operations on one directory in order, which is all that platform.Disk promises.
func getPriority(name string) priority {
	if name == blobDirectory || path.Dir(name) == blobDirectory {
		return priorityBlob
	}
	return priorityJournal
}

// sharedFile follows a replicated file through renames while it is open.
type sharedFile struct {
	priority priority
	// referenceCount is guarded by mirror.mu.
	referenceCount int
	// mu orders the messages of the file. The initial copy holds it from a read until those bytes are queued.
	mu sync.Mutex
	// name is empty once the file is removed. It changes under both mu and mirror.mu, acquired in that order.
	name string
	// changeCount counts the changes of the file's bytes, size and name. It is guarded by mu.
	changeCount uint64
	// hasWriter is set until the handle that created the file is closed.
	hasWriter atomic.Bool
}

// visitName calls visit under mu, unless the file has been removed.
func (f *sharedFile) visitName(visit func(name string) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.name == "" {
		return nil
	}
	return visit(f.name)
}

func (m *mirror) retainFile(name string) *sharedFile {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.openFiles[name] == nil {
		m.openFiles[name] = &sharedFile{name: name, priority: getPriority(name)}
	}
	m.openFiles[name].referenceCount++
	return m.openFiles[name]
}

func (m *mirror) releaseFile(file *sharedFile) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if file.referenceCount--; file.referenceCount == 0 && m.openFiles[file.name] == file {
		delete(m.openFiles, file.name)
	}
}

// moveFile gives the open file oldName another name, or none, and calls send while no other message of it is sent.
func (m *mirror) moveFile(oldName, newName string, send func()) {
	if newName != "" {
		m.moveFile(newName, "", func() {})
	}
	file := m.retainFile(oldName)
	defer m.releaseFile(file)
	file.mu.Lock()
	defer file.mu.Unlock()
	send()
	file.changeCount++
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.openFiles, oldName)
	if file.name = newName; newName != "" {
		m.openFiles[newName] = file
	}
}

// mirroredDisk is the state directory of a primary. A replicated file is renamed only within its
// directory, and linked only to a name that is not replicated.
type mirroredDisk struct {
	slotDisk
	mirror *mirror
}

func (d mirroredDisk) Create(name string) (platform.File, error) {
	if !isReplicatedFile(name) {
		return d.slotDisk.Create(name)
	}
	d.mirror.namespaceMu.RLock()
	defer d.mirror.namespaceMu.RUnlock()
	file, err := d.slotDisk.Create(name)
	if err != nil {
		return nil, err
	}
	d.mirror.send(getPriority(name), &pairpb.Header{Kind: pairpb.Header_KIND_CREATE, Name: name})
	shared := d.mirror.retainFile(name)
	shared.hasWriter.Store(true)
	return &mirroredFile{File: file, mirror: d.mirror, shared: shared, isCreator: true}, nil
}

func (d mirroredDisk) Open(name string) (platform.File, error) {
	file, err := d.slotDisk.Open(name)
	if err != nil || !isReplicatedFile(name) {
		return file, err
	}
	return &mirroredFile{File: file, mirror: d.mirror, shared: d.mirror.retainFile(name)}, nil
}

func (d mirroredDisk) Remove(name string) error {
	return d.changeName(pairpb.Header_KIND_REMOVE, name, "", func() error { return d.slotDisk.Remove(name) })
}

func (d mirroredDisk) Rename(oldName, newName string) error {
	return d.changeName(pairpb.Header_KIND_RENAME, oldName, newName, func() error { return d.slotDisk.Rename(oldName, newName) })
}

func (d mirroredDisk) changeName(kind pairpb.Header_Kind, oldName, newName string, change func() error) error {
	if !isReplicatedFile(oldName) {
		return change()
	}
	d.mirror.namespaceMu.RLock()
	defer d.mirror.namespaceMu.RUnlock()
	err := change()
	if err == nil {
		d.mirror.moveFile(oldName, newName, func() {
			d.mirror.send(getPriority(oldName), &pairpb.Header{Kind: kind, Name: oldName}, []byte(newName))
		})
	}
	return err
}

func (d mirroredDisk) SyncDirectory(name string) error {
	syncLocal := func() error { return d.slotDisk.SyncDirectory(name) }
	if !isReplicatedDirectory(name) {
		return syncLocal()
	}
	return d.mirror.syncBoth(syncLocal, d.mirror.startSync(getPriority(name), &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_DIRECTORY, Name: name}))
}

type mirroredFile struct {
	platform.File
	mirror    *mirror
	shared    *sharedFile
	isCreator bool
	isClosed  atomic.Bool
}

// send completes header with the file's name.
func (f *mirroredFile) send(header *pairpb.Header, body []byte) {
	f.shared.mu.Lock()
	defer f.shared.mu.Unlock()
	f.shared.changeCount++
	if header.Name = f.shared.name; header.Name != "" {
		f.mirror.send(f.shared.priority, header, body)
	}
}

// WriteAt blocks only while the link is maxQueuedBytes behind, as a disk does whose write cache is full.
func (f *mirroredFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if s := f.mirror.getSession(); s != nil {
		for chunk := range slices.Chunk(data[:count], chunkBytes) {
			f.send(&pairpb.Header{Kind: pairpb.Header_KIND_WRITE, Offset: offset}, chunk)
			offset += int64(len(chunk))
		}
		s.link.waitForSpace(f.shared.priority, maxQueuedBytes)
	}
	return count, err
}

func (f *mirroredFile) Truncate(size int64) error {
	return f.changeSize(pairpb.Header_KIND_TRUNCATE, size, f.File.Truncate)
}

func (f *mirroredFile) Allocate(size int64) error {
	return f.changeSize(pairpb.Header_KIND_ALLOCATE, size, f.File.Allocate)
}

func (f *mirroredFile) changeSize(kind pairpb.Header_Kind, size int64, change func(int64) error) error {
	err := change(size)
	if err == nil {
		f.send(&pairpb.Header{Kind: kind, Size: size}, nil)
	}
	return err
}

func (f *mirroredFile) StartWriteback(offset, length int64) {
	f.send(&pairpb.Header{Kind: pairpb.Header_KIND_START_WRITEBACK, Offset: offset, Size: length}, nil)
	f.File.StartWriteback(offset, length)
}

func (f *mirroredFile) startStandbySync() (remote standbySync) {
	_ = f.shared.visitName(func(name string) error {
		remote = f.mirror.startSync(f.shared.priority, &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_FILE, Name: name})
		return nil
	})
	return remote
}

// syncLocalFile returns fs.ErrClosed for a sync that Close has overtaken, which is no failure of the disk.
func (f *mirroredFile) syncLocalFile() error {
	err := f.File.Sync()
	if err != nil && f.isClosed.Load() && !errors.Is(err, syscall.EIO) {
		return fs.ErrClosed
	}
	return err
}

func (f *mirroredFile) Sync() error { return f.mirror.syncBoth(f.syncLocalFile, f.startStandbySync()) }

var _ journal.ReplicatedFile = (*mirroredFile)(nil)

func (f *mirroredFile) SyncLocally() (waitForReplica func() error, err error) {
	remote := f.startStandbySync()
	if remote.session != nil {
		waitForReplica = remote.wait
	}
	return waitForReplica, f.mirror.watchLocalSync(f.syncLocalFile, remote)
}

func (f *mirroredFile) Close() error {
	if !f.isClosed.Swap(true) {
		if f.isCreator {
			f.shared.hasWriter.Store(false)
		}
		f.mirror.releaseFile(f.shared)
	}
	return f.File.Close()
}
