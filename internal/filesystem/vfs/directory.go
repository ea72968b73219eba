package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// directoryHandle is an open directory, or one of its named streams.
type directoryHandle struct {
	volume     *Volume
	node       *node
	client     Client
	wasCreated bool
	// hasOldPath is set if the directory was opened through an alias.
	hasOldPath bool
	// opened describes the directory once it has been removed.
	opened   *record.Directory
	isClosed atomic.Bool
	// hasWritten is set once a stream write may need a sync.
	hasWritten atomic.Bool

	// These fields are guarded by node.mu. pinned is the stream that a read-only handle has opened.
	pinned       *[]byte
	sharesCopy   bool
	lostWriteErr error
	// isInterrupted is set when another device has emptied the stream that this handle had created or emptied.
	isInterrupted bool
	recoveryID    uint64
	record        handleRecord

	mu     sync.Mutex
	stream string
}

func (v *Volume) newDirectoryHandle(client Client, directory *record.Directory, stream string) *directoryHandle {
	return &directoryHandle{volume: v, node: v.acquireDirectory(directory.Id), client: client, opened: directory, stream: stream}
}

func (t *transaction) createDirectory(client Client, target location, options OpenOptions) (openHandle, error) {
	metadata := t.volume.newMetadata(options)
	id, err := t.MakeDirectory(target.key.DirectoryID, target.name, metadata, client.User)
	if err != nil {
		return nil, err
	}
	t.recordTemporaryDirectory(client, target.key, id)
	h := t.volume.newDirectoryHandle(client, &record.Directory{Id: id, ParentId: target.key.DirectoryID, Name: target.name, Metadata: metadata}, options.Stream)
	h.wasCreated = true
	return h, nil
}

func (h *directoryHandle) Node() NodeID { return h.node.id }

func (h *directoryHandle) WasCreated() bool { return h.wasCreated }

func (h *directoryHandle) Path() (path string) {
	_ = h.volume.readIn(h.opened.Id, func(view *replica.View) error {
		path = substituteHiddenNames(view, h.client, h.opened.Id, h.getStoredPath(view))
		return nil
	})
	return path
}

func (h *directoryHandle) Info() (info Info, err error) {
	err = h.volume.readIn(h.opened.Id, func(view *replica.View) error {
		directory, err := view.GetDirectory(h.opened.Id)
		if directory == nil {
			directory = h.opened
		}
		info = describeDirectory(directory)
		return cmp.Or(err, addDirectoryTimes(view, &info))
	})
	info.SelectStream(h.getStream())
	if data, exists := h.getUnstoredData(); exists {
		info.Size = int64(len(data))
	}
	return info, err
}

func (h *directoryHandle) getDirectory(view *replica.View) (*record.Directory, error) {
	directory, err := view.GetDirectory(h.opened.Id)
	if err == nil && directory == nil {
		err = ErrNotFound
	}
	return directory, err
}

// update calls change with the current state of the directory.
func (h *directoryHandle) update(change func(*transaction, *record.Directory) error) error {
	return h.volume.update(func(t *transaction) error {
		directory, err := h.getDirectory(t.View)
		if err != nil {
			return err
		}
		return change(t, directory)
	})
}

func (h *directoryHandle) updateDurably(ctx context.Context, change func(*transaction, *record.Directory) error) error {
	if err := h.update(change); err != nil {
		return err
	}
	return h.volume.sync(ctx)
}

func (h *directoryHandle) emit(t *transaction, kind EventKind, directory *record.Directory) {
	t.emitLocal(h, &h.client, Event{Kind: kind, Path: getDirectoryPath(t.View, directory), IsDirectory: true})
}

