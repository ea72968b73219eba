package vfs

import (
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// If the process ends between the delete and the create of a save, the gateway has seen only an acknowledged delete, which
// must stand. So the next start reports the deletes that were within their savestep.RecreateTimeout.

func makeRecentDeleteKey(key namespace.Key) []byte {
	return localstate.MakeKey(localstate.RecentDeleteTable, key.DirectoryID, key.Name)
}

// recordRecentDelete runs when client deletes version. A device that has never used the file is not saving it.
func (t *transaction) recordRecentDelete(client Client, key namespace.Key, version *record.Version) error {
	if !isRestorable(key, namespace.DataSize(version)) || version.ConflictOf != "" {
		return nil
	}
	own, err := t.volume.localState.GetLoadRecord(t.View, key, client)
	if own != nil && !own.IsRenamedAside {
		deleted := &record.RecentDelete{Name: version.Name, User: client.User, DataId: namespace.GetDataID(version)}
		t.PutRecord(makeRecentDeleteKey(key), deleted)
		t.onCommit(func() { t.volume.deletedFiles.setLastDelete(client, lastDelete{key, deleted, t.volume.now()}) })
	}
	return err
}

// forgetRecentDelete runs savestep.RecreateTimeout after the delete of version.
func (v *Volume) forgetRecentDelete(key namespace.Key, version *record.Version) {
	v.updateRecordsIn(key.DirectoryID, func(t *transaction) error {
		deleted, err := localstate.Get[record.RecentDelete](t.View, makeRecentDeleteKey(key))
		if deleted.GetDataId() == namespace.GetDataID(version) {
			t.PutLocal(makeRecentDeleteKey(key), nil)
		}
		return err
	})
}

// reportRecentDeletes reports the recent deletes of an earlier process whose names are still unused.
func (v *Volume) reportRecentDeletes() error {
	var localKeys [][]byte
	var deletes []*record.RecentDelete
	err := v.read(func(view *replica.View) error {
		return localstate.Scan(view, []byte{localstate.RecentDeleteTable}, func(localKey []byte, deleted *record.RecentDelete) {
			localKeys, deletes = append(localKeys, slices.Clone(localKey)), append(deletes, deleted)
		})
	})
	for index, deleted := range deletes {
		v.updateRecords(func(t *transaction) error {
			t.PutLocal(localKeys[index], nil)
			return t.reportInterruptedDelete(localstate.ParseNameKey(localKeys[index]), deleted, "the gateway stopped")
		})
	}
	return err
}

// reportInterruptedDelete reports deleted, which cause has followed, if key is still unused.
func (t *transaction) reportInterruptedDelete(key namespace.Key, deleted *record.RecentDelete, cause string) error {
	key.DirectoryID = t.ResolveDirectoryID(key.DirectoryID)
	shown, err := t.Lookup(key)
	isStillDeleted := shown.Version.GetIsTombstone() && !shown.Version.IsRenamed && namespace.GetDataID(shown.Version.Replaced) == deleted.DataId
	if isStillDeleted && !t.volume.IsUndoPending(shown.Version) {
		t.Report(&record.Report{
			Id: shown.Version.SaveId, Kind: record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE, User: deleted.User, DirectoryId: key.DirectoryID, Name: deleted.Name,
			Detail: cause + " just after this file was deleted; if a program was saving it, `sitefs restore` brings it back",
		})
	}
	return err
}
