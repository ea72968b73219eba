package memdisk

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// sectorBytes is the unit in which a write survives power loss. It is smaller than a real sector,
// so that the short records of a simulation are torn too.
const sectorBytes = 64

// image is the content of a file: data, then zeros up to size.
type image struct {
	data []byte
	size int64
}

func (i image) clone() image { return image{slices.Clone(i.data), i.size} }

func (i *image) apply(change modification) {
	if change.isTruncation {
		i.data, i.size = i.data[:min(int64(len(i.data)), change.offset)], change.offset
		return
	}
	end := change.offset + int64(len(change.data))
	if missing := end - int64(len(i.data)); missing > 0 {
		i.data = append(i.data, make([]byte, missing)...)
	}
	copy(i.data[change.offset:], change.data)
	i.size = max(i.size, end)
}

// modification writes data at offset, or sets the size to offset.
type modification struct {
	isTruncation bool
	offset       int64
	data         []byte
}

type inode struct {
	current, durable image
	pending          []modification
	// settledCount is the number of modifications that have left pending.
	settledCount int
	nameCount    int
}

func (n *inode) clone() *inode {
	return &inode{current: n.current.clone(), durable: n.durable.clone(), pending: slices.Clone(n.pending), nameCount: n.nameCount}
}

func (n *inode) cloneAfterPowerLoss(survives func() bool) *inode {
	result := n.durable.clone()
	for _, change := range n.pending {
		if change.isTruncation && survives() {
			result.apply(change)
		}
		for data, offset := change.data, change.offset; len(data) > 0; {
			length := min(int64(len(data)), sectorBytes-offset%sectorBytes)
			if survives() {
				result.apply(modification{offset: offset, data: data[:length]})
			}
			data, offset = data[length:], offset+length
		}
	}
	return &inode{current: result, durable: result.clone()}
}

type file struct {
	disk     *Disk
	name     string
	node     *inode
	isClosed bool
}

func (f *file) modify(change modification) error {
	if f.isClosed {
		return fs.ErrClosed
	}
	if change.offset < 0 {
		return syscall.EINVAL
	}
	growth := change.offset + int64(len(change.data)) - f.node.current.size
	if !change.isTruncation {
		growth = max(growth, 0)
	}
	if f.node.nameCount > 0 {
		if growth > 0 && f.disk.usedBytes+growth > f.disk.capacityBytes {
			return syscall.ENOSPC
		}
		f.disk.usedBytes += growth
	}
	f.node.current.apply(change)
	f.node.pending = append(f.node.pending, change)
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.disk.run(OperationRead, f.name, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		content := f.node.current
		count = int(max(0, min(int64(len(buffer)), content.size-offset)))
		copied := copy(buffer[:count], content.data[min(offset, int64(len(content.data))):])
		clear(buffer[copied:count])
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.disk.callHook(OperationWrite, f.name)
	if err != nil {
		data = data[:len(data)/2]
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if len(data) > 0 {
		if modifyErr := f.modify(modification{offset: offset, data: slices.Clone(data)}); modifyErr != nil {
			data, err = nil, modifyErr
		}
	}
	if err != nil {
		return len(data), &fs.PathError{Op: string(OperationWrite), Path: f.name, Err: err}
	}
	return len(data), nil
}

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.isClosed = true
	return nil
}

func (f *file) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.node.current.size, nil
}

func (f *file) Truncate(size int64) error {
	return f.disk.run(OperationTruncate, f.name, func() error {
		return f.modify(modification{isTruncation: true, offset: size})
	})
}

func (f *file) Allocate(size int64) error {
	return f.disk.run(OperationAllocate, f.name, func() error {
		return f.modify(modification{isTruncation: true, offset: max(size, f.node.current.size)})
	})
}

func (f *file) StartWriteback(int64, int64) {}

// Sync covers the modifications made before the Hook ran.
func (f *file) Sync() error {
	f.disk.mu.Lock()
	coveredCount, isClosed := f.node.settledCount+len(f.node.pending), f.isClosed
	f.disk.mu.Unlock()
	if isClosed {
		return fs.ErrClosed
	}
	err := f.disk.callHook(OperationSync, f.name)
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for node := f.node; node.settledCount < coveredCount; node.settledCount++ {
		if err == nil || node.pending[0].isTruncation {
			node.durable.apply(node.pending[0])
		}
		node.pending[0], node.pending = modification{}, node.pending[1:]
	}
	if err != nil {
		return &fs.PathError{Op: string(OperationSync), Path: f.name, Err: err}
	}
	return nil
}

// DropPageCache forgets the writes whose sync has failed. See platform.DropPageCache.
func (f *file) DropPageCache() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	content := f.node.durable.clone()
	for _, change := range f.node.pending {
		content.apply(change)
	}
	content.apply(modification{isTruncation: true, offset: f.node.current.size})
	f.node.current = content
	return nil
}