func (h *directoryHandle) SetMetadata(ctx context.Context, change MetadataChange) error {
	if err := change.validate(); err != nil {
		return err
	}
	return h.updateDurably(ctx, func(t *transaction, directory *record.Directory) error {
		current := directory.Metadata
		// Once a client sets any time, the stored times apply, so they must start from the derived ones.
		if cmp.Or(change.CreationTime, change.AccessTime, change.WriteTime, change.ChangeTime) != nil {
			shown := describeDirectory(directory)
			if err := addDirectoryTimes(t.View, &shown); err != nil {
				return err
			}
			current = MetadataChange{AccessTime: &shown.AccessTime, WriteTime: &shown.WriteTime, ChangeTime: &shown.ChangeTime}.applyTo(current)
		}
		if proto.Equal(change.applyTo(current), current) {
			return nil
		}
		metadata := change.withChangeTime(h.volume.now()).applyTo(current)
		h.emit(t, EventMetadataChanged, directory)
		return t.SetDirectoryMetadata(directory.Id, metadata, directory.Streams, h.client.User)
	})
}

// resolveMoveTarget is resolveNewName for the directory with directoryID, which must not move beneath itself.
func (v *Volume) resolveMoveTarget(view *replica.View, client Client, directoryID uint64, newPath string) (location, error) {
	target, err := v.resolveNewName(view, client, newPath)
	if err != nil {
		return target, err
	}
	isCycle, err := isBeneath(view, target.key.DirectoryID, directoryID)
	if err == nil && (isCycle || directoryID == namespace.RootID) {
		err = ErrInvalidMove
	}
	return target, err
}

func (h *directoryHandle) Rename(ctx context.Context, newPath string, _ bool) error {
	if err := validatePath(newPath); err != nil {
		return err
	}
	if err := h.volume.protectReplacedTree(ctx, h.client, h.opened.Id, newPath); err != nil {
		return err
	}
	isTemporary := false
	err := h.update(func(t *transaction, directory *record.Directory) error {
		v := h.volume
		target, err := v.resolveMoveTarget(t.View, h.client, directory.Id, newPath)
		if err != nil {
			return err
		}
		if target.key == namespace.GetDirectoryKey(directory) && target.name == directory.Name {
			return nil
		}
		isOwnName := target.shown.Directory.GetId() == directory.Id // Another spelling.
		if !isOwnName && (target.shown.IsLive() || v.findFile(target.key).reservesName()) {
			return ErrExists
		}
		if err := t.refuseMergedDirectory(h.client, directory); err != nil {
			return err
		}
		t.removeAlias(target.key)
		t.admitClient(h.client, target.usedAliases)
		t.volume.config.Pins.RecordDirectoryMove(t.Transaction.Transaction, directory.ParentId, target.key.DirectoryID)
		t.emitLocal(h, &h.client, Event{
			Kind: EventRenamed, Path: t.GetChildPath(target.key.DirectoryID, target.name), OldPath: getDirectoryPath(t.View, directory), IsDirectory: true,
		})
		t.removeAlias(namespace.GetDirectoryKey(directory))
		if err := errors.Join(t.forgetTemporaryDirectory(h.client, directory), t.recordSwap(h.client, target.key, directory.Id)); err != nil {
			return err
		}
		t.recordVacatedName(h.client, directory)
		t.recordDirectoryMove(h.client, directory)
		isTemporary = isTemporaryDirectoryName(t.View, target.key)
		t.recordTemporaryDirectory(h.client, target.key, directory.Id)
		return t.MoveDirectory(directory.Id, target.key.DirectoryID, target.name, h.client.User)
	})
	if err != nil {
		return err
	}
	err = errors.Join(h.volume.protectDeletedTree(h.client, h.opened.Id, true), h.volume.protectBackupTree(h.client, h.opened.Id))
	if !isTemporary {
		h.volume.indexRenamedTree(h.client, h.opened.Id)
	}
	return errors.Join(err, h.volume.sync(ctx))
}

