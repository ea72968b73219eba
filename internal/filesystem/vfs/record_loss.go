package vfs

import (
	"context"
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

// RecordBaseLoss durably records that clients have used another disk, at lastUseTime (Unix
// nanoseconds, 0 if unknown) and possibly later.
func (v *Volume) RecordBaseLoss(ctx context.Context, lastUseTime int64) error {
	err := v.update(func(t *transaction) error {
		t.AllowOverflow()
		now := v.now().UnixNano() // The other machine's clock may have been ahead.
		t.PutRecord(localstate.MakeKey(localstate.LossTable, 0), &record.BaseLoss{Time: now, LastUseTime: min(lastUseTime, now)})
		return nil
	})
	if err != nil {
		return err
	}
	return v.sync(ctx)
}

// mayPeerHaveOlderRecord reports whether a pair's other member, which may still be serving, may have an unmerged
// record of a version older than s. s is nil if any record counts.
func (v *Volume) mayPeerHaveOlderRecord(s *localstate.Snapshot) bool {
	if s != nil && v.config.GetSplitTime != nil {
		splitTime, position := v.config.GetSplitTime(), v.config.GetSplitPosition()
		// Another office may have stored s long after its save. A pending change, such as the delete in a save, hides its position.
		mayPeerLackVersion := s.Version.SaveTime > splitTime-int64(replica.ArrivalWindow) || position != 0 && (s.Sequence == 0 || s.Sequence > position)
		switch {
		case splitTime == 0:
		case s.IsLocalSave() && s.LocalSaveTime < splitTime:
			return false // The peer has served nothing older since, and its earlier records came with that of the save.
		case mayPeerLackVersion && !v.localState.IsExpired(splitTime):
			return true
		}
	}
	return v.config.MayLackPeerState != nil && v.config.MayLackPeerState()
}

// getBaseLoss returns nil unless records were lost that would not have expired yet. With includesPeer, the
// records of a pair's other member count as lost.
func (v *Volume) getBaseLoss(view *replica.View, includesPeer bool) (*record.BaseLoss, error) {
	if includesPeer {
		now := v.now().UnixNano()
		return &record.BaseLoss{Time: now, LastUseTime: now}, nil
	}
	loss, err := localstate.Get[record.BaseLoss](view, localstate.MakeKey(localstate.LossTable, 0))
	if loss == nil || v.localState.IsExpired(loss.Time) {
		return nil, err
	}
	return loss, nil
}

// isLockRecordLost reports whether client may have written the lock file at key, which has no record,
// before a loss.
func (v *Volume) isLockRecordLost(view *replica.View, key namespace.Key, client Client) (bool, error) {
	if loss, err := v.getBaseLoss(view, v.mayPeerHaveOlderRecord(nil)); loss == nil {
		return false, err
	}
	shown, err := view.Lookup(key)
	return shown.Version.GetSite() == v.config.Replica.Site() && shown.Version.User == client.User, err
}

// mayHaveLostRecord reports whether a lost disk may have had a record of a version older than s.
func (v *Volume) mayHaveLostRecord(view *replica.View, s *localstate.Snapshot) (bool, error) {
	loss, err := v.getBaseLoss(view, v.mayPeerHaveOlderRecord(s))
	// The second lifetime is for a save that arrived late.
	if loss == nil || v.getAge(s.Version.SaveTime) > 2*localstate.Lifetime {
		return false, err
	}
	// Deleted content matters only if the delete can be a step of the save that is being checked.
	return s.Tombstone == nil || time.Duration(loss.LastUseTime-s.Tombstone.SaveTime) <= fallback.MaxRetryDelay, nil
}
