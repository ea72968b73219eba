// Package memdisk is a deterministic in-memory platform.Disk that models power loss, failed syncs
// and a full disk.
package memdisk

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"sitefs/internal/platform"
)

// Operation names a method of platform.Disk or platform.File.
type Operation string

// The operations that a Hook sees.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationLink          Operation = "link"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync-directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationAllocate      Operation = "allocate"
	OperationSync          Operation = "sync"
)

// Hook runs before an operation, with no lock of the Disk held. An error fails the operation: a
// failed write stores its first half, and a failed sync leaves the unsynced writes readable but
// never makes them durable, as on Linux. A Hook may block only in the two sync operations.
type Hook func(operation Operation, name string) error

// Disk implements platform.Disk.
type Disk struct {
	mu            sync.Mutex
	hook          Hook
	capacityBytes int64
	usedBytes     int64
	directories   map[string]bool
	files         map[string]*inode
	// durableFiles with pendingLinks applied equals files.
	durableFiles map[string]*inode
	pendingLinks []link
	linkCount    int
	// powerLossCount and copyCount are the result of Identify.
	powerLossCount, copyCount int
}

// link is an atomic change of names: it removes oldName and binds newName. Either may be empty.
type link struct {
	number           int
	oldName, newName string
	node             *inode
}

func (l link) apply(files map[string]*inode) {
	delete(files, l.oldName)
	if l.newName != "" {
		files[l.newName] = l.node
	}
}

// New returns an empty Disk of 1 PiB.
func New() *Disk {
	return &Disk{
		capacityBytes: 1 << 50,
		directories:   map[string]bool{".": true},
		files:         map[string]*inode{},
		durableFiles:  map[string]*inode{},
	}
}

// SetHook replaces the Hook. nil removes it.
func (d *Disk) SetHook(hook Hook) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// SetCapacity limits the total size of the files. It may be lower than UsedBytes.
func (d *Disk) SetCapacity(capacityBytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacityBytes = capacityBytes
}

// UsedBytes returns the total size of the files.
func (d *Disk) UsedBytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usedBytes
}

// FileNames returns the sorted names of all files.
func (d *Disk) FileNames() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files))
}

// Clone returns an independent Disk without a Hook, as a process finds it after a kill: unsynced
// changes are visible and still unsynced. A clone that is kept for later is an old disk.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone := d.cloneDirectories()
	clones := map[*inode]*inode{nil: nil}
	cloneNode := func(node *inode) *inode {
		if _, exists := clones[node]; !exists {
			clones[node] = node.clone()
		}
		return clones[node]
	}
	for name, node := range d.files {
		clone.files[name] = cloneNode(node)
	}
	for name, node := range d.durableFiles {
		clone.durableFiles[name] = cloneNode(node)
	}
	for _, pending := range d.pendingLinks {
		pending.node = cloneNode(pending.node)
		clone.pendingLinks = append(clone.pendingLinks, pending)
	}
	clone.usedBytes, clone.linkCount = d.usedBytes, d.linkCount
	return clone
}

// CloneAfterPowerLoss returns an independent Disk without a Hook that holds the synced state and a
// random subset of the unsynced name changes and written sectors. A nil source keeps none of them.
func (d *Disk) CloneAfterPowerLoss(source rand.Source) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	survives := func() bool { return false }
	if source != nil {
		threshold := []uint64{0, 8, 15, 16}[source.Uint64()%4]
		survives = func() bool { return source.Uint64()%16 < threshold }
	}
	files := maps.Clone(d.durableFiles)
	for _, pending := range d.pendingLinks {
		// A rename cannot survive without the creation of its source.
		if survives() && (pending.oldName == "" || files[pending.oldName] == pending.node) {
			pending.apply(files)
		}
	}
	clone, clones := d.cloneDirectories(), map[*inode]*inode{}
	clone.powerLossCount++
	for _, name := range slices.Sorted(maps.Keys(files)) {
		node := clones[files[name]]
		if node == nil {
			node = files[name].cloneAfterPowerLoss(survives)
			clones[files[name]] = node
			clone.usedBytes += node.current.size
		}
		node.nameCount++
		clone.files[name], clone.durableFiles[name] = node, node
	}
	return clone
}

func (d *Disk) cloneDirectories() *Disk {
	clone := New()
	clone.capacityBytes, clone.directories = d.capacityBytes, maps.Clone(d.directories)
	clone.powerLossCount, clone.copyCount = d.powerLossCount, d.copyCount
	return clone
}

