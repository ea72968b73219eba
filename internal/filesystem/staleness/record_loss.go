package staleness

import (
	"time"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A gateway that has lost its disk gets its load records back from the bucket, except for those that
// were not stored yet. So for as long as they would have lasted, a device without a record counts as
// having loaded an unknown older version.

// mayPeerHaveOlderRecord reports whether a pair's other member, which may still be serving, may have an unmerged
// record of a version older than s. s is nil if any record counts.
func (tracker *Tracker) mayPeerHaveOlderRecord(s *localstate.Snapshot) bool {
	if s != nil && tracker.config.GetSplitTime != nil {
		splitTime, position := tracker.config.GetSplitTime(), tracker.config.GetSplitPosition()
		// Another office may have stored s long after its save. A pending change, such as the delete in a save, hides its position.
		mayPeerLackVersion := s.Version.SaveTime > splitTime-int64(replica.ArrivalWindow) || position != 0 && (s.Sequence == 0 || s.Sequence > position)
		switch {
		case splitTime == 0:
		case s.IsLocalSave() && s.LocalSaveTime < splitTime:
			return false // The peer has served nothing older since, and its earlier records came with that of the save.
		case mayPeerLackVersion && !tracker.config.State.IsExpired(splitTime):
			return true
		}
	}
	return tracker.config.MayLackPeerState != nil && tracker.config.MayLackPeerState()
}

// getBaseLoss returns nil unless records were lost that would not have expired yet. With includesPeer, the
// records of a pair's other member count as lost.
func (tracker *Tracker) getBaseLoss(view *replica.View, includesPeer bool) (*record.BaseLoss, error) {
	if includesPeer {
		now := tracker.now().UnixNano()
		return &record.BaseLoss{Time: now, LastUseTime: now}, nil
	}
	loss, err := localstate.Get[record.BaseLoss](view, localstate.MakeKey(localstate.LossTable, 0))
	if loss == nil || tracker.config.State.IsExpired(loss.Time) {
		return nil, err
	}
	return loss, nil
}

// isLockRecordLost reports whether client may have written the lock file at key, which has no record,
// before a loss.
func (tracker *Tracker) isLockRecordLost(view *replica.View, key namespace.Key, client localstate.Client) (bool, error) {
	if loss, err := tracker.getBaseLoss(view, tracker.mayPeerHaveOlderRecord(nil)); loss == nil {
		return false, err
	}
	shown, err := view.Lookup(key)
	return shown.Version.GetSite() == tracker.config.Replica.Site() && shown.Version.User == client.User, err
}

// mayHaveLostRecord reports whether a lost disk may have had a record of a version older than s.
func (tracker *Tracker) mayHaveLostRecord(view *replica.View, s *localstate.Snapshot) (bool, error) {
	loss, err := tracker.getBaseLoss(view, tracker.mayPeerHaveOlderRecord(s))
	// The second lifetime is for a save that arrived late.
	if loss == nil || tracker.config.State.GetAge(s.Version.SaveTime) > 2*localstate.Lifetime {
		return false, err
	}
	// Deleted content matters only if the delete can be a step of the save that is being checked.
	return s.Tombstone == nil || time.Duration(loss.LastUseTime-s.Tombstone.SaveTime) <= fallback.MaxRetryDelay, nil
}
