package replica

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

// Observer is told about pending work. Its methods run under the replica's locks, so they must not
// block or call the Replica. Those of different directories run concurrently.
type Observer interface {
	// OnChangeAdded reports a new pending change, or a new form of one.
	OnChangeAdded(change *record.Change)
	// OnChangeRemoved reports that change was retired or, unless isRetired, replaced by a new form.
	OnChangeRemoved(change *record.Change, isRetired bool)
	// OnHeadChanged reports a new stored head at a name that has pending changes.
	OnHeadChanged(key namespace.Key)
}

// SetObserver installs observer and reports every pending change to it, oldest first.
func (r *Replica) SetObserver(observer Observer) {
	r.lockAll()
	defer r.unlockAll()
	r.observer, r.firstNewChangeID = observer, r.lastChangeID.Load()+1
	r.pending.visitAll(func(change pendingChange) bool {
		observer.OnChangeAdded(change.Change)
		return true
	})
}

// GetQueue returns the pending changes of key, oldest first. The caller must not modify the slice.
func (v *View) GetQueue(key namespace.Key) []*record.Change {
	return slices.Clip(v.replica.pending.queues.get(key))
}

// GetChange returns a pending change, or nil if it has been retired.
func (v *View) GetChange(id uint64) *record.Change {
	change, _ := v.replica.pending.get(id)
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
	r.reconcileMu.RunExclusive(func() {
		err = r.runTransaction(scope, func(transaction *Transaction) error {
			return r.runReconciliation(&Reconciliation{Transaction: transaction}, reconcile)
		})
	})
	return err
}

func (r *Replica) runReconciliation(reconciliation *Reconciliation, reconcile func(*Reconciliation) error) error {
	if err := reconcile(reconciliation); err != nil || reconciliation.isEmpty() {
		return err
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

// Modify stages a new form of a pending change and returns it for the caller to edit.
func (r *Reconciliation) Modify(change *record.Change) *record.Change {
	change = proto.CloneOf(change)
	r.changes = append(r.changes, change)
	return change
}

// ListDependents returns the pending changes that wait for one of changes. It needs the scope AllDirectories.
func (r *Reconciliation) ListDependents(changes []*record.Change) (dependents []*record.Change) {
	r.replica.pending.visitAll(func(pending pendingChange) bool {
		if slices.ContainsFunc(changes, func(change *record.Change) bool { return slices.Contains(pending.PrerequisiteIds, change.Id) }) {
			dependents = append(dependents, pending.Change)
		}
		return true
	})
	return dependents
}

// Retire removes changes that are stored or void.
func (r *Reconciliation) Retire(changes ...*record.Change) {
	for _, change := range changes {
		r.retiredIDs = append(r.retiredIDs, change.Id)
	}
}

// Rebase makes the queue that starts with first a successor of head. With keepHead, it first makes
// a conflict copy of head, which the queue then waits for.
func (r *Reconciliation) Rebase(first *record.Change, head *record.Version, keepHead bool) error {
	first = r.Modify(first)
	file := first.GetFile()
	file.BaseSaveId = head.SaveId
	if !keepHead {
		return nil
	}
	_, copyID, err := r.stageConflictCopy(file.DirectoryId, GetLastLive(head))
	if copyID != 0 {
		first.PrerequisiteIds = append(first.PrerequisiteIds, copyID)
	}
	return err
}

// Relocate turns changes, a prefix of a queue that ends with a live version, into a conflict copy.
// They keep their IDs, so whatever waited for them now waits for the copy.
func (r *Reconciliation) Relocate(changes []*record.Change) error {
	first, last := changes[0].GetFile(), changes[len(changes)-1].GetFile().Version
	originalName := last.Name
	if first.IsConflictCopy {
		originalName = first.Version.ConflictOf
	}
	name, _, err := r.findConflictName(first.DirectoryId, originalName, last, false)
	if err != nil {
		return err
	}
	key := namespace.NewKey(first.DirectoryId, name)
	entry, err := r.GetEntry(key)
	if err != nil {
		return err
	}
	fileID := platform.NewID(r.replica.config.Runtime)
	for index, change := range changes {
		change = r.Modify(change)
		file := change.GetFile()
		file.Version = newConflictVersion(file.Version, name, originalName, fileID)
		file.SeenGeneration, file.ClientId = entry.GetGeneration(), 0
		if index == 0 {
			// With no base, any live file at the new name counts as a conflict.
			setBase(file, nil, entry)
			file.IsConflictCopy, file.IsMetadataOnly = true, false
		}
	}
	return nil
}

// RecoverDirectory returns nil if the directory id exists in the feed. Otherwise it returns the
// pending make of id, and stages one in the root if the journal has lost the original.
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
	r.stageMake(id, namespace.RootID, fmt.Sprintf("recovered %016x", id), nil, "")
	return r.changes[len(r.changes)-1], nil
}

// CompetingCopies describes the other conflict names of a pending conflict copy. Sites that each claim
// the first name not known to hold another save agree on one copy.
type CompetingCopies struct {
	// HasSameSave is set if one has stored the copy's save.
	HasSameSave bool
	// HasEarlierPending is set if this site is still claiming an earlier name, and HasEarlierUnused if
	// an earlier name is free.
	HasEarlierPending, HasEarlierUnused bool
}

// FindCompetingCopies looks at the other conflict names of version, the copy at key.
func (v *View) FindCompetingCopies(key namespace.Key, version *record.Version) (competing CompetingCopies, err error) {
	getKey := func(number int) namespace.Key {
		return namespace.NewKey(key.DirectoryID, namespace.ConflictName(version.ConflictOf, version.Site, number))
	}
	isEarlier := true
	for number := 1; ; number++ {
		if getKey(number) == key {
			isEarlier = false
			continue
		}
		if v.replica.pending.hasOperationOnName(getKey(number)) {
			continue
		}
		node, err := v.Lookup(getKey(number))
		if err != nil || node.Version == nil && node.Directory == nil {
			competing.HasEarlierUnused = competing.HasEarlierUnused || isEarlier
			return competing, err
		}
		if kept, err := v.getKeptVersion(getKey(number), node); err != nil || namespace.IsLive(kept) && kept.SaveId == version.SaveId {
			return CompetingCopies{HasSameSave: err == nil}, err
		}
		// A fence or a delete leaves a tombstone, which another site would claim.
		isFree := !node.IsLive() && v.replica.pending.queues.get(getKey(number)) == nil
		competing.HasEarlierUnused = competing.HasEarlierUnused || isEarlier && isFree
		competing.HasEarlierPending = competing.HasEarlierPending || isEarlier && node.IsPending && node.Version.ConflictOf != ""
	}
}

// getKeptVersion returns the stored head of key, which shows node, unless a pending change may replace
// it. A pending conflict copy gives way to the head that it hides.
func (v *View) getKeptVersion(key namespace.Key, node Node) (*record.Version, error) {
	if !node.IsPending {
		return node.Version, nil
	}
	entry, err := v.GetEntry(key)
	if queue := v.GetQueue(key); len(queue) > 0 && queue[0].GetFile().IsConflictCopy && IsConflictingHead(entry.GetVersion(), queue) {
		return entry.Version, nil
	}
	return nil, err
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
