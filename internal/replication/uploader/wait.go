package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// waitState holds what targets wait for while they have no task. It is guarded by scheduler.mu, and is
// independent of the order in which the scheduler starts tasks.
type waitState struct {
	// dependents holds the jobs that wait for the retirement of each change.
	dependents map[uint64][]job
	// successors holds the jobs that wait for the next attempt at each name.
	successors map[namespace.Key][]successor
	// preparedIDs holds the changes whose content has been transferred ahead of their put.
	preparedIDs map[uint64]bool
	// blockedTimes holds when each tombstone began to wait for the group of its replacement, each removal for its
	// files, and each conflict copy for an earlier name.
	blockedTimes map[uint64]time.Time
	// claimedIDs holds the directory operations that the task of an earlier one is publishing.
	claimedIDs map[uint64]bool
	// failedSaveIDs holds, by name, the save whose upload needs an administrator, or 0 if that is unknown.
	failedSaveIDs map[namespace.Key]uint64
	// cycleSearchTimes holds when each name last searched for a cycle.
	cycleSearchTimes map[namespace.Key]time.Time
	// No name searches for cycleSearchPause after lastCycleSearchTime.
	lastCycleSearchTime time.Time
	cycleSearchPause    time.Duration
	// damageTimes holds when each save first failed because its stored base is damaged.
	damageTimes map[saveReference]time.Time
}

type saveReference struct {
	key    namespace.Key
	saveID uint64
}

// successor is a job whose change must not appear before a change of another name.
type successor struct {
	job
	// blockerID is the change that it waits for.
	blockerID uint64
	// endsHold is set if the other name should be stored at once, rather than held.
	endsHold bool
	// isBulk makes the successor a new one once its client is in bulk, so that it wakes a blocker that waits for serial puts.
	isBulk bool
}

func newWaitState() waitState {
	return waitState{
		dependents: map[uint64][]job{}, successors: map[namespace.Key][]successor{}, preparedIDs: map[uint64]bool{},
		claimedIDs: map[uint64]bool{}, failedSaveIDs: map[namespace.Key]uint64{}, blockedTimes: map[uint64]time.Time{},
		damageTimes: map[saveReference]time.Time{}, cycleSearchTimes: map[namespace.Key]time.Time{},
	}
}

// wakeAfterName schedules waiter again once the pending changes at the name of blocker differ.
func (s *scheduler) wakeAfterName(waiter successor, blocker *record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := replica.GetKey(blocker.GetFile())
	if slices.Contains(s.successors[key], waiter) {
		return
	}
	s.successors[key] = append(s.successors[key], waiter)
	s.schedule(newJob(blocker), urgencyNone)
}

// wakeSuccessors needs s.mu.
func (s *scheduler) wakeSuccessors(key namespace.Key) { s.wakeSuccessorsFrom(key, 0) }

// wakeSuccessorsFrom is wakeSuccessors for those that wait for a change from firstID on. Thousands can wait for a log that
// is rewritten after each file, and its next save releases none of them.
func (s *scheduler) wakeSuccessorsFrom(key namespace.Key, firstID uint64) {
	s.successors[key] = slices.DeleteFunc(s.successors[key], func(waiter successor) bool {
		if waiter.blockerID >= firstID {
			s.schedule(waiter.job, urgencyNone)
		}
		return waiter.blockerID >= firstID
	})
	if len(s.successors[key]) == 0 {
		delete(s.successors, key)
	}
}

// hasSuccessors reports whether holding the changes of key would delay a save.
func (s *scheduler) hasSuccessors(key namespace.Key) bool { return s.hasSuccessorsFrom(key, 0) }

// hasSuccessorsFrom is hasSuccessors for the changes from firstID on.
func (s *scheduler) hasSuccessorsFrom(key namespace.Key, firstID uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.successors[key], func(waiter successor) bool { return waiter.endsHold && waiter.blockerID >= firstID })
}

// isBlocking reports whether a successor waits for one of changes, a prefix of a queue.
func (s *scheduler) isBlocking(changes []*record.Change) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := changes[len(changes)-1]
	return slices.ContainsFunc(s.successors[replica.GetKey(last.GetFile())], func(waiter successor) bool { return waiter.blockerID <= last.Id })
}

// recordBlocked returns the time of its first call for tombstone, or of the last with shouldRestart.
func (s *scheduler) recordBlocked(tombstone *record.Change, now time.Time, shouldRestart bool) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shouldRestart || s.blockedTimes[tombstone.Id].IsZero() {
		s.blockedTimes[tombstone.Id] = now
	}
	return s.blockedTimes[tombstone.Id]
}

func (s *scheduler) clearBlocked(change *record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.blockedTimes, change.Id)
}

func (s *scheduler) markPrepared(change *record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.preparedIDs[change.Id] = true
}

func (s *scheduler) isPrepared(change *record.Change) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.preparedIDs[change.Id]
}

// listDependentRecords returns the IDs of the directory operations that are known to wait for prerequisite.
func (s *scheduler) listDependentRecords(prerequisite *record.Change) (ids []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, dependent := range s.dependents[prerequisite.Id] {
		if dependent.changeID != 0 {
			ids = append(ids, dependent.changeID)
		}
	}
	return ids
}

func (s *scheduler) claim(changes []*record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, change := range changes {
		s.claimedIDs[change.Id] = true
	}
}

// unclaim gives changes their own tasks again.
func (s *scheduler) unclaim(changes []*record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, change := range changes {
		delete(s.claimedIDs, change.Id)
		s.schedule(newJob(change), urgencyNone)
	}
}

