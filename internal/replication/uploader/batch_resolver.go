package uploader

import (
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/putbatch"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A gateway resolves the races of its own batches as any other, from its journal. If it is lost, another does so from the
// batch object, with the same merge. There the lost put gets the conflict copy whichever edit is the later.

// ResolveLostPut implements feed.ClientConfig.ResolveLostPut. Any number of gateways may call it for one put.
func (u *Uploader) ResolveLostPut(ctx context.Context, lost feed.LostPut) (isResolved bool, err error) {
	header, payload, err := record.DecodeEntryObject(lost.Object)
	if err != nil {
		return false, err
	}
	key := namespace.NewKey(header.DirectoryId, header.Head.Name)
	var entry, held *record.Entry
	var copied replica.Node
	var nameClass conflict.NameClass
	err = u.config.Replica.Read(func(view *replica.View) (err error) {
		if held = view.GetDeferredOutcome(key); !header.Head.IsTombstone {
			nameClass = view.ClassifyName(key, header.Head)
			_, copied, err = view.FindCopy(key, header.Head)
		}
		if err == nil {
			entry, err = view.GetEntry(key)
		}
		return err
	})
	if hasCopy := copied.Version.GetSaveId() == header.Head.SaveId; err != nil || hasCopy {
		return !copied.IsPending, err
	}
	if held.GetVersion().GetSaveId() == header.Head.SaveId {
		return false, nil
	}
	wasStored, hasMissedSave, err := u.readVersionsSince(ctx, header, lost.Intent.BaseGeneration, entry)
	if wasStored || err != nil {
		return wasStored, err
	}
	outcome, winner := mergeLostPut(header, entry), entry.GetVersion()
	if held != nil { // It may be waiting for this batch, and no put may replace it.
		outcome, winner = merge.KeepBoth, held.Version
	}
	if hasMissedSave && outcome == merge.KeepLocal { // Its own site may have shown the put's save before that one.
		outcome = merge.KeepBoth
	}
	isDisposable := nameClass == conflict.NameAuxiliary && namespace.IsEphemeral(key.Name)
	switch {
	case outcome == merge.KeepLocal && (!header.Head.IsTombstone || namespace.IsLive(winner)):
		return false, u.repeatLostPut(ctx, header, payload, entry) // Its outcome ends the member's loss.
	case outcome == merge.KeepRemote || header.Head.IsTombstone || isDisposable:
		return true, nil
	}
	return u.copyLostPut(ctx, lost, header, winner)
}

// readVersionsSince reads the versions of the name of header after baseGeneration, up to entry. It reports whether one holds
// the head of header, and whether the head of one is a save that is neither its parent nor that of entry.
func (u *Uploader) readVersionsSince(ctx context.Context, header *record.EntryHeader, baseGeneration uint64, entry *record.Entry) (wasStored, hasMissedSave bool, err error) {
	if entry.GetGeneration() <= baseGeneration {
		return false, false, nil
	}
	for stored, err := range history.ReadEntries(ctx, u.config.Runtime, u.config.Store, namespace.GetEntryKey(entry), entry.VersionId) {
		if errors.Is(err, record.ErrCorrupt) {
			continue
		}
		if err != nil || stored.Header.Generation <= baseGeneration {
			return false, hasMissedSave, err
		}
		head := stored.Header.Head
		versions := slices.Concat(stored.Header.History, stored.Header.Tombstones, []*record.Version{head})
		if slices.ContainsFunc(versions, func(version *record.Version) bool { return version.SaveId == header.Head.SaveId }) {
			return true, hasMissedSave, nil
		}
		hasMissedSave = hasMissedSave || !head.IsTombstone && head.SaveId != header.ParentSaveId && head.SaveId != entry.Version.SaveId
	}
	return false, hasMissedSave, nil
}

// mergeLostPut returns what the name of header holds after its race with entry.
func mergeLostPut(header *record.EntryHeader, entry *record.Entry) merge.Outcome {
	file := &record.FileChange{
		Version: header.Head, BaseSaveId: header.ParentSaveId, BaseWasLive: header.Parent != nil,
		BaseDataId: header.Parent.GetDataId(), BaseStreams: header.Parent.GetStreams(),
	}
	race, isRacing := replica.FindRace([]*record.Change{{Kind: &record.Change_File{File: file}}}, entry)
	if !isRacing {
		return merge.KeepLocal
	}
	if race.HasEqualContent = namespace.HaveSameContent(header.Head, entry.Version); merge.HasStreamConflict(race) {
		return merge.KeepBoth
	}
	return merge.Content(race).Outcome
}

// repeatLostPut puts the object with header and payload on top of entry.
func (u *Uploader) repeatLostPut(ctx context.Context, header *record.EntryHeader, payload []byte, entry *record.Entry) error {
	stored := namespace.LocateVersion(entry)
	header.Generation, header.Nonce = max(entry.GetGeneration(), header.Generation)+1, u.config.Runtime.Uint64()
	if header.ParentSaveId, header.Parent = stored.GetSaveId(), nil; namespace.IsLive(stored) {
		header.Parent = stored
	}
	namespace.OrderSaveAfter(header.Head, stored, u.config.Replica.FormatVersion())
	intent := &record.Intent{DirectoryId: header.DirectoryId, Name: header.Head.Name, ExpectedEtag: entry.GetEtag(), BaseGeneration: entry.GetGeneration()}
	key := namespace.NewKey(intent.DirectoryId, intent.Name).ObjectKey()
	_, err := u.config.Feed.CommitChain(ctx, feed.EntryPut{Intent: intent, Key: key, Object: record.EncodeEntryObject(header, payload)})
	return err
}

// copyLostPut gives the head of lost a conflict copy, as a pending change of this site, and reports whether that is stored.
func (u *Uploader) copyLostPut(ctx context.Context, lost feed.LostPut, header *record.EntryHeader, winner *record.Version) (isStored bool, err error) {
	location := &record.Location{Key: putbatch.FormatMemberKey(lost.BatchID, lost.Index)}
	stored, err := u.config.Store.Put(ctx, location.Key, lost.Object, objectstore.Condition{})
	if err != nil {
		return false, err
	}
	version := namespace.CopyVersion(header.Head)
	location.VersionId, version.BatchId = stored.VersionID, 0
	version.Content = &record.Content{Size: version.Content.GetSize(), Hash: version.Content.GetHash(), Location: location}
	err = u.config.Replica.ReconcileIn(header.DirectoryId, func(r *replica.Reconciliation) (err error) {
		if members := u.config.Feed.GetOpenBatch(lost.BatchID).GetMembers(); len(members) > lost.Index && members[lost.Index].State == record.BatchMember_STATE_LOST {
			isStored, err = r.KeepLostVersion(header.DirectoryId, version, winner)
		}
		return err
	})
	return isStored, err
}
