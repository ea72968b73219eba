package platform

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
	// XFS is excluded, since a copy of a file by reflink turns its next overwrite into an allocation.
	return status.Dev, statistics.Type == unix.EXT4_SUPER_MAGIC && !mayJournalData(opened, status.Dev)
}

// journalDataFlag is FS_JOURNAL_DATA_FL.
const journalDataFlag = 0x4000

// mayJournalData reports whether ext4 may write the data of file to its own log, which only a sync of that file commits.
func mayJournalData(file directoryFile, device uint64) bool {
	var flags uint32
	flagsErr := file.control("ioctl", func(descriptor int) (err error) {
		flags, err = unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
		return err
	})
	devicePath, deviceErr := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	options, optionsErr := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(devicePath), "options"))
	return errors.Join(flagsErr, deviceErr, optionsErr) != nil || flags&journalDataFlag != 0 || slices.Contains(strings.Fields(string(options)), "data=journal")
}

func (f directoryFile) WriteOut(synced File) error {
	synced.StartWriteback(0, 0)
	return f.control("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}
