package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A change is contested while its file has an unstored conflict. It may need several more commits, and may never get
// its name. Queues are shared by clients, so every file of the directory could come to wait for it.
//
// Invariant: only saves overtake a contested save. A delete or rename by its client waits until it is stored, under
// its name or as a conflict copy.

// contestedOrderTimeout is how long a save waits for a contested change. A healthy cluster resolves a conflict sooner.
const contestedOrderTimeout = 2 * time.Second

// overtakeContested marks the changes at the first name with a conflict among blockers, the predecessors of waiter, and
// reports whether there is one. Before contestedOrderTimeout it only makes the task run again.
func (u *upload) overtakeContested(r *replica.Reconciliation, waiter *record.Change, blockers ...*record.Change) bool {
	index := slices.IndexFunc(blockers, func(blocker *record.Change) bool {
		return !blocker.GetFile().IsContested && hasConflict(r, replica.GetKey(blocker.GetFile()))
	})
	if index < 0 || u.hold(waiter, contestedOrderTimeout) {
		return false
	}
	markContested(r, r.GetQueue(replica.GetKey(blockers[index].GetFile())))
	return true
}

func markContested(r *replica.Reconciliation, queue []*record.Change) {
	for _, change := range queue {
		if !change.GetFile().IsContested {
			r.Modify(change).GetFile().IsContested = true
		}
	}
}

// completesContestedSave reports whether change, a member of queue, is a contested save without which the change
// before it cannot be stored. It then does not wait for its predecessor, which may be a delete that waits for that one.
func completesContestedSave(queue []*record.Change, change *record.Change) bool {
	index, _ := findChangeIndex(queue, change)
	return change.GetFile().IsContested && index > 0 && queue[index-1].GetFile().CannotBeHead && !isDeleteOrRename(queue, change)
}

// hasConflict reports whether the pending changes of key, or of the file whose backups it holds, are in a conflict. It
// reads only the first maxSavesPerPut changes of a queue, since the plan of each of their successors calls it.
func hasConflict(r *replica.Reconciliation, key namespace.Key) bool {
	isInConflict := func(queue []*record.Change) bool {
		return len(queue) > 0 && (r.HasRace(queue) || slices.ContainsFunc(queue[:min(len(queue), maxSavesPerPut)], func(change *record.Change) bool {
			return change.GetFile().RebaseCount > 0 || change.GetFile().FollowsConflictCopy
		}))
	}
	queue := r.GetQueue(key)
	original := namespace.Key{DirectoryID: key.DirectoryID, Name: namespace.GetLastLive(getLastVersion(queue)).GetRenamedFrom()}
	return isInConflict(queue) || isInConflict(r.GetQueue(original))
}

// findAwaitedContestedSave returns a contested save before firstID that change, a member of changes, must not overtake, or nil.
func (u *upload) findAwaitedContestedSave(r *replica.Reconciliation, changes []*record.Change, change *record.Change, firstID uint64) (save *record.Change) {
	r.VisitContestedChanges(change, firstID-1, func(earlier *record.Change) bool {
		if !isDeleteOrRename(changes, change) {
			return false
		}
		isOtherFile := replica.GetKey(earlier.GetFile()) != replica.GetKey(change.GetFile())
		if isOtherFile && isSave(earlier) && !isDeferred(r, earlier) && !awaitsSuperseded(r, earlier) && !u.hasFailed(r, earlier) {
			save = earlier
		}
		return save == nil
	})
	return save
}

// omitAwaitingDelete shortens changes, a prefix of queue, if it ends with a tombstone that has to wait for a contested save. Without
// its replacement, the gap of a save is a delete. The changes before it must not wait too, since that save may need one of them.
func (u *upload) omitAwaitingDelete(r *replica.Reconciliation, queue, changes []*record.Change, entry *record.Entry) []*record.Change {
	for len(changes) > 1 {
		last := changes[len(changes)-1]
		contested := u.findAwaitedContestedSave(r, changes, last, last.Id)
		if contested == nil {
			break
		}
		u.awaitPredecessor(r, changes, contested)
		changes = u.selectPrefix(r.View, queue, len(changes)-1, true, entry)
	}
	return changes
}

// listDeferredContestedPuts returns the puts of contested saves that have won, and that change must not appear before.
func listDeferredContestedPuts(r *replica.Reconciliation, changes []*record.Change, change *record.Change) (attempts []*record.Intent) {
	if !isDeleteOrRename(changes, change) {
		return nil
	}
	r.VisitContestedChanges(change, change.Id-1, func(earlier *record.Change) bool {
		if isDeferred(r, earlier) {
			attempts = append(attempts, getAttempt(listAttempted(r.GetQueue(replica.GetKey(earlier.GetFile())))))
		}
		return true
	})
	return attempts
}

// isDeleteOrRename reports whether change, a member of changes, is a delete or a half of a rename, and no step of a save.
func isDeleteOrRename(changes []*record.Change, change *record.Change) bool {
	version := getVersion(change)
	if isTransient(version.Name) {
		return false
	}
	if !version.IsTombstone {
		return version.MovedFrom != nil && version.RenamedFrom == "" && !isTransient(version.MovedFrom.Name)
	}
	index, _ := findChangeIndex(changes, change)
	return index+1 >= len(changes) || !savestep.MayBeGap(change, changes[index+1])
}
