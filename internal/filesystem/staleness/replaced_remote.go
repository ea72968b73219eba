package staleness

import (
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
)

// A colleague's partial save makes a version of this office that still has another office's changes, which no lock orders.

// overwritesRemoteChange reports whether the patch of check overwrites, unread, a change of such a version that its device
// lacks. It can fail like GetOrigin.
func (t *Transaction) overwritesRemoteChange(check *Check) (bool, error) {
	state, err := localstate.GetNameState(t.View, check.Key)
	remote := state.GetReplacedRemote()
	if err != nil || remote.GetSaveTime() <= check.Found.Record.GetSaveTime() {
		return false, err
	}
	key := comparison.Key{SavedID: check.Incoming.SaveId, NewerID: remote.SaveId, Kind: conflict.CompareUnreadRanges}
	origin, err := t.compareWithOpened(key, check.Found, remote, comparison.GetData(check.Incoming), listUnreadRanges(check.Draft))
	return origin == conflict.OriginOlder, err
}
