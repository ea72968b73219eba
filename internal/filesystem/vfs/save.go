package vfs

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Unless they say otherwise, the functions in this file need the node's operationLock.

// copyDraft returns a shallow copy of draft.
func copyDraft(draft *record.Draft) *record.Draft {
	return &record.Draft{
		Id: draft.Id, DirectoryId: draft.DirectoryId, Version: draft.Version, Client: draft.Client, IsBaseShared: draft.IsBaseShared, FirstBase: draft.FirstBase,
		Base: draft.Base, WasBaseRecent: draft.WasBaseRecent, IsNew: draft.IsNew, IsDataModified: draft.IsDataModified, KeptBytes: draft.KeptBytes,
		WasTruncated: draft.WasTruncated, HasUnloadedWrites: draft.HasUnloadedWrites, IsLocked: draft.IsLocked, UsesJournal: draft.UsesJournal,
		OverwrittenRanges: draft.OverwrittenRanges, ReadRanges: draft.ReadRanges, StreamWrites: draft.StreamWrites, EarlierSeriesIds: draft.EarlierSeriesIds,
		ReplacesFlushedData: draft.ReplacesFlushedData, DatabaseDataIds: draft.DatabaseDataIds,
	}
}

// locate returns draft at the node's current name.
func (n *node) locate(view *replica.View, draft *record.Draft) *record.Draft {
	located := copyDraft(draft)
	located.DirectoryId, located.Version = n.getKey(view).DirectoryID, namespace.CopyVersion(draft.Version)
	located.Version.Name = n.name
	return located
}

// saveCommit makes c the version of the file and the base of b, and then applies the metadata that has waited for it.
func (b *branch) saveCommit(ctx context.Context, c *commit) error {
	v, file, h, draft := b.volume, b.node, c.author, c.draft
	if b.restoresData(c) { // It is then merged like a write of named streams.
		draft = proto.CloneOf(draft)
		draft.IsDataModified = false
		draft.Version.Author = namespace.GetAuthor(draft.Base)
	}
	err := v.updateWithComparison(ctx, file, func(t *transaction) (err error) {
		saved := &localstate.Snapshot{Version: draft.Version}
		if !file.isDetached {
			if saved, err = t.saveFile(file.locate(t.View, draft)); err != nil {
				return err
			}
			t.emitLocal(h, &h.client, Event{Kind: EventModified, Path: h.getPath(t.View)})
			if draft.IsDataModified && saved.Version != draft.Base && !saved.IsConflictCopy {
				t.assignName(file, file.getKey(t.View), saved.Version)
			} else if !draft.IsDataModified {
				if err := file.recordSavedStreams(t, h.client, saved.Version); err != nil {
					return err
				}
			}
		} else if c.isConfirmed {
			return nil // Detaching the file has released the flushed content.
		}
		t.onCommit(func() { b.recordVersion(c, saved, draft.IsDataModified) })
		t.removeDraft(b)
		t.endRecreate(b)
		return nil
	})
	if err != nil {
		return err
	}
	return b.applyDeferredMetadata(c, true)
}

// recordVersion runs as an effect of the transaction that has made saved of c.
func (b *branch) recordVersion(c *commit, saved *localstate.Snapshot, isDataModified bool) {
	file := b.node
	file.mu.Lock()
	defer file.mu.Unlock()
	b.isSynced = b.isSynced && c.isConfirmed
	for _, other := range file.branches {
		if isDataModified && !saved.IsConflictCopy {
			other.isOvertaken = other != b
		}
	}
	if !isDataModified && file.knownVersion.GetSaveId() == c.draft.Base.GetSaveId() { // Another site has not written these streams.
		file.knownVersion = saved.Version
	}
	b.countLogAppend(c)
	b.setBase(saved)
	b.flushed = nil
	if !c.isConfirmed {
		c.confirm()
		c.advanceBranch(b)
	}
	for _, stream := range b.streams {
		for _, draft := range stream.state.ListDrafts() {
			stream.queueEffects(stream.state.Publish(draft.Content, draft.Placement))
		}
		stream.forgetPublishedWrites()
		stream.closeIfUnused()
	}
	b.publications.RecordEvent(b.volume.now())
	b.metadata = withContentTimes(saved.Version.Metadata, b.metadata)
}

