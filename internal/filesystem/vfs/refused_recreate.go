package vfs

import (
	"context"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// RefusedRecreateReporter is implemented by the handles of live files.
type RefusedRecreateReporter interface {
	// ReportRefusedRecreate durably reports that the handle's client has deleted the file, and could not create it again
	// because other handles keep that delete pending. Unless it then creates the file in time, the delete is undone.
	ReportRefusedRecreate(ctx context.Context) error
}

func (h *fileHandle) ReportRefusedRecreate(ctx context.Context) error {
	return h.runExclusive(ctx, func() error { return h.recordRefusedRecreate(ctx) })
}

// recordRefusedRecreate needs the operationLock.
func (h *fileHandle) recordRefusedRecreate(ctx context.Context) error {
	h.node.hasRefusedRecreate.Store(true)
	err := h.volume.updateNode(h.node, func(t *transaction) error {
		key := h.node.getKey(t.View)
		shown, err := h.node.lookup(t.View)
		if version := shown.Version; namespace.IsLive(version) && isRestorable(key, namespace.DataSize(version)) {
			t.AllowOverflow()
			t.Report(&record.Report{
				Id: version.SaveId, Kind: record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE, User: h.client.User, DirectoryId: key.DirectoryID, Name: version.Name,
				Detail: "a program deleted this file and could not create it again, because the file was still open; if it is missing, `sitefs restore` brings it back",
			})
			return h.node.amendPendingDelete(t, func(pending *record.Draft) { pending.IsRecreateRefused = true })
		}
		return err
	})
	if err != nil {
		return err
	}
	return h.volume.sync(ctx)
}

// recordRefusedSave goes with the delete of deleted, which retains the content of that record until expireDelete.
func (t *transaction) recordRefusedSave(deleted *deletedFile) error {
	if !deleted.isRecreateRefused || !isRestorable(deleted.key, namespace.DataSize(deleted.version)) {
		return nil
	}
	metadata, err := t.RestrictRevivedFile(deleted.key.DirectoryID, deleted.version.Metadata, deleted.requestTime)
	if err != nil {
		return err
	}
	undo := t.volume.planUndo(deleted)
	defer t.volume.config.Cache.Release(undo.Version.Content)
	undo.Version.Metadata, undo.IsRecreateRefused, deleted.undoID = metadata, true, undo.Id
	t.PutRecord(localstate.MakeKey(localstate.DeletedTable, undo.Id), undo)
	return nil
}

// undoRefusedSave brings deleted back, unless its name is in use or its directory has been removed.
func (v *Volume) undoRefusedSave(ctx context.Context, deleted *deletedFile) {
	var metadata *record.Metadata
	err := v.read(func(view *replica.View) error {
		directory, err := view.GetDirectory(view.ResolveDirectoryID(deleted.key.DirectoryID))
		if directory != nil && v.findFile(deleted.key) == nil {
			metadata, err = view.RestrictRevivedFile(directory.Id, deleted.version.Metadata, deleted.requestTime)
		}
		return err
	})
	if err == nil && metadata != nil {
		undo := v.planUndo(deleted)
		undo.Version.Metadata = metadata
		err = v.restoreDurably(ctx, undo)
	}
	if err != nil && ctx.Err() == nil {
		v.config.Logger.Warn("cannot undo the delete of a refused save", "name", deleted.version.Name, "error", err)
	}
}
