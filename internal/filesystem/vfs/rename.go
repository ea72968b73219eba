package vfs

import (
	"cmp"
	"context"
	"errors"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

func (h *fileHandle) Rename(ctx context.Context, newPath string, replace bool) error {
	if err := validatePath(newPath); err != nil {
		return err
	}
	v := h.volume
	return h.runDetaching(ctx, func() error {
		h.followOwnTemporaryCopy()
		dirtyBranches := h.node.listDirtyBranches()
		mayBeSaveStep := false
		if len(dirtyBranches) > 0 {
			err := v.read(func(view *replica.View) error {
				target, err := h.resolveDestination(view, newPath, replace)
				mayBeSaveStep = err == nil && savestep.IsRenameAside(view, h.node.getKey(view), target.key)
				return err
			})
			if err != nil {
				return err
			}
		}
		for _, b := range dirtyBranches {
			if mayBeSaveStep { // The save must be judged against what another client has flushed.
				if err := h.publishForeignDraft(ctx, b); err != nil {
					return err
				}
			}
			if err := h.saveBeforeRename(ctx, b); err != nil {
				return err
			}
		}
		if err := v.updateWithComparison(ctx, h.node, func(t *transaction) error { return t.renameFile(h, newPath, replace) }); err != nil {
			return err
		}
		err := errors.Join(h.node.refreshDrafts(), v.sync(ctx))
		for _, b := range dirtyBranches {
			b.isSynced = err == nil
		}
		return err
	})
}

func (h *fileHandle) resolveDestination(view *replica.View, newPath string, replace bool) (location, error) {
	target, err := h.volume.resolveNewName(view, h.client, newPath)
	switch {
	case err != nil || target.key == h.node.getKey(view):
		return target, err
	case target.shown.Directory != nil && replace:
		return target, ErrIsDirectory
	case !replace && (target.shown.IsLive() || h.volume.findFile(target.key).reservesName()):
		return target, ErrExists
	}
	return target, nil
}

func (t *transaction) renameFile(h *fileHandle, newPath string, replace bool) error {
	v, file := t.volume, h.node
	sourceKey := file.getKey(t.View)
	source, err := file.lookup(t.View)
	if err != nil {
		return err
	}
	if !namespace.IsLive(source.Version) {
		return ErrNotFound
	}
	if err := t.refuseOtherTemporaryFile(h, sourceKey, source); err != nil {
		return err
	}
	target, err := h.resolveDestination(t.View, newPath, replace)
	if err != nil || target.key == sourceKey && target.name == source.Version.Name {
		return err
	}
	if err := t.RequireScope(target.key.DirectoryID); err != nil {
		return err
	}
	if err := t.refuseMoveFromMergedDirectory(h.client, child{key: sourceKey, name: source.Version.Name, shown: source}, target.key); err != nil {
		return err
	}
	if namespace.IsDeletedName(target.name) {
		err = t.protectFromDelete(h.client, sourceKey, source)
	} else if savestep.IsBackupRename(sourceKey, target.key) || source.IsPending && savestep.IsRenameAside(t, sourceKey, target.key) {
		err = t.staleness.JudgeSaveStep(h.client, sourceKey, source)
	}
	if err != nil {
		return err
	}
	rename := func() (*record.Version, error) {
		version, err := t.RenameFile(sourceKey, target.key.DirectoryID, target.name, t.NewAuthor(h.client.User, h.client.GUID))
		if err != nil {
			return nil, err
		}
		// namespace.GetEntryChangeTime recognizes a rename by this time.
		if version.Metadata.ChangeTime = namespace.ConvertToFileTime(version.SaveTime); target.key == sourceKey {
			version.Metadata.ChangeTime = toFileTime(v.now())
		}
		if predecessor := v.localState.FindPredecessor(target.shown.Version); predecessor != nil {
			version.Metadata.CreationTime = predecessor.Metadata.GetCreationTime() // It is staged, not yet shared.
		}
		return version, nil
	}
	var renamed *localstate.Snapshot
	if target.key == sourceKey {
		_, err = rename()
	} else {
		save := staleness.Save{Client: h.client, Key: target.key, Shown: target.shown, Spelling: target.spelling, Incoming: source.Version, SourceKey: sourceKey}
		renamed, err = t.overwrite(save, rename)
		if replaced := v.findShownFile(target.key, target.shown.Version); err == nil && replaced != nil {
			_, err = t.detachNode(h.client, replaced, target.shown.Version)
		}
	}
	if err != nil {
		return err
	}
	t.removeAlias(target.key)
	t.admitClient(h.client, target.usedAliases)
	t.emitLocal(h, &h.client, Event{Kind: EventRenamed, Path: t.GetChildPath(target.key.DirectoryID, target.name), OldPath: h.getPath(t.View)})
	movedAside := file.movedAside
	if renamed != nil {
		movedAside = t.deriveMovedAside(h, source.Version, target.key, renamed.Version)
	}
	t.onCommit(func() {
		file.setMovedAside(movedAside)
		v.moveFile(file, target.key, target.name)
		if renamed != nil {
			v.followRename(file, source.Version, renamed, target.spelling)
		}
	})
	if renamed == nil {
		err = t.preserveArrival(sourceKey, source, false)
	} else {
		t.assignName(file, target.key, renamed.Version)
		err = t.recordRemoval(h.client, sourceKey, source, savestep.IsRenameAside(t, sourceKey, target.key))
	}
	return errors.Join(err, t.staleness.ReleaseLock(h.client, sourceKey))
}

// movedAsideState is the name from which client has moved an open file.
type movedAsideState struct {
	client      Client
	directoryID uint64
	name        string
	// unchanged has the data that the file had then. Its content is not retained.
	unchanged *record.Version
}

// setMovedAside takes mu, under which the file's record reads the state.
func (n *node) setMovedAside(state *movedAsideState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.movedAside = state
}

// deriveMovedAside returns node.movedAside for after h has renamed source to target, where it is renamed.
func (t *transaction) deriveMovedAside(h *fileHandle, source *record.Version, target namespace.Key, renamed *record.Version) *movedAsideState {
	sourceKey := h.node.getKey(t.View)
	switch previous := h.node.movedAside; {
	case previous != nil && namespace.IsTemporary(target.Name):
		next := *previous
		if t.volume.haveSameData(previous.unchanged, source) {
			next.unchanged = renamed
		}
		return &next
	case savestep.IsRenameAside(t, sourceKey, target):
		return &movedAsideState{h.client, sourceKey.DirectoryID, source.Name, renamed}
	}
	return nil
}

// protectMovedAsideSave precedes the delete of file, which shows version. If another device has saved through a handle
// since the file was moved aside, that save was meant for its former name, and gets a conflict copy there.
func (t *transaction) protectMovedAsideSave(file *node, version *record.Version) error {
	moved := file.movedAside
	if moved == nil || t.volume.haveSameData(moved.unchanged, version) || localstate.IsWrittenBy(version, moved.client) {
		return nil
	}
	// A file and all its backups are one document, so the node also shows the backups that other sites make later.
	if version.Site != t.volume.config.Replica.Site() && savestep.GetRenameSource(file.getKey(t.View).DirectoryID, version) != (namespace.Key{}) {
		return nil
	}
	saved := namespace.CopyVersion(version)
	saved.Name = moved.name
	if err := t.RequireScope(t.ResolveDirectoryID(moved.directoryID)); err != nil {
		return err
	}
	return t.keepUnmerged(staleness.Replacement{Client: moved.client, DirectoryID: moved.directoryID, Version: saved, Kind: staleness.ReplacesEarlier})
}

// protectSaveAtClose is protectMovedAsideSave after the close of a handle that has written, since the node may end before
// the delete. A backup keeps its name. It needs the operationLock.
func (h *fileHandle) protectSaveAtClose(ctx context.Context) error {
	file := h.node
	if file.movedAside == nil || file.movedAside.client.IsSameDevice(h.client) {
		return nil
	}
	return h.volume.updateDurably(ctx, func(t *transaction) error {
		shown, err := file.lookup(t.View)
		formerKey := namespace.NewKey(t.ResolveDirectoryID(file.movedAside.directoryID), file.movedAside.name)
		if err != nil || !namespace.IsLive(shown.Version) || h.getOpenedKey(t.View) != formerKey || savestep.IsBackupRename(formerKey, file.getKey(t.View)) {
			return err
		}
		return t.protectMovedAsideSave(file, shown.Version)
	})
}

// followRename points the node's handles and copies of source at the version under the new name.
func (v *Volume) followRename(file *node, source *record.Version, renamed *localstate.Snapshot, spelling namespace.PathSpelling) {
	file.mu.Lock()
	defer file.mu.Unlock()
	for _, handle := range file.handles {
		handle.spelling = spelling
		handle.beforeRename = cmp.Or(handle.beforeRename, handle.getSnapshot())
	}
	for s := range file.visitSessions {
		// Only the content relates firstBase to renamed, and a standby has no alias from its local form to its stored one.
		if first := s.evidence.firstBase; first.GetSaveId() == source.SaveId && first.Content.GetLocalId() != 0 && first.Content.Size == source.Content.GetSize() {
			s.evidence.firstBase = namespace.CopyVersion(first)
			s.evidence.firstBase.Content = source.Content
		}
	}
	for _, b := range file.branches {
		if !b.isNew && b.base.Version.SaveId == source.SaveId {
			b.setBase(renamed)
		}
	}
	for _, handle := range file.handles {
		if handle.pinned != nil && handle.pinned.Version.SaveId == source.SaveId {
			version := namespace.CopyVersion(renamed.Version)
			version.Content = handle.pinned.Version.Content // The handle retains this one.
			handle.pinned = &localstate.Snapshot{Version: version}
		}
	}
}

// detachNode takes an open file out of the namespace, with any data that client has flushed.
func (t *transaction) detachNode(client Client, file *node, lastVersion *record.Version) (needsSync bool, err error) {
	for _, b := range file.listDirtyBranches() {
		draft, writer := b.getDraft()
		if draft != nil && writer.client != client && !isRollbackJournal(file.key) {
			return false, foreignDraftError{b}
		}
		needsSync = needsSync || draft != nil || b.deleted != nil
		t.removeDraft(b)
		t.endRecreate(b)
	}
	if !file.ownsVersion(lastVersion) {
		lastVersion = nil
	}
	t.onCommit(func() { t.volume.detachFile(file, lastVersion) })
	return needsSync, nil
}

func (h *fileHandle) Remove(ctx context.Context) error {
	if isRollbackJournal(h.openedKey) { // The transaction ends here.
		h.flushEndingTransaction(ctx)
		defer h.publishEarlierDrafts(ctx, openfile.TriggerUpdateBoundary)
	}
	return h.runDetaching(ctx, func() error {
		if h.getStream() != "" {
			return h.removeStream(ctx)
		}
		if err := h.undoDeleteIfRefused(ctx); err != nil {
			return err
		}
		needsSync := false
		err := h.volume.updateNode(h.node, func(t *transaction) (err error) {
			needsSync, err = t.removeFile(h)
			return err
		})
		if err != nil || !needsSync {
			return err
		}
		return h.volume.sync(ctx)
	})
}

func (t *transaction) removeFile(h *fileHandle) (needsSync bool, err error) {
	file := h.node
	key := file.getKey(t.View)
	shown, err := file.lookup(t.View)
	if err != nil {
		return false, err
	}
	file.mu.Lock()
	dirty := file.getDirtyBranch()
	// A version that arrived under a new, unsaved file is not what the client is deleting.
	hasVersion := namespace.IsLive(shown.Version) && (dirty == nil || !dirty.isNew)
	file.mu.Unlock()
	if file.isDetached || !hasVersion && dirty == nil {
		return false, ErrNotFound
	}
	if hasVersion {
		if err := t.protectMovedAsideSave(file, shown.Version); err != nil {
			return false, err
		}
		if err := t.finishDelete(h.client, key, shown, file.hasRemoteStreamWrite.Load()); err != nil {
			return false, err
		}
		for _, b := range file.listDirtyBranches() {
			if draft, _ := b.getDraft(); draft != nil {
				t.RecordDiscardedDraft(key, draft)
			}
		}
		if err := t.recordRecentDelete(h.client, key, shown.Version); err != nil {
			return false, err
		}
		deleted := &deletedFile{key: key, client: h.client, version: shown.Version, isRecreateRefused: file.hasRefusedRecreate.Load(), requestTime: file.deleteRequestTime.Load()}
		if err := t.recordRefusedSave(deleted); err != nil {
			return false, err
		}
		t.onCommit(func() { t.volume.rememberDelete(deleted) })
	} else {
		t.recordDiscardedDrafts(file, h.client)
	}
	t.emitLocal(h, &h.client, Event{Kind: EventRemoved, Path: h.getPath(t.View)})
	if needsSync, err = t.detachNode(h.client, file, shown.Version); err != nil {
		return false, err
	}
	return needsSync || hasVersion, t.staleness.ReleaseLock(h.client, key)
}
