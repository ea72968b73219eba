package uploader

import (
	"math"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Deferring outcomes does not keep the order if the gateway is cut off between two parallel puts: the missing one
// is fenced, because the stored one has to appear within 30 seconds. So a put is also made only after the client's
// earlier changes in the directory are stored, except in bulk, where that would be too slow.

const (
	// bulkNameCount is the number of names with pending changes of one client in a directory from which their puts
	// are parallel. Transient names do not count.
	bulkNameCount = 16
	// The search for those names ends after these numbers of earlier and later changes.
	maxEarlierChangeCount = 128 * bulkNameCount
	maxLaterChangeCount   = 4 * bulkNameCount
)

// nameSet collects the names of changes that are not transient.
type nameSet []string

func (s *nameSet) add(change *record.Change) (isAdded bool) {
	name := getVersion(change).Name
	if isAdded = !slices.Contains(*s, name) && !isTransient(name); isAdded {
		*s = append(slices.Grow(*s, max(0, bulkNameCount-len(*s))), name)
	}
	return isAdded
}

// isBulk reports whether s and the latest changes of the client of change have bulkNameCount names.
func (s nameSet) isBulk(r *replica.Reconciliation, change *record.Change) bool {
	remainingCount := maxLaterChangeCount
	r.VisitClientChanges(change, math.MaxUint64, func(other *record.Change) bool {
		s.add(other)
		remainingCount--
		return len(s) < bulkNameCount && remainingCount > 0
	})
	return len(s) >= bulkNameCount
}

// listSerialPredecessors returns the last change before firstID of the client of change at each name that is not
// transient, or nil if that client is changing the directory in bulk.
func listSerialPredecessors(r *replica.Reconciliation, change *record.Change, firstID uint64) (predecessors []*record.Change) {
	var names nameSet
	remainingCount := maxEarlierChangeCount
	r.VisitClientChanges(change, firstID-1, func(other *record.Change) bool {
		if names.add(other) {
			predecessors = append(predecessors, other)
		}
		remainingCount--
		return len(names) < bulkNameCount && remainingCount > 0
	})
	if len(names) == 0 || names.isBulk(r, change) {
		return nil
	}
	return predecessors
}

// hasSerialSuccessor reports whether the client of the last of changes has a later change whose put waits for theirs.
func hasSerialSuccessor(r *replica.Reconciliation, changes []*record.Change) (exists bool) {
	last, remainingCount := changes[len(changes)-1], maxLaterChangeCount
	r.VisitClientChanges(last, math.MaxUint64, func(other *record.Change) bool {
		name := getVersion(other).Name
		exists = other.Id > last.Id && name != getVersion(last).Name && !isTransient(name)
		remainingCount--
		return !exists && other.Id > last.Id && remainingCount > 0
	})
	return exists && !nameSet(nil).isBulk(r, last)
}

// listUnstoredPredecessors returns the changes that must be stored before the put of changes is made.
func (u *upload) listUnstoredPredecessors(r *replica.Reconciliation, changes []*record.Change) (unstored []*record.Change) {
	entry, _ := r.GetEntry(replica.GetKey(changes[0].GetFile())) // Its plan reports an error.
	if storesOnlyHistory(changes, entry) {
		return nil
	}
	for index, change := range changes {
		if contested := u.findAwaitedContestedSave(r, changes, change, changes[0].Id); contested != nil {
			unstored = append(unstored, contested)
		}
		if index > 0 && change.GetFile().ClientId == changes[index-1].GetFile().ClientId {
			continue
		}
		for _, earlier := range slices.Backward(u.omitEmbedded(r, changes[0], listSerialPredecessors(r, change, changes[0].Id))) {
			if isDeferred(r, earlier) || u.hasFailed(r, earlier) {
				continue
			}
			if !u.mayAwaitChangeFrom(r, earlier, changes[0].Id) && !u.awaitsSaveFrom(r, earlier, changes[0].Id) {
				unstored = append(unstored, earlier)
			}
		}
	}
	saves, _ := u.listUndecidedSaves(r, changes, entry)
	return append(unstored, saves...)
}

// awaitUnstoredPredecessors reports whether changes have any, and then makes the task run again when one advances.
func (u *upload) awaitUnstoredPredecessors(r *replica.Reconciliation, changes []*record.Change) bool {
	unstored := u.listUnstoredPredecessors(r, changes)
	for _, earlier := range unstored {
		u.awaitPredecessor(r, changes, earlier)
	}
	if len(unstored) > 0 {
		u.wakeWhenLate(r, changes)
	}
	return len(unstored) > 0
}

// mayAwaitChangeFrom reports whether the put of change may have a direct or indirect prerequisite with an ID of at
// least firstID, which therefore must not wait for it. The source of a rename whose destination lost a race does.
func (u *upload) mayAwaitChangeFrom(r *replica.Reconciliation, change *record.Change, firstID uint64) bool {
	if lastID, isCached := u.lastPrerequisiteIDs[change]; isCached {
		return lastID >= firstID
	}
	if u.lastPrerequisiteIDs == nil {
		u.lastPrerequisiteIDs = map[*record.Change]uint64{}
	}
	uncached := []*record.Change{change}
	if len(u.lastPrerequisiteIDs) >= bulkNameCount {
		// The plan may ask for every change of a chain, newest first. Oldest first, each result follows from the one before.
		r.VisitPredecessors(change, func(earlier *record.Change) bool {
			_, isCached := u.lastPrerequisiteIDs[earlier]
			if !isCached {
				uncached = append(uncached, earlier)
			}
			return !isCached
		})
	}
	for _, other := range slices.Backward(uncached) {
		u.lastPrerequisiteIDs[other] = findLastPrerequisiteID(r, other, u.lastPrerequisiteIDs)
	}
	return u.lastPrerequisiteIDs[change] >= firstID
}

// findLastPrerequisiteID returns the highest ID among the prerequisites of the changes that listRequired leads to from
// start, or 0. A superseded one counts as later than any change. It visits each prefix of a queue once, and does not
// search beyond a change that has its result in knownIDs.
func findLastPrerequisiteID(r *replica.Reconciliation, start *record.Change, knownIDs map[*record.Change]uint64) (lastID uint64) {
	visitedCounts, isVisited := map[namespace.Key]int{}, map[*record.Change]bool{}
	stack := []*record.Change{start}
	visit := func(changes ...*record.Change) {
		for _, change := range changes {
			for _, id := range change.PrerequisiteIds {
				prerequisite := getPendingPrerequisite(r, change, id)
				if prerequisite == nil {
					continue
				}
				stack = append(stack, prerequisite)
				file := prerequisite.GetFile()
				// A conflict copy that is first at its name has no order, so it waits only for its own prerequisites.
				isUnorderedCopy := file.GetIsConflictCopy() && slices.Index(r.GetQueue(replica.GetKey(file)), prerequisite) == 0
				if file.GetIsSuperseded() {
					lastID = math.MaxUint64
				} else if !isUnorderedCopy {
					lastID = max(lastID, id)
				}
			}
		}
	}
	for len(stack) > 0 && lastID != math.MaxUint64 {
		change := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if knownID, isKnown := knownIDs[change]; isKnown {
			lastID = max(lastID, knownID)
			continue
		}
		index := -1
		if file := change.GetFile(); file != nil {
			key := replica.GetKey(file)
			queue := r.GetQueue(key)
			index = slices.Index(queue, change)
			visitedCount, isKeyVisited := visitedCounts[key]
			count := max(visitedCount, index+1)
			if !isKeyVisited {
				count = max(count, len(listAttempted(queue)))
			}
			visitedCounts[key] = count
			visit(queue[visitedCount:count]...)
		}
		if index < 0 && !isVisited[change] { // It is in no queue.
			isVisited[change] = true
			visit(change)
		}
	}
	return lastID
}

// awaitsOwnTombstone reports whether a prerequisite of queue[index] waits for the tombstone before it, which then
// has to be stored without its replacement.
func (u *upload) awaitsOwnTombstone(r *replica.Reconciliation, queue []*record.Change, index int) bool {
	if index == 0 || !isTombstone(queue[index-1]) || !u.scheduler.isBlocking(queue[:index]) {
		return false
	}
	isOwnTombstone := func(change *record.Change) bool { return change == queue[index-1] }
	return slices.ContainsFunc(listPendingPrerequisites(r, queue[index:index+1]), func(prerequisite *record.Change) bool {
		return u.awaits(r, prerequisite, isOwnTombstone)
	})
}
