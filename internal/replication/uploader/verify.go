package uploader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// maxVerifiedVersions bounds the search for a save. Beyond it the save counts as not stored, which
// at worst keeps it twice.
const maxVerifiedVersions = 1024

// maxVerifiedCopyVersions bounds the conflict copies in that search at each conflict name. A user's edits of a copy are rare,
// so only maxVerifiedVersions bounds them.
const maxVerifiedCopyVersions = 32

// parallelCopyReadCount is the number of conflict names that it searches at once.
const parallelCopyReadCount = 16

// verifyNotStored searches the stored versions of the key, from entry back to the base of queue,
// for saves of queue whose put committed without this gateway learning of it. It retires those.
func (u *upload) verifyNotStored(queue []*record.Change, entry *record.Entry) error {
	first := queue[0].GetFile()
	versionCount, hasReachedBase, isOutdatedDraft := 0, false, false
	var sharedDraft *record.Version
	var sharedDataID uint64
	for stored, err := range history.ReadEntries(u.runContext, u.config.Runtime, u.config.Store, u.task.key, entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) {
			continue
		}
		if err != nil {
			return err
		}
		header := stored.Header
		if count := countThroughSave(queue, header.Head.GetSaveId()); count > 0 {
			return u.newFinishStep(queue[:count], namespace.NewEntry(header, stored.ETag, stored.VersionID))(u.runContext)
		}
		for _, version := range slices.Backward(header.History) {
			if count := countThroughSave(queue, version.SaveId); count > 0 {
				return u.reconcile(func(r *replica.Reconciliation) error {
					retireStored(r, queue[:count], header.History)
					return nil
				})
			}
		}
		for _, version := range slices.Concat([]*record.Version{header.Head}, header.History) {
			sharedDraft = cmp.Or(sharedDraft, replica.FindSharedDraft(queue, version))
			sharedDataID = cmp.Or(sharedDataID, replica.FindSharedDraftData(queue, version))
			isOutdatedDraft = isOutdatedDraft || replica.EndsWithOutdatedDraft(queue, version)
		}
		versionCount++
		hasReachedBase = header.ParentSaveId == first.BaseSaveId || header.Generation <= first.SeenGeneration+1
		if hasReachedBase || versionCount == maxVerifiedVersions {
			break
		}
	}
	if count, err := u.countStoredAsCopy(queue); count > 0 || err != nil {
		return errors.Join(err, u.retire(queue[:count]))
	}
	u.isHistoryIncomplete = !hasReachedBase
	u.lastVerifiedID = queue[len(queue)-1].Id
	if sharedDraft == nil && sharedDataID != 0 {
		sharedDraft = &record.Version{SaveId: sharedDataID, Streams: first.BaseStreams}
	}
	if sharedDraft == nil && !isOutdatedDraft {
		return nil
	}
	err := u.reconcile(func(r *replica.Reconciliation) error { return u.settleDraft(r, queue, sharedDraft) })
	if err != nil {
		u.lastVerifiedID = 0
	}
	return err
}

// settleDraft makes sharedDraft the base of the verified queue. If it is nil, the queue ends with an outdated draft, which
// becomes a conflict copy because no stored version is known to contain it.
func (u *upload) settleDraft(r *replica.Reconciliation, verified []*record.Change, sharedDraft *record.Version) (err error) {
	queue := r.GetQueue(u.task.key)
	switch {
	case len(queue) == 0 || queue[0].Id != verified[0].Id: // A client's change has superseded it.
	case sharedDraft != nil:
		r.SetSharedDraft(queue[0], sharedDraft)
	case len(queue) > len(verified):
		u.lastVerifiedID = 0
	default:
		_, err = u.moveToConflictName(r, queue)
	}
	return err
}

// countStoredAsCopy returns the number of replayed changes of queue if conflict copies have held all of their saves, or 0.
// Only an old image of the disk has such changes, and a user may have deleted or edited those copies since. A copy of
// just one save proves nothing about the others, since a stale editor causes one while that save is pending.
func (u *upload) countStoredAsCopy(queue []*record.Change) (count int, err error) {
	var entries []*record.Entry
	err = u.config.Replica.Read(func(view *replica.View) (err error) {
		for count < len(queue) && view.WasReplayed(queue[count].Id) {
			count++
		}
		if count > 0 && !isTombstone(queue[count-1]) && !queue[0].GetFile().IsConflictCopy {
			entries, err = view.ListCopyEntries(u.task.key, queue[0].AcceptSequence)
		}
		return err
	})
	if err != nil || len(entries) == 0 {
		return 0, err
	}
	// The changes of the name wait meanwhile, and a busy file has dozens of entries.
	saveIDs := make([][]uint64, len(entries))
	err = platform.ForEach(u.runContext, u.config.Runtime, len(entries), parallelCopyReadCount, func(ctx context.Context, index int) (err error) {
		saveIDs[index], err = u.listStoredSaveIDs(ctx, entries[index])
		return err
	})
	if err != nil {
		return 0, err
	}
	isStored := map[uint64]bool{}
	for _, saveID := range slices.Concat(saveIDs...) {
		isStored[saveID] = true
	}
	isMissing := func(change *record.Change) bool { return isSave(change) && !isStored[getVersion(change).SaveId] }
	if !slices.ContainsFunc(queue[:count], isSave) || slices.ContainsFunc(queue[:count], isMissing) {
		return 0, nil
	}
	return count, nil
}

// listStoredSaveIDs returns the saves in the last versions of the object of entry, which has a conflict name.
func (u *upload) listStoredSaveIDs(ctx context.Context, entry *record.Entry) (saveIDs []uint64, err error) {
	versionCount, copyCount := 0, 0
	for stored, err := range history.ReadEntries(ctx, u.config.Runtime, u.config.Store, namespace.GetEntryKey(entry), entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) {
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, version := range append(slices.Clip(stored.Header.History), stored.Header.Head) {
			saveIDs = append(saveIDs, version.GetSaveId())
		}
		if stored.Header.Head.GetConflictOf() != "" {
			copyCount++
		}
		if versionCount++; copyCount == maxVerifiedCopyVersions || versionCount == maxVerifiedVersions {
			break
		}
	}
	return saveIDs, nil
}

// retireStored retires changes, whose last save is in an entry object with storedHistory.
func retireStored(r *replica.Reconciliation, changes []*record.Change, storedHistory []*record.Version) {
	if lacksEarlierSaves(storedHistory, changes) {
		r.RetireRedundantCopy(changes)
	} else {
		r.Retire(changes...)
	}
}

// lacksEarlierSaves reports whether another site stored the last of changes without the others. It can,
// because a conflict copy keeps its save ID.
func lacksEarlierSaves(storedHistory []*record.Version, changes []*record.Change) bool {
	isMissing := func(change *record.Change) bool {
		return isSave(change) && !slices.ContainsFunc(storedHistory, func(stored *record.Version) bool { return stored.SaveId == getVersion(change).SaveId })
	}
	return getLastVersion(changes).ConflictOf != "" && slices.ContainsFunc(changes[:len(changes)-1], isMissing)
}
