package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/replica"
)

// timerLockTimeout keeps a file that is busy with a slow request from delaying the timers of the others.
const timerLockTimeout = 10 * time.Millisecond

// Unless they say otherwise, the functions in this file need the node's operationLock.

// getDraftState describes the draft of working, or the one that a flush would make of an unflushed copy.
func (v *Volume) getDraftState(working *workingCopy) (state draftState) {
	file, now := working.node, v.now()
	_ = v.readNode(file, func(view *replica.View) error {
		state.isJournal, state.isDatabase = v.findTransactionRole(file)
		state.isJournal = state.isJournal && !v.isUnusedJournal(working)
		state.queuedVersionCount = len(view.GetQueue(file.getKey(view)))
		return nil
	})
	file.mu.Lock()
	defer file.mu.Unlock()
	state.isExcluded = slices.ContainsFunc(working.listExclusions(allStreams, now), func(e *exclusion) bool { return e.isFlushed })
	hasOnlyStreams := working.isNew && working.flushed != nil && !working.flushedBy.isDataStream() && working.hasDataWriter()
	state.isUnfinished = hasOnlyStreams || file.overwriteStart.getRemainingTime(now) > 0
	state.isNewFile = working.isNew
	state.hasLaterWrites = len(working.writers) > 0
	state.age = now.Sub(working.firstFlushTime).Abs()
	state.idleTime = now.Sub(working.useTime).Abs()
	state.isRateLimited = working.publications.isExhausted(now)
	return state
}

// publishIfDue publishes the draft of working, if it has one and shouldPublish agrees.
func (v *Volume) publishIfDue(ctx context.Context, working *workingCopy, trigger publicationTrigger) error {
	if draft, _ := working.getDraft(); draft == nil || !shouldPublish(trigger, v.getDraftState(working)) {
		return nil
	}
	return working.publishDraft(ctx)
}

// publishDraft makes a version of the draft, if there is one. No sync is needed if the flush was durable,
// because recovery would make the same version.
func (w *workingCopy) publishDraft(ctx context.Context) error {
	draft, writer := w.getDraft()
	if draft == nil {
		return nil
	}
	return writer.saveWithMetadata(ctx, w, draft, nil)
}

// checkDraft is the timer of a working copy with a draft or a large unstored base.
// It takes the operationLock itself.
func (v *Volume) checkDraft(ctx context.Context, working *workingCopy) (isDone bool) {
	file := working.node
	lockContext, cancel := v.config.Runtime.WithTimeout(ctx, timerLockTimeout)
	defer cancel()
	if file.operationLock.Acquire(lockContext) != nil {
		return false
	}
	defer file.operationLock.Release()
	if err := v.publishIfDue(ctx, working, triggerTimer); err != nil {
		v.config.Logger.Warn("cannot make a version of a flushed file", "path", working.flushedBy.Path(), "error", err)
	}
	v.updateDirectoryHold(working)
	file.mu.Lock()
	isDone = !v.releaseStoredBase(working) && working.flushed == nil
	working.hasTimer = !isDone
	file.mu.Unlock()
	if isDone {
		v.releaseCopy(working)
	}
	return isDone
}

// updateDirectoryHold keeps the directory of a draft visible after another site, which saw it empty, has removed it.
func (v *Volume) updateDirectoryHold(working *workingCopy) {
	heldID, neededID := v.heldDirectoryIDs[working], uint64(0)
	if draft, _ := working.getDraft(); draft != nil {
		_ = v.readNode(working.node, func(view *replica.View) error { // The timer retries.
			id := working.node.getKey(view).DirectoryID
			directory, err := view.GetDirectory(id)
			if id == heldID || directory == nil && err == nil {
				neededID = id
			}
			return err
		})
	}
	if neededID == heldID {
		return
	}
	v.updateRecords(func(t *transaction) error {
		if heldID != 0 {
			t.HoldDirectory(heldID, -1)
			t.onCommit(func() { delete(v.heldDirectoryIDs, working) })
		}
		if neededID != 0 {
			t.HoldDirectory(neededID, 1)
			t.onCommit(func() { v.heldDirectoryIDs[working] = neededID })
		}
		return nil
	})
}

// releaseStoredBase keeps a file that stays open from holding its last version in the journal. It reports
// whether it must be called again, and needs node.mu.
func (v *Volume) releaseStoredBase(working *workingCopy) (isPending bool) {
	if working.isNew || working.referenceCount == 1 { // That reference is the timer's.
		return false
	}
	stored, isPending := v.config.Cache.GetStoredForm(working.base.version.Content)
	if stored != nil {
		base := *working.base
		base.version = namespace.CopyVersion(base.version)
		base.version.Content = stored
		working.setBase(v.config.Cache, &base)
	}
	return isPending
}

// startTimer needs node.mu.
func (v *Volume) startTimer(working *workingCopy) {
	if !working.hasTimer {
		working.hasTimer = true
		working.referenceCount++
		v.flushedCopies.add(working)
	}
}

// publishEarlierDrafts precedes a change by client in a directory, so that other sites see its changes
// there in order. It skips the drafts of changed, which may be nil. The caller holds no lock.
func (v *Volume) publishEarlierDrafts(ctx context.Context, client Client, directoryID uint64, changed *node, trigger publicationTrigger) {
	for _, working := range v.draftsByClient.listCopies(client) {
		file := working.node
		if file == changed || file.directoryID.Load() != directoryID || file.operationLock.Acquire(ctx) != nil {
			continue
		}
		_ = v.publishIfDue(ctx, working, trigger) // The timer retries, and logs the error.
		file.operationLock.Release()
	}
}

// publishEarlierDrafts is Volume.publishEarlierDrafts for a change of the handle's file.
func (h *fileHandle) publishEarlierDrafts(ctx context.Context, trigger publicationTrigger) {
	h.volume.publishEarlierDrafts(ctx, h.client, h.node.directoryID.Load(), h.node, trigger)
}

// foreignDraftError fails a transaction that would discard data which another client has flushed.
type foreignDraftError struct{ working *workingCopy }

func (foreignDraftError) Error() string { return "another client's draft must be published first" }

// runDetaching is runExclusive for an operation that may take a file out of the namespace. It first
// publishes the drafts of other clients, even hidden ones, so that they are checked and retained like any
// replaced version. The caller holds no lock.
func (h *fileHandle) runDetaching(ctx context.Context, operation func() error) error {
	h.publishEarlierDrafts(ctx, triggerLaterChange)
	for {
		err := h.runExclusive(ctx, operation)
		foreign, isForeign := errors.AsType[foreignDraftError](err)
		if !isForeign {
			return err
		}
		lock := foreign.working.node.operationLock
		if err := lock.Acquire(ctx); err != nil {
			return err
		}
		err = foreign.working.publishDraft(ctx)
		lock.Release()
		if err != nil {
			return err
		}
	}
}
