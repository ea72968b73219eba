package blockfile

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/lru"
)

const maxOpenFiles = 256

// Directory holds files that are named by number, and keeps the recently read ones open.
type Directory struct {
	disk platform.Disk
	name string

	mu      sync.Mutex
	handles *lru.Map[uint64, *handle]
}

type handle struct {
	platform.File
	referenceCount atomic.Int32
}

func (h *handle) release() {
	if h.referenceCount.Add(-1) == 0 {
		_ = h.Close() // The handle was only read.
	}
}

// OpenDirectory creates the directory name on disk if necessary.
func OpenDirectory(disk platform.Disk, name string) (*Directory, error) {
	return &Directory{disk: disk, name: name, handles: lru.New[uint64](maxOpenFiles, (*handle).release)}, disk.MkdirAll(name)
}

// GetPath returns the name of a file on the disk.
func (d *Directory) GetPath(fileID uint64) string { return fmt.Sprintf("%s/%016x", d.name, fileID) }

// List returns the IDs of all files.
func (d *Directory) List() ([]uint64, error) {
	names, err := d.disk.List(d.name)
	var fileIDs []uint64
	for _, name := range names {
		if fileID, err := strconv.ParseUint(name, 16, 64); err == nil {
			fileIDs = append(fileIDs, fileID)
		}
	}
	return fileIDs, err
}

// Sync makes the names of the files durable.
func (d *Directory) Sync() error { return d.disk.SyncDirectory(d.name) }

// Read is Checksums.Read on a file.
func (d *Directory) Read(fileID uint64, checksums Checksums, baseOffset int64, buffer []byte, offset int64) error {
	opened, err := d.acquireHandle(fileID)
	if err != nil {
		return err
	}
	defer opened.release()
	return checksums.Read(opened, baseOffset, buffer, offset)
}

func (d *Directory) acquireHandle(fileID uint64) (*handle, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	opened := d.handles.Get(fileID)
	if opened == nil {
		file, err := d.disk.Open(d.GetPath(fileID))
		if err != nil {
			return nil, err
		}
		opened = &handle{File: file}
		opened.referenceCount.Store(1)
		d.handles.Put(fileID, opened, 1)
	}
	opened.referenceCount.Add(1)
	return opened, nil
}

// Remove deletes a file if it exists.
func (d *Directory) Remove(fileID uint64) error {
	err := d.disk.Remove(d.GetPath(fileID))
	d.mu.Lock()
	opened := d.handles.Get(fileID)
	if opened != nil {
		opened.referenceCount.Add(1)
		defer opened.release() // The last close frees the blocks, which is slow, so it runs unlocked.
	}
	d.handles.Remove(fileID)
	d.mu.Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Close closes the open files.
func (d *Directory) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.handles.Clear()
}
