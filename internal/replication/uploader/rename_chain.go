package uploader

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// maxStoredRenameCount is the number of consecutive unstored renames of a file that are stored one by one.
// Each costs round trips, because a source is removed only after its destination and before the next rename.
const maxStoredRenameCount = 3

// skipIntermediateName retires queue if it only passes a file on in a longer chain of renames, and links the
// names before and after it. entry is the stored head of its name. The removal of the name before it loses its
// order, so this is only for bulk.
func (u *upload) skipIntermediateName(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) (isSkipped bool) {
	arrival, origin := queue[0], getVersion(queue[0]).MovedFrom
	isInLongChain := len(queue) == 2 && origin != nil && len(getVersion(arrival).PreviousNames) > maxStoredRenameCount
	if !isInLongChain || entry != nil || listAttempted(queue) != nil || !nameSet(nil).isBulk(r, arrival) {
		return false
	}
	destination := r.GetPendingDestination(queue[1])
	sourceQueue := r.GetQueue(namespace.NewKey(origin.DirectoryId, origin.Name))
	if destination == nil || destination.GetFile().IsSuperseded || len(sourceQueue) == 0 {
		return false
	}
	// The tombstone will wait for a later change, so nothing may wait for the tombstone.
	tombstone := sourceQueue[len(sourceQueue)-1]
	if r.GetPendingDestination(tombstone) != arrival || hasAttempt(tombstone) || u.scheduler.hasDependents(tombstone) {
		return false
	}
	if directoryID := u.task.key.DirectoryID; origin.DirectoryId != directoryID || destination.GetFile().DirectoryId != directoryID {
		return false
	}
	tombstone = r.Modify(tombstone)
	tombstone.PrerequisiteIds[0] = destination.Id
	tombstone.GetFile().ClientId = 0
	getVersion(tombstone).MovedTo = getVersion(queue[1]).MovedTo
	getVersion(r.Modify(destination)).MovedFrom = origin
	r.Retire(queue...)
	return true
}

// countRenamedNewFile returns the length of the prefix of queue that writes a new file and renames it as its
// client's next change in the directory, or 0. The destination stores the file, so the prefix needs no put.
func countRenamedNewFile(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) int {
	count, first := slices.IndexFunc(queue, isTombstone)+1, queue[0].GetFile()
	isNewFile := !first.BaseWasLive && !first.IsConflictCopy && len(first.Version.PreviousNames) == 0
	if count < 2 || !isNewFile || isTransient(first.Version.Name) || listAttempted(queue) != nil || needsPut(queue[:count], entry) {
		return 0
	}
	tombstone, isNextChange := queue[count-1], true
	r.VisitPredecessors(tombstone, func(earlier *record.Change) bool {
		isOtherFile := !slices.Contains(queue[:count], earlier) && earlier != r.GetPendingDestination(tombstone)
		isNextChange = earlier.Id < queue[0].Id || !isOtherFile || isTransient(getVersion(earlier).Name)
		return isNextChange && earlier.Id > queue[0].Id
	})
	if _, isRacing := replica.FindRace(queue, entry); isRacing || !isNextChange {
		return 0
	}
	return count
}
