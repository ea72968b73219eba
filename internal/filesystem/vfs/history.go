package vfs

import (
	"context"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// VersionsDirectoryName is the name of a read-only, unlisted subdirectory of every directory, which holds
// the past versions of the files there.
const VersionsDirectoryName = ".sitefs-versions"

// History reads earlier states of the volume from the store.
type History interface {
	// ListVersionTimes returns the whole seconds at which path had other states, newest first.
	ListVersionTimes(ctx context.Context, path string) ([]time.Time, error)
	// Open serves options.AsOf and options.IsVersionsPath. Its handle reads through volume.
	Open(ctx context.Context, volume *Volume, path string, options OpenOptions) (HistoryHandle, error)
	// ListSavesSince returns the stored saves of key, newest first, back to the one that was current at since.
	ListSavesSince(ctx context.Context, key namespace.Key, since time.Time) ([]*record.Version, error)
	// RestrictFileAccess returns the security descriptor for a new file with the content of version.
	RestrictFileAccess(ctx context.Context, directoryID uint64, version *record.Version, limits ...*record.Entry) ([]byte, error)
	FormerDescriptorFinder
}

// FormerDescriptorFinder is implemented by a file system that has a history.
type FormerDescriptorFinder interface {
	// FindFormerDescriptor returns the security descriptor for a new directory in place of the last one at path. It is empty
	// if there was none, or that stored none.
	FindFormerDescriptor(ctx context.Context, path string) ([]byte, error)
}

// FindFormerDescriptor implements FormerDescriptorFinder.
func (v *Volume) FindFormerDescriptor(ctx context.Context, path string) ([]byte, error) {
	return v.config.History.FindFormerDescriptor(ctx, path)
}

// HistoryHandle is a read-only handle of an earlier state. Reading it does not count as a load.
type HistoryHandle interface {
	Handle
	// CurrentDescriptors returns the security descriptors that the file has had since, under any name.
	// A file server grants only what each of them and the handle's own descriptor grant.
	CurrentDescriptors() [][]byte
}

// CutVersionsPath splits path around its first component that is VersionsDirectoryName.
func CutVersionsPath(path string) (directory, rest string, isFound bool) {
	for rest = path; rest != ""; {
		directory = strings.TrimSuffix(path[:len(path)-len(rest)], "/")
		var name string
		if name, rest, _ = strings.Cut(rest, "/"); strings.EqualFold(name, VersionsDirectoryName) {
			return directory, rest, true
		}
	}
	return "", "", false
}

func (v *Volume) listVersionTimes(ctx context.Context, path string) ([]time.Time, error) {
	times, err := v.config.History.ListVersionTimes(ctx, path)
	return times, translateError(err)
}

func (v *Volume) openHistory(ctx context.Context, path string, options OpenOptions) (Handle, error) {
	path, err := v.GetStoredPath(path)
	if err != nil {
		return nil, err
	}
	handle, err := v.config.History.Open(ctx, v, path, options)
	return handle, translateError(err)
}

// DescribeNode describes a live file or directory.
func DescribeNode(node replica.Node) Info {
	info, _ := describeShown(node)
	return info
}

// ReadNode reads a stream of a located version or of a directory, like Handle.ReadAt.
func (v *Volume) ReadNode(ctx context.Context, node replica.Node, stream string, buffer []byte, offset int64) (int, error) {
	if node.Directory == nil {
		return v.readVersion(ctx, node.Version, stream, buffer, offset)
	}
	if index := findInlineStream(node.Directory.Streams, stream); index >= 0 {
		return readBytesAt(node.Directory.Streams[index].Data, buffer, offset), nil
	}
	return 0, ErrIsDirectory
}
