package exporter

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxNameBytes      = 255
	maxExtensionBytes = 32
)

// Directory is a Destination in the file system. No path leaves it, even through a symbolic link.
// Only the owner can read what it creates, because the files' access control lists do not apply there.
type Directory struct{ root *os.Root }

// OpenDirectory creates the directory if necessary.
func OpenDirectory(directoryPath string) (*Directory, error) {
	if err := os.MkdirAll(directoryPath, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directoryPath)
	return &Directory{root}, err
}

// Close releases the directory.
func (d *Directory) Close() error { return d.root.Close() }

func hashName(name string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(name)))[:16] }

// ShortenName implements Destination. A volume allows 255 UTF-16 code units, and Linux 255 bytes.
func (d *Directory) ShortenName(name string) string {
	if len(name) <= maxNameBytes {
		return name
	}
	suffix := "~" + hashName(name)
	if extension := path.Ext(name); len(extension) <= maxExtensionBytes {
		suffix += extension
	}
	return strings.ToValidUTF8(name[:maxNameBytes-len(suffix)], "") + suffix
}

// Stat implements Destination.
func (d *Directory) Stat(_ context.Context, filePath string) (FileInfo, error) {
	info, err := d.root.Lstat(filePath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return FileInfo{}, nil
	}
	if err != nil {
		return FileInfo{}, err
	}
	fingerprint := fmt.Sprintf("%d %d %d", info.Mode().Type(), info.Size(), info.ModTime().UnixNano())
	return FileInfo{Fingerprint: fingerprint, WriteToken: fingerprint, Size: info.Size(), IsPlain: info.Mode().IsRegular(), ModTime: info.ModTime()}, nil
}

// Open implements Destination.
func (d *Directory) Open(_ context.Context, filePath string) (io.ReadCloser, error) {
	return d.root.Open(filePath)
}

// WriteFile implements Destination.
func (d *Directory) WriteFile(ctx context.Context, filePath, expectedFingerprint string, content io.Reader, size int64, modTime time.Time, announce func(string) error) (string, error) {
	// Each operation of a Root opens every directory of its path, so the parent is opened once.
	parent, err := d.root.OpenRoot(path.Dir(filePath))
	if err != nil {
		return "", err
	}
	defer parent.Close()
	// The name is fixed, so that the next run removes what a crash has left.
	temporaryPath := ".sitefs-export-" + hashName(filePath) + ".tmp"
	d, filePath = &Directory{parent}, path.Base(filePath)
	_ = d.root.Remove(temporaryPath)
	file, err := d.root.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", err
	}
	_, err = io.CopyN(file, content, size)
	if err == nil {
		err = errors.Join(d.setModTime(temporaryPath, modTime), file.Sync())
	}
	written, writtenErr := d.Stat(ctx, temporaryPath)
	if err == nil && writtenErr == nil {
		err = announce(written.WriteToken)
	}
	current, currentErr := d.Stat(ctx, filePath)
	if err = errors.Join(err, file.Close(), writtenErr, currentErr); err == nil && current.Fingerprint != expectedFingerprint {
		err = errOccupied
	}
	if err == nil {
		err = d.root.Rename(temporaryPath, filePath)
	}
	if err != nil {
		_ = d.root.Remove(temporaryPath)
	}
	return written.Fingerprint, err
}

// setModTime is Chtimes for any year. Chtimes converts to 64-bit nanoseconds, which cover only 1678 to 2262.
func (d *Directory) setModTime(filePath string, modTime time.Time) error {
	parent, err := d.root.Open(path.Dir(filePath))
	if err != nil {
		return err
	}
	defer parent.Close()
	modified, err := unix.TimeToTimespec(modTime)
	if err == nil {
		err = unix.UtimesNanoAt(int(parent.Fd()), path.Base(filePath), []unix.Timespec{unix.NsecToTimespec(time.Now().UnixNano()), modified}, unix.AT_SYMLINK_NOFOLLOW)
	}
	return os.NewSyscallError("utimensat", err)
}

// refuseLinkedParent returns errOccupied if filePath leads through a symbolic link, which a Root follows within itself.
func (d *Directory) refuseLinkedParent(filePath string) error {
	for parent := path.Dir(filePath); parent != "."; parent = path.Dir(parent) {
		if info, err := d.root.Lstat(parent); err == nil && info.Mode().Type() == fs.ModeSymlink {
			return fmt.Errorf("%q is a symbolic link: %w", parent, errOccupied)
		}
	}
	return nil
}

// RemoveFile implements Destination.
func (d *Directory) RemoveFile(_ context.Context, filePath string) error {
	if err := d.refuseLinkedParent(filePath); err != nil {
		return err
	}
	return d.root.Remove(filePath)
}

// NeedsParents implements Destination.
func (d *Directory) NeedsParents() bool { return true }

// MakeDirectory implements Destination.
func (d *Directory) MakeDirectory(_ context.Context, directoryPath string) (isNew bool, err error) {
	if err := d.root.Mkdir(directoryPath, 0o700); !errors.Is(err, fs.ErrExist) {
		return err == nil, err
	}
	info, err := d.root.Lstat(directoryPath)
	if err == nil && !info.IsDir() {
		err = errOccupied
	}
	return false, err
}

// SetDirectoryTime implements Destination.
func (d *Directory) SetDirectoryTime(directoryPath string, modTime time.Time) error {
	return d.setModTime(directoryPath, modTime)
}

// RemoveDirectory implements Destination.
func (d *Directory) RemoveDirectory(_ context.Context, directoryPath string) (isRemoved bool, err error) {
	if err := d.refuseLinkedParent(directoryPath); err != nil {
		return false, err
	}
	info, err := d.root.Lstat(directoryPath)
	if err == nil && info.IsDir() {
		err = d.root.Remove(directoryPath)
	}
	if errors.Is(err, syscall.ENOTEMPTY) {
		return false, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return err == nil, err
}
