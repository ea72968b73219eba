package uploader

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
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
	case namespace.IsDisposable(version.Name, version): // It may be a document, and then its notice refers to history.
		return file.IsSuperseded && !last.IsTombstone || namespace.IsLive(successor) && namespace.IsHandoff(version, successor)
	case version.PossiblyOverwrittenSaveId != 0:
		return true
	case successor.GetIsTombstone() && successor.Replaced.GetSaveId() != version.SaveId:
		return true // Among superseded changes, the tombstone of an earlier version can come later.
	case successor.GetIsRenamed():
		// Only a save that lost a race here, or a new file that is renamed at once as in a save by temporary file, is left
		// to its destination. History needs any other here: as the state of this name, or as a link between two renames.
		isNewFile := !file.BaseWasLive && len(version.PreviousNames) == 0 && getLifetime(version, successor) < savestep.FastStepTimeout
		isStoredAtDestination := !namespace.IsBackupTombstone(successor) && !isTransient(successor.MovedTo.GetName())
		isEarlierVersion := !isNewFile && !file.IsSuperseded || !isStoredAtDestination || !last.IsTombstone || namespace.IsHandoff(version, successor)
		return version.MovedFrom != nil || isEarlierVersion && !isTemporary
	case isTemporary:
		// A document can have such a name. Stored content that another author renamed is retained at the source.
		isRetainedAtSource := version.Content.GetLocalId() == 0 && !replica.IsMadeByAuthor(file)
		outlastsSave := version.MovedFrom == nil && getLifetime(version, successor) >= savestep.SlowStepTimeout
		return outlastsSave || !isRetainedAtSource && namespace.IsHandoff(version, successor)
	}
	return true
}

func getLifetime(version, successor *record.Version) time.Duration {
	return time.Duration(successor.GetSaveTime() - version.SaveTime)
}

// listTombstones returns the value of record.EntryHeader.Tombstones for a put of changes.
func listTombstones(view *replica.View, changes []*record.Change) (tombstones []*record.Version) {
	for index, change := range changes[:len(changes)-1] {
		if isTombstone(change) && !isTransient(getVersion(change).Name) && !savestep.MayBeGap(change, changes[index+1]) {
			tombstone := view.ResolveNames(getVersion(change))
			tombstone.Replaced = &record.Version{SaveId: tombstone.Replaced.GetSaveId(), Metadata: merge.CopyForIndex(tombstone.Replaced.GetMetadata())}
			tombstones = append(tombstones, tombstone)
		}
	}
	return tombstones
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
