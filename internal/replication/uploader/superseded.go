package uploader

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Superseded changes have lost a race, and clients may have read the winner since, so none may become the
// head. What remains of them is their changes of metadata, and their saves as history.

// maxLostHistoryPutCount bounds the puts to the history of one name. A site loses every such put while a nearer one
// keeps saving the file.
const maxLostHistoryPutCount = 2

// historyTimeout is how long superseded changes wait for a pause in this site's own saves of their name.
const historyTimeout = 5 * time.Second

// planSupersededMetadata returns the step that publishes the first superseded change of metadata, or nil.
func (u *upload) planSupersededMetadata(r *replica.Reconciliation) step {
	superseded := r.GetSuperseded(u.task.key)
	index := slices.IndexFunc(superseded, func(change *record.Change) bool { return change.GetFile().IsMetadataOnly })
	if index < 0 {
		return nil
	}
	return u.newMetadataStep(r, superseded[index:index+1], listAttempted(superseded) != nil)
}

// isHistoryOverdue reports whether the name has had superseded changes for historyTimeout, not counting an outage.
func (u *upload) isHistoryOverdue(r *replica.Reconciliation) bool {
	superseded, now := r.GetSuperseded(u.task.key), u.config.Runtime.Now()
	return len(superseded) > 0 && now.Sub(u.scheduler.recordBlocked(superseded[0], now, !u.config.Feed.IsCurrent())) >= historyTimeout
}

// planSupersededSaves stores and retires the other superseded changes. The name has no attempt. isNameBusy
// means that newer changes keep taking its puts.
func (u *upload) planSupersededSaves(r *replica.Reconciliation, entry *record.Entry, isNameBusy bool) (step, error) {
	superseded := r.GetSuperseded(u.task.key)
	if len(superseded) == 0 {
		return nil, nil
	}
	if next, err := u.planSupersededStreams(r, superseded); next != nil || err != nil {
		return next, err
	}
	if tombstone := findDetachedTombstone(r, superseded); tombstone != nil {
		r.Retire(tombstone)
		return replan, nil
	}
	// The dependents of a save that was renamed away wait until its content is stored under some name.
	if index := slices.IndexFunc(superseded, func(change *record.Change) bool { return r.GetPendingDestination(change) != nil }); index >= 0 {
		start := index - len(listSinceTombstone(superseded[:index]))
		if start == 0 {
			return u.awaitDestination(r, superseded[:index], superseded[index])
		}
		superseded = superseded[:start]
	}
	if holders := listAwaitedHolders(r, superseded); len(holders) > 0 {
		index := slices.IndexFunc(superseded, func(change *record.Change) bool { return slices.Contains(change.PrerequisiteIds, holders[0].Id) })
		if superseded = superseded[:index-len(listSinceTombstone(superseded[:index]))]; len(superseded) == 0 {
			u.scheduler.wakeAfterChange(u.task.job, holders[0])
			return nil, nil
		}
	}
	superseded = superseded[:countFitting(superseded)]
	if len(listHistory(superseded, entry.GetVersion())) == 0 {
		r.Retire(superseded...)
		return replan, nil
	}
	if entry == nil { // The collector has removed the name, so it has no history.
		return u.moveToConflictName(r, listThroughLastSave(superseded))
	}
	if isNameBusy || superseded[0].GetFile().LostHistoryPutCount >= maxLostHistoryPutCount {
		if isMoved, err := r.MoveToHashedHistory(listThroughLastSave(superseded)); isMoved || err != nil {
			return replan, err
		}
	}
	header, err := u.newHeader(r, entry.Version.Name, entry)
	return func(ctx context.Context) error {
		isStored, err := u.storeHistory(ctx, header, superseded, entry)
		if isStored {
			return u.retire(superseded)
		}
		if err != nil {
			return err
		}
		return u.recordLostHistoryPut(superseded[0].Id, entry)
	}, err
}

// listThroughLastSave returns the longest prefix of changes that ends with a save. changes must have one.
func listThroughLastSave(changes []*record.Change) []*record.Change {
	for !isSave(changes[len(changes)-1]) {
		changes = changes[:len(changes)-1]
	}
	return changes
}

// recordLostHistoryPut counts the lost put on top of base for the superseded change changeID, unless it lost to a fence.
func (u *upload) recordLostHistoryPut(changeID uint64, base *record.Entry) error {
	return u.reconcile(func(r *replica.Reconciliation) error {
		entry, err := r.GetEntry(u.task.key)
		if change := r.GetChange(changeID); err == nil && change != nil && entry.GetVersion().GetSaveId() != base.Version.SaveId {
			r.Modify(change).GetFile().LostHistoryPutCount++
		}
		return err
	})
}