func (s *scheduler) isClaimed(change *record.Change) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.claimedIDs[change.Id]
}

// markFailed lets later changes overtake the save saveID of key, until a change of key is retired.
func (s *scheduler) markFailed(key namespace.Key, saveID uint64) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if previousID, exists := s.failedSaveIDs[key]; exists && previousID == saveID {
		return false
	}
	s.failedSaveIDs[key] = saveID
	s.wakeSuccessors(key)
	return true
}

func (s *scheduler) getFailedSaveID(key namespace.Key) (saveID uint64, hasFailed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saveID, hasFailed = s.failedSaveIDs[key]
	return saveID, hasFailed
}

// startCycleSearch reports whether the name of searcher is due to search for a cycle, and then schedules its next search.
func (s *scheduler) startCycleSearch(searcher job) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.runtime.Now()
	if age := now.Sub(s.cycleSearchTimes[searcher.key]); age >= 0 && age < cycleSearchInterval/2 {
		return false
	}
	s.cycleSearchTimes[searcher.key] = now
	if now.Sub(s.lastCycleSearchTime).Abs() < s.cycleSearchPause { // Random delays give each name its turn.
		s.addTimer(searcher, now.Add(cycleSearchInterval/2+time.Duration(s.runtime.Uint64()%uint64(cycleSearchInterval))))
		return false
	}
	s.addTimer(searcher, now.Add(cycleSearchInterval))
	return true
}

func (s *scheduler) pauseCycleSearches(duration time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastCycleSearchTime, s.cycleSearchPause = s.runtime.Now(), duration
}

// recordDamage returns how long a save has waited for a repair.
func (s *scheduler) recordDamage(key namespace.Key, saveID uint64, now time.Time) (waitDuration time.Duration, isFirstFailure bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if firstTime, exists := s.damageTimes[saveReference{key, saveID}]; exists {
		return now.Sub(firstTime), false
	}
	s.damageTimes[saveReference{key, saveID}] = now
	return 0, true
}

// wakeAfterChange schedules dependent again once prerequisite is retired.
func (s *scheduler) wakeAfterChange(dependent job, prerequisite *record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dependents := s.dependents[prerequisite.Id]
	if index := slices.IndexFunc(dependents, func(other job) bool { return other.target == dependent.target }); index >= 0 {
		dependents[index].awaitsRetirementOnly = dependent.awaitsRetirementOnly
	} else {
		s.dependents[prerequisite.Id] = append(dependents, dependent)
		if prerequisite.GetFile().GetIsSuperseded() { // See awaitsSuperseded.
			s.wakeSuccessors(dependent.key)
		}
	}
	if len(dependents) == 0 { // Having a dependent shortens the holds on prerequisite.
		s.schedule(newJob(prerequisite), urgencyNone)
	}
}

// wakeDependents schedules the jobs that wait for changes, a prefix of a queue, or for their name.
func (s *scheduler) wakeDependents(changes []*record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, change := range changes {
		for _, dependent := range s.dependents[change.Id] {
			if !dependent.awaitsRetirementOnly {
				s.schedule(dependent, urgencyNone)
			}
		}
	}
	for _, waiter := range s.successors[replica.GetKey(changes[0].GetFile())] {
		s.schedule(waiter.job, urgencyNone)
	}
}

func (s *scheduler) hasDependents(change *record.Change) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.dependents[change.Id]) > 0
}

// OnChangeAdded implements replica.Observer.
func (s *scheduler) OnChangeAdded(change *record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Other outcomes may wait for an attempted put, also after a restart.
	added, file := newJob(change), change.GetFile()
	if file.GetIsConflictCopy() || file.GetAttempt() != nil {
		s.schedule(added, urgencyAwaited)
	} else if len(s.dependents[change.Id]) > 0 || !isNewTemporary(change) || !s.deferFirstPlan(added) {
		s.schedule(added, urgencyNone)
	}
	if file != nil && isSave(change) && !isTransient(file.Version.Name) && len(s.successors[added.key]) > maxGroupNames {
		s.wakeSuccessorsFrom(added.key, change.Id) // OnChangeRemoved has woken the others if change is no new one.
	} else {
		s.wakeSuccessors(added.key)
	}
	if file.GetIsSuperseded() { // See awaitsSuperseded.
		for _, dependent := range s.dependents[change.Id] {
			s.wakeSuccessors(dependent.key)
		}
	}
}

// OnChangeRemoved implements replica.Observer.
func (s *scheduler) OnChangeRemoved(change *record.Change, isRetired bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := newJob(change).key
	s.wakeSuccessors(key)
	delete(s.cycleSearchTimes, key)
	if !isRetired {
		return
	}
	for _, dependent := range s.dependents[change.Id] {
		s.schedule(dependent, urgencyNone)
	}
	delete(s.dependents, change.Id)
	delete(s.preparedIDs, change.Id)
	delete(s.blockedTimes, change.Id)
	delete(s.failedSaveIDs, key)
	if file := change.GetFile(); !file.GetIsMetadataOnly() {
		delete(s.damageTimes, saveReference{key, file.GetVersion().GetSaveId()})
	}
}

// OnHeadChanged implements replica.Observer. A racing version stays hidden until the conflict is
// resolved, so its name goes first.
func (s *scheduler) OnHeadChanged(key namespace.Key, isRacing bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if task := s.tasks[target{key: key}]; task != nil && task.cancelStep != nil {
		task.cancelStep()
	}
	level := urgencyAwaited
	if isRacing {
		level = urgencyRacing
	}
	s.schedule(job{target: target{key: key}}, level)
}
