package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A name has one put at a time, so a change that a group leaves out waits for that whole group, and then for its own.
// A group therefore takes all that its names can store, and the number of commits does not grow with the backlog.
// See journal/backlog-groups.md.

const (
	// lateChangeAge is the age from which a change has no time left for several serial commits.
	lateChangeAge = 10 * time.Second
	// lateGroupTimeout covers the commits in flight without a sequencer.
	lateGroupTimeout = 6 * time.Second
)

// holdForLateGroup reports whether the first inOrderCount of changes have to wait until a group can take the late ones behind
// them too, and then makes the task run again. Names that each start a short put while another's is in flight never form that group.
func (u *upload) holdForLateGroup(r *replica.Reconciliation, changes []*record.Change, inOrderCount int) (isHeld bool, err error) {
	now := u.config.Runtime.Now()
	lateCount := len(changes)
	for lateCount > inOrderCount && now.Sub(time.Unix(0, changes[lateCount-1].AcceptTime)) < lateChangeAge {
		lateCount--
	}
	if lateCount <= inOrderCount {
		return false, nil
	}
	if !u.config.Feed.IsCurrent() { // No put can succeed, and each new save would search the whole backlog again.
		u.scheduler.clearBlocked(changes[0])
		u.scheduler.wakeAfter(u.task.job, temporaryPollInterval)
		return true, nil
	}
	members, err := u.collectGroup(r, nil, changes[lateCount-1])
	if members == nil || exceedsEmbeddedBytes(members) {
		return false, err
	}
	blocked := u.findBlockedMember(r, members, false)
	if blocked == nil || listAttempted(r.GetQueue(blocked.key)) == nil && len(listPendingPrerequisites(r, blocked.changes)) == 0 {
		return false, nil
	}
	if blocked.key != u.task.key && hasConflict(r, blocked.key) && !blocked.changes[len(blocked.changes)-1].GetFile().IsContested { // It is overtaken instead.
		return false, nil
	}
	return u.holdForMember(r, blocked), nil
}

// holdForMember reports whether the first change of the task's name has waited less than lateGroupTimeout for a group, and
// then makes the task run again when blocked may be ready.
func (u *upload) holdForMember(r *replica.Reconciliation, blocked *groupMember) (isHeld bool) {
	now := u.config.Runtime.Now()
	remaining := lateGroupTimeout - now.Sub(u.scheduler.recordBlocked(r.GetQueue(u.task.key)[0], now, !u.config.Feed.IsCurrent())).Abs()
	if remaining <= 0 {
		return false
	}
	u.awaitMember(r, blocked)
	u.scheduler.wakeAfter(u.task.job, min(remaining, temporaryPollInterval))
	return true
}

// awaitsAttemptedPrerequisite reports whether a prerequisite of member has an attempt, and so is one commit from being stored.
func awaitsAttemptedPrerequisite(r *replica.Reconciliation, member *groupMember) bool {
	return slices.ContainsFunc(listPendingPrerequisites(r, member.changes), func(prerequisite *record.Change) bool {
		return prerequisite.GetFile() != nil && slices.Contains(listAttempted(r.GetQueue(replica.GetKey(prerequisite.GetFile()))), prerequisite)
	})
}

// listPrefixLengths returns the lengths to try, from maxLength down to baseLength+1. They are dense at both ends, since
// most often only the latest changes of a queue are blocked.
func listPrefixLengths(baseLength, maxLength int) (lengths []int) {
	for length, stride := maxLength, 1; length > baseLength; length, stride = max(length-stride, (length+baseLength)/2), 2*stride {
		lengths = append(lengths, length)
	}
	return lengths
}

// extendGroup returns members with the later saves of their names that can be attempted too. It returns nil if it has
// overtaken a contested name, which only the next plan sees. With isHeld, the group has to wait for a put that blocks a late
// save, which would otherwise wait for the whole group and then for its own.
func (u *upload) extendGroup(r *replica.Reconciliation, members []*groupMember) (_ []*groupMember, isHeld bool, _ error) {
	for index := 0; index < len(members); index++ {
		member := members[index]
		queue := r.GetQueue(member.key)
		saves := slices.DeleteFunc(slices.Clone(queue[len(member.changes):member.maxChangeCount]), func(change *record.Change) bool {
			// The delete of a file that is not stored yet would need a put of its own, although no site has to see that file.
			removesNewFile := isTombstone(change) && !namespace.IsLive(member.entry.GetVersion()) && nameSet(nil).isBulk(r, change)
			return !isSave(change) && !removesNewFile || isTransient(getVersion(change).Name)
		})
		for _, count := range listPrefixLengths(0, len(saves)) {
			extended, err := u.collectGroup(r, members, saves[count-1])
			if err != nil {
				return nil, false, err
			}
			preventsEmbedding := len(members) <= bulkNameCount && len(extended) > bulkNameCount
			if extended == nil || preventsEmbedding || exceedsEmbeddedBytes(extended) {
				continue
			}
			blocked := u.findBlockedMember(r, extended, false)
			if blocked == nil {
				members = extended
				break
			}
			if u.overtakeMember(r, saves[count-1], blocked) {
				return nil, false, nil
			}
			isLate := u.config.Runtime.Now().Sub(time.Unix(0, saves[count-1].AcceptTime)) >= lateChangeAge
			if isLate && awaitsAttemptedPrerequisite(r, blocked) && !hasConflict(r, blocked.key) && u.holdForMember(r, blocked) {
				return nil, true, nil
			}
		}
	}
	return members, false, nil
}

// findBlockedMember returns the first of members for which canAttempt is false, or nil.
func (u *upload) findBlockedMember(r *replica.Reconciliation, members []*groupMember, hidesGap bool) *groupMember {
	for _, member := range members {
		if !u.canAttempt(r, member, members, hidesGap) {
			return member
		}
	}
	return nil
}

// overtakeMember is overtakeContested for a member that waiter needs, directly or through other names.
func (u *upload) overtakeMember(r *replica.Reconciliation, waiter *record.Change, member *groupMember) bool {
	return member.key != replica.GetKey(waiter.GetFile()) && u.overtakeContested(r, waiter, member.changes[len(member.changes)-1])
}
