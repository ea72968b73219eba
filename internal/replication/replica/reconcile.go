package replica

import (
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Observer is told about pending work. Its methods run under the replica's locks, so they must not
// block or call the Replica. Those of different directories run concurrently.
type Observer interface {
	// OnChangeAdded reports a new pending change, or a new form of one.
	OnChangeAdded(change *record.Change)
	// OnChangeRemoved reports that change was retired or, unless isRetired, replaced by a new form.
	OnChangeRemoved(change *record.Change, isRetired bool)
	// OnHeadChanged reports a new stored head at a name that has pending changes. isRacing means that it
	// is neither their base nor one of them.
	OnHeadChanged(key namespace.Key, isRacing bool)
}

// SetObserver installs observer and reports every pending change to it, oldest first.
func (r *Replica) SetObserver(observer Observer) {
	r.lockAll()
	defer r.unlockAll()
	r.observer, r.firstNewChangeID = observer, r.lastChangeID.Load()+1
	r.pending.visitAll(func(change pendingChange) bool {
		r.saveSteps.RecordPending(change.Change)
		observer.OnChangeAdded(change.Change)
		return true
	})
}

// GetQueue returns the pending changes of key, oldest first. The caller must not modify the slice.
func (v *View) GetQueue(key namespace.Key) []*record.Change {
	v.freezeUnlessReconciled(key.DirectoryID)
	return slices.Clip(v.replica.pending.queues.get(key))
}

// GetChange returns a pending change, or nil if it has been retired.
func (v *View) GetChange(id uint64) *record.Change {
	change, _ := v.replica.pending.get(id)
	if file := change.GetFile(); file != nil && v.freezeUnlessReconciled(file.DirectoryId) {
		change, _ = v.replica.pending.get(id)
	}
	return change.Change
}

// WasReplayed reports whether the change predates SetObserver. If the disk is an old copy,
// such a change may be stored although the journal shows no attempt.
func (v *View) WasReplayed(id uint64) bool { return id < v.replica.firstNewChangeID }

// Reconciliation is a transaction that rewrites and retires pending changes.
type Reconciliation struct {
	*Transaction
	merge *Event
}

// Reconcile is Update of AllDirectories that emits events for what it changes in the view.
func (r *Replica) Reconcile(reconcile func(*Reconciliation) error) error {
	return r.ReconcileIn(AllDirectories, reconcile)
}

// ReconcileIn is Reconcile with the scope of Update.
func (r *Replica) ReconcileIn(scope uint64, reconcile func(*Reconciliation) error) (err error) {
	queue := &r.siteReconcileQueue
	if scope != AllDirectories {
		queue = &r.reconcileQueues[scope%directoryLockCount]
	}
	queue.RunExclusive(func() {
		err = r.runTransaction(scope, func(transaction *Transaction) error {
			return r.runReconciliation(&Reconciliation{Transaction: transaction}, reconcile)
		})
	})
	return err
}

func (r *Replica) runReconciliation(reconciliation *Reconciliation, reconcile func(*Reconciliation) error) error {
	view := reconciliation.View
	view.reconciledID = reconciliation.scope
	defer view.unfreezeOtherDirectories()
	if err := reconcile(reconciliation); err != nil || reconciliation.IsEmpty() {
		return err
	}
	if view.reconciledID = 0; !view.hasFrozenOthers {
		r.reconcileCommitMu.RLock()
		defer r.reconcileCommitMu.RUnlock()
	}
	capture, err := r.captureView(reconciliation.listTargets())
	if err != nil {
		return err
	}
	if err := reconciliation.commit(reconciliation.merge); err != nil {
		return err
	}
	if merge := reconciliation.merge; merge != nil {
		r.emit(*merge)
		return nil
	}
	return r.emitDifferences(capture)
}

// listTargets returns the names and directories that the staged changes affect.
func (r *Reconciliation) listTargets() (keys []namespace.Key, directoryIDs []uint64) {
	for _, change := range r.listAffectedChanges() {
		if file := change.GetFile(); file != nil {
			keys = append(keys, GetKey(file))
		}
		if operation := change.GetDirectoryOperation(); operation != nil {
			directoryIDs = append(directoryIDs, operation.DirectoryId)
		}
	}
	slices.Sort(directoryIDs)
	return keys, slices.Compact(directoryIDs)
}

// RetireRedundantCopy retires queue, a conflict copy whose last save has a copy already. Its other saves return
// to the history of the original name.
func (r *Reconciliation) RetireRedundantCopy(queue []*record.Change) {
	r.RetireRedundantPrefix(queue, len(queue))
}

// RetireRedundantPrefix is RetireRedundantCopy for the first count changes of queue. The next one gets their base.
func (r *Reconciliation) RetireRedundantPrefix(queue []*record.Change, count int) {
	copied := queue[len(queue)-1].GetFile().Version
	if count < len(queue) {
		r.DetachCopyPrefix(queue, count)
	}
	for _, change := range queue[:count] {
		file := change.GetFile()
		if getLocalSize(file) == 0 || namespace.GetDataID(file.Version) == namespace.GetDataID(copied) {
			r.Retire(change)
			continue
		}
		file = r.Modify(change).GetFile()
		file.Version.Name = copied.ConflictOf
		file.Version.ConflictOf = ""
		file.IsConflictCopy = false
		markSuperseded(file)
	}
}

// DetachCopyPrefix makes queue[count] the first change of a conflict copy. The caller removes those before it.
func (r *Reconciliation) DetachCopyPrefix(queue []*record.Change, count int) {
	next := r.Modify(queue[count]).GetFile()
	inheritBase(next, queue[0].GetFile())
	next.IsConflictCopy, next.IsMetadataOnly = true, false
}

// RebaseAfterCopy is Rebase for a head that needs a conflict copy, which queue then waits for.
func (r *Reconciliation) RebaseAfterCopy(queue []*record.Change, entry *record.Entry) error {
	winner, err := r.Lookup(GetKey(queue[0].GetFile()))
	if err != nil {
		return err
	}
	first := r.Rebase(queue, entry, true)
	first.GetFile().RebaseCount++
	loser, limit := namespace.GetLastLive(namespace.LocateVersion(entry)), winner.Version
	if areRacingCreates(queue, entry.Version) {
		limit = nil
	}
	_, copyID, err := r.stageConflictCopy(first.GetFile().DirectoryId, loser, limit)
	if staged := r.changes[len(r.changes)-1]; limit == nil && staged.Id == copyID {
		excludeRevocations(staged.GetFile().Version.Metadata, winner.Version)
		r.recordWinner(staged.GetFile().Version, winner.Version)
	}
	if copyID != 0 {
		first.PrerequisiteIds = append(first.PrerequisiteIds, copyID)
	}
	return err
}

// RemovePrerequisite lets change be stored before prerequisiteID. The other IDs keep their indexes.
func (r *Reconciliation) RemovePrerequisite(change *record.Change, prerequisiteID uint64) {
	ids := r.Modify(change).PrerequisiteIds
	for index, id := range ids {
		if id == prerequisiteID {
			ids[index] = 0
		}
	}
}

// SaveOverShown makes combined, the result of Replica.Combine, the successor of the live file that key shows.
func (r *Reconciliation) SaveOverShown(key namespace.Key, combined *record.Version) error {
	shown, err := r.lookupFile(key)
	if err != nil {
		return err
	}
	combined.Metadata = shown.Version.Metadata
	_, err = r.stageFile(&record.FileChange{DirectoryId: key.DirectoryID, Version: combined}, nil)
	return err
}

// SaveOverEntry is SaveOverShown for the stored head of a name whose queue this transaction empties.
func (r *Reconciliation) SaveOverEntry(entry *record.Entry, combined *record.Version) error {
	combined.Metadata, combined.HasStoredFileId = entry.Version.Metadata, true
	file := &record.FileChange{DirectoryId: entry.DirectoryId, Version: combined}
	_, err := r.stageFile(file, combined.Metadata)
	setBase(file, entry.Version)
	return err
}

// RecoverDirectory returns nil if the directory id exists in the feed. Otherwise it returns the
// pending make of id, and stages one in the root if the journal or a restored bucket lacks the original. That has the
// access rights of its first file or subdirectory, and a report.
func (r *Reconciliation) RecoverDirectory(id uint64) (*record.Change, error) {
	directory, err := r.replica.config.Index.GetDirectory(id)
	if directory != nil || err != nil {
		return nil, err
	}
	if makeID := r.replica.pending.getMakeID(id); makeID != 0 {
		return r.GetChange(makeID), nil
	}
	if err := r.RequireScope(AllDirectories); err != nil {
		return nil, err
	}
	var descriptor []byte
	var user string
	r.replica.pending.visitAll(func(change pendingChange) bool {
		if operation := change.GetDirectoryOperation(); operation.GetParentId() == id {
			child, _ := r.replica.getDirectory(operation.DirectoryId) // After an error, the next child is used.
			descriptor, user = child.GetMetadata().GetSecurityDescriptor(), operation.User
		} else if file := change.GetFile(); file.GetDirectoryId() == id {
			descriptor, user = namespace.GetLastLive(file.Version).GetMetadata().GetSecurityDescriptor(), file.Version.User
		}
		return len(descriptor) == 0
	})
	name := fmt.Sprintf("recovered %016x", id)
	r.stageMake(id, namespace.RootID, name, &record.Metadata{SecurityDescriptor: descriptor}, "")
	makeChange := r.changes[len(r.changes)-1]
	r.Report(&record.Report{
		Id: id, Kind: record.Report_KIND_VOID_MOVE, User: user, DirectoryId: namespace.RootID, Name: name,
		Detail: "files were saved in a directory whose path is unknown, so they are here; move them, and check their access rights",
	})
	return makeChange, nil
}

// CancelRenameSource keeps a file under its old name when the change destinationID, which renamed
// it, cannot be stored. A name that has been saved again since has the file in its history.
func (r *Reconciliation) CancelRenameSource(destinationID uint64) {
	r.replica.pending.queues.visitAll(func(item keyed[[]*record.Change]) bool {
		last := item.value[len(item.value)-1]
		if last.GetFile().IsRenameSource && slices.Contains(last.PrerequisiteIds, destinationID) {
			r.Retire(last)
		}
		return true
	})
}
