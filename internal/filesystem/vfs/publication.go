package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// timerLockTimeout keeps a file that is busy with a slow request from delaying the timers of the others.
const timerLockTimeout = 10 * time.Millisecond

const overwritePollInterval = 50 * time.Millisecond

// Unless they say otherwise, the functions in this file need the node's operationLock.

// getDraftState describes the draft of b, as it would be with c unless that is nil.
func (b *branch) getDraftState(c *commit) (state openfile.DraftState) {
	v, file, now := b.volume, b.node, b.volume.now()
	var appends openfile.AppendLimiter
	_ = v.readNode(file, func(view *replica.View) error {
		appends, _ = v.appendLimiters.Get(file.key)
		state.IsJournal, state.IsDatabase = v.findTransactionRole(file)
		state.IsJournal = state.IsJournal && !v.isUnusedJournal(b)
		state.QueuedVersionCount = len(view.GetQueue(file.getKey(view)))
		state.IsLockFile = namespace.IsLockFile(file.key.Name)
		return nil
	})
	file.mu.Lock()
	defer file.mu.Unlock()
	if c == nil {
		c = b.describeFlushed()
	}
	state.IsLockFile = state.IsLockFile && namespace.IsDisposable(c.author.openedKey.Name, c.draft.GetVersion())
	state.IsExcluded = slices.ContainsFunc(file.exclusions, func(e *exclusion) bool { return e.isFlushed && e.hides(b) })
	hasOnlyStreams := b.isNew && !c.author.isDataStream() && b.hasWriter("")
	addsData := c.session != nil && c.session.stream.name == ""
	state.IsUnfinished = hasOnlyStreams || !addsData && file.overwriteStart.getRemainingTime(now) > 0
	state.IsNewFile = b.isNew
	state.HasLaterWrites = slices.ContainsFunc(b.listDirtySessions(), func(s *session) bool { return s != c.session })
	state.IsOverwriteContinued = !addsData && b.isOverwriteContinued()
	state.Age = now.Sub(b.firstFlushTime).Abs()
	state.IdleTime = now.Sub(b.useTime).Abs()
	state.IsRateLimited = b.publications.IsExhausted(now)
	state.IsAppendLimited = b.isLogAppend(c) && appends.IsExhausted(now)
	return state
}

// isOverwriteContinued reports whether the draft has emptied the file or rewritten its start, and the same device has gone
// on with that save. It needs node.mu.
func (b *branch) isOverwriteContinued() bool {
	if b.flushedOverwriter != nil {
		return b.findDeviceSession("", *b.flushedOverwriter).isDirty()
	}
	// A program that fills the records of a file in order sends the same requests without end, and its flush must be published.
	flushed, isOverdue := b.flushedChange.written, b.volume.now().Sub(b.firstFlushTime).Abs() >= openfile.HiddenTimeout
	if isOverdue || !b.flushed.GetIsDataModified() || len(flushed) != 1 || flushed[0].Start > 0 || flushed[0].End >= namespace.DataSize(b.base.Version) {
		return false
	}
	s := b.findDeviceSession("", b.flushedBy.client)
	return s.isDirty() && len(s.evidence.written) == 1 && s.evidence.written[0].End > flushed[0].End
}

// isLogAppend reports whether c is a closed append to a version of this site. The timer already limits the versions of
// a log that stays open. It needs node.mu.
func (b *branch) isLogAppend(c *commit) bool {
	return c.change.isAppend && c.change.isClosed && b.base.IsLocalSave()
}

// countLogAppend precedes the version of c, in a transaction on the file's directory. It needs node.mu.
func (b *branch) countLogAppend(c *commit) {
	const entryBytes = 128
	limiters, key := &b.volume.appendLimiters, b.node.key
	if appends, exists := limiters.Get(key); b.isLogAppend(c) {
		appends.RecordEvent(b.volume.now())
		limiters.Set(key, appends, entryBytes+len(key.Name))
	} else if exists && !b.base.IsLocalSave() { // Offices that take turns must see each other's rows at once.
		limiters.Remove(key)
	}
}

// describeFlushed needs node.mu.
func (b *branch) describeFlushed() *commit {
	return &commit{draft: b.flushed, author: b.flushedBy, change: b.flushedChange, isConfirmed: true}
}

// publishIfDue publishes the draft of b, if it has one and openfile.ShouldPublish agrees.
func (b *branch) publishIfDue(ctx context.Context, trigger openfile.Trigger) error {
	if draft, _ := b.getDraft(); draft == nil || !openfile.ShouldPublish(trigger, b.getDraftState(nil)) {
		return nil
	}
	return b.publishDraft(ctx)
}

