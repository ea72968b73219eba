package vfs

import (
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A colleague's partial save makes a version of this office that still has another office's changes, which no lock orders.

// findReplacedRemote returns record.NameState.ReplacedRemote for after a local save over shown, which may be nil, at key.
func (t *transaction) findReplacedRemote(key namespace.Key, shown *record.Version) (*record.Version, error) {
	last := namespace.GetLastLive(shown)
	if last == nil {
		return nil, nil
	}
	if namespace.GetAuthor(last).GetSite() != t.volume.config.Replica.Site() {
		return &record.Version{SaveId: last.SaveId, DataId: last.DataId, SaveTime: last.SaveTime, Content: last.Content, Streams: last.Streams}, nil
	}
	state, err := localstate.GetNameState(t.View, key)
	return state.GetReplacedRemote(), err
}

// overwritesRemoteChange reports whether the patch of check overwrites, unread, a change of such a version that its device
// lacks. It can fail like getOrigin.
func (t *transaction) overwritesRemoteChange(check *saveCheck) (bool, error) {
	state, err := localstate.GetNameState(t.View, check.key)
	remote := state.GetReplacedRemote()
	if err != nil || remote.GetSaveTime() <= check.found.Record.GetSaveTime() {
		return false, err
	}
	key := comparisonKey{savedID: check.incoming.SaveId, newerID: remote.SaveId, kind: conflict.CompareUnreadRanges}
	origin, err := t.compareWithOpened(key, check.found, remote, getData(check.incoming), listUnreadRanges(check.draft))
	return origin == conflict.OriginOlder, err
}
