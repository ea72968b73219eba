package staleness

import (
	"encoding/binary"
	"errors"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// buildPathTable fills an empty PathTable from the load records. Those of release f44568d came without it, so they would not be
// found from a directory that is later restored to the path of theirs.
func (tracker *Tracker) buildPathTable() error {
	var directoryIDs []uint64
	err := tracker.host.Read(func(view *replica.View) error {
		isEmpty := true
		if err := view.ScanLocal([]byte{localstate.PathTable}, func(_, _ []byte) bool { isEmpty = false; return false }); err != nil || !isEmpty {
			return err
		}
		return view.ScanLocal([]byte{localstate.LoadTable}, func(localKey, _ []byte) bool {
			if id := binary.BigEndian.Uint64(localKey[1:]); len(directoryIDs) == 0 || directoryIDs[len(directoryIDs)-1] != id {
				directoryIDs = append(directoryIDs, id)
			}
			return true
		})
	})
	for index := 0; index < len(directoryIDs) && err == nil; index++ {
		id := directoryIDs[index]
		err = tracker.host.UpdateIn(id, func(t *Transaction) error {
			if hash := localstate.ListPathHashes(t.View, id)[0]; hash != 0 { // That of every removed directory.
				t.PutRecord(localstate.MakeKey(localstate.PathTable, hash), &record.PathDirectories{Time: tracker.now().UnixNano(), DirectoryIds: []uint64{id}})
			}
			return nil
		})
	}
	if errors.Is(err, ErrDiskFull) { // It must not prevent a start.
		return nil
	}
	return err
}