// publishDraft makes a version of the draft, if there is one. No sync is needed if the flush was durable,
// because recovery would make the same version.
func (b *branch) publishDraft(ctx context.Context) error {
	b.node.mu.Lock()
	c := b.describeFlushed()
	b.node.mu.Unlock()
	if c.draft == nil {
		return nil
	}
	return b.saveCommit(ctx, c)
}

// publishForeignDraft precedes an overwrite or a save step through h. What another client has flushed becomes a version,
// even if it is hidden, so that the save is checked against it.
func (h *fileHandle) publishForeignDraft(ctx context.Context, b *branch) error {
	draft, flusher := b.getDraft()
	isForeignData := draft.GetIsDataModified() && flusher.client != h.client && namespace.DataSize(draft.Version) > 0
	if !isForeignData || !h.isDataStream() || isTransactionLog(h.openedKey) {
		return nil
	}
	return b.publishDraft(ctx)
}

// publishForeignDrafts is publishForeignDraft for all branches. The caller holds no lock.
func (h *fileHandle) publishForeignDrafts(ctx context.Context) error {
	return h.runExclusive(ctx, func() (err error) {
		for _, b := range h.node.listDirtyBranches() {
			err = errors.Join(err, h.publishForeignDraft(ctx, b))
		}
		return err
	})
}

// flushLockFile flushes a lock file for its application, which may keep it open and unflushed as long as the document.
func (b *branch) flushLockFile(ctx context.Context) (err error) {
	b.node.mu.Lock()
	sessions := slices.DeleteFunc(b.listDirtySessions(), func(s *session) bool {
		name := s.writers[0].openedKey.Name
		return !namespace.IsLockFile(name) || !namespace.IsDisposable(name, &record.Version{Content: &record.Content{Size: s.state.Size()}}) || s.getFailure() != nil
	})
	b.node.mu.Unlock()
	for _, s := range sessions {
		err = errors.Join(err, s.commitWrites(ctx, commitAsDraft))
	}
	return err
}

// checkDraft is the timer of a branch with a draft, an unflushed lock file, a withdrawn flush or a large unstored base.
// It takes the operationLock itself.
func (v *Volume) checkDraft(ctx context.Context, b *branch) (isDone bool) {
	file := b.node
	lockContext, cancel := v.config.Runtime.WithTimeout(ctx, timerLockTimeout)
	defer cancel()
	if file.operationLock.Acquire(lockContext) != nil {
		return false
	}
	defer file.operationLock.Release()
	if err := errors.Join(b.flushLockFile(ctx), b.repeatOwedFlush(ctx), b.publishIfDue(ctx, openfile.TriggerTimer)); err != nil {
		v.config.Logger.Warn("cannot make a version of a flushed file", "path", v.getNodePath(file), "error", err)
	}
	v.updateDirectoryHold(b)
	file.mu.Lock()
	isDone = !v.releaseStoredBase(b) && b.flushed == nil && !b.isFlushOwed()
	b.hasTimer = !isDone
	file.mu.Unlock()
	file.updateLogs()
	if isDone {
		b.release()
	}
	return isDone
}

// updateDirectoryHold covers a draft that recovery has made, or whose directory has been merged into another.
func (v *Volume) updateDirectoryHold(b *branch) {
	findNeededID := func(view *replica.View) uint64 {
		if draft, _ := b.getDraft(); draft == nil {
			return 0
		}
		return b.node.getKey(view).DirectoryID
	}
	var isOutdated bool
	_ = v.readNode(b.node, func(view *replica.View) error { // The timer retries.
		isOutdated = findNeededID(view) != v.getHeldDirectoryID(b)
		return nil
	})
	if isOutdated {
		v.updateRecords(func(t *transaction) error {
			t.holdDirectory(b, findNeededID(t.View))
			return nil
		})
	}
}

func (v *Volume) getHeldDirectoryID(b *branch) uint64 {
	value, _ := v.heldDirectoryIDs.Load(b)
	id, _ := value.(uint64)
	return id
}

// holdDirectory keeps directoryID, that of the draft of b or 0, visible if another site removes it because it sees no file there.
func (t *transaction) holdDirectory(b *branch, directoryID uint64) {
	heldID := t.volume.getHeldDirectoryID(b)
	if directoryID == heldID {
		return
	}
	if heldID != 0 {
		t.HoldDirectory(heldID, -1)
		t.onCommit(func() { t.volume.heldDirectoryIDs.Delete(b) })
	}
	if directoryID != 0 {
		t.HoldDirectory(directoryID, 1)
		t.onCommit(func() { t.volume.heldDirectoryIDs.Store(b, directoryID) })
	}
}

