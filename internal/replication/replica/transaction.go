package replica

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// Transaction stages changes that commit atomically. Its reads do not see its own writes, so it
// writes each name at most once. The caller checks existence, emptiness and names.
type Transaction struct {
	*View
	scope    uint64
	scopeErr error
	// changes holds new changes and replacements of pending ones.
	changes     []*record.Change
	retiredIDs  []uint64
	localWrites []*record.LocalWrite
	// copyIDs holds the conflict copy that a write to each key must wait for.
	copyIDs        map[namespace.Key]uint64
	allowsOverflow bool
	effects        []func()
}

// Update calls update while no other transaction runs in scope, which is a directory ID or
// AllDirectories, and commits its changes unless it fails. They are visible on return and durable after
// Sync. The callback must not block. See RequireScope.
func (r *Replica) Update(scope uint64, update func(*Transaction) error) error {
	if scope != AllDirectories {
		lock := r.getDirectoryLock(scope)
		lock.Lock()
		defer lock.Unlock()
	}
	return r.runTransaction(scope, func(transaction *Transaction) error {
		if err := update(transaction); err != nil {
			return err
		}
		return transaction.commit(nil)
	})
}

// PutLocal sets a key of the gateway's durable local state. An empty value deletes the key.
func (t *Transaction) PutLocal(key, value []byte) {
	write := &record.LocalWrite{Key: slices.Clone(key)}
	if len(value) > 0 {
		write.Value = slices.Clone(value)
	}
	t.localWrites = append(t.localWrites, write)
}

// OnCommit runs effect if the transaction commits, before any reader can see its changes. effect
// must not block or call the Replica.
func (t *Transaction) OnCommit(effect func()) { t.effects = append(t.effects, effect) }

// AllowOverflow lets a transaction that has only local writes commit while the journal is full.
// They then wait for it in the overflowQueue, and Sync covers them there.
func (t *Transaction) AllowOverflow() { t.allowsOverflow = true }

// Report publishes report to every site. It fills in the site, the time and a missing ID.
func (t *Transaction) Report(report *record.Report) { t.stageReport(report, t.replica.config.Site) }

// stageReport is Report for a user who acted at site.
func (t *Transaction) stageReport(report *record.Report, site string) {
	config := t.replica.config
	report = proto.CloneOf(report)
	report.Site, report.Time = site, config.Runtime.Now().UnixNano()
	if report.Id == 0 {
		report.Id = config.Runtime.Uint64()
	}
	t.stageChange(&record.Change{Kind: &record.Change_Report{Report: report}})
}

// stageChange adds a new change that waits for those of prerequisiteIDs that are nonzero.
func (t *Transaction) stageChange(change *record.Change, prerequisiteIDs ...uint64) uint64 {
	r := t.replica
	change.Id = r.lastChangeID.Add(1)
	change.AcceptTime, change.AcceptSequence = r.config.Runtime.Now().UnixNano(), r.Position()
	for _, id := range prerequisiteIDs {
		if id != 0 {
			change.PrerequisiteIds = append(change.PrerequisiteIds, id)
		}
	}
	t.changes = append(t.changes, change)
	return change.Id
}

// Modify stages a new form of a pending change and returns it for the caller to edit.
func (t *Transaction) Modify(change *record.Change) *record.Change {
	change = proto.CloneOf(change)
	t.changes = append(t.changes, change)
	return change
}

// IsEmpty reports whether the transaction has staged nothing.
func (t *Transaction) IsEmpty() bool {
	return len(t.changes)+len(t.retiredIDs)+len(t.localWrites)+len(t.effects) == 0
}

// listAffectedChanges returns the staged changes and those that they replace or retire. Elements may be nil.
func (t *Transaction) listAffectedChanges() []*record.Change {
	changes := slices.Clone(t.changes)
	for _, change := range t.changes {
		changes = append(changes, t.GetChange(change.Id))
	}
	for _, id := range t.retiredIDs {
		changes = append(changes, t.GetChange(id))
	}
	return changes
}

func (t *Transaction) runEffects() {
	for _, effect := range t.effects {
		effect()
	}
}

