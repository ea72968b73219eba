package replica

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// This file relates a queue to the versions that another copy of its journal has stored: that of the other member of a
// pair, or the original of a restored disk.

// FindSharedDraft returns the earlier of stored and a save of queue if both are states of one draft, or else nil.
// That state is the base of both sides.
func FindSharedDraft(queue []*record.Change, stored *record.Version) *record.Version {
	stored = namespace.GetLastLive(stored)
	for _, change := range queue {
		switch file := change.GetFile(); {
		case file.IsMetadataOnly || file.IsConflictCopy:
		case namespace.ContinuesDraft(file.Version, stored, file.EarlierSeriesIds...):
			return stored
		case namespace.ContinuesDraft(stored, file.Version):
			return file.Version
		}
	}
	return nil
}

// FindSharedDraftData is FindSharedDraft for states that have been merged with other changes. It returns the data ID
// of the earlier state, or 0.
func FindSharedDraftData(queue []*record.Change, stored *record.Version) uint64 {
	stored = namespace.GetLastLive(stored)
	for _, change := range queue {
		switch file := change.GetFile(); {
		case file.IsMetadataOnly || file.IsConflictCopy:
		case namespace.ReplacesDraftData(file.Version, stored, file.EarlierSeriesIds...), file.Version.IsTombstone && namespace.HasDraftData(stored, file.EarlierSeriesIds):
			return namespace.GetDataID(stored)
		case namespace.ReplacesDraftData(stored, file.Version):
			return namespace.GetDataID(file.Version)
		}
	}
	return 0
}

// SetSharedDraft makes shared, a result of FindSharedDraft, the base for the merges of the queue that starts with first.
func (r *Reconciliation) SetSharedDraft(first *record.Change, shared *record.Version) {
	file := r.Modify(first).GetFile()
	file.BaseDataId, file.BaseStreams = namespace.GetDataID(shared), shared.Streams
}

// RecordDraftOrigin records in the staged change with version that it was made of draft, and whether recovery has done so.
func (t *Transaction) RecordDraftOrigin(version *record.Version, draft *record.Draft, isRecovered bool) {
	for _, change := range t.changes {
		if file := change.GetFile(); file != nil && file.Version == version {
			file.IsRecoveredDraft, file.EarlierSeriesIds = isRecovered, draft.EarlierSeriesIds
		}
	}
}

// RecordDiscardedDraft records in the staged tombstone of key that its client has deleted the file together with draft.
func (t *Transaction) RecordDiscardedDraft(key namespace.Key, draft *record.Draft) {
	for _, change := range t.changes {
		if file := change.GetFile(); file != nil && file.Version.IsTombstone && GetKey(file) == key {
			file.EarlierSeriesIds = slices.Concat(file.EarlierSeriesIds, draft.EarlierSeriesIds, []uint64{draft.Version.SaveId})
		}
	}
}

// EndsWithOutdatedDraft reports whether the data of queue is that of a recovered draft, and its own site has made stored
// after that draft. The caller knows that stored is not a change of this journal.
func EndsWithOutdatedDraft(queue []*record.Change, stored *record.Version) bool {
	last := queue[len(queue)-1].GetFile().Version
	return !last.IsTombstone && !namespace.IsDisposable(last.Name, last) && slices.ContainsFunc(queue, func(change *record.Change) bool {
		file := change.GetFile()
		hasLastData := file.IsRecoveredDraft && !file.IsConflictCopy && file.Version.SaveId == namespace.GetDataID(last)
		return hasLastData && stored.GetSite() == file.Version.Site && stored.GetSaveTime() > file.Version.SaveTime
	})
}
