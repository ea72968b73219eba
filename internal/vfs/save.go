package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// Unless they say otherwise, the functions in this file need the node's operationLock.

// seal returns the state of working, with its content retained. locate must complete it.
func (h *fileHandle) seal(ctx context.Context, working *workingCopy) (*record.Draft, error) {
	content, err := working.content.Seal(ctx)
	if err != nil {
		return nil, err
	}
	v := h.volume
	if expectedSize := working.getTotalSize(); content.GetSize() != expectedSize {
		v.config.Cache.Release(content)
		return nil, fmt.Errorf("working copy has %d bytes, expected %d", content.GetSize(), expectedSize)
	}
	id := platform.NewID(v.config.Runtime)
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	author := namespace.NewAuthor(h.client.User, h.client.GUID, v.config.Replica.Site())
	if !working.isNew && !working.isDataModified {
		author = namespace.GetAuthor(working.base.version)
	}
	return &record.Draft{
		Id: id, Client: encodeClient(h.client),
		Base: working.base.version, BaseEpoch: working.base.epoch, WasBaseRecent: working.base.isRecent, IsNew: working.isNew, IsDataModified: working.isDataModified,
		// The save ID and time are fixed here, so that recovery repeats the same save.
		Version: &record.Version{
			SaveId: id, SaveTime: v.now().UnixNano(), User: h.client.User, Author: author,
			Metadata: cloneMetadata(working.metadata), Content: content, Streams: working.streams,
		},
	}, nil
}

// locate returns draft at the node's current name.
func (n *node) locate(view *replica.View, draft *record.Draft) *record.Draft {
	version := namespace.CopyVersion(draft.Version)
	version.Name = n.name
	return &record.Draft{
		Id: draft.Id, DirectoryId: n.getKey(view).DirectoryID, Version: version, Client: draft.Client,
		Base: draft.Base, BaseEpoch: draft.BaseEpoch, WasBaseRecent: draft.WasBaseRecent, IsNew: draft.IsNew, IsDataModified: draft.IsDataModified,
	}
}

func (n *node) listDirtyCopies() []*workingCopy {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.copies), func(working *workingCopy) bool { return !working.isDirty() })
}

// cut makes a version of the current state of working. It does not sync.
func (h *fileHandle) cut(ctx context.Context, working *workingCopy) error {
	if len(working.writers) == 0 {
		return h.volume.cutFlushed(ctx, working)
	}
	if working.refusal.err != nil {
		return working.refusal.err
	}
	author := h
	if !slices.Contains(working.writers, h) {
		author = working.writers[len(working.writers)-1]
	}
	if err := author.cutOtherClientsFlush(ctx, working); err != nil {
		return err
	}
	draft, err := author.seal(ctx, working)
	if err != nil {
		return err
	}
	defer h.volume.config.Cache.Release(draft.Version.Content)
	return author.saveDraft(ctx, working, draft, true)
}

// saveDraft makes draft the version of the file and the base of working. With isCurrent, draft
// includes the unflushed writes.
func (h *fileHandle) saveDraft(ctx context.Context, working *workingCopy, draft *record.Draft, isCurrent bool) error {
	v, file := h.volume, h.node
	return v.updateWithComparison(ctx, file, func(t *transaction) (err error) {
		var saved *snapshot
		if !file.isDetached {
			if saved, err = t.saveFile(file.locate(t.View, draft)); err != nil {
				return err
			}
			t.emitLocal(h, &h.client, Event{Kind: EventModified, Path: h.getPath(t.View)})
		}
		t.onCommit(func() {
			file.mu.Lock()
			defer file.mu.Unlock()
			if saved == nil && !isCurrent {
				return // Detaching the file has released the flushed content.
			} else if saved == nil {
				saved = &snapshot{version: draft.Version}
			}
			working.setBase(v.config.Cache, saved)
			if isCurrent {
				working.writers, working.isSynced = nil, false
			}
			working.metadata = withContentTimes(saved.version.Metadata, working.metadata)
			working.isDataModified = working.isDataModified && len(working.writers) > 0
		})
		t.replaceFlushed(working, nil)
		return nil
	})
}

