package vfs

import (
	"slices"
	"sync"

	"sitefs/internal/record"
)

// DraftStore copies drafts to the bucket, apart from the versions of their names. Its methods must not
// block or call the replica. The caller retains the content of a draft until its next call with that ID.
type DraftStore interface {
	// Update sets the acknowledged state of a file.
	Update(draft *record.Draft)
	// Archive stores a cut-off save. If onStored succeeds, the content is not read again.
	Archive(draft *record.Draft, onStored func(*record.Content) error)
	// Release removes the stored draft once the changes that are pending now are stored.
	Release(id uint64)
}

// draftIndex lists the working copies whose draft each client flushed, in the order of their first flushes.
type draftIndex struct {
	mu     sync.Mutex
	copies map[Client][]*workingCopy // Copied on write.
}

func (x *draftIndex) listCopies(client Client) []*workingCopy {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.copies[client]
}

func (x *draftIndex) addCopy(client Client, working *workingCopy) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !slices.Contains(x.copies[client], working) {
		x.copies[client] = append(slices.Clip(x.copies[client]), working)
	}
}

func (x *draftIndex) removeCopy(client Client, working *workingCopy) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.copies[client] = slices.DeleteFunc(slices.Clone(x.copies[client]), func(other *workingCopy) bool { return other == working })
	if len(x.copies[client]) == 0 {
		delete(x.copies, client)
	}
}

// getDraft returns the draft, which may be nil, and the handle that flushed it.
func (w *workingCopy) getDraft() (*record.Draft, *fileHandle) {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	return w.flushed, w.flushedBy
}

// recordDraft journals draft, which has the writes of writers, some of them under exclusions. It needs
// the operationLock.
func (h *fileHandle) recordDraft(working *workingCopy, draft *record.Draft, writers []*fileHandle, exclusions []*exclusion) error {
	v, file := h.volume, h.node
	working.isSynced = false
	return v.updateNode(file, func(t *transaction) error {
		if file.isDetached {
			return nil
		}
		draft := file.locate(t.View, draft)
		previous, previousWriter := working.getDraft()
		if previous != nil {
			draft.Id = previous.Id // Each flush overwrites one record and one object.
		}
		deferred := working.deferredMetadata
		if slices.ContainsFunc(writers, (*fileHandle).isDataStream) {
			t.endRecreate(working)
			deferred.draftDescriptor = deferred.change.SecurityDescriptor
		}
		if draft.IsDataModified && deferred.draftDescriptor != nil {
			draft.DeferredDescriptor, draft.InterimDescriptor = deferred.draftDescriptor, deferred.interimDescriptor
		}
		t.putRecord(makeLocalKey(flushedTable, draft.Id), draft)
		t.onCommit(func() {
			v.config.Cache.Retain(draft.Version.Content)
			defer v.config.Cache.Release(previous.GetVersion().GetContent())
			v.config.Drafts.Update(draft)
			if previous != nil && previousWriter.client != h.client {
				v.draftsByClient.removeCopy(previousWriter.client, working)
			}
			v.draftsByClient.addCopy(h.client, working)
			v.prioritizeFile(file)
			file.mu.Lock()
			defer file.mu.Unlock()
			working.flushed, working.flushedBy = draft, h
			working.deferredMetadata.draftDescriptor = deferred.draftDescriptor
			if working.useTime = v.now(); previous == nil {
				working.firstFlushTime = working.useTime
			}
			if index := slices.IndexFunc(writers, (*fileHandle).isOverwriter); index >= 0 {
				working.flushedOverwriter = new(writers[index].client)
			}
			working.bindUnflushedReads(writers, draft.Version.SaveId)
			working.removeWriters(writers)
			for _, e := range exclusions {
				e.isFlushed = true
			}
			v.startTimer(working)
		})
		return nil
	})
}

// removeDraft deletes the draft of working, if it has one.
func (t *transaction) removeDraft(working *workingCopy) {
	draft, writer := working.getDraft()
	if draft == nil {
		return
	}
	t.onCommit(func() {
		t.volume.draftsByClient.removeCopy(writer.client, working)
		working.node.mu.Lock()
		defer working.node.mu.Unlock()
		working.flushed, working.flushedOverwriter = nil, nil
		for _, e := range working.node.exclusions {
			e.isFlushed = e.isFlushed && e.guarded != working
		}
	})
	t.removeDraftRecord(flushedTable, draft)
}

// removeDraftRecord deletes draft from table and releases its content.
func (t *transaction) removeDraftRecord(table byte, draft *record.Draft) {
	t.PutLocal(makeLocalKey(table, draft.Id), nil)
	t.onCommit(func() {
		t.volume.config.Drafts.Release(draft.Id)
		t.volume.config.Cache.Release(draft.Version.Content)
	})
}