func (h *directoryHandle) Remove(ctx context.Context) error {
	if h.getStream() != "" {
		return h.removeStream(ctx)
	}
	if err := h.volume.protectDeletedCopies(h.client, h.opened.Id); err != nil {
		return err
	}
	return h.updateDurably(ctx, func(t *transaction, directory *record.Directory) error {
		if directory.Id == namespace.RootID {
			return fmt.Errorf("remove the root: %w", ErrReadOnly)
		}
		children, err := h.volume.listChildren(t.View, h.client, directory.Id, "", 1)
		if err != nil {
			return err
		}
		if len(children) > 0 {
			return ErrNotEmpty
		}
		h.emit(t, EventRemoved, directory)
		t.recordVacatedName(h.client, directory)
		t.keepRemovedParent(directory)
		if err := errors.Join(t.forgetTemporaryDirectory(h.client, directory), t.recordDirectoryRemoval(h.client, directory)); err != nil {
			return err
		}
		return t.RemoveDirectory(directory.Id, h.client.User)
	})
}

func (h *directoryHandle) List(afterName string, limit int) (children []Info, err error) {
	if h.hasOldPath { // A recursive delete of the old path would empty the renamed directory.
		return nil, ErrPathNotFound
	}
	afterName = namespace.FoldName(afterName)
	h.volume.preloadChildren(h.opened.Id, afterName, limit)
	err = h.volume.readIn(h.opened.Id, func(view *replica.View) error {
		id := view.ResolveDirectoryID(h.opened.Id)
		if err := view.LockDirectory(id); err != nil {
			return err
		}
		children, err = h.volume.listChildren(view, h.client, id, afterName, limit)
		for index := 0; index < len(children) && err == nil; index++ {
			err = cmp.Or(h.volume.addDerivedInfo(view, id, &children[index]), h.volume.exchangeListedName(view, h.client, id, &children[index], true))
		}
		if err != nil {
			return err
		}
		return h.volume.describeFallbacks(view, h.client, id, children)
	})
	return children, err
}

// listChildren merges the view's children with the files that have unsaved changes.
func (v *Volume) listChildren(view *replica.View, client Client, directoryID uint64, afterName string, limit int) ([]Info, error) {
	shownNodes, err := view.List(directoryID, afterName, limit)
	if err != nil {
		return nil, err
	}
	children := make([]Info, len(shownNodes))
	for index, shown := range shownNodes {
		children[index], _ = describeShown(shown)
	}
	for _, file := range v.listOpenChildren(directoryID) {
		if file.key.Name <= afterName || len(file.listDirtyBranches()) == 0 {
			continue
		}
		shown, err := view.Lookup(file.key)
		if err != nil {
			return nil, err
		}
		if v.findShownFile(file.key, shown.Version) != file {
			continue
		}
		index, isListed := slices.BinarySearchFunc(children, file.key.Name, compareFoldedName)
		if info, exists := v.describeName(client, shown, file); isListed && exists {
			children[index] = info
		} else if exists {
			children = slices.Insert(children, index, info)
		}
	}
	return children[:min(len(children), max(0, limit))], nil
}

func compareFoldedName(info Info, foldedName string) int {
	return namespace.CompareKeys(namespace.NewKey(0, info.Name), namespace.Key{Name: foldedName})
}

func (h *directoryHandle) ListVersionTimes(ctx context.Context) ([]time.Time, error) {
	return h.volume.listVersionTimes(ctx, h.Path())
}

func (h *directoryHandle) Flush(ctx context.Context) error {
	if err := h.saveStreamCopy(); err != nil || !h.hasWritten.Load() {
		return err
	}
	return h.volume.sync(ctx)
}

func (h *directoryHandle) Close(ctx context.Context) error { return h.finish(ctx, false) }

func (h *directoryHandle) Abort(ctx context.Context) error { return h.finish(ctx, true) }

func (h *directoryHandle) finish(ctx context.Context, isAbort bool) error {
	if h.isClosed.Swap(true) {
		return nil
	}
	defer h.volume.releaseNode(h.node)
	defer h.removeRecord()
	h.setSaving(false)
	isWriter, err := h.getWriteState()
	if isWriter && !isAbort {
		err = h.saveStreamCopy()
	}
	if isWriter && (isAbort || err != nil) {
		h.discardStreamCopy(ErrIncompleteSave)
	}
	if h.hasWritten.Load() {
		err = errors.Join(err, h.volume.sync(ctx))
	}
	return err
}
