package vfs

import (
	"context"

	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// maxFollowedRenameCount bounds the search for a file that another site has renamed.
const maxFollowedRenameCount = 8

// mergeWithShown returns what to save for local, which was made from base, at a name that shows another
// version by now. It returns nil if local adds nothing. Two edits of the data are left to checkSave.
func (t *transaction) mergeWithShown(directoryID uint64, base, local, shown *record.Version) (*record.Version, error) {
	race := replica.NewRace(base, local, shown)
	race.IsLocalLater = true
	if merge.HasStreamConflict(race) {
		name, err := t.AddStreamConflictCopy(directoryID, shown)
		if err == nil {
			err = t.announceCopy(directoryID, name)
		}
		if err != nil {
			return nil, err
		}
	}
	result := merge.Content(race)
	if result.Outcome == merge.KeepBoth && namespace.IsLive(shown) {
		result = merge.Streams(race, merge.Local)
	}
	if result.Outcome == merge.KeepRemote {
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
