package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const (
	listTimeout = 30 * time.Second
	// maxListingCount bounds the directories that are being listed at once, and cachedNameCount the names
	// that all handles keep between two requests.
	maxListingCount = 8
	cachedNameCount = 200_000
)

// handle is a vfs.HistoryHandle.
type handle struct {
	reader       *Reader
	volume       *vfs.Volume
	path, stream string
	info         vfs.Info
	// node holds the streams. It is zero in a directory beneath vfs.VersionsDirectoryName.
	node               replica.Node
	currentDescriptors [][]byte
	// releaseContent is set for a file.
	releaseContent func()
	// list is set for a directory.
	list func(context.Context) ([]vfs.Info, error)
}

// Open implements vfs.History.
func (r *Reader) Open(ctx context.Context, volume *vfs.Volume, path string, options vfs.OpenOptions) (_ vfs.HistoryHandle, err error) {
	ctx, cancel := r.config.Runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	h := &handle{reader: r, volume: volume, path: path, stream: options.Stream}
	if options.IsVersionsPath {
		err = r.openVersionsPath(ctx, h)
	} else {
		err = r.openSnapshot(ctx, h, options.AsOf)
	}
	if err == nil && !h.info.SelectStream(h.stream) {
		err = vfs.ErrNotFound
	}
	if err != nil {
		return nil, err
	}
	if h.node.Version != nil {
		h.releaseContent = volume.HoldContent(h.node.Version.Content)
	}
	return h, nil
}

// openVersion completes h with a file, which inherits from ancestors if it stores no descriptor.
func (r *Reader) openVersion(ctx context.Context, h *handle, version Version, ancestors []*record.Directory) error {
	h.node = replica.Node{Version: version.Version}
	h.info = vfs.DescribeNode(h.node)
	parent, err := merge.InheritAlongPath(ancestors)
	if err != nil {
		return err
	}
	if h.info.SecurityDescriptor, err = merge.InheritDescriptor(parent, version.Metadata, false); err != nil {
		return err
	}
	successors, err := r.ListSuccessors(ctx, version)
	if err == nil {
		h.currentDescriptors, err = r.listAccessLimits(successors)
	}
	return err
}

func (h *handle) OpenData(_ context.Context, options vfs.DataOptions) error {
	if options.Write || options.Truncate {
		return vfs.ErrReadOnly
	}
	return nil
}

func (h *handle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if !h.node.IsLive() {
		return 0, vfs.ErrIsDirectory
	}
	return h.volume.ReadNode(ctx, h.node, h.stream, buffer, offset)
}

func (h *handle) List(afterName string, limit int) ([]vfs.Info, error) {
	if h.list == nil {
		return nil, vfs.ErrNotDirectory
	}
	children, err := h.getChildren()
	if err != nil {
		return nil, fmt.Errorf("list the history of %q: %w", h.path, err)
	}
	start, isListed := slices.BinarySearchFunc(children, afterName, compareName)
	if isListed {
		start++
	}
	return slices.Clone(children[start:][:max(0, min(limit, len(children)-start))]), nil
}

func compareName(info vfs.Info, name string) int {
	return strings.Compare(namespace.FoldName(info.Name), namespace.FoldName(name))
}

// getChildren returns the result of h.list, sorted by folded name.
func (h *handle) getChildren() ([]vfs.Info, error) {
	r := h.reader
	r.mu.Lock()
	cached := r.listings.Get(h)
	r.mu.Unlock()
	if cached != nil {
		return *cached, nil
	}
	ctx, cancel := r.config.Runtime.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	if err := r.listingPermits.Acquire(ctx); err != nil {
		return nil, err
	}
	defer r.listingPermits.Release()
	children, err := h.list(ctx)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(children, func(a, b vfs.Info) int { return compareName(a, b.Name) })
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listings.Put(h, &children, min(int64(len(children))+1, cachedNameCount/2)) // A larger directory must not be listed for each request.
	return children, nil
}

func (h *handle) Close(context.Context) error {
	if h.releaseContent != nil {
		h.releaseContent()
	}
	h.reader.mu.Lock()
	defer h.reader.mu.Unlock()
	h.reader.listings.Remove(h)
	return nil
}

func (h *handle) ListVersionTimes(ctx context.Context) ([]time.Time, error) {
	return h.reader.ListVersionTimes(ctx, h.path)
}

// Node is zero, because an earlier state shares nothing with the open files.
func (h *handle) Node() vfs.NodeID { return 0 }

func (h *handle) Info() (vfs.Info, error)                               { return h.info, nil }
func (h *handle) CurrentDescriptors() [][]byte                          { return h.currentDescriptors }
func (h *handle) WasCreated() bool                                      { return false }
func (h *handle) Path() string                                          { return h.path }
func (h *handle) WriteAt(context.Context, []byte, int64) error          { return vfs.ErrReadOnly }
func (h *handle) Truncate(context.Context, int64) error                 { return vfs.ErrReadOnly }
func (h *handle) SetMetadata(context.Context, vfs.MetadataChange) error { return vfs.ErrReadOnly }
func (h *handle) Rename(context.Context, string, bool) error            { return vfs.ErrReadOnly }
func (h *handle) RenameStream(context.Context, string, bool) error      { return vfs.ErrReadOnly }
func (h *handle) Remove(context.Context) error                          { return vfs.ErrReadOnly }
func (h *handle) ZeroRange(context.Context, int64, int64) error         { return vfs.ErrReadOnly }
func (h *handle) LockRange(uint64, uint64)                              {}
func (h *handle) UnlockRange(context.Context, uint64, uint64)           {}
func (h *handle) Flush(context.Context) error                           { return nil }
func (h *handle) Abort(ctx context.Context) error                       { return h.Close(ctx) }
func (h *handle) CopyRange(context.Context, vfs.Handle, int64, int64, int64) error {
	return vfs.ErrReadOnly
}