// run calls the Hook and then, if it succeeded, action under the lock.
func (d *Disk) run(operation Operation, name string, action func() error) error {
	err := d.callHook(operation, name)
	if err == nil {
		d.mu.Lock()
		err = action()
		d.mu.Unlock()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (d *Disk) callHook(operation Operation, name string) error {
	d.mu.Lock()
	hook := d.hook
	d.mu.Unlock()
	if hook == nil {
		return nil
	}
	return hook(operation, name)
}

func (d *Disk) addLink(change link) {
	displacedName := change.newName
	if displacedName == "" {
		displacedName = change.oldName
	}
	if displaced := d.files[displacedName]; displaced != nil {
		if displaced.nameCount--; displaced.nameCount == 0 {
			d.usedBytes -= displaced.current.size
		}
	}
	if change.oldName == "" {
		change.node.nameCount++
	}
	d.linkCount++
	change.number = d.linkCount
	change.apply(d.files)
	d.pendingLinks = append(d.pendingLinks, change)
}

// Create implements platform.Disk.
func (d *Disk) Create(name string) (opened platform.File, err error) {
	err = d.run(OperationCreate, name, func() error {
		if !d.directories[path.Dir(name)] {
			return syscall.ENOENT
		}
		if d.files[name] == nil {
			d.addLink(link{newName: name, node: &inode{}})
		}
		created := &file{disk: d, name: name, node: d.files[name]}
		opened = created
		return created.modify(modification{isTruncation: true})
	})
	return opened, err
}

// Open implements platform.Disk.
func (d *Disk) Open(name string) (opened platform.File, err error) {
	err = d.run(OperationOpen, name, func() error {
		if d.files[name] == nil {
			return syscall.ENOENT
		}
		opened = &file{disk: d, name: name, node: d.files[name]}
		return nil
	})
	return opened, err
}

// Remove implements platform.Disk for files.
func (d *Disk) Remove(name string) error {
	return d.run(OperationRemove, name, func() error {
		if d.files[name] == nil {
			return syscall.ENOENT
		}
		d.addLink(link{oldName: name, node: d.files[name]})
		return nil
	})
}

// Rename implements platform.Disk for files.
func (d *Disk) Rename(oldName, newName string) error {
	return d.run(OperationRename, oldName, func() error {
		if d.files[oldName] == nil || !d.directories[path.Dir(newName)] {
			return syscall.ENOENT
		}
		if oldName != newName {
			d.addLink(link{oldName: oldName, newName: newName, node: d.files[oldName]})
		}
		return nil
	})
}

// Link implements platform.Disk.
func (d *Disk) Link(oldName, newName string) error {
	return d.run(OperationLink, oldName, func() error {
		if d.files[oldName] == nil || !d.directories[path.Dir(newName)] {
			return syscall.ENOENT
		}
		if d.files[newName] != nil {
			return syscall.EEXIST
		}
		d.addLink(link{newName: newName, node: d.files[oldName]})
		return nil
	})
}

// MkdirAll implements platform.Disk.
func (d *Disk) MkdirAll(name string) error {
	return d.run(OperationMkdir, name, func() error {
		for directory := path.Clean(name); !d.directories[directory]; directory = path.Dir(directory) {
			d.directories[directory] = true
		}
		return nil
	})
}

// List implements platform.Disk.
func (d *Disk) List(directory string) (names []string, err error) {
	directory = path.Clean(directory)
	err = d.run(OperationList, directory, func() error {
		if !d.directories[directory] {
			return syscall.ENOENT
		}
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(d.files)), maps.Keys(d.directories)) {
			if name != "." && path.Dir(name) == directory {
				names = append(names, path.Base(name))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements platform.Disk. It covers the changes made before the Hook ran.
func (d *Disk) SyncDirectory(directory string) error {
	directory = path.Clean(directory)
	d.mu.Lock()
	lastNumber := d.linkCount
	d.mu.Unlock()
	return d.run(OperationSyncDirectory, directory, func() error {
		isInDirectory := func(name string) bool { return name != "" && path.Dir(name) == directory }
		d.pendingLinks = slices.DeleteFunc(d.pendingLinks, func(pending link) bool {
			isCovered := pending.number <= lastNumber && (isInDirectory(pending.oldName) || isInDirectory(pending.newName))
			if isCovered {
				pending.apply(d.durableFiles)
			}
			return isCovered
		})
		return nil
	})
}

// FreeBytes implements platform.Disk.
func (d *Disk) FreeBytes() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.capacityBytes-d.usedBytes), nil
}

// Identify implements platform.Disk.
func (d *Disk) Identify(name string) (platform.FileIdentity, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[name] == nil {
		return platform.FileIdentity{}, &fs.PathError{Op: "identify", Path: name, Err: syscall.ENOENT}
	}
	return platform.FileIdentity{FileID: strconv.Itoa(d.copyCount), BootID: strconv.Itoa(d.powerLossCount)}, nil
}

// MarkAsCopy gives every file a new identity, as restoring a file-level backup does.
func (d *Disk) MarkAsCopy() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.copyCount++
}

// StabilizeIdentity has no effect, because files have no owner or mode here.
func (d *Disk) StabilizeIdentity(string) {}
