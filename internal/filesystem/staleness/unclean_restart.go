package staleness

import (
	"cmp"
	"context"
	"errors"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A disk image that is newer than the site's last status has the same bytes as the disk after a crash. Clients may have
// loaded versions between the image and the restore, so after either, a device without a load record counts as having
// loaded an older version of any file that has changed since. The members of a pair keep each other's records instead,
// unless one starts from its own disk after a reboot.
// A file-level copy is recognized, and counts as such a restart even after a clean stop or in a pair.

func makeRunKey() []byte { return localstate.MakeKey(localstate.RunTable, 0) }

// updateRunState writes the state if change returns true. A full disk must not prevent a start.
func (tracker *Tracker) updateRunState(change func(t *Transaction, state *record.RunState) bool) error {
	err := tracker.host.UpdateIn(replica.AllDirectories, func(t *Transaction) error {
		t.AllowOverflow()
		state, err := localstate.Get[record.RunState](t.View, makeRunKey())
		if state == nil {
			state = &record.RunState{}
		}
		if err == nil && change(t, state) {
			t.PutRecord(makeRunKey(), state)
		}
		return err
	})
	if errors.Is(err, ErrDiskFull) {
		return nil
	}
	return err
}

func (tracker *Tracker) isPairMember() bool { return tracker.config.MayLackPeerState != nil }

// recordUncleanRestart must run before the replica follows the feed.
func (tracker *Tracker) recordUncleanRestart() error {
	disk := tracker.config.Continuity
	isCopy := disk != nil && disk.HasCopyMarker()
	isPairImage := tracker.isPairMember() && disk != nil && disk.MayBeImage()
	if tracker.isPairMember() && !isCopy && !isPairImage {
		return nil
	}
	statuses, err := tracker.config.Replica.ListSites()
	if err != nil {
		return err
	}
	var feedTime int64
	for _, status := range statuses {
		if status.Site == tracker.config.Replica.Site() {
			feedTime = status.Time
		}
	}
	return tracker.updateRunState(func(t *Transaction, state *record.RunState) bool {
		now := tracker.now().UnixNano()
		if !tracker.hasRecentUncleanRestart(state) {
			state.FeedTime, state.FeedPosition = cmp.Or(feedTime, now), t.Position()
		}
		state.LastRestartTime = now
		return state.IsRunning || isCopy || isPairImage
	})
}

// markRunning sets RunState.IsRunning until ctx ends. The sync of the first load record makes that durable.
func (tracker *Tracker) markRunning(ctx context.Context) error {
	if tracker.isPairMember() {
		return nil
	}
	for _, isRunning := range []bool{true, false} {
		if !isRunning {
			_ = tracker.config.Runtime.NewEvent().Wait(ctx)
		}
		err := tracker.updateRunState(func(_ *Transaction, state *record.RunState) bool {
			state.IsRunning = isRunning
			return true
		})
		if err != nil {
			tracker.config.Logger.Warn("cannot write the run state", "is_running", isRunning, "error", err)
		}
	}
	return nil
}

// hasRecentUncleanRestart reports whether state, which may be nil, dates an unclean restart within Lifetime.
func (tracker *Tracker) hasRecentUncleanRestart(state *record.RunState) bool {
	return state.GetLastRestartTime() != 0 && !tracker.config.State.IsExpired(state.LastRestartTime)
}

// mayLackRecordSinceRestart reports whether a restore that looked like a crash may have lost a record of a version older than s.
func (tracker *Tracker) mayLackRecordSinceRestart(view *replica.View, s *localstate.Snapshot) (bool, error) {
	state, err := localstate.GetShared[record.RunState](tracker.config.State, view, makeRunKey())
	if !tracker.hasRecentUncleanRestart(state) || tracker.config.State.GetAge(s.Version.SaveTime) > 2*localstate.Lifetime {
		return false, err
	}
	if s.Tombstone != nil && tracker.config.State.GetAge(s.Tombstone.SaveTime) > savestep.AbandonTimeout { // That delete is no step of a save.
		return false, nil
	}
	// A delete or a pending change hides the position at which the data arrived, and a lost index that of the restart.
	if s.Tombstone != nil || s.Sequence == 0 || state.FeedPosition == 0 {
		return s.Version.SaveTime > state.FeedTime, nil
	}
	return s.Sequence > state.FeedPosition, nil
}

// dependsOnLostRecord reports whether the save is current only by a first record, which may be a scanner's after a lost one.
func (check *Check) dependsOnLostRecord() bool {
	mayBeLost := check.Found.State == conflict.RecordCurrent && check.Found.Record.GetMayFollowLostRecord() && check.Found.IsSameSite
	return mayBeLost && !check.isPartial() && check.decideWithRecord(conflict.RecordBoth) != conflict.VerdictCurrent
}

// findVersionBeforeRestart returns the last version before the one that recheck replaced of which an unclean restart may have
// lost a record, or nil. It returns an error only if a later attempt may succeed.
func (tracker *Tracker) findVersionBeforeRestart(ctx context.Context, recheck *record.SaveReview) (*record.Version, error) {
	var key namespace.Key
	var state *record.RunState
	err := tracker.host.Read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(recheck.DirectoryId), recheck.Replaced.Name)
		state, err = localstate.Get[record.RunState](view, makeRunKey())
		return err
	})
	if err != nil {
		return nil, err
	} else if !tracker.config.IsStoreReachable() {
		return nil, ErrUnavailable
	}
	ctx, cancel := tracker.config.Runtime.WithTimeout(ctx, recheckFetchTimeout)
	defer cancel()
	saves, err := tracker.config.History.ListSavesSince(ctx, key, tracker.now().Add(-localstate.Lifetime))
	if err != nil && !tracker.config.IsStoreReachable() {
		return nil, ErrUnavailable
	} else if err != nil {
		tracker.config.Logger.Warn("cannot list the versions to compare a save with", "name", key.Name, "error", err)
	}
	for _, save := range saves {
		if save.SaveTime < min(state.GetLastRestartTime(), recheck.Replaced.SaveTime) && !tracker.config.Contents.HaveSameData(save, recheck.Replaced) {
			return save, nil
		}
	}
	return nil, nil
}
