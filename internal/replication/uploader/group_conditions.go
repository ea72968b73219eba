package uploader

import (
	"slices"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// listRequiredNames returns, for each of the embedded members, the earlier ones whose puts must have won before a
// resolver makes its put. They are those that its own gateway waits for too: what it or an earlier member is
// conditional on. That is a member's prerequisites, and for a removal the saves before it.
func listRequiredNames(r *replica.Reconciliation, members []*groupMember) [][]string {
	requiredNames, isRequired := make([][]string, len(members)), make([]bool, len(members))
	for index, member := range members {
		hasRemoval := findRemoval(r, member.changes, member.entry) != nil
		prerequisites := listPendingPrerequisites(r, member.changes)
		for earlierIndex, earlier := range members[:index] {
			name := getLastVersion(earlier.changes).Name
			isPrerequisite := slices.ContainsFunc(prerequisites, func(change *record.Change) bool { return containsChange(earlier.changes, change) })
			isAwaitedSave := hasRemoval && !isTransient(name) && slices.ContainsFunc(earlier.changes, isSave)
			if isRequired[earlierIndex] = isRequired[earlierIndex] || isPrerequisite || isAwaitedSave; isRequired[earlierIndex] {
				requiredNames[index] = append(requiredNames[index], name)
			}
		}
	}
	return requiredNames
}

// isConditional reports whether the put of changes, which follows entry, is made only if another put wins.
func (u *upload) isConditional(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) bool {
	isUnstored := func(prerequisite *record.Change) bool {
		return prerequisite.GetFile() == nil || !isDeferred(r, prerequisite)
	}
	if slices.ContainsFunc(listPendingPrerequisites(r, changes), isUnstored) {
		return true
	}
	removal := findRemoval(r, changes, entry)
	if removal == nil {
		return false
	}
	saves, _ := u.listUndecidedSaves(r, changes, entry)
	return len(saves) > 0 || u.findAwaitedContestedSave(r, changes, removal, removal.Id) != nil
}
