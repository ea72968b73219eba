package vfs

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The isolated member of a pair serves the version that it had served last, also if it lists a newer one that it cannot fetch.
// Its peer knows that version from before the split, and keeps its ID until the members have merged their load records.

// getActiveSplitTime returns 0 unless the other member of a pair may have served alone within recordLifetime.
func (v *Volume) getActiveSplitTime() int64 {
	if v.config.GetSplitTime == nil {
		return 0
	}
	if splitTime := v.config.GetSplitTime(); !v.isExpired(splitTime) {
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

// keepServedAtSplit precedes the write of next, the NameState of key.
func (t *transaction) keepServedAtSplit(key namespace.Key, next *record.NameState) {
	if splitTime := t.volume.getActiveSplitTime(); splitTime != 0 {
		state, _ := getNameState(t.View, key) // An unreadable state names no version.
		next.SplitDataId, next.SplitTime = getServedAtSplit(state, splitTime), splitTime
	}
}

// mayPeerServeOlderVersion reports whether the other member of a pair may answer an open of key with other data than that of s.
func (v *Volume) mayPeerServeOlderVersion(view *replica.View, key namespace.Key, s *snapshot) (bool, error) {
	splitTime := v.getActiveSplitTime()
	if splitTime == 0 || s.tombstone != nil {
		return false, nil
	}
	state, err := getNameState(view, key)
	dataID := getServedAtSplit(state, splitTime)
	return dataID != 0 && dataID != namespace.GetDataID(s.version), err
}
