package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/record"
)

// idleInterval is how long a flushed file stays unwritten before it becomes a version. It is
// checked once per interval, so the wait is one to two intervals.
const idleInterval = time.Second

// Unless they say otherwise, the functions in this file need the node's operationLock.

func makeFlushedKey(draft *record.Draft) []byte { return makeLocalKey(flushedTable, draft.Id) }

// replaceFlushed deletes the record of the copy's flushed state and, on commit, installs draft,
// which may be nil.
func (t *transaction) replaceFlushed(working *workingCopy, draft *record.Draft) {
	previous := working.flushed
	if previous != nil {
		t.PutLocal(makeFlushedKey(previous), nil)
	}
	t.onCommit(func() {
		working.node.mu.Lock()
		working.flushed = draft
		working.node.mu.Unlock()
		if previous != nil {
			t.volume.config.Cache.Release(previous.Version.Content)
		}
	})
}

func (h *fileHandle) Flush(ctx context.Context) error {
	return h.runExclusive(ctx, func() error {
		h.node.mu.Lock()
		working, lostWriteErr := cmp.Or(h.working, h.node.getDirtyCopy()), h.lostWriteErr
		hasUnflushedWrites := working != nil && len(working.writers) > 0
		h.node.mu.Unlock()
		if working == nil || lostWriteErr != nil {
			return lostWriteErr
		}
		if hasUnflushedWrites {
			if err := h.recordFlush(ctx, working); err != nil {
				return err
			}
		}
		err := h.volume.sync(ctx)
		working.isSynced = err == nil
		return err
	})
}

// recordFlush journals the state of working, which becomes a version once the file is idle or
// closed, or after a crash.
func (h *fileHandle) recordFlush(ctx context.Context, working *workingCopy) error {
	if working.refusal.err != nil {
		return working.refusal.err
	}
	if err := h.cutOtherClientsFlush(ctx, working); err != nil {
		return err
	}
	working.isSynced = false
	draft, err := h.seal(ctx, working)
	if err != nil {
		return err
	}
	v := h.volume
	defer v.config.Cache.Release(draft.Version.Content)
	return v.updateNode(h.node, func(t *transaction) error {
		if h.node.isDetached {
			return nil
		}
		draft := h.node.locate(t.View, draft)
		t.replaceFlushed(working, draft)
		t.putRecord(makeFlushedKey(draft), draft)
		t.onCommit(func() {
			v.config.Cache.Retain(draft.Version.Content)
			h.node.mu.Lock()
			defer h.node.mu.Unlock()
			working.writers, working.flushedBy, working.flushTime = nil, h, v.now()
			if !working.hasIdleTimer {
				working.hasIdleTimer = true
				working.referenceCount++
				v.flushedCopies.add(working)
			}
		})
		return nil
	})
}

// cutIfIdle takes the operationLock itself.
func (v *Volume) cutIfIdle(ctx context.Context, working *workingCopy) (isDone bool) {
	file := working.node
	// A file that is busy with a slow request must not hold up the others.
	lockContext, cancel := v.config.Runtime.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	if file.operationLock.Acquire(lockContext) != nil {
		return false
	}
	defer file.operationLock.Release()
	file.mu.Lock()
	age := v.now().Sub(working.flushTime)
	isIdle := len(working.writers) == 0 && (age >= idleInterval || age < 0)
	file.mu.Unlock()
	if isIdle {
		if err := v.cutFlushed(ctx, working); err != nil {
			v.config.Logger.Warn("cannot make a version of a flushed file", "path", working.flushedBy.Path(), "error", err)
		}
	}
	file.mu.Lock()
	isDone = working.flushed == nil
	working.hasIdleTimer = !isDone
	file.mu.Unlock()
	if isDone {
		v.releaseCopy(working)
	}
	return isDone
}

// cutFlushed makes a version of the flushed state, if there is one. No sync is needed if the flush
// was durable, because recovery would make the same version.
func (v *Volume) cutFlushed(ctx context.Context, working *workingCopy) error {
	working.node.mu.Lock()
	draft, origin := working.flushed, working.flushedBy
	working.node.mu.Unlock()
	if draft == nil {
		return nil
	}
	return origin.saveDraft(ctx, working, draft, false)
}

// cutOtherClientsFlush keeps this handle's save from absorbing one whose own conflict check is due.
func (h *fileHandle) cutOtherClientsFlush(ctx context.Context, working *workingCopy) error {
	if working.flushed == nil || working.flushedBy.client == h.client {
		return nil
	}
	return h.volume.cutFlushed(ctx, working)
}

// cutFlushedCopies saves the node's copies that have no writes since their flush.
func (h *fileHandle) cutFlushedCopies(ctx context.Context) (hasCut bool, err error) {
	for _, working := range h.node.listDirtyCopies() {
		if len(working.writers) == 0 {
			hasCut, err = true, errors.Join(err, h.volume.cutFlushed(ctx, working))
		}
	}
	return hasCut, err
}

// loadFlushedDrafts finds what was flushed but not yet a version when the process ended.
func (v *Volume) loadFlushedDrafts() (err error) {
	v.loadedDrafts, err = v.listDrafts(flushedTable)
	for _, draft := range v.loadedDrafts {
		v.config.Cache.Retain(draft.Version.Content)
	}
	return err
}

// RecoverFlushedDrafts saves what was flushed but not yet a version when the process ended. Call it
// once before serving clients, when the index is at least as new as it was then.
func (v *Volume) RecoverFlushedDrafts() error {
	for _, draft := range v.loadedDrafts {
		if err := v.recoverFlushedDraft(draft); errors.Is(err, ErrDiskFull) {
			v.config.Logger.Error("flushed data waits for disk space", "name", draft.Version.Name, "error", err)
			v.unrecoveredDrafts.add(draft)
		} else if err != nil {
			return fmt.Errorf("recover flushed data of %q: %w", draft.Version.Name, err)
		}
	}
	v.loadedDrafts = nil
	return nil
}

// DiscardStoredDrafts removes the loaded drafts for which isStored returns true. One that it cannot remove
// is left to RecoverFlushedDrafts, which handles the same error.
func (v *Volume) DiscardStoredDrafts(isStored func(*record.Draft) bool) {
	v.loadedDrafts = slices.DeleteFunc(v.loadedDrafts, func(draft *record.Draft) bool {
		return isStored(draft) && v.update(func(t *transaction) error {
			t.removeLoadedDraft(draft)
			return nil
		}) == nil
	})
}

func (t *transaction) removeLoadedDraft(draft *record.Draft) {
	t.PutLocal(makeFlushedKey(draft), nil)
	t.onCommit(func() { t.volume.config.Cache.Release(draft.Version.Content) })
}

// recoverFlushedDraft saves draft and releases its content.
func (v *Volume) recoverFlushedDraft(draft *record.Draft) error {
	return v.update(func(t *transaction) error {
		t.removeLoadedDraft(draft)
		_, err := t.saveFile(draft)
		return err
	})
}

func (v *Volume) retryFlushedDraft(_ context.Context, draft *record.Draft) (isDone bool) {
	return v.recoverFlushedDraft(draft) == nil
}
