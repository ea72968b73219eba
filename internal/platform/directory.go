package platform

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// OpenDirectory returns the Disk rooted at path, which it creates if necessary. Files and
// directories are accessible to their owner only.
func OpenDirectory(path string) (Disk, error) {
	root, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return directoryDisk(root), makeDurableDirectory(root)
}

type directoryDisk string

func (d directoryDisk) resolvePath(name string) string { return filepath.Join(string(d), name) }

func (d directoryDisk) Create(name string) (File, error) {
	return d.openFile(name, unix.O_CREAT|unix.O_TRUNC)
}

func (d directoryDisk) Open(name string) (File, error) { return d.openFile(name, 0) }

// openFile avoids os.OpenFile, which spends five system calls on offering a regular file to the poller.
func (d directoryDisk) openFile(name string, flags int) (File, error) {
	path := d.resolvePath(name)
	descriptor, err := unix.Open(path, flags|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return directoryFile{os.NewFile(uintptr(descriptor), path)}, nil
}

func (d directoryDisk) Remove(name string) error { return os.Remove(d.resolvePath(name)) }

func (d directoryDisk) Rename(oldName, newName string) error {
	return os.Rename(d.resolvePath(oldName), d.resolvePath(newName))
}

func (d directoryDisk) Link(oldName, newName string) error {
	return os.Link(d.resolvePath(oldName), d.resolvePath(newName))
}

func (d directoryDisk) MkdirAll(name string) error { return makeDurableDirectory(d.resolvePath(name)) }

func (d directoryDisk) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(d.resolvePath(directory))
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d directoryDisk) SyncDirectory(directory string) error {
	return syncDirectory(d.resolvePath(directory))
}

func (d directoryDisk) FreeBytes() (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(string(d), &statistics); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	return int64(statistics.Bavail) * statistics.Bsize, nil
}

func (d directoryDisk) Identify(name string) (identity FileIdentity, err error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, d.resolvePath(name), 0, unix.STATX_BTIME|unix.STATX_CTIME|unix.STATX_MTIME, &status); err != nil {
		return identity, &fs.PathError{Op: "statx", Path: d.resolvePath(name), Err: err}
	}
	// No program can set a birth or change time, whereas a restored file often gets the inode number of the deleted one.
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		identity.BirthTime, identity.ModificationTime = convertToNanoseconds(status.Btime), convertToNanoseconds(status.Mtime)
		identity.ChangeTime = convertToNanoseconds(status.Ctime)
		changeTime := identity.ChangeTime
		if status.Size == 0 && status.Blocks*512 >= identityReserveBytes {
			changeTime = 0
		}
		identity.FileID = fmt.Sprintf("%d/%d", identity.BirthTime, changeTime)
	}
	if bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		identity.BootID = strings.TrimSpace(string(bootID)) + identifyMount(status.Dev_major, status.Dev_minor) + identifyBtrfsMount(string(d))
	}
	return identity, nil
}

// identifyMount returns a suffix that changes when the file system on a block device is unmounted everywhere and mounted
// again, or "". ext4, XFS and F2FS make a directory in sysfs each time, whose inode number is the same in every mount namespace.
func identifyMount(major, minor uint32) string {
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", major, minor))
	if err != nil {
		return ""
	}
	for _, fileSystem := range []string{"ext4", "xfs", "f2fs"} {
		var status unix.Stat_t
		if unix.Stat(filepath.Join("/sys/fs", fileSystem, filepath.Base(device)), &status) == nil {
			return fmt.Sprintf("/%d", status.Ino)
		}
	}
	return ""
}

// identifyBtrfsMount is identifyMount for a directory on Btrfs, whose device number is not that of a block device.
func identifyBtrfsMount(directory string) string {
	const fileSystemInfoRequest, idOffset = 0x8400941f, 16 // BTRFS_IOC_FS_INFO, and fsid in its result.
	var statistics unix.Statfs_t
	if unix.Statfs(directory, &statistics) != nil || uint32(statistics.Type) != unix.BTRFS_SUPER_MAGIC {
		return ""
	}
	descriptor, err := unix.Open(directory, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	var info [1024]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fileSystemInfoRequest, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return ""
	}
	id := info[idOffset:]
	var status unix.Stat_t
	if unix.Stat(fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16]), &status) != nil {
		return ""
	}
	return fmt.Sprintf("/%d", status.Ino)
}

// identityReserveBytes are allocated beyond the end of an empty file. A program that overwrites the file releases them,
// so they show that as the change time does, but a change of its owner, mode or link count keeps them.
const identityReserveBytes = 64 << 10

func (d directoryDisk) StabilizeIdentity(name string) {
	descriptor, err := unix.Open(d.resolvePath(name), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	reserve := func() error { return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, identityReserveBytes) }
	if reserve() != nil {
		return
	}
	var status unix.Stat_t
	if unix.Ftruncate(descriptor, 0) == nil && unix.Fstat(descriptor, &status) == nil && status.Blocks*512 < identityReserveBytes {
		_ = reserve() // Otherwise the change time counts.
	} else { // A truncation would go unnoticed on this file system, so the change time must count.
		_ = d.Remove(name)
		_ = os.WriteFile(d.resolvePath(name), nil, 0o600)
	}
	_ = unix.Fsync(descriptor) // Otherwise the file can look like a copy after a power loss, which is safe.
}

func convertToNanoseconds(timestamp unix.StatxTimestamp) int64 {
	return timestamp.Sec*1e9 + int64(timestamp.Nsec)
}

func makeDurableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := makeDurableDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type directoryFile struct{ *os.File }

func (f directoryFile) Size() (int64, error) {
	information, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return information.Size(), nil
}

func (f directoryFile) Sync() error { return f.control("fdatasync", unix.Fdatasync) }

func (f directoryFile) Allocate(size int64) error {
	return f.control("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
}

func (f directoryFile) StartWriteback(offset, length int64) {
	// A write-back error is reported by the next Sync.
	_ = f.control("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// control runs call while a concurrent Close cannot release the descriptor.
func (f directoryFile) control(operation string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) { callErr = call(int(descriptor)) })
	if err = errors.Join(err, callErr); err != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}