// planSupersededStreams is planStreamTransfer for the first of superseded that awaits it. It returns nil if none does.
func (u *upload) planSupersededStreams(r *replica.Reconciliation, superseded []*record.Change) (step, error) {
	index := slices.IndexFunc(superseded, func(change *record.Change) bool { return change.GetFile().AwaitsStreamTransfer })
	if index < 0 {
		return nil, nil
	}
	change, file := superseded[index], superseded[index].GetFile()
	race := replica.NewRace(&record.Version{Streams: file.BaseStreams}, file.Version, nil)
	// The head that won may be gone, and the file may be back, so the search starts at this name.
	winner := &record.Version{IsTombstone: true, MovedTo: &record.FileName{DirectoryId: file.DirectoryId, Name: file.Version.Name}}
	if next, err := u.planStreamTransfer(r, change, race.Base, file.Version, winner); next != nil || err != nil {
		return next, err
	}
	r.Modify(change).GetFile().AwaitsStreamTransfer = false
	return replan, nil
}

// findDetachedTombstone returns a duplicate tombstone from SupersedePrefix whose destination is stored, and that follows
// a save other than the one it renamed, or nil. That save would count as removed, and not wait for its own rename.
func findDetachedTombstone(r *replica.Reconciliation, superseded []*record.Change) *record.Change {
	for index, change := range superseded[1:] {
		file, previous := change.GetFile(), getVersion(superseded[index])
		isDetached := !previous.IsTombstone && previous.SaveId != file.Version.Replaced.GetSaveId()
		if file.IsRenameSource && file.BaseSaveId == 0 && isDetached && r.GetPendingDestination(change) == nil {
			return change
		}
	}
	return nil
}

// listAwaitedHolders returns the pending changes that keep data under a name on behalf of superseded, whose
// dependents count on that: conflict copies of what they replaced, and a later version with their own data.
func listAwaitedHolders(r *replica.Reconciliation, superseded []*record.Change) []*record.Change {
	return slices.DeleteFunc(listPendingPrerequisites(r, superseded), func(prerequisite *record.Change) bool {
		file := prerequisite.GetFile()
		if file == nil || file.IsSuperseded {
			return true
		}
		return !file.IsConflictCopy && replica.GetKey(file) != replica.GetKey(superseded[0].GetFile())
	})
}

// awaitDestination waits for the rename of saves that left tombstone. If that in turn waits for a superseded change
// of this name, as in a swap of two names, saves become a conflict copy. Those that only keep the source of another site's
// rename hold no edit, and are left to their destination.
func (u *upload) awaitDestination(r *replica.Reconciliation, saves []*record.Change, tombstone *record.Change) (step, error) {
	if len(saves) == 0 {
		r.Retire(tombstone)
		return replan, nil
	}
	destination := r.GetPendingDestination(tombstone)
	isOwnChange := func(change *record.Change) bool {
		return change.GetFile().GetIsSuperseded() && replica.GetKey(change.GetFile()) == u.task.key
	}
	if u.maySearchCycles() && u.awaits(r, destination, isOwnChange) {
		if !replica.EndsWithRenameSource(saves) {
			return u.moveToConflictName(r, saves)
		}
		r.Retire(tombstone)
		return replan, nil
	}
	u.scheduler.wakeAfterChange(u.task.job, destination)
	u.scheduler.wakeAfter(u.task.job, cycleSearchInterval)
	return nil, nil
}

// awaitsSuperseded reports whether change has a superseded prerequisite. Later changes overtake it, because
// one of them may store the content that it waits for.
func awaitsSuperseded(r *replica.Reconciliation, change *record.Change) bool {
	return slices.ContainsFunc(change.PrerequisiteIds, func(id uint64) bool { return r.GetChange(id).GetFile().GetIsSuperseded() })
}

// storeHistory puts an object that repeats the head of entry, with the saves of superseded as its history.
func (u *upload) storeHistory(ctx context.Context, header *record.EntryHeader, superseded []*record.Change, entry *record.Entry) (isStored bool, err error) {
	builder := &entryBuilder{upload: u, header: header}
	head := namespace.CopyVersion(namespace.LocateVersion(entry))
	head.FollowsHandoff = true // Its author may be that of the last save, but did not replace it.
	object, err := builder.encodeObject(func() error {
		err := builder.addVersions(ctx, head, listHistory(superseded, head), head)
		markHandoffs(nil, header.History, superseded)
		return err
	})
	if err == nil {
		err = u.config.Replica.SyncInBackground(u.runContext)
	}
	if err != nil {
		return false, err
	}
	u.putCount.Add(1)
	intent := &record.Intent{DirectoryId: entry.DirectoryId, Name: entry.Version.Name, ExpectedEtag: entry.Etag, BaseGeneration: entry.Generation}
	put := feed.EntryPut{Intent: intent, Key: u.task.key.ObjectKey(), Object: object, CopiedContents: builder.copied, IsBackground: true}
	if err := u.config.Feed.CommitEntry(u.runContext, put); err != nil {
		return false, err
	}
	// The index cannot tell this put from a fence.
	err = u.config.Replica.Read(func(view *replica.View) (err error) {
		entry, err = view.GetEntry(u.task.key)
		return err
	})
	if err != nil {
		return false, err
	}
	for stored, err := range history.ReadEntries(u.runContext, u.config.Runtime, u.config.Store, u.task.key, entry.GetVersionId()) {
		if err != nil || stored.Header.Generation <= header.Generation {
			return err == nil && stored.Header.Nonce == header.Nonce, err
		}
	}
	return false, nil
}
