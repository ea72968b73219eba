package vfs

import (
	"context"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// maxFollowedRenameCount bounds the search for a file that another site has renamed.
const maxFollowedRenameCount = 8

// mergeWithShown returns what to save for local, which was made from base, at a name that shows another
// version by now. It returns nil if local adds nothing, or has become a conflict copy because no live file takes its
// named streams. Two edits of the data are left to checkSave.
func (t *transaction) mergeWithShown(client Client, directoryID uint64, base, local, shown *record.Version) (*record.Version, error) {
	race := replica.NewRace(base, local, shown)
	race.IsLocalLater = true
	if merge.HasStreamConflict(race) {
		if err := t.keepUnmerged(staleness.Replacement{Client: client, DirectoryID: directoryID, Version: shown, Kind: staleness.ReplacesStream}); err != nil {
			return nil, err
		}
	}
	result := merge.Content(race)
	if result.Outcome == merge.KeepBoth && namespace.IsLive(shown) {
		result = merge.Streams(race, merge.Local)
	}
	if result.Outcome == merge.KeepRemote {
		hasLiveFile := namespace.IsLive(shown) && merge.IsSameDocument(shown.Metadata, base.GetMetadata())
		if !hasLiveFile && merge.WritesUserStream(race) {
			local.Site = t.volume.config.Replica.Site() // The copy is named after it.
			return nil, t.keepUnmerged(staleness.Replacement{Client: client, DirectoryID: directoryID, Version: local, Kind: staleness.ReplacesStream})
		}
		return nil, nil
	} else if result.Outcome != merge.Combine {
		return local, nil
	}
	combined, err := t.volume.config.Replica.Combine(context.Background(), local, shown, result) // It does not block.
	if err != nil {
		return nil, err
	}
	t.ownedContents = append(t.ownedContents, combined.Content)
	combined.SaveId = GetMergedSaveID(local)
	return combined, nil
}

// GetMergedSaveID returns the save ID of draft if it is merged with a remote change. Recovery must repeat
// the same save, and the working copy keeps draft, whose bytes differ.
func GetMergedSaveID(draft *record.Version) uint64 { return draft.SaveId + 1 }

// followRemoteRenames returns the name that the file of base has now, or key if it has none.
func (t *transaction) followRemoteRenames(key namespace.Key, base *record.Version) (namespace.Key, error) {
	next := key
	for range maxFollowedRenameCount {
		shown, err := t.Lookup(next)
		if namespace.IsLive(shown.Version) && merge.IsSameDocument(shown.Version.Metadata, base.Metadata) {
			return next, nil
		}
		destination := shown.Version.GetMovedTo()
		if destination == nil {
			return key, err
		}
		next = namespace.NewKey(t.ResolveDirectoryID(destination.DirectoryId), destination.Name)
	}
	return key, nil
}

// saveStreamsToCopy handles version, a write of named streams by draft, if its base has left key and
// is now an unchanged conflict copy. It reports whether it has saved version there.
func (t *transaction) saveStreamsToCopy(key namespace.Key, draft *record.Draft, version *record.Version) (isSaved bool, err error) {
	shown, err := t.Lookup(key)
	if err != nil || draft.Base == nil || merge.IsSameDocument(shown.Version.GetMetadata(), draft.Base.Metadata) {
		return false, err
	}
	// The name of a copy has the site of the data's author, or that of the rename.
	for _, dataID := range [...]uint64{draft.Base.DataId, 0} {
		base := namespace.CopyVersion(draft.Base)
		base.DataId = dataID
		copyKey, copied, err := t.FindCopy(key, base)
		if err != nil {
			return false, err
		}
		if !copied.IsLive() || copied.Version.SaveId != base.SaveId {
			continue
		}
		version.Site = t.volume.config.Replica.Site() // It is the base of the next write.
		saved, client := namespace.CopyVersion(version), localstate.DecodeClient(draft.Client)
		saved.Name, saved.Metadata = copied.Version.Name, withContentTimes(copied.Version.Metadata, version.Metadata)
		_, err = t.SaveEdit(copyKey.DirectoryID, saved, copied.Version, t.NewAuthor(client.User, client.GUID))
		t.emit(Event{Kind: EventModified, Path: t.GetChildPath(copyKey.DirectoryID, saved.Name)})
		return err == nil, err
	}
	return false, nil
}

// repeatShown returns what to save for local, the last state of draft, if that adds nothing to shown. Another copy of the
// journal may publish the data of an earlier state, and only a version with a later save ID replaces that. It returns nil
// if there was no such data, or shown is another file.
func repeatShown(draft *record.Draft, local, shown *record.Version) *record.Version {
	if !draft.ReplacesFlushedData || draft.IsDataModified || !namespace.IsLive(shown) || shown.ConflictOf != "" || !merge.IsSameDocument(shown.Metadata, draft.Base.GetMetadata()) {
		return nil
	}
	return &record.Version{
		SaveId: GetMergedSaveID(local), SaveTime: local.SaveTime, User: local.User, Name: shown.Name, Metadata: merge.CopyMetadata(shown.Metadata),
		Author: namespace.GetAuthor(shown), DataId: namespace.GetDataID(shown), LineId: shown.LineId, Content: shown.Content, Streams: shown.Streams,
	}
}
