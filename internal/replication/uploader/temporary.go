package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Most saves pass through a temporary name that is never stored. This file spares it the plans that could
// only make it wait. See journal/in-office-speed.md.

// temporaryTimerResolution lets the timers of temporary files, most of which are gone by then, share a wake-up.
const temporaryTimerResolution = 100 * time.Millisecond

// isNewTemporary reports whether change creates a file that holdTemporary will hold.
func isNewTemporary(change *record.Change) bool {
	file := change.GetFile()
	isPlainSave := file != nil && isSave(change) && file.Attempt == nil && !file.IsConflictCopy && !file.IsSuperseded
	return isPlainSave && file.BaseSaveId == 0 && len(change.PrerequisiteIds) == 0 && savestep.IsTemporaryWrite(change)
}

// deferFirstPlan schedules added at the end of its hold, and reports whether that is in the future.
// A change that comes to wait for it schedules it earlier. The caller holds s.mu.
func (s *scheduler) deferFirstPlan(added job) bool {
	now := s.runtime.Now()
	age := now.Sub(added.acceptTime)
	if age < 0 || age >= blockingTemporaryHold || s.tasks[added.target] != nil || len(s.successors[added.key]) > 0 {
		return false
	}
	deadline := added.acceptTime.Add(savestep.FastStepTimeout + temporaryTimerResolution).Truncate(temporaryTimerResolution)
	s.addTimer(added, now.Add(deadline.Sub(now)))
	return true
}

// awaitDestinationOnly reports whether queue is a renamed temporary file that nothing needs and that hasNoEffect
// will retire with its destination, and then waits for that.
func (u *upload) awaitDestinationOnly(r *replica.Reconciliation, queue []*record.Change, entry *record.Entry) bool {
	if entry != nil || len(queue) != 2 || !isNewTemporary(queue[0]) || hasAttempt(queue[1]) || len(queue[1].PrerequisiteIds) != 1 {
		return false
	}
	destination := r.GetPendingDestination(queue[1])
	isNeeded := slices.ContainsFunc(queue, u.scheduler.hasDependents) || u.scheduler.isBlocking(queue)
	if destination == nil || destination.GetFile().IsSuperseded || isNeeded || needsPut(queue, entry) {
		return false
	}
	waiter := newJob(queue[1])
	waiter.awaitsRetirementOnly = true
	u.scheduler.wakeAfterChange(waiter, destination)
	return true
}
