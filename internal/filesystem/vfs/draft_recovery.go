package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// interruptedSave is a record of FlushedTable or DeletedTable that no working copy owns. It retains its content.
type interruptedSave struct {
	table byte
	draft *record.Draft
}

// listDrafts returns the drafts in a table, oldest first.
func (v *Volume) listDrafts(table byte) (drafts []*record.Draft, err error) {
	err = v.read(func(view *replica.View) error {
		return localstate.Scan(view, []byte{table}, func(_ []byte, draft *record.Draft) { drafts = append(drafts, draft) })
	})
	slices.SortStableFunc(drafts, func(a, b *record.Draft) int { return cmp.Compare(a.Version.GetSaveTime(), b.Version.GetSaveTime()) })
	return drafts, err
}

// loadInterruptedSaves finds the saves that were in progress when the process ended.
func (v *Volume) loadInterruptedSaves() (err error) {
	if v.loadedDeletes, err = v.listDrafts(localstate.DeletedTable); err != nil {
		return err
	}
	v.loadedDrafts, err = v.listDrafts(localstate.FlushedTable)
	v.hasUnrecoveredDrafts.Store(true)
	for _, draft := range slices.Concat(v.loadedDeletes, v.loadedDrafts) {
		v.config.Cache.Retain(draft.Version.Content)
	}
	for _, draft := range v.loadedDrafts {
		v.config.Drafts.Update(draft)
	}
	return err
}

// RecoverFlushedDrafts reopens the handles of the previous process, and saves the drafts that none of them
// continues. Call it once before serving clients, when the index is at least as new as it was then.
func (v *Volume) RecoverFlushedDrafts() error {
	defer func() { v.loadedDrafts = nil }()
	defer v.hasUnrecoveredDrafts.Store(false)
	// The draft of a file that was being recreated has named streams but none of its data. Only its handles continue it.
	isRecreation := func(draft *record.Draft) bool {
		return slices.ContainsFunc(v.loadedDeletes, func(deleted *record.Draft) bool { return deleted.Id == draft.Version.Metadata.GetFileId() })
	}
	continuedSaveIDs := v.planRecovery()
	isContinued := func(draft *record.Draft) bool { return isRecreation(draft) || continuedSaveIDs[draft.Version.SaveId] }
	if err := v.recoverSaves(localstate.FlushedTable, slices.DeleteFunc(slices.Clone(v.loadedDrafts), isContinued)); err != nil {
		return err
	}
	v.loadedDrafts = slices.DeleteFunc(v.loadedDrafts, func(draft *record.Draft) bool { return !isContinued(draft) })
	v.recoverOpenFiles()
	v.DiscardStoredDrafts(isRecreation)
	return v.recoverSaves(localstate.FlushedTable, v.loadedDrafts)
}

// UndoInterruptedDeletes restores the files that were being saved by delete and create when the process
// ended. Call it once after RecoverFlushedDrafts and before serving clients, if possible with a current
// index, because on an old copy of the disk those saves may have been completed since. It first carries out
// the deletes that were pending.
func (v *Volume) UndoInterruptedDeletes() error {
	defer func() { v.loadedDeletes = nil }()
	return errors.Join(v.finishPendingDeletes(), v.recoverSaves(localstate.DeletedTable, v.loadedDeletes), v.reportRecentDeletes())
}

// DiscardStoredDrafts removes the loaded drafts for which isStored returns true. One that it cannot remove
// is left to RecoverFlushedDrafts, which handles the same error.
func (v *Volume) DiscardStoredDrafts(isStored func(*record.Draft) bool) {
	v.loadedDrafts = slices.DeleteFunc(v.loadedDrafts, func(draft *record.Draft) bool {
		return isStored(draft) && v.update(func(t *transaction) error {
			t.removeDraftRecord(localstate.FlushedTable, draft)
			return nil
		}) == nil
	})
}

// recoverSaves leaves a save to a timer if the disk is full.
func (v *Volume) recoverSaves(table byte, drafts []*record.Draft) error {
	for _, draft := range drafts {
		save := interruptedSave{table, draft}
		if err := v.recoverSave(save); errors.Is(err, ErrDiskFull) {
			v.config.Logger.Error("the recovery of a file waits for disk space", "name", draft.Version.Name, "error", err)
			if table == localstate.DeletedTable {
				v.pendingUndoIDs.Store(draft.Version.DataId, true)
			}
			v.unrecoveredSaves.Add(save)
		} else if err != nil {
			return fmt.Errorf("recover the interrupted save of %q: %w", draft.Version.Name, err)
		}
	}
	return nil
}

