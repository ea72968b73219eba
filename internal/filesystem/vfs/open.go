package vfs

import (
	"cmp"
	"context"
	"errors"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Open implements FileSystem.
func (v *Volume) Open(ctx context.Context, client Client, path string, options OpenOptions) (Handle, error) {
	if err := cmp.Or(validatePath(path), validateStreamName(options.Stream), validateMetadataSize(options.SecurityDescriptor)); err != nil {
		return nil, err
	}
	if !options.AsOf.IsZero() || options.IsVersionsPath {
		return v.openHistory(ctx, path, options)
	}
	handle, target, err := v.openExisting(client, path, options)
	if errors.Is(err, ErrNotFound) && options.Create {
		handle, err = v.createName(ctx, client, path, target.key, options)
	}
	if err != nil {
		return nil, err
	}
	if options.Stream != "" {
		if err := handle.openStream(ctx, options.Create); err != nil {
			return nil, errors.Join(err, handle.Abort(ctx))
		}
	}
	return handle, nil
}

// openHandle is a Handle whose named stream has not been looked up yet.
type openHandle interface {
	Handle
	openStream(ctx context.Context, shouldCreate bool) error
}

func (v *Volume) openExisting(client Client, path string, options OpenOptions) (handle openHandle, target location, err error) {
	key := v.preloadPath(path)
	if options.Create || options.IsForSave {
		v.preloadNameState(key)
		v.preloadDirectoryTimes(key.DirectoryID)
	}
	err = v.readIn(key.DirectoryID, func(view *replica.View) (err error) {
		if target, err = v.resolveForOpen(view, client, path, options); err != nil {
			return err
		}
		requestedKey := target.key
		if options.FollowsOwnTemporaryFile {
			if target.child, err = v.resolveExchangedName(view, client, target.child); err != nil {
				return err
			}
		}
		if handle = v.openLocation(client, target, options); handle == nil {
			return ErrNotFound
		}
		if file, isFile := handle.(*fileHandle); isFile && target.key != requestedKey {
			file.isExchangedRemoteFile = !localstate.IsWrittenBy(target.shown.Version, client)
		}
		return nil
	})
	if len(target.usedAliases) > 0 && !errors.Is(err, ErrPathNotFound) {
		v.updateRecords(func(t *transaction) error {
			t.admitClient(client, target.usedAliases)
			return nil
		})
	}
	if errors.Is(err, ErrNotFound) && namespace.IsLockFile(target.key.Name) {
		// Another site deleted the lock file, so this client will not.
		v.updateRecordsIn(target.key.DirectoryID, func(t *transaction) error { return t.staleness.ReleaseLock(client, target.key) })
	}
	return handle, target, err
}

// updateRecords commits bookkeeping whose failure must not fail the client's request.
func (v *Volume) updateRecords(change func(*transaction) error) {
	v.updateRecordsIn(replica.AllDirectories, change)
}

func (v *Volume) updateRecordsIn(scope uint64, change func(*transaction) error) {
	err := v.updateIn(scope, func(t *transaction) error {
		t.AllowOverflow() // A full disk must neither fail a read nor forget it.
		return change(t)
	})
	if err != nil {
		v.config.Logger.Warn("cannot update local records", "error", err)
	}
}

// updateRecords is Volume.updateRecords in the directory of the handle's file.
func (h *fileHandle) updateRecords(change func(*transaction) error) {
	h.volume.updateRecordsIn(h.node.directoryID.Load(), h.node.requireScope(change))
}

// openLocation returns nil if the name does not exist. For a file, the caller has locked its directory.
func (v *Volume) openLocation(client Client, target location, options OpenOptions) openHandle {
	if target.shown.Directory != nil {
		h := v.newDirectoryHandle(client, target.shown.Directory, options.Stream)
		h.hasOldPath = target.isOldPath
		return h
	}
	switch file := v.findShownFile(target.key, target.shown.Version); {
	case namespace.IsLive(target.shown.Version):
		return v.newFileHandle(client, target, options.Stream, file, target.shown.Version)
	case file != nil:
		return v.newFileHandle(client, target, options.Stream, file, nil)
	}
	return nil
}

// createName creates path, whose key was last seen to be key.
func (v *Volume) createName(ctx context.Context, client Client, path string, key namespace.Key, options OpenOptions) (handle openHandle, err error) {
	scope := key.DirectoryID
	var deleted *record.Draft
	if options.Directory {
		scope = replica.AllDirectories
		v.publishEarlierDrafts(ctx, client, key.DirectoryID, nil, openfile.TriggerLaterChange)
	} else {
		deleted = v.takeDelete(client, key)
		err = v.requireSpace()
	}
	if err == nil {
		err = v.WaitForBacklog(ctx, client, deleted == nil)
	}
	if err != nil {
		return nil, errors.Join(err, v.restoreDurably(ctx, deleted))
	}
	err = v.updateIn(scope, func(t *transaction) error {
		target, err := v.resolveNewName(t.View, client, path)
		if err != nil {
			return err
		}
		if !target.shown.IsLive() && !v.findFile(target.key).reservesName() {
			t.removeAlias(target.key)
		}
		if err := t.RequireScope(target.key.DirectoryID); err != nil { // A handle must not be made twice.
			return err
		}
		if handle = v.openLocation(client, target, options); handle != nil {
			return nil
		}
		if options.Directory {
			handle, err = t.createDirectory(client, target, options)
		} else {
			handle, err = t.createFile(client, target, options, deleted)
		}
		if err == nil {
			t.emitLocal(handle, &client, Event{Kind: EventAdded, Path: t.GetChildPath(target.key.DirectoryID, target.name), IsDirectory: options.Directory})
		}
		return err
	})
	if errors.Is(err, ErrDiskFull) {
		err = errors.Join(err, v.restoreDurably(ctx, deleted))
	} else {
		v.config.Cache.Release(deleted.GetVersion().GetContent())
	}
	if made, isDirectory := handle.(*directoryHandle); err == nil && isDirectory && made.wasCreated {
		err = v.protectDeletedTree(client, made.opened.Id, false)
	}
	if err == nil && (options.Directory || deleted != nil) {
		err = v.sync(ctx)
	}
	if err != nil && handle != nil {
		return nil, errors.Join(err, handle.Abort(ctx))
	}
	return handle, err
}

// createFile makes a file that exists only as a branch until it is flushed or closed.
func (t *transaction) createFile(client Client, target location, options OpenOptions, deleted *record.Draft) (openHandle, error) {
	v := t.volume
	state, err := localstate.GetNameState(t.View, target.key)
	if err != nil {
		return nil, err
	}
	if err := t.staleness.TakeLock(client, target.key, true); err != nil {
		return nil, err
	}
	h := v.newFileHandle(client, target, options.Stream, nil, nil)
	metadata := v.newMetadata(options)
	t.addTimeChange(target.key.DirectoryID, namespace.DirectoryTimes{LastEntryTime: metadata.CreationTime})
	metadata.FileId = platform.NewID(v.config.Runtime)
	metadata.Inheritance = t.DescribeInheritance(target.key.DirectoryID, metadata, cmp.Or(deleted.GetBase(), namespace.GetLastLive(target.shown.Version)))
	b := &branch{volume: v, node: h.node, base: v.localState.NewSnapshot(state, target.shown), isNew: true, metadata: metadata}
	t.beginRecreate(b, deleted)
	t.onCommit(func() {
		h.wasCreated, h.node.name = true, target.name
		v.retainNode(h.node)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		h.node.knownVersion = &record.Version{Metadata: metadata}
		h.node.branches = append(h.node.branches, b)
		h.joinBranch(b)
		h.markDirty()
		if deleted != nil && options.Stream == "" {
			h.node.overwriteStart = &overwriteStart{handle: h}
		}
	})
	return h, nil
}