// releaseStoredBase keeps a file that stays open from holding its last version in the journal. It reports
// whether it must be called again, and needs node.mu.
func (v *Volume) releaseStoredBase(b *branch) (isPending bool) {
	if b.isNew || b.referenceCount == 1 { // That reference is the timer's.
		return false
	}
	stored, isPending := v.config.Cache.GetStoredForm(b.base.Version.Content)
	if stored != nil {
		for _, stream := range b.streams {
			stream.replaceSealed(b.base.Version.Content, stored)
		}
		base := *b.base
		base.Version = namespace.CopyVersion(base.Version)
		base.Version.Content = stored
		b.setBase(&base)
	}
	return isPending
}

// startTimer needs node.mu.
func (b *branch) startTimer() {
	if !b.hasTimer {
		b.hasTimer = true
		b.referenceCount++
		b.volume.branchTimers.Add(b)
	}
}

// publishEarlierDrafts precedes a change by client in a directory, so that other sites see its changes
// there in order. It skips the drafts of changed, which may be nil. The caller holds no lock.
func (v *Volume) publishEarlierDrafts(ctx context.Context, client Client, directoryID uint64, changed *node, trigger openfile.Trigger) {
	for _, b := range v.draftsByClient.listBranches(client) {
		file := b.node
		if file == changed || file.directoryID.Load() != directoryID {
			continue
		}
		if b.waitForOverwrite(ctx, client); file.operationLock.Acquire(ctx) != nil {
			continue
		}
		_ = b.publishIfDue(ctx, trigger) // The timer retries, and logs the error.
		file.operationLock.Release()
	}
}

// waitForOverwrite returns once the first flush of an open overwrite is followed by a write or a close, or is old enough for
// the timer. Until then it may be the start of a save, which another program's change must not publish. The caller holds no lock.
func (b *branch) waitForOverwrite(ctx context.Context, client Client) {
	v, hasWaited, isExpired := b.volume, false, false
	isUndecided := func() bool {
		b.node.mu.Lock()
		defer b.node.mu.Unlock()
		now := b.volume.now()
		isHidden := b.node.overwriteStart.getRemainingTime(now) > 0 || slices.ContainsFunc(b.node.exclusions, func(e *exclusion) bool { return e.isFlushed && e.hides(b) })
		if isExpired = now.Sub(b.firstFlushTime).Abs() >= openfile.IdleInterval; b.flushedOverwriter == nil || isHidden || isExpired {
			return false
		}
		s := b.findDeviceSession("", *b.flushedOverwriter)
		return s != nil && !s.isDirty() && s.unfinished.isOverwrite && s.unfinished.base.GetSaveId() == b.base.Version.GetSaveId()
	}
	for backoff := (platform.Backoff{Minimum: time.Millisecond, Maximum: overwritePollInterval}); isUndecided(); hasWaited = true {
		if v.draftsByClient.hasRecentExpiry(client, v.now()) || backoff.Sleep(ctx, v.config.Runtime) != nil {
			return
		}
	}
	if hasWaited && isExpired {
		v.draftsByClient.recordExpiry(client, v.now())
	}
}

// publishEarlierDrafts is Volume.publishEarlierDrafts for a change of the handle's file. A file browser's cache has no order.
func (h *fileHandle) publishEarlierDrafts(ctx context.Context, trigger openfile.Trigger) {
	if name := h.openedKey.Name; namespace.IsEphemeral(name) && !namespace.IsLockFile(name) {
		return
	}
	h.volume.publishEarlierDrafts(ctx, h.client, h.node.directoryID.Load(), h.node, trigger)
}

// foreignDraftError fails a transaction that would discard data which another client has flushed.
type foreignDraftError struct{ branch *branch }

func (foreignDraftError) Error() string { return "another client's draft must be published first" }

// runDetaching is runExclusive for an operation that may take a file out of the namespace. It first
// publishes the drafts of other clients, even hidden ones, so that they are checked and retained like any
// replaced version. The caller holds no lock.
func (h *fileHandle) runDetaching(ctx context.Context, operation func() error) error {
	h.publishEarlierDrafts(ctx, openfile.TriggerLaterChange)
	for {
		err := h.runExclusive(ctx, operation)
		foreign, isForeign := errors.AsType[foreignDraftError](err)
		if !isForeign {
			return err
		}
		lock := foreign.branch.node.operationLock
		if err := lock.Acquire(ctx); err != nil {
			return err
		}
		err = foreign.branch.publishDraft(ctx)
		lock.Release()
		if err != nil {
			return err
		}
	}
}
