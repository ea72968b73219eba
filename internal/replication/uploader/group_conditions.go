package uploader

import (
	"slices"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// listRequiredNames returns, for each of the embedded members, the earlier ones whose puts must have won before a
// resolver makes its put. They are those that its own gateway waits for too:
//
//   - its prerequisites;
//   - for a removal, the saves;
//   - the saves that an earlier removal waits for. See omitEmbedded.
func listRequiredNames(r *replica.Reconciliation, members []*groupMember) [][]string {
	requiredNames, lastRemovalIndex := make([][]string, len(members)), 0
	for index, member := range members {
		if findRemoval(r, member.changes, member.entry) != nil {
			lastRemovalIndex = index
		}
		prerequisites := listPendingPrerequisites(r, member.changes)
		for earlierIndex, earlier := range members[:index] {
			name := getLastVersion(earlier.changes).Name
			isPrerequisite := slices.ContainsFunc(prerequisites, func(change *record.Change) bool { return containsChange(earlier.changes, change) })
			isAwaitedSave := earlierIndex < lastRemovalIndex && !isTransient(name) && slices.ContainsFunc(earlier.changes, isSave)
			if isPrerequisite || isAwaitedSave {
				requiredNames[index] = append(requiredNames[index], name)
			}
		}
	}
	return requiredNames
}

// awaitsSave reports whether changes, the put that follows entry, hold a removal that waits for an unstored save.
func (u *upload) awaitsSave(r *replica.Reconciliation, changes []*record.Change, entry *record.Entry) bool {
	removal := findRemoval(r, changes, entry)
	if removal == nil {
		return false
	}
	saves, _ := u.listUndecidedSaves(r, changes, entry)
	return len(saves) > 0 || u.findAwaitedContestedSave(r, changes, removal, removal.Id) != nil
}
