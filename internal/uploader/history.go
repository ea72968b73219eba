package uploader

import (
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// This file selects the versions that one put stores of several changes.

// listHistory returns the saves of changes that an entry object with head has to keep, oldest first.
func listHistory(changes []*record.Change, head *record.Version) (history []*record.Version) {
	successor := head
	for _, change := range slices.Backward(changes) {
		file := change.GetFile()
		if isSave(change) && file.Version.SaveId != head.GetSaveId() && belongsInHistory(file, successor, getLastVersion(changes)) {
			history = append(history, applyPendingMetadata(file.Version, changes))
		}
		if !file.IsMetadataOnly {
			successor = file.Version
		}
	}
	slices.Reverse(history)
	return history
}

// belongsInHistory reports whether the save file, which successor replaced before it was stored, is stored anyway.
// last is the latest pending version of its name.
func belongsInHistory(file *record.FileChange, successor, last *record.Version) bool {
	version := file.Version
	isTemporary := namespace.IsTemporary(version.Name) && last.IsTombstone
	switch {
	case namespace.IsEphemeral(version.Name):
		return false
	case version.PossiblyOverwrittenSaveId != 0:
		return true
	case successor.GetIsTombstone() && successor.Replaced.GetSaveId() != version.SaveId:
		return true // Among superseded changes, the tombstone of an earlier version can come later.
	case successor.GetIsRenamed():
		// The content lives on at another name. History needs it here as a link between two renames, or as
		// an earlier version of a file that has been saved again. A colleague's save that follows may mark it.
		isEarlierVersion := !last.IsTombstone || namespace.IsBackupTombstone(successor) || namespace.IsHandoff(version, successor)
		return version.MovedFrom != nil || isEarlierVersion && !isTemporary
	case isTemporary:
		// A document can have such a name. Stored content that another author renamed is retained at the source.
		isRetainedAtSource := version.Content.GetLocalId() == 0 && !replica.IsMadeByAuthor(file)
		return !isRetainedAtSource && namespace.IsHandoff(version, successor)
	}
	return true
}

// markHandoffs modifies stored, the versions that a put keeps of changes, which follow previous.
//
// Invariant: if a version is a handoff to the change that replaced it, it is one to the next stored version.
func markHandoffs(previous *record.Version, stored []*record.Version, changes []*record.Change) {
	var replacement *record.Version
	for _, change := range changes {
		if change.GetFile().IsMetadataOnly {
			continue
		}
		if replacement == nil {
			replacement = getVersion(change)
		}
		if len(stored) == 0 || stored[0].SaveId != getVersion(change).SaveId {
			continue
		}
		// The index of format 1 lacks the device that the collector reads, so the mark is set even if it seems redundant.
		if replacement != getVersion(change) && namespace.IsHandoff(previous, replacement) {
			stored[0].FollowsHandoff = true
		}
		previous = stored[0]
		stored = stored[1:]
		replacement = nil
	}
}
