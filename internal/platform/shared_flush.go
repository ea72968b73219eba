package platform

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Most of a Sync is the flush of the device's write cache, which covers every file on the device. So bytes that need no
// change of the file system's metadata become durable with another file's Sync (journal/one-sync.md).

// FlushSharer is a File that may become durable with the Sync of another.
type FlushSharer interface {
	// CanShareFlush reports whether WriteOut works with synced. That needs one file system that overwrites in place.
	CanShareFlush(synced File) bool
	// WriteOut sends the writes of both files to the device, and waits for its own. The next Sync of synced makes them
	// durable, if they only replace bytes that were written and synced before.
	WriteOut(synced File) error
}

func (f directoryFile) CanShareFlush(synced File) bool {
	ownDevice, isInPlace := identifyDevice(f)
	otherDevice, isOtherInPlace := identifyDevice(synced)
	return isInPlace && isOtherInPlace && ownDevice == otherDevice
}

func identifyDevice(file File) (device uint64, overwritesInPlace bool) {
	opened, isReal := file.(directoryFile)
	var status unix.Stat_t
	var statistics unix.Statfs_t
	if !isReal || opened.control("fstat", func(descriptor int) error {
		return errors.Join(unix.Fstat(descriptor, &status), unix.Fstatfs(descriptor, &statistics))
	}) != nil {
		return 0, false
	}
	return status.Dev, statistics.Type == unix.EXT4_SUPER_MAGIC || statistics.Type == unix.XFS_SUPER_MAGIC
}

func (f directoryFile) WriteOut(synced File) error {
	synced.StartWriteback(0, 0)
	return f.control("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}
