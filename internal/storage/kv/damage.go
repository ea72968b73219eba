package kv

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that a file of a store is corrupt or missing.
var ErrDamaged = errors.New("the store is damaged")

// openVerified is pebble.Open, except that it refuses damage which Pebble would take for a crash.
func openVerified(path string, options *pebble.Options) (database *pebble.DB, err error) {
	options.FS = manifestFS{options.FS}
	if err = verifyManifest(path); err == nil {
		database, err = pebble.Open(path, options)
	}
	// Pebble does not mark every parse error as corruption, so the other causes are excluded instead.
	if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return database, err
}

// Pebble takes a bad record in its manifest for the manifest's torn end. It then deletes the tables
// that later records added, and replays the log on what is left, so rows vanish with no error.
// The file manifestChecksumName therefore describes the synced part of the manifest.
const (
	manifestChecksumName   = "manifest-checksum"
	manifestChecksumFormat = "%s %019d %08x\n"
)

type manifestFS struct{ vfs.FS }

func (m manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(filepath.Base(name), "MANIFEST-") {
		return file, err
	}
	return &manifestFile{File: file, path: name}, nil
}

type manifestFile struct {
	vfs.File
	path     string
	size     int
	checksum uint32
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.size += len(data)
	f.checksum = crc32.Update(f.checksum, crc32.IEEETable, data)
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	err := f.File.Sync()
	if err == nil { // If this write fails or is lost, less is verified.
		directory, name := filepath.Split(f.path)
		_ = os.WriteFile(directory+manifestChecksumName, fmt.Appendf(nil, manifestChecksumFormat, name, f.size, f.checksum), 0o600)
	}
	return err
}

func verifyManifest(path string) error {
	// Pebble writes its options file last when it creates a store.
	if names, _ := fs.Glob(os.DirFS(path), "OPTIONS-*"); len(names) == 0 {
		return nil
	}
	description, err := pebble.Peek(path, vfs.Default)
	if err != nil {
		return err
	}
	if !description.Exists {
		return errors.New("the manifest marker is missing")
	}
	var name string
	var size, checksum uint32
	line, _ := os.ReadFile(filepath.Join(path, manifestChecksumName))
	if count, _ := fmt.Sscanf(string(line), manifestChecksumFormat, &name, &size, &checksum); count != 3 || name != filepath.Base(description.ManifestFilename) {
		return nil
	}
	manifest, err := os.ReadFile(description.ManifestFilename)
	if err == nil && (len(manifest) < int(size) || crc32.ChecksumIEEE(manifest[:size]) != checksum) {
		err = fmt.Errorf("the first %d bytes of %s do not have the checksum %08x", size, name, checksum)
	}
	return err
}
