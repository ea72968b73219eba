package uploader

import (
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// planVoidDelete removes queue, a void delete, up to its first tombstone. Clients may have seen the remote
// save after the saves of queue, so those that have to be stored become a conflict copy, never the head.
func (u *upload) planVoidDelete(r *replica.Reconciliation, queue, laterChanges []*record.Change) (step, error) {
	index := slices.IndexFunc(queue, func(change *record.Change) bool { return getVersion(change).IsTombstone })
	saves, tombstone := queue[:index], queue[index]
	switch {
	case isMetadataOnly(saves):
	case index == len(queue)-1 && namespace.IsBackupTombstone(getVersion(tombstone)):
		return u.relocate(r, saves) // The backup does not keep them.
	case tombstone.GetFile().IsRenameSource && u.countReady(r, queue[index:index+1]) == 0:
		// The dependents of saves must wait until the content is stored under some name. The rename's
		// destination serves, unless it may itself wait for saves. If laterChanges would be delayed,
		// the dependents wait for it directly.
		cannotWait, lastChange := true, tombstone
		if len(laterChanges) > 0 {
			lastChange = laterChanges[0]
		} else {
			cannotWait = slices.ContainsFunc(saves, u.scheduler.hasDependents) && u.hasBlockedPrerequisite(r, tombstone)
		}
		if !cannotWait || u.hold(lastChange, displacedHold) {
			return nil, nil
		}
		if err := r.RequireScope(replica.AllDirectories); err != nil {
			return nil, err
		}
		dependents := r.ListDependents(saves)
		if len(dependents) > 0 && u.hasBlockedPrerequisite(r, tombstone) {
			return u.relocate(r, saves)
		}
		for _, dependent := range dependents {
			dependent = r.Modify(dependent)
			dependent.PrerequisiteIds = append(dependent.PrerequisiteIds, tombstone.PrerequisiteIds[0]) // The destination.
		}
	}
	r.Retire(queue[:index+1]...)
	return replan, nil
}

// hasBlockedPrerequisite reports whether a file change that change waits for has to wait too.
func (u *upload) hasBlockedPrerequisite(r *replica.Reconciliation, change *record.Change) bool {
	return slices.ContainsFunc(change.PrerequisiteIds, func(id uint64) bool {
		prerequisite := r.GetChange(id)
		if prerequisite.GetFile() == nil {
			return false
		}
		queue := r.GetQueue(replica.GetKey(prerequisite.GetFile()))
		// A chained attempt may include later saves, and is finished only when they are ready too.
		for queue[len(queue)-1] != prerequisite && getLastVersion(queue).IsTombstone {
			queue = queue[:len(queue)-1]
		}
		inOrderCount, _, _ := u.countInOrder(r, queue)
		return min(inOrderCount, u.countReady(r, queue)) < len(queue)
	})
}
