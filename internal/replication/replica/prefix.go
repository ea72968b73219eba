package replica

import (
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// The merge decides a race by the last change of a queue, but prerequisites, order and the size of an entry
// object can end a put earlier.
//
// Invariant: a put replaces a remote head only with a version that the merge of exactly that version keeps.
// A prefix that has to leave the queue, and ends with any other version, is superseded instead.

// CanBeHead reports whether a put of the first count changes of queue may follow entry.
func CanBeHead(queue []*record.Change, count int, entry *record.Entry) bool {
	if IsMetadataOnly(queue[count:]) {
		return true
	}
	last := queue[count-1].GetFile()
	race, isRacing := FindRace(queue, entry)
	mayReplaceEntry := !isRacing || queue[0].GetFile().IsConflictCopy || canReplace(race, last, entry.Version, false)
	return mayReplaceEntry && !last.CannotBeHead
}

// canReplace is merge.CanReplace for file, any change of the queue that has race with head.
func canReplace(race merge.Race, file *record.FileChange, head *record.Version, hasWonConflict bool) bool {
	race.Local = describeState(file.Version)
	race.IsLocalLater = namespace.IsLater(file.Version, head)
	// The content has not been hashed, so it counts as unedited if it can be.
	race.Local.UneditedDataIDs = ListUneditedDataIDs(file, file.OpenedHash)
	return !race.Local.KeepsRenameSource && merge.CanReplace(race, hasWonConflict)
}

// Rebase makes queue a successor of entry, whose head the merge lets it replace, and returns the new form of
// its first change. hasWonConflict says that the head's data is kept elsewhere, or is not needed.
func (r *Reconciliation) Rebase(queue []*record.Change, entry *record.Entry, hasWonConflict bool) *record.Change {
	first := r.Modify(queue[0])
	setBase(first.GetFile(), entry.Version)
	first.GetFile().OpenedHash = nil
	race, _ := FindRace(queue, entry)
	for index, change := range queue {
		if canReplace(race, change.GetFile(), entry.Version, hasWonConflict) {
			continue
		}
		modified := first
		if index > 0 {
			modified = r.Modify(change)
		}
		modified.GetFile().CannotBeHead = true
	}
	return first
}

// RetirePrefix retires the first count changes of queue, which need no put. The next one gets their base.
func (r *Reconciliation) RetirePrefix(queue []*record.Change, count int) {
	if count < len(queue) {
		inheritBase(r.Modify(queue[count]).GetFile(), queue[0].GetFile())
	}
	r.Retire(queue[:count]...)
}

func inheritBase(file, first *record.FileChange) {
	file.BaseSaveId = first.BaseSaveId
	file.BaseWasLive = first.BaseWasLive
	file.BaseDataId = first.BaseDataId
	file.BaseStreams = first.BaseStreams
	file.SeenGeneration = first.SeenGeneration
	file.RebaseCount = first.RebaseCount
}

// SupersedePrefix takes the first count changes out of queue. The next one gets their base and prerequisites.
func (r *Reconciliation) SupersedePrefix(queue []*record.Change, count int) {
	prefix, next := queue[:count], r.Modify(queue[count])
	for _, change := range prefix {
		for _, id := range change.PrerequisiteIds {
			if prerequisite := r.GetChange(id); prerequisite != nil && !slices.Contains(prefix, prerequisite) {
				next.PrerequisiteIds = append(next.PrerequisiteIds, id)
			}
		}
	}
	file := next.GetFile()
	inheritBase(file, prefix[0].GetFile())
	r.Supersede(prefix[:count-1])
	last := r.Modify(prefix[count-1])
	markSuperseded(last.GetFile())
	// Whatever waits for the prefix counts on its data being under a name, unless that is only a backup.
	if namespace.GetDataID(file.Version) == namespace.GetDataID(last.GetFile().Version) {
		last.PrerequisiteIds = append(last.PrerequisiteIds, next.Id)
	} else if destination := r.GetPendingDestination(queue[count]); destination != nil && !namespace.IsBackupTombstone(file.Version) {
		tombstone := &record.FileChange{DirectoryId: file.DirectoryId, Version: file.Version, IsRenameSource: true, IsSuperseded: true}
		r.stageChange(&record.Change{Kind: &record.Change_File{File: tombstone}}, destination.Id)
	}
}
