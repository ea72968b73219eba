package vfs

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
func (v *Volume) updateRunState(change func(t *transaction, state *record.RunState) bool) error {
	err := v.update(func(t *transaction) error {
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

func (v *Volume) isPairMember() bool { return v.config.MayLackPeerState != nil }

// recordUncleanRestart must run before the replica follows the feed.
func (v *Volume) recordUncleanRestart() error {
	tracker := v.config.Recovery.Continuity
	isCopy := tracker != nil && tracker.HasCopyMarker()
	isPairImage := v.isPairMember() && tracker != nil && tracker.MayBeImage()
	if v.isPairMember() && !isCopy && !isPairImage {
		return nil
	}
	statuses, err := v.config.Replica.ListSites()
	if err != nil {
		return err
	}
	var feedTime int64
	for _, status := range statuses {
		if status.Site == v.config.Replica.Site() {
			feedTime = status.Time
		}
	}
	return v.updateRunState(func(t *transaction, state *record.RunState) bool {
		now := v.now().UnixNano()
		if !v.hasRecentUncleanRestart(state) {
			state.FeedTime, state.FeedPosition = cmp.Or(feedTime, now), t.Position()
		}
		state.LastRestartTime = now
		return state.IsRunning || isCopy || isPairImage
	})
}

// markRunning sets RunState.IsRunning until ctx ends. The sync of the first load record makes that durable.
func (v *Volume) markRunning(ctx context.Context) error {
	if v.isPairMember() {
		return nil
	}
	for _, isRunning := range []bool{true, false} {
		if !isRunning {
			_ = v.config.Runtime.NewEvent().Wait(ctx)
		}
		err := v.updateRunState(func(_ *transaction, state *record.RunState) bool {
			state.IsRunning = isRunning
			return true
		})
		if err != nil {
			v.config.Logger.Warn("cannot write the run state", "is_running", isRunning, "error", err)
		}
	}
	return nil
}

// hasRecentUncleanRestart reports whether state, which may be nil, dates an unclean restart within Lifetime.
func (v *Volume) hasRecentUncleanRestart(state *record.RunState) bool {
	return state.GetLastRestartTime() != 0 && !v.localState.IsExpired(state.LastRestartTime)
}

// mayLackRecordSinceRestart reports whether a restore that looked like a crash may have lost a record of a version older than s.
func (v *Volume) mayLackRecordSinceRestart(view *replica.View, s *localstate.Snapshot) (bool, error) {
	state, err := localstate.GetShared[record.RunState](v.localState, view, makeRunKey())
	if !v.hasRecentUncleanRestart(state) || v.getAge(s.Version.SaveTime) > 2*localstate.Lifetime {
		return false, err
	}
	if s.Tombstone != nil && v.getAge(s.Tombstone.SaveTime) > savestep.AbandonTimeout { // That delete is no step of a save.
		return false, nil
	}
	// A delete or a pending change hides the position at which the data arrived, and a lost index that of the restart.
	if s.Tombstone != nil || s.Sequence == 0 || state.FeedPosition == 0 {
		return s.Version.SaveTime > state.FeedTime, nil
	}
	return s.Sequence > state.FeedPosition, nil
}

// dependsOnLostRecord reports whether the save is current only by a first record, which may be a scanner's after a lost one.
func (check *saveCheck) dependsOnLostRecord() bool {
	mayBeLost := check.found.state == conflict.RecordCurrent && check.found.Record.GetMayFollowLostRecord() && check.found.IsSameSite
	return mayBeLost && !check.isPartial() && check.decideWithRecord(conflict.RecordBoth) != conflict.VerdictCurrent
}

// findVersionBeforeRestart returns the last version before the one that review replaced of which an unclean restart may have
// lost a record, or nil. It returns an error only if a later attempt may succeed.
func (v *Volume) findVersionBeforeRestart(ctx context.Context, review *record.SaveReview) (*record.Version, error) {
	var key namespace.Key
	var state *record.RunState
	err := v.read(func(view *replica.View) (err error) {
		key = namespace.NewKey(view.ResolveDirectoryID(review.DirectoryId), review.Replaced.Name)
		state, err = localstate.Get[record.RunState](view, makeRunKey())
		return err
	})
	if err != nil {
		return nil, err
	} else if !v.config.IsStoreReachable() {
		return nil, ErrUnavailable
	}
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, reviewFetchTimeout)
	defer cancel()
	saves, err := v.config.History.ListSavesSince(ctx, key, v.now().Add(-localstate.Lifetime))
	if err != nil && !v.config.IsStoreReachable() {
		return nil, ErrUnavailable
	} else if err != nil {
		v.config.Logger.Warn("cannot list the versions to compare a save with", "name", key.Name, "error", err)
	}
	for _, save := range saves {
		if save.SaveTime < min(state.GetLastRestartTime(), review.Replaced.SaveTime) && !v.haveSameData(save, review.Replaced) {
			return save, nil
		}
	}
	return nil, nil
}
