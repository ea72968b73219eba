package vfs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/record"
)

// This file ends the sessions whose changes will never be acknowledged. Its functions need the node's operationLock.

func (h *fileHandle) saveOnAbort(ctx context.Context) error {
	heldErr := h.keepHeldVersions(ctx)
	h.node.mu.Lock()
	b, s := h.branch, h.session
	// An empty file at an unused name is complete and replaces nothing.
	isNameUnused := b.isNew && b.base.Version == nil && b.deleted == nil
	isComplete := isNameUnused && s.state.Size() == 0 && b.getCommitted().Content.GetSize() == 0 && s.getFailure() == nil
	// Another device may have acted on a finished update of a shared file, so that must not be undone.
	isComplete = isComplete || s.hasMergedUpdate()
	isComplete = isComplete && h.checkEpoch() == nil // The other member may have written or deleted the file since.
	h.cacheWriter = nil
	// A client that gets no reply to an open repeats it. The end of the first handle must not end the save of the second.
	hasOpenWriter := slices.ContainsFunc(s.writers, func(writer *fileHandle) bool { return !writer.isClosed })
	if hasOpenWriter && !h.hasOwnChanges && (b.deleted == nil || s.evidence.wasTruncated) {
		s.writers = slices.DeleteFunc(s.writers, func(writer *fileHandle) bool { return writer == h })
	}
	h.node.mu.Unlock()
	if isComplete || !slices.Contains(s.writers, h) {
		return errors.Join(heldErr, h.saveOnClose(ctx))
	}
	err := h.keepCutOffSave(ctx, "the client disconnected with")
	return errors.Join(heldErr, err, h.discardWrites(ctx, ErrIncompleteSave), h.volume.sync(ctx))
}

// keepCutOffSave journals the file with the unflushed changes of the handle's session for an administrator.
func (h *fileHandle) keepCutOffSave(ctx context.Context, cause string) error {
	v, s := h.volume, h.session
	var id openfile.ContentID
	s.stream.execute(func() openfile.Effects {
		id = s.state.Content()
		return nil
	})
	buffer, err := s.stream.getBuffer(id)
	if err != nil || buffer.Size() == 0 {
		return err
	}
	sealed, err := s.stream.sealFile(ctx, id, buffer.Size(), nil)
	if err != nil {
		return err
	}
	c := &commit{}
	h.node.mu.Lock()
	sealed.Metadata = withContentTimes(h.branch.metadata, s.times)
	c.describeDraft(h, sealed, true)
	c.draft.WasTruncated = s.isOverwriter()
	h.node.mu.Unlock()
	defer c.end()
	return v.update(func(t *transaction) error {
		if !h.node.isDetached {
			t.keepUnflushedWrites(h.node.locate(t.View, c.draft), cause)
		}
		return nil
	})
}

// keepUnflushedWrites makes draft a cut-off save, unless its file is disposable. It needs no lock of a node.
func (t *transaction) keepUnflushedWrites(draft *record.Draft, cause string) {
	if version := draft.Version; !t.IsDisposable(namespace.NewKey(draft.DirectoryId, version.Name), version) {
		if draft.WasTruncated && draft.Base != nil {
			draft.OverwrittenDataId = namespace.GetDataID(draft.Base)
		}
		draft.Base = nil
		t.addCutOffSave(draft, version.User, fmt.Sprintf("%s unflushed writes; the gateway keeps the file's %d bytes for recovery", cause, namespace.DataSize(version)))
	}
}

// discardWrites drops the unflushed changes of the handle's session, and publishes the draft. The handles that made
// them get cause from their next Flush or Close.
func (h *fileHandle) discardWrites(ctx context.Context, cause error) error {
	file, b, s := h.node, h.branch, h.session
	hasData := false
	err := h.volume.update(func(t *transaction) error {
		event := Event{Kind: EventModified, Path: h.getPath(t.View), Node: file.id}
		file.mu.Lock()
		defer file.mu.Unlock()
		if s.isOverwriter() {
			b.discardDeferredMetadata(s.client)
		}
		for _, writer := range s.writers {
			writer.lostWriteErr = cause
		}
		b.restartSessions(func(other *session) bool { return other == s }, func() {})
		if hasData = b.hasWriter(""); b.isNew && !b.isDirty() {
			event.Kind = EventRemoved
		}
		if !file.isDetached {
			t.emit(event) // Without an origin: the file changes under its other handles.
		}
		return nil
	})
	if !hasData {
		err = errors.Join(err, h.volume.undoDelete(ctx, b))
	}
	return errors.Join(err, b.publishIfDue(ctx, openfile.TriggerClose))
}