func (v *Volume) recoverSave(save interruptedSave) error {
	err := v.repeatWithComparison(context.Background(), v.update, func(t *transaction) error {
		t.removeDraftRecord(save.table, save.draft)
		if save.table == localstate.DeletedTable {
			return t.restoreDeleted(save.draft)
		}
		t.isRecovery = true
		return t.recoverDraft(save.draft)
	})
	if err != nil || save.draft.DeferredDescriptor == nil {
		return err
	}
	return v.update(func(t *transaction) error { return t.recoverDeferredDescriptor(save.draft) })
}

// recoverDraft saves draft, or makes it a conflict copy if another edit has taken its name since it was flushed. It
// discards a draft of which the name has a later state.
func (t *transaction) recoverDraft(draft *record.Draft) error {
	directoryID, version := t.ResolveDirectoryID(draft.DirectoryId), namespace.CopyVersion(draft.Version)
	found, err := t.volume.avoidDistinctName(t.View, directoryID, version.Name)
	if err != nil {
		return err
	}
	shown := found.shown
	if last := namespace.GetLastLive(shown.Version); namespace.ContinuesDraft(last, version) || namespace.ReplacesDraftData(last, version) {
		return nil
	}
	if found.name != version.Name {
		version.Name = found.name
		draft = proto.CloneOf(draft)
		draft.Version.Name = found.name
	}
	if t.volume.isDraftReplaced(shown, draft) {
		version.Site = t.volume.config.Replica.Site()
		return t.keepUnmerged(staleness.Replacement{Client: localstate.DecodeClient(draft.Client), DirectoryID: directoryID, Version: version, Kind: staleness.ReplacesState})
	}
	_, err = t.saveFile(draft)
	return err
}

// isDraftReplaced reports whether shown keeps its name against draft, whose writer was lost with an earlier process.
func (v *Volume) isDraftReplaced(shown replica.Node, draft *record.Draft) bool {
	version := draft.Version
	hasOtherEdit := namespace.IsLive(shown.Version) && !v.haveSameData(shown.Version, draft.Base) && !v.haveSameData(shown.Version, version)
	isReplaced := shown.Version.GetSaveTime() > version.SaveTime && (hasOtherEdit || v.mayEndDraft(shown, draft))
	return isReplaced && draft.IsDataModified && !namespace.IsDisposable(version.Name, version)
}

// mayEndDraft reports whether shown, which is later than draft, may be a rollback or a removal by the writer of draft that
// the journal lacks.
func (v *Volume) mayEndDraft(shown replica.Node, draft *record.Draft) bool {
	tracker, last := v.config.Recovery.Continuity, namespace.GetLastLive(shown.Version)
	isJournalComplete := tracker != nil && tracker.IsContinuous() && !tracker.IsReplica()
	isOtherFile := draft.IsNew && !merge.IsSameDocument(last.GetMetadata(), draft.Version.Metadata)
	return !isJournalComplete && !isOtherFile && !shown.IsPending && shown.Version.GetSite() == v.config.Replica.Site() &&
		!v.haveSameData(shown.Version, draft.Version)
}

// rebaseOnPublishedState returns draft as an edit of what key shows if that is an earlier state of draft, which another
// copy of the journal has published. Otherwise it returns draft.
func (t *transaction) rebaseOnPublishedState(key namespace.Key, draft *record.Draft) (*record.Draft, error) {
	shown, err := t.Lookup(key)
	if err != nil {
		return nil, err
	}
	rebased := copyDraft(draft)
	if !namespace.ContinuesDraft(draft.Version, shown.Version, draft.EarlierSeriesIds...) {
		if !t.isRecovery || !namespace.ReplacesDraftData(draft.Version, shown.Version, draft.EarlierSeriesIds...) {
			return draft, nil
		}
		// shown has the data of that state, and named streams that draft may lack.
		base := &record.Version{SaveId: namespace.GetDataID(shown.Version), Streams: draft.Base.GetStreams(), Metadata: shown.Version.Metadata}
		if rebased.Version, err = t.mergeWithShown(localstate.DecodeClient(draft.Client), key.DirectoryID, base, draft.Version, shown.Version); rebased.Version == nil {
			return draft, err
		}
	}
	rebased.Base, rebased.FirstBase, rebased.IsNew, rebased.IsDataModified = shown.Version, nil, false, true
	return rebased, nil
}

func (v *Volume) retryRecovery(_ context.Context, save interruptedSave) (isDone bool) {
	err := v.recoverSave(save)
	if save.table == localstate.DeletedTable && !errors.Is(err, ErrDiskFull) {
		v.pendingUndoIDs.Delete(save.draft.Version.DataId)
	}
	return err == nil
}

// IsUndoPending reports whether the delete that tombstone records will be undone once the disk has space.
func (v *Volume) IsUndoPending(tombstone *record.Version) bool {
	_, isPending := v.pendingUndoIDs.Load(namespace.GetDataID(tombstone.Replaced))
	return isPending
}
