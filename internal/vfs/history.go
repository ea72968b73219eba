package vfs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// History reads earlier states of the volume from the store.
type History interface {
	// ListVersionTimes returns the times at which path had other states, newest first.
	ListVersionTimes(ctx context.Context, path string) ([]time.Time, error)
	// Lookup returns the Directory or the located Version at path at asOf, or a Node that is not live.
	Lookup(ctx context.Context, path string, asOf time.Time) (replica.Node, error)
	// List returns the live children of a directory at asOf, in any order.
	List(ctx context.Context, directoryID uint64, asOf time.Time) ([]replica.Node, error)
}

func (v *Volume) listVersionTimes(ctx context.Context, path string) ([]time.Time, error) {
	if v.config.History == nil {
		return nil, nil
	}
	times, err := v.config.History.ListVersionTimes(ctx, path)
	return times, translateError(err)
}

// historyHandle is a read-only file or directory as of an earlier time. Reading it changes no base.
type historyHandle struct {
	volume       *Volume
	id           NodeID
	path, stream string
	asOf         time.Time
	shown        replica.Node

	mu sync.Mutex
	// children is sorted by folded name, and nil until the first List.
	children []Info
}

func (v *Volume) openHistory(ctx context.Context, path string, options OpenOptions) (Handle, error) {
	if v.config.History == nil {
		return nil, ErrNotFound
	}
	shown, err := v.config.History.Lookup(ctx, path, options.AsOf)
	if err != nil {
		return nil, translateError(err)
	}
	if info, exists := describeName(shown, nil); !exists || !info.selectStream(options.Stream) {
		if options.Create {
			return nil, ErrReadOnly
		}
		return nil, ErrNotFound
	}
	v.tableMu.Lock()
	defer v.tableMu.Unlock()
	v.lastNodeID++
	return &historyHandle{volume: v, id: v.lastNodeID, path: path, stream: options.Stream, asOf: options.AsOf, shown: shown}, nil
}

func (h *historyHandle) Info() (Info, error) {
	info, _ := describeName(h.shown, nil)
	info.selectStream(h.stream)
	return info, nil
}

func (h *historyHandle) OpenData(_ context.Context, options DataOptions) error {
	if options.Write || options.Truncate {
		return ErrReadOnly
	}
	return nil
}

func (h *historyHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	directory := h.shown.Directory
	if directory == nil {
		return h.volume.readVersion(ctx, h.shown.Version, h.stream, buffer, offset)
	}
	if index := findInlineStream(directory.Streams, h.stream); index >= 0 {
		return readBytesAt(directory.Streams[index].Data, buffer, offset), nil
	}
	return 0, ErrIsDirectory
}

func (h *historyHandle) List(afterName string, limit int) ([]Info, error) {
	if h.shown.Directory == nil {
		return nil, ErrNotDirectory
	}
	children, err := h.loadChildren(h.shown.Directory)
	if err != nil {
		return nil, err
	}
	start, isListed := slices.BinarySearchFunc(children, namespace.FoldName(afterName), compareFoldedName)
	if isListed {
		start++
	}
	return slices.Clone(children[start:][:max(0, min(limit, len(children)-start))]), nil
}

func (h *historyHandle) loadChildren(directory *record.Directory) ([]Info, error) {
	h.mu.Lock()
	children := h.children
	h.mu.Unlock()
	if children != nil {
		return children, nil
	}
	const listTimeout = 30 * time.Second
	ctx, cancel := h.volume.config.Runtime.WithTimeout(h.volume.lifetime, listTimeout)
	defer cancel()
	nodes, err := h.volume.config.History.List(ctx, directory.Id, h.asOf)
	if err != nil {
		return nil, fmt.Errorf("list %q as of %s: %w", h.path, h.asOf, translateError(err))
	}
	children = make([]Info, len(nodes))
	for index, shown := range nodes {
		children[index], _ = describeName(shown, nil)
	}
	slices.SortFunc(children, func(a, b Info) int { return compareFoldedName(a, namespace.FoldName(b.Name)) })
	h.mu.Lock()
	defer h.mu.Unlock()
	h.children = children
	return children, nil
}

func (h *historyHandle) ListVersionTimes(ctx context.Context) ([]time.Time, error) {
	return h.volume.listVersionTimes(ctx, h.path)
}

func (h *historyHandle) Node() NodeID                                      { return h.id }
func (h *historyHandle) WasCreated() bool                                  { return false }
func (h *historyHandle) HasOutdatedBase() bool                             { return false }
func (h *historyHandle) Path() string                                      { return h.path }
func (h *historyHandle) WriteAt(context.Context, []byte, int64) error      { return ErrReadOnly }
func (h *historyHandle) Truncate(context.Context, int64) error             { return ErrReadOnly }
func (h *historyHandle) SetMetadata(context.Context, MetadataChange) error { return ErrReadOnly }
func (h *historyHandle) Rename(context.Context, string, bool) error        { return ErrReadOnly }
func (h *historyHandle) RenameStream(context.Context, string, bool) error  { return ErrReadOnly }
func (h *historyHandle) Remove(context.Context) error                      { return ErrReadOnly }
func (h *historyHandle) ZeroRange(context.Context, int64, int64) error     { return ErrReadOnly }
func (h *historyHandle) LockRange(uint64, uint64)                          {}
func (h *historyHandle) UnlockRange(context.Context, uint64, uint64)       {}
func (h *historyHandle) Flush(context.Context) error                       { return nil }
func (h *historyHandle) Close(context.Context) error                       { return nil }
func (h *historyHandle) Abort(context.Context) error                       { return nil }
func (h *historyHandle) CopyRange(context.Context, Handle, int64, int64, int64) error {
	return ErrReadOnly
}
