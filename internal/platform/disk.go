package platform

import "io"

// Disk is a directory tree. Names are slash-separated and relative. Errors match fs.ErrNotExist and
// syscall.ENOSPC. Written data is durable after File.Sync; a created, renamed or removed name is
// durable after SyncDirectory of its parent. Only the Sync methods block.
type Disk interface {
	// Create opens name for reading and writing, and truncates it if it exists.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	Remove(name string) error
	Rename(oldName, newName string) error
	// Link gives a file a second name, which must not exist.
	Link(oldName, newName string) error
	// MkdirAll creates a directory and its parents, durably.
	MkdirAll(name string) error
	// List returns the sorted names in a directory.
	List(directory string) ([]string, error)
	SyncDirectory(directory string) error
	// FreeBytes returns the space available on the file system.
	FreeBytes() (int64, error)
	Identify(name string) (FileIdentity, error)
	// StabilizeIdentity makes the FileID of an empty file outlast chown, chmod and link, if the file system allows that.
	StabilizeIdentity(name string)
}

// FileIdentity tells a later process whether a file is still the same. A field is empty if the system does not provide it.
type FileIdentity struct {
	// FileID differs in a copy of the file and after a write or truncation, but not in a block-level image of its disk.
	FileID string
	// The times are Unix nanoseconds. A program can set only ModificationTime.
	BirthTime, ChangeTime, ModificationTime int64
	// BootID changes when the file system loses its page cache: at a reboot, and where that can be told, at a remount.
	BootID string
}

// File is an open file that is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the content and size durable. After an error, unsynced data may be lost even if a
	// later Sync succeeds.
	Sync() error
	// Allocate reserves disk space for the first size bytes, and extends the file if it is shorter.
	Allocate(size int64) error
	// StartWriteback starts writing a range to the device, so that a later Sync has less to do.
	StartWriteback(offset, length int64)
}
