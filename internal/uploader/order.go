package uploader

import (
	"context"
	"math"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// One client's changes in one directory appear at other sites in the order of their acknowledgement, or
// together. A put does not wait for the outcomes of the puts before it, which would cost a round trip
// per file. It waits until they have been attempted, and names them in Version.predecessors, so that
// namespace.Apply defers its outcome. journal/directory-order.md has the alternatives.

const (
	// maxGroupNames bounds the names whose puts appear together.
	maxGroupNames = 64
	// maxRehashedBytes bounds the content that is hashed again between an attempt and its put.
	maxRehashedBytes = 64 << 20
)

// predecessor is the change that has to appear directly before another, at a different name.
type predecessor struct {
	// change is nil if there is none.
	change *record.Change
	// attempt is the put that stores change, or nil if there is none yet.
	attempt *record.Intent
}

func (p predecessor) isBlocking() bool { return p.change != nil && p.attempt == nil }

func (u *upload) findPredecessor(r *replica.Reconciliation, change *record.Change) (result predecessor, err error) {
	ownKey := replica.GetKey(change.GetFile())
	r.VisitPredecessors(change, func(earlier *record.Change) bool {
		key := replica.GetKey(earlier.GetFile())
		if key == ownKey {
			return false
		}
		var entry *record.Entry
		if entry, err = r.GetEntry(key); err != nil {
			return false
		}
		queue := r.GetQueue(key)
		attempted := listAttempted(queue)
		isOvertaken := awaitsSuperseded(r, earlier) || u.scheduler.hasFailed(key)
		isUnordered := slices.Contains(attempted, earlier) && storesOnlyHistory(attempted, entry)
		if isOvertaken || isUnordered || attempted == nil && isRemovedTransient(earlier, queue, entry) {
			return true
		}
		result.change = earlier
		if slices.Contains(attempted, earlier) && !hasLost(attempted, entry) {
			result.attempt = getAttempt(attempted)
		}
		return false
	})
	return result, err
}

// isRemovedTransient reports whether change, a member of queue, belongs to a transient name that is absent in
// entry and has been removed again. Other sites need not see it.
func isRemovedTransient(change *record.Change, queue []*record.Change, entry *record.Entry) bool {
	isRemoval := func(other *record.Change) bool { return other.Id >= change.Id && isTombstone(other) }
	return !namespace.IsLive(entry.GetVersion()) && slices.ContainsFunc(queue, isRemoval) && isTransient(getVersion(change).Name)
}

// listPredecessors returns the attempted puts that directly precede changes.
func (u *upload) listPredecessors(r *replica.Reconciliation, changes []*record.Change) (puts []*record.PutReference, err error) {
	var attempts []*record.Intent
	for _, change := range changes {
		earlier, err := u.findPredecessor(r, change)
		if err != nil {
			return nil, err
		}
		if earlier.attempt != nil && !slices.Contains(attempts, earlier.attempt) {
			attempts = append(attempts, earlier.attempt)
			puts = append(puts, &record.PutReference{Name: earlier.attempt.Name, BaseGeneration: earlier.attempt.BaseGeneration})
		}
	}
	return puts, nil
}

// countInOrder returns the length of the longest prefix of queue whose predecessors have been attempted,
// and the predecessor that blocks the next change.
func (u *upload) countInOrder(r *replica.Reconciliation, queue []*record.Change) (int, *record.Change, error) {
	for index, change := range queue {
		if earlier, err := u.findPredecessor(r, change); err != nil || earlier.isBlocking() {
			return index, earlier.change, err
		}
	}
	return len(queue), nil, nil
}

// awaitPredecessor makes the task run again when the name of blocker, the predecessor of changes, changes.
func (u *upload) awaitPredecessor(changes []*record.Change, blocker *record.Change) {
	last := getLastVersion(changes)
	hasSave := slices.ContainsFunc(changes, isSave) && !isTransient(last.Name)
	endsHold := hasSave || u.scheduler.hasSuccessors(u.task.key)
	if !isTombstone(blocker) && namespace.IsTemporary(getVersion(blocker).Name) {
		// Deleting the original or renaming it to a backup is how the temporary file's own save goes on.
		endsHold = hasSave && last.RenamedFrom == ""
	}
	u.scheduler.wakeAfterName(successor{newJob(changes[len(changes)-1]), blocker.Id, endsHold}, blocker)
}

// newPrefetchStep returns the step that transfers the content of the next save in queue while its put
// waits for a predecessor, or nil if there is nothing to transfer.
func (u *upload) newPrefetchStep(queue []*record.Change, entry *record.Entry) step {
	index := slices.IndexFunc(queue, isSave)
	if index < 0 || u.isContentReady(queue[index]) || isTransient(getVersion(queue[index]).Name) || u.scheduler.isPrepared(queue[index]) {
		return nil
	}
	return func(ctx context.Context) error {
		deltaBase := namespace.GetLastLive(namespace.LocateVersion(entry)).GetContent()
		_, _, err := u.prepareSave(ctx, getVersion(queue[index]), deltaBase, nil)
		if err == nil {
			u.scheduler.markPrepared(queue[index])
		}
		return err
	}
}

// isContentReady reports whether an entry object can hold the content of change without a long transfer first.
func (u *upload) isContentReady(change *record.Change) bool {
	content := getVersion(change).Content
	if content.GetSize() == 0 || content.Location.GetIsAdopted() {
		return true
	}
	isSmallAndLocal := content.Size <= smallFileBytes && content.LocalId != 0 && u.config.Cache.IsCached(content)
	if isSmallAndLocal || u.shouldCopy(content) {
		return true
	}
	return content.Size <= maxRehashedBytes && u.scheduler.isPrepared(change)
}

func (u *upload) areContentsReady(changes []*record.Change) bool {
	return !slices.ContainsFunc(changes, func(change *record.Change) bool { return !u.isContentReady(change) })
}

// groupMember is the prefix of one name's queue that a group stores.
type groupMember struct {
	key     namespace.Key
	entry   *record.Entry
	changes []*record.Change
}

// attemptGroup handles a client that alternates between names. Storing its changes one at a time would
// cost a round trip for each repetition of a name. So this records an attempt for more than the first
// inOrderCount changes of queue, and for those of other names between them, which then appear together.
func (u *upload) attemptGroup(r *replica.Reconciliation, queue []*record.Change, inOrderCount int, entry *record.Entry) (next step, isGrouped bool, err error) {
	for count := len(u.selectPrefix(queue, len(queue), false, entry)); count > inOrderCount; count /= 2 {
		members, err := u.collectGroup(r, queue[count-1])
		if err != nil {
			return nil, false, err
		}
		// Names that each stored one change while the other's put is in flight would never form a group.
		for _, member := range members {
			if attempted := listAttempted(r.GetQueue(member.key)); attempted != nil && precedes(r, attempted, queue[0]) {
				u.awaitPredecessor(queue, attempted[0])
				return nil, true, nil
			}
		}
		if members == nil {
			continue
		}
		if index := slices.IndexFunc(members, func(member *groupMember) bool { return !u.canAttempt(r, member, members) }); index >= 0 {
			u.awaitMember(r, members[index])
			continue
		}
		for _, member := range members {
			last := member.changes[len(member.changes)-1]
			r.Modify(last).GetFile().Attempt = newIntent(member.changes, member.entry)
		}
		return replan, true, nil
	}
	return nil, false, nil
}

// precedes reports whether the put of attempted completes without change.
func precedes(r *replica.Reconciliation, attempted []*record.Change, change *record.Change) bool {
	return attempted[len(attempted)-1].Id < change.Id && len(listPendingPrerequisites(r, attempted)) == 0
}

// awaitMember makes the task run again when member, which keeps its group from being attempted, may be ready.
// Only the name with the group's first change forms it, and that need not be a direct successor of member.
func (u *upload) awaitMember(r *replica.Reconciliation, member *groupMember) {
	if member.key == u.task.key {
		return
	}
	u.scheduler.wakeAfterName(successor{job: u.task.job, blockerID: math.MaxUint64}, member.changes[0])
	for _, prerequisite := range listPendingPrerequisites(r, member.changes) {
		u.scheduler.wakeAfterChange(u.task.job, prerequisite)
	}
}

// collectGroup returns the unattempted changes that must not appear after last, or nil if they have too many names.
func (u *upload) collectGroup(r *replica.Reconciliation, last *record.Change) (members []*groupMember, err error) {
	for required := []*record.Change{last}; len(required) > 0; required = required[1:] {
		key := replica.GetKey(required[0].GetFile())
		index := slices.IndexFunc(members, func(member *groupMember) bool { return member.key == key })
		if index < 0 {
			entry, err := r.GetEntry(key)
			if err != nil || len(members) == maxGroupNames {
				return nil, err
			}
			index = len(members)
			members = append(members, &groupMember{key: key, entry: entry})
		}
		member, queue := members[index], r.GetQueue(key)
		count := slices.Index(queue, required[0]) + 1
		if isTombstone(required[0]) { // A tombstone goes with its replacement.
			count = min(count+1, len(queue))
		}
		if count > countFitting(queue) {
			return nil, nil
		}
		for len(member.changes) < count {
			member.changes = queue[:len(member.changes)+1]
			earlier, err := u.findPredecessor(r, member.changes[len(member.changes)-1])
			if err != nil {
				return nil, err
			}
			if earlier.isBlocking() {
				required = append(required, earlier.change)
			}
		}
	}
	return members, nil
}

// canAttempt reports whether the put of member needs no decision and waits for nothing outside members.
func (u *upload) canAttempt(r *replica.Reconciliation, member *groupMember, members []*groupMember) bool {
	queue, last := r.GetQueue(member.key), member.changes[len(member.changes)-1]
	isRacing := member.entry.GetVersion().GetSaveId() != queue[0].GetFile().BaseSaveId || queue[0].GetFile().IsConflictCopy ||
		!replica.CanBeHead(queue, len(member.changes), member.entry)
	isUnfinishedSave := isSaveStep(last) || !isTombstone(last) && namespace.IsTemporary(getVersion(last).Name)
	if isRacing || isUnfinishedSave || listAttempted(queue) != nil || !u.areContentsReady(member.changes) {
		return false
	}
	for _, prerequisite := range listPendingPrerequisites(r, member.changes) {
		// A member that others wait for waits for none itself, which rules out cycles.
		isIndependentMember := func(other *groupMember) bool {
			return slices.Contains(other.changes, prerequisite) && len(listPendingPrerequisites(r, other.changes)) == 0
		}
		if !slices.ContainsFunc(members, isIndependentMember) {
			return false
		}
	}
	return true
}