// commit journals and applies the transaction, together with merge if that is not nil.
func (t *Transaction) commit(merge *Event) error {
	if err := t.checkScope(); err != nil || t.IsEmpty() {
		return err
	}
	r := t.replica
	defer r.orderBatches()
	journalIDs, err := t.appendRecords()
	if t.allowsOverflow && len(t.changes)+len(t.retiredIDs) == 0 && errors.Is(err, journal.ErrFull) {
		return t.commitToOverflow()
	}
	if err != nil {
		return err
	}
	for _, change := range t.changes {
		visitContents(change, r.config.Cache.Retain)
	}
	removed, err := t.applyChanges(journalIDs, merge)
	t.retireRecords(removed)
	if r.observer != nil {
		for _, change := range t.changes {
			r.saveSteps.RecordPending(change)
			r.observer.OnChangeAdded(change)
		}
		for _, change := range removed {
			r.observer.OnChangeRemoved(change.Change, t.GetChange(change.Id) == nil)
		}
	}
	return err
}

// applyChanges makes the transaction visible, and returns the changes that it replaced or retired.
func (t *Transaction) applyChanges(journalIDs []journal.ID, merge *Event) (removed []pendingChange, err error) {
	r := t.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	r.local.add(t.localWrites, journalIDs[len(t.changes):])
	for index, change := range t.changes {
		// The ID stays in byID, or the plan of a dependent in another directory could take the change for stored.
		if previous, ok := r.pending.get(change.Id); ok {
			r.pending.removeFromIndexes(previous)
			removed = append(removed, previous)
		}
		r.pending.add(pendingChange{change, journalIDs[index]})
	}
	for _, id := range t.retiredIDs {
		if previous, ok := r.pending.get(id); ok {
			r.pending.remove(previous)
			removed = append(removed, previous)
		}
	}
	if err := t.updateOverlay(removed); err != nil {
		return removed, err
	}
	if merge != nil {
		r.mergedDirectories[merge.OldDirectory.Id] = merge.Directory.Id
	}
	t.runEffects()
	return removed, nil
}

func (t *Transaction) appendRecords() ([]journal.ID, error) {
	records := make([]journal.Record, 0, len(t.changes)+len(t.localWrites))
	for _, change := range t.changes {
		label := change.GetFile().GetVersion().GetName() + change.GetDirectoryOperation().GetName() + change.GetReport().GetName()
		data, err := proto.Marshal(change)
		if err != nil {
			return nil, fmt.Errorf("encode change of %q: %w", label, err)
		}
		records = append(records, journal.Record{Kind: journal.KindChange, Label: label, Data: data})
	}
	records, err := appendLocalRecords(records, t.localWrites)
	if err == nil && len(t.localWrites) > 0 {
		err = t.replica.journalOverflow()
	}
	if err != nil {
		return nil, err
	}
	return t.replica.config.Journal.Append(records...)
}

func (t *Transaction) retireRecords(changes []pendingChange) {
	if len(changes) == 0 {
		return
	}
	config := t.replica.config
	journalIDs := make([]journal.ID, len(changes))
	for index, change := range changes {
		journalIDs[index] = change.journalID
	}
	config.Journal.Retire(journalIDs...)
	for _, change := range changes {
		visitContents(change.Change, config.Cache.Release)
	}
}

// updateOverlay brings the directory overlay in line with the added and removed changes.
func (t *Transaction) updateOverlay(removed []pendingChange) error {
	if t.scope != AllDirectories {
		return nil
	}
	r := t.replica
	changes := slices.Clone(t.changes)
	for _, change := range removed {
		changes = append(changes, change.Change)
	}
	needsRebuild := false
	for index, change := range changes {
		parentID := change.GetFile().GetDirectoryId()
		if operation := change.GetDirectoryOperation(); operation != nil {
			var hasVoidMove bool
			var err error
			// A new directory changes no other. Its parent is checked below.
			mayAffectRevival := len(removed) > 0 || operation.Kind != record.DirectoryOperation_KIND_MAKE
			needsRebuild = needsRebuild || mayAffectRevival && r.affectsRevival(operation.DirectoryId)
			if len(removed) == 0 {
				err = r.appendOperation(change)
			} else {
				hasVoidMove, err = r.refreshDirectory(operation.DirectoryId)
			}
			if err != nil {
				return err
			}
			parentID = operation.ParentId
			needsRebuild = needsRebuild || hasVoidMove || mayAffectRevival && r.affectsRevival(operation.DirectoryId)
		}
		if index >= len(t.changes) {
			needsRebuild = needsRebuild || r.isInRevivedTree(parentID) && !r.hasPendingChildren(parentID)
		} else if parentID != 0 {
			parent, err := r.getDirectory(parentID)
			if err != nil {
				return err
			}
			needsRebuild = needsRebuild || parent.GetIsRemoved() && !change.GetFile().GetVersion().GetIsTombstone()
		}
	}
	if needsRebuild {
		return r.rebuildOverlay()
	}
	return nil
}
