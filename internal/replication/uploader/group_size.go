package uploader

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A name has one put at a time, so a change that a group leaves out waits for that whole group, and then for its own.
// A group therefore takes all that its names can store, and the number of commits does not grow with the backlog.
// See journal/backlog-groups.md.

// listPrefixLengths returns the lengths to try, from maxLength down to baseLength+1. They are dense at both ends, since
// most often only the latest changes of a queue are blocked.
func listPrefixLengths(baseLength, maxLength int) (lengths []int) {
	for length, stride := maxLength, 1; length > baseLength; length, stride = max(length-stride, (length+baseLength)/2), 2*stride {
		lengths = append(lengths, length)
	}
	return lengths
}

// extendGroup returns members with the later saves of their names that can be attempted too. It returns nil if it has
// overtaken a contested name, which only the next plan sees.
func (u *upload) extendGroup(r *replica.Reconciliation, members []*groupMember) ([]*groupMember, error) {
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
				return nil, err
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
				return nil, nil
			}
		}
	}
	return members, nil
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
