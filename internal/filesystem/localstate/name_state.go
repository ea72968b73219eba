package localstate

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The isolated member of a pair serves the version that it had served last, also if it lists a newer one that it cannot fetch.
// Its peer knows that version from before the split, and keeps its ID until the members have merged their load records.

// getActiveSplitTime returns 0 unless the other member of a pair may have served alone within Lifetime.
func (store *Store) getActiveSplitTime() int64 {
	if store.getSplitTime == nil {
		return 0
	}
	if splitTime := store.getSplitTime(); !store.IsExpired(splitTime) {
		return splitTime
	}
	return 0
}

// getServedAtSplit returns the data ID that state.Served had at splitTime, or 0.
func getServedAtSplit(state *record.NameState, splitTime int64) uint64 {
	if state.GetSplitTime() == splitTime {
		return state.SplitDataId
	} else if state.GetServed() != nil && state.Time <= splitTime {
		return namespace.GetDataID(state.Served)
	}
	return 0
}

// KeepServedAtSplit precedes the write of next, the NameState of key.
func (t *Transaction) KeepServedAtSplit(key namespace.Key, next *record.NameState) {
	if splitTime := t.Store.getActiveSplitTime(); splitTime != 0 {
		state, _ := GetNameState(t.View, key) // An unreadable state names no version.
		next.SplitDataId, next.SplitTime = getServedAtSplit(state, splitTime), splitTime
	}
}

// MayPeerServeOlderVersion reports whether the other member of a pair may answer an open of key with other data than that of s.
func (store *Store) MayPeerServeOlderVersion(view *replica.View, key namespace.Key, s *Snapshot) (bool, error) {
	splitTime := store.getActiveSplitTime()
	if splitTime == 0 || s.Tombstone != nil {
		return false, nil
	}
	state, err := GetNameState(view, key)
	dataID := getServedAtSplit(state, splitTime)
	return dataID != 0 && dataID != namespace.GetDataID(s.Version), err
}

// GetNameState never returns a nil state without an error. The caller may modify the result.
func GetNameState(view *replica.View, key namespace.Key) (*record.NameState, error) {
	state, err := Get[record.NameState](view, MakeKey(NameTable, key.DirectoryID, key.Name))
	if state == nil {
		state = &record.NameState{}
	}
	return state, err
}

func (t *Transaction) PutNameState(key namespace.Key, state *record.NameState) {
	t.KeepServedAtSplit(key, state)
	state.Time = t.Store.runtime.Now().UnixNano()
	t.PutRecord(MakeKey(NameTable, key.DirectoryID, key.Name), state)
}
