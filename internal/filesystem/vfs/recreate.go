package vfs

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// Some applications save by deleting the document and creating it again. If the new file is refused,
// abandoned or lost in a crash, the delete is undone, so that a failed save leaves the last version as
// in every other style. From the create until the first flush or close, DeletedTable has that version.

// deletedFile is a version that a client has just deleted. It retains the content until it expires.
type deletedFile struct {
	key     namespace.Key
	client  Client
	version *record.Version
	// isRecreateRefused means that the client could not create the file again while the delete was pending.
	isRecreateRefused bool
	// requestTime is when the delete became pending. Nobody could change the file's access rights since.
	requestTime int64
	// undoID is that of the record in DeletedTable by which another process undoes a refused save, or 0.
	undoID uint64
}

type deletedFileTable struct {
	expiries     *platform.TimerQueue[*deletedFile]
	mu           sync.Mutex
	byKey        map[namespace.Key]*deletedFile
	lastByClient map[Client]lastDelete
}

// isRestorable excludes the files whose mere existence means something, so that their return would do harm.
func isRestorable(key namespace.Key, dataSize int64) bool {
	isMarker := dataSize == 0 || namespace.IsEphemeral(key.Name) || path.Ext(key.Name) == ".lock"
	return !isMarker && !isTransactionLog(key) && !namespace.IsTemporary(key.Name)
}

func isTransactionLog(key namespace.Key) bool {
	return isRollbackJournal(key) || strings.HasSuffix(key.Name, "-wal")
}

// rememberDelete runs as an effect of the transaction that deletes the file.
func (v *Volume) rememberDelete(deleted *deletedFile) {
	if !isRestorable(deleted.key, namespace.DataSize(deleted.version)) {
		return
	}
	v.config.Cache.Retain(deleted.version.Content)
	table := &v.deletedFiles
	table.mu.Lock()
	table.byKey[deleted.key] = deleted
	table.mu.Unlock()
	table.expiries.Add(deleted)
}

func (v *Volume) expireDelete(ctx context.Context, deleted *deletedFile) (isDone bool) {
	table := &v.deletedFiles
	table.mu.Lock()
	isUntaken := table.byKey[deleted.key] == deleted
	if isUntaken {
		delete(table.byKey, deleted.key)
	}
	table.mu.Unlock()
	if isUntaken && deleted.isRecreateRefused {
		v.undoRefusedSave(ctx, deleted)
	}
	if deleted.undoID != 0 && ctx.Err() == nil {
		v.updateRecords(func(t *transaction) error {
			t.PutLocal(localstate.MakeKey(localstate.DeletedTable, deleted.undoID), nil)
			return nil
		})
	}
	v.config.Cache.Release(deleted.version.Content)
	v.forgetRecentDelete(deleted.key, deleted.version)
	return true
}

// takeDelete returns the save that undoes the client's recent delete of key, with retained content, or nil.
func (v *Volume) takeDelete(client Client, key namespace.Key) *record.Draft {
	table := &v.deletedFiles
	table.mu.Lock()
	defer table.mu.Unlock()
	deleted := table.byKey[key]
	if delete(table.byKey, key); deleted == nil || deleted.client != client {
		return nil
	}
	return v.planUndo(deleted)
}

// planUndo returns the save that undoes deleted, with retained content.
func (v *Volume) planUndo(deleted *deletedFile) *record.Draft {
	v.config.Cache.Retain(deleted.version.Content)
	version := namespace.CopyVersion(deleted.version)
	version.Author = namespace.GetAuthor(deleted.version)
	version.DataId = namespace.GetDataID(deleted.version)
	version.SaveId, version.SaveTime = platform.NewID(v.config.Runtime), v.now().UnixNano()
	return &record.Draft{Id: version.SaveId, DirectoryId: deleted.key.DirectoryID, Version: version, Base: deleted.version}
}

// beginRecreate makes the new file b the replacement of deleted, which may be nil.
func (t *transaction) beginRecreate(b *branch, deleted *record.Draft) {
	if deleted == nil {
		return
	}
	deleted.Id = b.metadata.FileId // Recovery finds the draft of b by it.
	t.PutRecord(localstate.MakeKey(localstate.DeletedTable, deleted.Id), deleted)
	t.onCommit(func() {
		t.volume.config.Cache.Retain(deleted.Version.Content)
		b.deleted = deleted // No other task knows b yet.
	})
}

// endRecreate makes the delete that preceded b final.
func (t *transaction) endRecreate(b *branch) {
	if b.deleted != nil {
		t.removeDraftRecord(localstate.DeletedTable, b.deleted)
		t.onCommit(b.forgetDeleted)
	}
}

func (w *branch) forgetDeleted() {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	w.deleted = nil
}

// undoDelete follows the rollback of the data of b. It needs the operationLock.
func (v *Volume) undoDelete(ctx context.Context, b *branch) error {
	var deleted *record.Draft
	err := v.updateNode(b.node, func(t *transaction) error {
		if deleted = b.deleted; deleted != nil {
			t.removeDraft(b) // Named streams of the new file are no use without its data.
			t.onCommit(b.forgetDeleted)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return v.restoreDurably(ctx, deleted)
}

// undoDeleteIfRefused precedes the removal of the handle's file, which is how applications clean up after
// a refused write. It needs the operationLock.
func (h *fileHandle) undoDeleteIfRefused(ctx context.Context) (err error) {
	for _, b := range h.node.listDirtyBranches() {
		h.node.mu.Lock()
		isRefused := slices.ContainsFunc(b.listDirtySessions(), func(s *session) bool { return s.state.IsIncomplete() })
		h.node.mu.Unlock()
		if b.isNew && isRefused {
			err = errors.Join(err, h.volume.undoDelete(ctx, b))
			h.volume.versions.AnnounceLater(h.openedKey) // Its event follows that of the removal.
		}
	}
	return err
}

// restoreDurably undoes the delete of deleted, which may be nil, and releases its content.
func (v *Volume) restoreDurably(ctx context.Context, deleted *record.Draft) error {
	if deleted == nil {
		return nil
	}
	return errors.Join(v.recoverSaves(localstate.DeletedTable, []*record.Draft{deleted}), v.sync(ctx))
}

// restoreDeleted saves the version of deleted again, unless another site has changed the name since.
func (t *transaction) restoreDeleted(deleted *record.Draft) error {
	key := namespace.NewKey(t.ResolveDirectoryID(deleted.DirectoryId), deleted.Version.Name)
	if deleted.IsRecreateRefused { // No new file has kept the directory from its removal.
		if directory, err := t.GetDirectory(key.DirectoryID); directory == nil {
			return err
		}
	}
	shown, err := t.Lookup(key)
	isLastContent := namespace.GetDataID(shown.Version.GetReplaced()) == deleted.Version.DataId
	if err != nil || shown.IsLive() || !isLastContent || shown.Version.Site != t.volume.config.Replica.Site() {
		return err
	}
	return t.saveRestoredFile(key, deleted.Version)
}

// saveRestoredFile puts version at key, which shows its tombstone.
func (t *transaction) saveRestoredFile(key namespace.Key, version *record.Version) error {
	state, err := localstate.GetNameState(t.View, key)
	if err != nil {
		return err
	}
	if state.Served, err = t.SaveFile(key.DirectoryID, version); err != nil {
		return err
	}
	t.PutNameState(key, state)
	t.onCommit(func() { t.volume.config.Pins.RecordChange(key) })
	t.emit(Event{Kind: EventAdded, Path: t.GetChildPath(key.DirectoryID, version.Name)})
	return nil
}
