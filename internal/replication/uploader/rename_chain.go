package uploader

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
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
// client's next change in the directory, apart from making room for it, or 0. The destination stores the file, so the prefix needs no put.
func countRenamedNewFile(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) int {
	count, first := slices.IndexFunc(queue, isTombstone)+1, queue[0].GetFile()
	isNewFile := !first.BaseWasLive && !first.IsConflictCopy && len(first.Version.PreviousNames) == 0
	if count < 2 || !isNewFile || isTransient(first.Version.Name) || listAttempted(queue) != nil || needsPut(queue[:count], entry) {
		return 0
	}
	tombstone, isNextChange := queue[count-1], true
	saveSteps := listReplacementSteps(r, r.GetPendingDestination(tombstone))
	r.VisitPredecessors(tombstone, func(earlier *record.Change) bool {
		isOtherFile := !slices.Contains(queue[:count], earlier) && !slices.Contains(saveSteps, earlier)
		isNextChange = earlier.Id < queue[0].Id || !isOtherFile || isTransient(getVersion(earlier).Name)
		return isNextChange && earlier.Id > queue[0].Id
	})
	if _, isRacing := replica.FindRace(queue, entry); isRacing || !isNextChange {
		return 0
	}
	return count
}

// retireRenamedNewFile retires the first count changes of queue, as countRenamedNewFile returns them. If that file replaces another,
// it was a temporary file, and its destination becomes a plain save.
func retireRenamedNewFile(r *replica.Reconciliation, queue []*record.Change, count int) {
	destination := r.GetPendingDestination(queue[count-1])
	if file := destination.GetFile(); file != nil && file.Attempt == nil && !file.IsSuperseded && !file.Version.HasStoredFileId {
		if replacesFile := file.BaseWasLive || len(listReplacementSteps(r, destination)) > 1; replacesFile && savestep.IsPlainRename(queue[count-1]) {
			getVersion(r.Modify(destination)).MovedFrom = nil
		}
	}
	r.RetirePrefix(queue, count)
}

// precedesRenamedNewFile reports whether queue begins with the rename of entry, a temporary file, after which countRenamedNewFile
// applies. A document can be renamed and created again too, but it ends up present, or is renamed to a backup.
func precedesRenamedNewFile(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) bool {
	first, last := queue[0], queue[len(queue)-1]
	removesEntry := namespace.IsLive(entry.GetVersion()) && first.GetFile().BaseSaveId == entry.Version.SaveId
	if first == last || !removesEntry || !savestep.IsPlainRename(first) || !savestep.IsPlainRename(last) {
		return false
	}
	destination := namespace.GetNameKey(getVersion(first).MovedTo)
	isRepeated := destination.DirectoryID == first.GetFile().DirectoryId && destination == namespace.GetNameKey(getVersion(last).MovedTo)
	return isRepeated && countRenamedNewFile(r, queue[1:], nil) > 0
}

// passesFileOn reports whether the bulk of the client of changes has renamed their file away, renamed another to its name,
// and is about to replace that one's old name too.
func passesFileOn(r *replica.Reconciliation, changes []*record.Change) bool {
	last := changes[len(changes)-1]
	source := getVersion(last).MovedFrom
	if len(changes) != 2 || !savestep.IsPlainRename(changes[0]) || source == nil || source.DirectoryId != last.GetFile().DirectoryId {
		return false
	}
	return len(r.GetQueue(namespace.GetNameKey(source))) > 0 && nameSet(nil).isBulk(r, last)
}

// listReplacementSteps returns arrival, which may be nil, and the unattempted changes by which its client has freed its name just
// before: a delete, or a rename to a backup and the delete of the previous one. Each of those tombstones is stored with its replacement.
func listReplacementSteps(r *replica.Reconciliation, arrival *record.Change) (steps []*record.Change) {
	const maxNameCount = 2
	for range maxNameCount {
		if arrival == nil {
			break
		}
		steps = append(steps, arrival)
		file := arrival.GetFile()
		queue := r.GetQueue(replica.GetKey(file))
		index, isFound := findChangeIndex(queue, arrival)
		if !isFound || index == 0 {
			break
		}
		removal := queue[index-1]
		if !isTombstone(removal) || hasAttempt(removal) || removal.GetFile().ClientId != file.ClientId {
			break
		}
		steps, arrival = append(steps, removal), r.GetPendingDestination(removal)
	}
	return steps
}