// saveFile checks draft for a conflict and saves it. It returns the next base of the draft's branch,
// and needs no operationLock.
func (t *transaction) saveFile(draft *record.Draft) (base *localstate.Snapshot, err error) {
	if followed, err := t.followReplacedDirectory(draft); err != nil {
		return nil, err
	} else if followed != draft { // The file's own name does not get the data.
		_, err := t.saveFile(followed)
		return &localstate.Snapshot{Version: draft.Version, IsConflictCopy: true}, err
	}
	version := namespace.CopyVersion(draft.Version)
	key := namespace.NewKey(t.ResolveDirectoryID(draft.DirectoryId), version.Name)
	if draft, err = t.rebaseOnPublishedState(key, draft); err != nil {
		return nil, err
	}
	if !draft.IsNew && !draft.IsDataModified {
		version.DataId = namespace.GetDataID(draft.Base)
		version.LineId = draft.Base.LineId
		if key, err = t.followRemoteRenames(key, draft.Base); err != nil {
			return nil, err
		}
		if isSaved, err := t.saveStreamsToCopy(key, draft, version); isSaved || err != nil {
			return &localstate.Snapshot{Version: version}, err
		}
	}
	shown, err := t.Lookup(key)
	if err != nil {
		return nil, err
	}
	if isRedundant, err := t.isRedundantWrite(draft, shown.Version); isRedundant || err != nil {
		if err == nil && draft.ReplacesFlushedData && namespace.IsLive(shown.Version) { // See repeatShown.
			unmodified := copyDraft(draft)
			unmodified.IsDataModified = false
			_, err = t.saveFile(unmodified)
		}
		return &localstate.Snapshot{Version: draft.Base}, err
	}
	if _, isOrphan := t.volume.recovery.orphanedSaveIDs.Load(version.SaveId); isOrphan && t.volume.isDraftReplaced(shown, draft) {
		version.Site = t.volume.config.Replica.Site()
		return &localstate.Snapshot{Version: version, IsConflictCopy: true}, t.keepUnmerged(staleness.Replacement{Client: localstate.DecodeClient(draft.Client), DirectoryID: key.DirectoryID, Version: version, Kind: staleness.ReplacesState})
	}
	if isUndo, err := t.isOutdatedUndo(draft, shown.Version); err != nil {
		return nil, err
	} else if isUndo { // The other edit keeps the name.
		version.Site = t.volume.config.Replica.Site()
		return &localstate.Snapshot{Version: version, IsConflictCopy: true}, t.keepUnmerged(staleness.Replacement{Client: localstate.DecodeClient(draft.Client), DirectoryID: key.DirectoryID, Version: version})
	}
	var opened *record.Version
	if !draft.IsNew {
		opened = cmp.Or(draft.FirstBase, draft.Base)
		current := namespace.GetLastLive(shown.Version)
		if merge.IsSameDocument(current.GetMetadata(), draft.Base.GetMetadata()) {
			version.Name, version.Metadata = current.Name, withContentTimes(merge.KeepBranchAccess(current.Metadata, draft.Base.Metadata), version.Metadata)
		}
	}
	merged := version
	if !draft.IsNew && !isSameVersion(draft.Base, shown.Version) {
		if merged, err = t.mergeWithShown(localstate.DecodeClient(draft.Client), key.DirectoryID, draft.Base, version, shown.Version); merged == nil && err == nil {
			merged = repeatShown(draft, version, shown.Version)
		}
		if merged == nil {
			return &localstate.Snapshot{Version: version}, err
		}
	}
	save := staleness.Save{Client: localstate.DecodeClient(draft.Client), Key: key, Shown: shown, Incoming: merged, Draft: draft}
	save.Spelling = t.volume.findFile(key).getWriterSpelling()
	base, err = t.overwrite(save, func() (*record.Version, error) {
		saved, err := t.SaveEdit(key.DirectoryID, merged, opened, t.NewAuthor(save.Client.User, save.Client.GUID))
		t.RecordDraftOrigin(saved, draft, t.isRecovery)
		t.markSaveByFormerPath(key, saved)
		if err == nil {
			err = t.trackHotJournal(key, draft, saved)
		}
		return saved, err
	})
	if merged != version {
		base = &localstate.Snapshot{Version: version} // The branch lacks the other side's parts.
	}
	return base, err
}