// saveFile checks draft for a conflict and saves it. It needs no operationLock.
func (t *transaction) saveFile(draft *record.Draft) (*snapshot, error) {
	version := namespace.CopyVersion(draft.Version)
	key := namespace.NewKey(t.ResolveDirectoryID(draft.DirectoryId), version.Name)
	shown, err := t.Lookup(key)
	if err != nil {
		return nil, err
	}
	if !draft.IsNew && namespace.IsLive(shown.Version) {
		version.Name, version.Metadata = shown.Version.Name, withContentTimes(shown.Version.Metadata, version.Metadata)
	}
	save := overwrite{client: decodeClient(draft.Client), key: key, shown: shown, incoming: version, draft: draft}
	return t.overwrite(save, func() (*record.Version, error) { return t.SaveFile(key.DirectoryID, version) })
}

func (h *fileHandle) saveOnClose(ctx context.Context, working *workingCopy) error {
	h.node.mu.Lock()
	hasWritten, lostWriteErr := h.hasWritten, h.lostWriteErr
	h.node.mu.Unlock()
	if !hasWritten {
		return nil
	}
	if !slices.Contains(working.writers, h) {
		if err := cmp.Or(h.volume.cutFlushed(ctx, working), lostWriteErr); err != nil || working.isSynced {
			return err
		}
		return h.volume.sync(ctx)
	}
	err := lostWriteErr
	if err == nil {
		err = h.cut(ctx, working)
	}
	if err != nil {
		h.volume.counters.refusedSaves.Add(1)
		return errors.Join(err, h.rollBack(ctx, working, err))
	}
	return h.volume.sync(ctx)
}

func (h *fileHandle) saveOnAbort(ctx context.Context, working *workingCopy) error {
	if !slices.Contains(working.writers, h) {
		return h.saveOnClose(ctx, working)
	}
	if working.isNew && working.base.version == nil && working.getTotalSize() == 0 && working.refusal.err == nil {
		return h.saveOnClose(ctx, working) // An empty file at an unused name is complete and replaces nothing.
	}
	err := h.keepCutOffSave(ctx, working)
	if len(working.writers) > 1 {
		// Other handles are writing too, as in a shared database, and their writes cannot be told apart.
		h.node.mu.Lock()
		working.writers = slices.DeleteFunc(slices.Clone(working.writers), func(other *fileHandle) bool { return other == h })
		h.node.mu.Unlock()
		return errors.Join(err, h.volume.sync(ctx))
	}
	return errors.Join(err, h.rollBack(ctx, working, nil), h.volume.sync(ctx))
}

// rollBack discards the unflushed writes, and makes a version of the flushed ones. Other writers
// get cause from their next Flush or Close.
func (h *fileHandle) rollBack(ctx context.Context, working *workingCopy, cause error) error {
	v, file := h.volume, h.node
	cutErr := v.cutFlushed(ctx, working)
	return errors.Join(cutErr, v.update(func(t *transaction) error {
		event := Event{Kind: EventModified, Path: h.getPath(t.View)}
		file.mu.Lock()
		defer file.mu.Unlock()
		switch {
		case working.flushed != nil:
			working.reset(v.config.Cache, working.flushed.Version)
		case working.isNew:
			working.reset(v.config.Cache, &record.Version{Metadata: working.metadata})
			event.Kind = EventRemoved
		default:
			working.reset(v.config.Cache, working.base.version)
		}
		for _, writer := range working.writers {
			writer.lostWriteErr = cause
		}
		working.writers = nil
		if !file.isDetached {
			event.Node = file.id
			t.emit(event) // Without an origin: the file changes under its other handles.
		}
		return nil
	}))
}

// listDrafts returns the drafts in a table, oldest first.
func (v *Volume) listDrafts(table byte) (drafts []*record.Draft, err error) {
	err = v.read(func(view *replica.View) error {
		return scanRecords(view, []byte{table}, func(_ []byte, draft *record.Draft) { drafts = append(drafts, draft) })
	})
	slices.SortStableFunc(drafts, func(a, b *record.Draft) int { return cmp.Compare(a.Version.GetSaveTime(), b.Version.GetSaveTime()) })
	return drafts, err
}
