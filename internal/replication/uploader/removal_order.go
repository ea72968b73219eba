package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A put that loses a race releases the outcomes that were deferred behind it, and no gateway can foresee a race. A removal
// is a delete or a half of a rename.
//
// Invariant: the put of a removal is made only after the puts of its client's earlier saves in the directory have won,
// also in bulk and in a group. Only the waits that cost a commit for each file of a bulk end, at maxSerialRemovalAge.

// maxSerialRemovalAge leaves two thirds of the 30 seconds to store the rest of a bulk in parallel.
const maxSerialRemovalAge = 10 * time.Second

// findRemoval returns the last removal of changes, a prefix of a queue, that their put on top of entry would show, or nil.
func findRemoval(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) *record.Change {
	if isTransient(getLastVersion(changes).Name) {
		return nil
	}
	shown := listSinceTombstone(changes)
	if len(shown) == 0 && namespace.IsLive(entry.GetVersion()) {
		shown = changes[len(changes)-1:]
	}
	for _, change := range slices.Backward(shown) {
		if isPlainSave := !isTombstone(change) && getVersion(change).MovedFrom == nil; !isPlainSave && isRemoval(r, change) {
			return change
		}
	}
	return nil
}

func isRemoval(r *replica.Reconciliation, change *record.Change) bool {
	return isDeleteOrRename(r.GetQueue(replica.GetKey(change.GetFile())), change)
}

// listUndecidedSaves returns the saves that the removal in changes has to wait for, newest first, and the number of changes
// that it has visited. In bulk it returns only the first.
func (u *upload) listUndecidedSaves(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) (saves []*record.Change, visitedCount int) {
	visitedCount = u.visitUndecidedSaves(r, changes, entry, 0, func(save *record.Change) bool {
		saves = append(saves, save)
		return len(saves) > 1 || !nameSet(nil).isBulk(r, save)
	})
	return saves, visitedCount
}

// visitUndecidedSaves calls visit for those saves from the ID firstID on, until it returns false.
func (u *upload) visitUndecidedSaves(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry, firstID uint64, visit func(*record.Change) bool) (visitedCount int) {
	removal := findRemoval(r, changes, entry)
	if removal == nil {
		return 0
	}
	ownKey := replica.GetKey(removal.GetFile())
	isLate := u.getTimeUntilLate(removal) <= 0
	isLateBulk := isLate && nameSet(nil).isBulk(r, removal)
	// Puts that were attempted together in bulk would wait for each other once it has drained.
	skipsWaitingSaves := isLateBulk || isLate && hasAttempt(changes[len(changes)-1])
	r.VisitPredecessors(removal, func(earlier *record.Change) bool {
		visitedCount++
		switch {
		case earlier.Id < firstID:
			return false
		case replica.GetKey(earlier.GetFile()) == ownKey || isTransient(getVersion(earlier).Name):
			return true
		case isTombstone(earlier) == isTombstone(removal) && isRemoval(r, earlier):
			// The destination of a rename can hold a save. Only tombstones wait for it, or a bulk of renames would be serial.
			return !u.hasPassedSaves(r, earlier)
		case !isSave(earlier) || isDeferred(r, earlier) || u.hasFailed(r, earlier) || u.mayAwaitChangeFrom(r, earlier, changes[0].Id):
			return true
		case isLateBulk && earlier.Id > changes[0].Id, skipsWaitingSaves && sharesQueueWithRemoval(r, earlier):
			return true
		}
		return visit(earlier)
	})
	return visitedCount
}

func (u *upload) getTimeUntilLate(removal *record.Change) time.Duration {
	return maxSerialRemovalAge - u.config.Runtime.Now().Sub(time.Unix(0, removal.AcceptTime)).Abs()
}

// wakeWhenLate makes the task run again when the removal in changes, if it is in bulk, reaches maxSerialRemovalAge.
func (u *upload) wakeWhenLate(r *replica.Reconciliation, changes []*record.Change) {
	entry, _ := r.GetEntry(u.task.key) // Its plan reports an error.
	if removal := findRemoval(r, changes, entry); removal != nil && u.getTimeUntilLate(removal) > 0 && nameSet(nil).isBulk(r, removal) {
		u.scheduler.wakeAfter(u.task.job, u.getTimeUntilLate(removal))
	}
}

// sharesQueueWithRemoval reports whether the put of save may itself wait for earlier saves.
func sharesQueueWithRemoval(r *replica.Reconciliation, save *record.Change) bool {
	return slices.ContainsFunc(r.GetQueue(replica.GetKey(save.GetFile())), func(other *record.Change) bool {
		return other != save && (isTombstone(other) || getVersion(other).MovedFrom != nil)
	})
}

// hasPassedSaves reports whether the put of removal has been made, so that no earlier save is undecided.
func (u *upload) hasPassedSaves(r *replica.Reconciliation, removal *record.Change) bool {
	if isUnconditional := len(u.flights.getChain(removal.Id)) == 1; !isUnconditional && !isDeferred(r, removal) {
		return false
	}
	key := replica.GetKey(removal.GetFile())
	attempted := listAttempted(r.GetQueue(key))
	entry, err := r.GetEntry(key)
	return err == nil && len(attempted) == 1 && findRemoval(r, attempted, entry) == removal
}

// findInterleavedSave returns a save that the removal in changes has to wait for, and whose own put may wait for the
// first of changes, or nil. Such changes need two puts.
func (u *upload) findInterleavedSave(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) (interleaved *record.Change) {
	u.visitUndecidedSaves(r, changes, entry, changes[0].Id, func(save *record.Change) bool {
		if r.GetQueue(replica.GetKey(save.GetFile()))[0].Id > changes[0].Id {
			interleaved = save
		}
		return interleaved == nil
	})
	return interleaved
}

// awaitsSaveFrom reports whether the attempted put of change has an interleaved save with an ID of at least firstID, as it
// can after a lost race. That put cannot be split, so the save must not wait for it.
func (u *upload) awaitsSaveFrom(r *replica.Reconciliation, change *record.Change, firstID uint64) bool {
	key := replica.GetKey(change.GetFile())
	attempted := listAttempted(r.GetQueue(key))
	if len(attempted) == 0 || attempted[len(attempted)-1].Id < firstID {
		return false
	}
	entry, _ := r.GetEntry(key) // Its plan reports an error.
	return u.findInterleavedSave(r, attempted, entry).GetId() >= firstID
}

// attemptEarly gives changes their attempt, if they can have one, although their put has to wait. The later puts of a bulk
// then start at once, so all its removals together cost one more commit.
func (u *upload) attemptEarly(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) (isAttempted bool) {
	last := changes[len(changes)-1]
	isUnattempted := func(prerequisite *record.Change) bool {
		return prerequisite.GetFile() == nil || !containsChange(listAttempted(r.GetQueue(replica.GetKey(prerequisite.GetFile()))), prerequisite)
	}
	if hasAttempt(last) || !u.areContentsReady(changes) || slices.ContainsFunc(listPendingPrerequisites(r, changes), isUnattempted) {
		return false
	}
	r.Modify(last).GetFile().Attempt = newIntent(changes, entry)
	return true
}
