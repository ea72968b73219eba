package uploader

import (
	"slices"
	"time"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A new change waits only for earlier ones. A lost race adds waits for later ones: a prerequisite with a higher ID,
// the rest of an attempted put, and the rest of a name's superseded changes. Every cycle therefore contains a
// prerequisite of one of listCycleCandidates.
//
// Invariant: a name with such a change searches for cycles until the change is stored, and ends each one that it finds.

const (
	// cycleSearchInterval is how often that search is repeated, since a race at any other name can close a cycle.
	cycleSearchInterval = 2 * time.Second
	// pausePerSearchedChange bounds the share of time that searches take, since each can visit a client's whole backlog.
	pausePerSearchedChange = 500 * time.Microsecond
)

// cycleSearch is one plan's share of the time for searches, which hold the directory's lock and so stop its clients.
type cycleSearch struct {
	isRequested, isPermitted bool
	// changeCount is the number of changes that the plan's searches have visited.
	changeCount int
}

// maySearchCycles reports whether the current plan may search for cycles. The task runs again when its next search is due.
func (u *upload) maySearchCycles() bool {
	if !u.cycleSearch.isRequested {
		u.cycleSearch = cycleSearch{isRequested: true, isPermitted: u.scheduler.startCycleSearch(u.task.job)}
	}
	return u.cycleSearch.isPermitted
}

// endCycleSearch pauses the searches of all names in proportion to those of the current plan.
func (u *upload) endCycleSearch() {
	if u.cycleSearch.isPermitted {
		u.scheduler.pauseCycleSearches(time.Duration(u.cycleSearch.changeCount) * pausePerSearchedChange)
	}
	u.cycleSearch = cycleSearch{}
}

// breakCycles runs when the task's name has no step. It returns replan if it has removed a prerequisite.
func (u *upload) breakCycles(r *replica.Reconciliation) step {
	candidates := u.listCycleCandidates(r)
	if len(candidates) == 0 || !u.maySearchCycles() {
		return nil
	}
	if !r.IsEmpty() { // The search would not see what this plan has staged.
		return nil
	}
	var prerequisites []*record.Change
	for _, change := range candidates {
		prerequisites = append(prerequisites, listBlockingPrerequisites(r, change)...)
		if prerequisite := u.findCyclicPrerequisite(r, change); prerequisite != nil {
			u.config.Logger.Warn("removed a cyclic upload dependency", "name", getVersion(change).Name, "change_id", change.Id, "prerequisite_id", prerequisite.Id)
			r.RemovePrerequisite(change, prerequisite.Id)
			return replan
		}
	}
	dependents := slices.Concat(r.GetSuperseded(u.task.key), listAttempted(r.GetQueue(u.task.key)), candidates)
	u.breakOrderCycle(r, dependents, slices.DeleteFunc(prerequisites, func(change *record.Change) bool { return slices.Contains(dependents, change) }))
	return nil
}

// listCycleCandidates omits the changes that wait for an earlier candidate of their name anyway.
func (u *upload) listCycleCandidates(r *replica.Reconciliation) []*record.Change {
	queue, superseded := r.GetQueue(u.task.key), r.GetSuperseded(u.task.key)
	attempted := listAttempted(queue)
	candidates := slices.DeleteFunc(slices.Clone(attempted), func(change *record.Change) bool { return len(listBlockingPrerequisites(r, change)) == 0 })
	isCandidate := func(change *record.Change) bool {
		return slices.ContainsFunc(listBlockingPrerequisites(r, change), func(prerequisite *record.Change) bool {
			return prerequisite.Id > change.Id || replacesNoFile(change)
		})
	}
	for _, changes := range [...][]*record.Change{queue[len(attempted):], superseded} {
		if index := slices.IndexFunc(changes, isCandidate); index >= 0 {
			candidates = append(candidates, changes[index])
		}
	}
	return candidates
}

func listBlockingPrerequisites(r *replica.Reconciliation, change *record.Change) []*record.Change {
	if change.GetFile().GetIsSuperseded() {
		return listAwaitedHolders(r, []*record.Change{change})
	}
	return listPendingPrerequisites(r, []*record.Change{change})
}

// replacesNoFile reports whether change only adds history or a conflict copy, so that storing it early removes nothing.
func replacesNoFile(change *record.Change) bool {
	return change.GetFile().GetIsSuperseded() || change.GetFile().GetVersion().GetConflictOf() != ""
}

// findCyclicPrerequisite returns a prerequisite that cannot be stored before dependent, or nil. It leaves a cycle
// to another name if that can end it more safely: first by awaitDestination, then at a change that replacesNoFile.
func (u *upload) findCyclicPrerequisite(r *replica.Reconciliation, dependent *record.Change) *record.Change {
	listNext := func(change *record.Change) []*record.Change {
		next := u.listBlockers(r, change)
		if replacesNoFile(change) && !replacesNoFile(dependent) {
			return slices.DeleteFunc(next, func(other *record.Change) bool { return slices.Contains(change.PrerequisiteIds, other.Id) })
		}
		return next
	}
	for _, prerequisite := range listBlockingPrerequisites(r, dependent) {
		if canReach(prerequisite, func(change *record.Change) bool { return change == dependent }, listNext) {
			return prerequisite
		}
	}
	return nil
}

// listBlockers returns the changes that change directly waits for, apart from the order of its client and
// the destinations of superseded renames.
func (u *upload) listBlockers(r *replica.Reconciliation, change *record.Change) []*record.Change {
	u.cycleSearch.changeCount++
	u.searchedChangeCount.Add(1)
	file := change.GetFile()
	if !file.GetIsSuperseded() {
		return listRequired(r, change)
	}
	// The superseded changes of a name wait together, so each is linked to its neighbours.
	key := replica.GetKey(file)
	superseded := r.GetSuperseded(key)
	index := slices.Index(superseded, change)
	neighbours := superseded[max(index-1, 0):min(index+2, len(superseded))]
	return slices.Concat(neighbours, listAttempted(r.GetQueue(key)), listBlockingPrerequisites(r, change))
}

// listAwaited returns the changes that change directly waits for. Elements may be nil. Of its client's uncontested changes it
// returns only the direct predecessor, through which a search reaches the others. Listing them all would make a search quadratic.
func (u *upload) listAwaited(r *replica.Reconciliation, change *record.Change) (awaited []*record.Change) {
	file := change.GetFile()
	awaited = u.listBlockers(r, change)
	if file == nil {
		return awaited
	}
	if file.IsSuperseded {
		return append(awaited, r.GetPendingDestination(change))
	}
	// A tombstone goes with its replacement.
	queue := r.GetQueue(replica.GetKey(file))
	if next := slices.Index(queue, change) + 1; isTombstone(change) && next < len(queue) && !hasAttempt(change) && !u.scheduler.hasDependents(change) {
		awaited = append(awaited, listPendingPrerequisites(r, queue[next:next+1])...)
	}
	r.VisitPredecessors(change, func(earlier *record.Change) bool {
		if awaitsSuperseded(r, earlier) {
			return true
		}
		awaited = append(awaited, earlier)
		return false
	})
	changes := []*record.Change{change}
	if entry, _ := r.GetEntry(replica.GetKey(file)); storesOnlyHistory(changes, entry) { // Its plan reports an error.
		return awaited
	}
	return append(awaited, u.findAwaitedContestedSave(r, changes, change, change.Id))
}

// breakOrderCycle takes prerequisites, and what they require, out of their clients' order if that makes them wait
// for dependents, as it can after a lost race.
func (u *upload) breakOrderCycle(r *replica.Reconciliation, dependents, prerequisites []*record.Change) {
	awaitsOrder := func(change *record.Change) bool {
		file := change.GetFile()
		return file.GetClientId() != 0 && !slices.Contains(listAttempted(r.GetQueue(replica.GetKey(file))), change)
	}
	isDependent := func(change *record.Change) bool { return slices.Contains(dependents, change) }
	var ordered []*record.Change
	collect := func(change *record.Change) bool {
		if awaitsOrder(change) {
			ordered = append(ordered, change)
		}
		return false
	}
	canAnyReach(prerequisites, collect, func(change *record.Change) []*record.Change { return listRequired(r, change) })
	listAwaited := func(change *record.Change) []*record.Change { return u.listAwaited(r, change) }
	for _, change := range filterReaching(ordered, isDependent, listAwaited) {
		r.Modify(change).GetFile().ClientId = 0
	}
}

// filterReaching returns those of starts for which canReach is true. It calls listNext at most once for each change.
func filterReaching(starts []*record.Change, isTarget func(*record.Change) bool, listNext func(*record.Change) []*record.Change) []*record.Change {
	var targets []*record.Change
	previous := map[*record.Change][]*record.Change{}
	canAnyReach(starts, func(*record.Change) bool { return false }, func(change *record.Change) []*record.Change {
		if isTarget(change) {
			targets = append(targets, change)
			return nil
		}
		next := listNext(change)
		for _, other := range next {
			previous[other] = append(previous[other], change)
		}
		return next
	})
	reachesTarget := map[*record.Change]bool{}
	canAnyReach(targets, func(*record.Change) bool { return false }, func(change *record.Change) []*record.Change {
		reachesTarget[change] = true
		return previous[change]
	})
	return slices.DeleteFunc(slices.Clone(starts), func(change *record.Change) bool { return !reachesTarget[change] })
}

// listRequired returns the prerequisites of change, and the changes of its name that are stored before or with it.
func listRequired(r *replica.Reconciliation, change *record.Change) []*record.Change {
	required := listPendingPrerequisites(r, []*record.Change{change})
	if change.GetFile() == nil {
		return required
	}
	queue := r.GetQueue(replica.GetKey(change.GetFile()))
	index := max(slices.Index(queue, change), 0) // A superseded change is in no queue.
	return slices.Concat(required, queue[max(index-1, 0):index], listAttempted(queue))
}

// awaits reports whether start, or a change that it waits for directly or not, satisfies isTarget.
func (u *upload) awaits(r *replica.Reconciliation, start *record.Change, isTarget func(*record.Change) bool) bool {
	return canReach(start, isTarget, func(change *record.Change) []*record.Change { return u.listAwaited(r, change) })
}

// canReach reports whether start, or a change that listNext leads to, satisfies isTarget. It skips nil changes.
func canReach(start *record.Change, isTarget func(*record.Change) bool, listNext func(*record.Change) []*record.Change) bool {
	return canAnyReach([]*record.Change{start}, isTarget, listNext)
}

// canAnyReach is canReach for several starts.
func canAnyReach(starts []*record.Change, isTarget func(*record.Change) bool, listNext func(*record.Change) []*record.Change) bool {
	isVisited := map[*record.Change]bool{nil: true}
	for queue := slices.Clone(starts); len(queue) > 0; queue = queue[1:] {
		if change := queue[0]; !isVisited[change] {
			if isTarget(change) {
				return true
			}
			isVisited[change] = true
			queue = append(queue, listNext(change)...)
		}
	}
	return false
}
