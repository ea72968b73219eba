package staleness

import (
	"context"
	"errors"
	"slices"
	"sync"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
)

// A save may begin by taking the document from its name, under any temporary name or none. Another version can
// then take the name. The save's last step must still be judged against the version that it removed, by what
// the device had loaded at the removal.

// removal is a version that a client has taken from its name, and may not have loaded. It retains the content
// for savestep.GapTimeout.
type removal struct {
	removalKey
	removed *localstate.Snapshot
	found   DeviceRecord
}

type removalKey struct {
	client localstate.Client
	key    namespace.Key
}

type removalTable struct {
	expiries *platform.TimerQueue[*removal]
	// byKey maps a removalKey to a []*removal, which only transactions on its directory replace.
	byKey sync.Map
}

func (r *removalTable) listRemovals(key removalKey) []*removal {
	value, _ := r.byKey.Load(key)
	removals, _ := value.([]*removal)
	return removals
}

// RecordRemoval runs before client takes shown from key.
func (t *Transaction) RecordRemoval(client localstate.Client, key namespace.Key, shown replica.Node) error {
	return errors.Join(t.rememberRemoval(client, key, shown), t.unmarkMovedAside(client, key))
}

// rememberRemoval adds a removal, unless the device certainly has shown.
func (t *Transaction) rememberRemoval(client localstate.Client, key namespace.Key, shown replica.Node) error {
	state, err := localstate.GetNameState(t.View, key)
	if isOwnLockFile := namespace.IsDisposable(key.Name, shown.Version) && localstate.IsWrittenBy(shown.Version, client); err != nil || isOwnLockFile {
		return err
	}
	tracker := t.Tracker
	added := &removal{removalKey: removalKey{client, key}, removed: tracker.config.State.NewSnapshot(state, shown)}
	if added.found, err = tracker.FindRecord(t.View, key, client, added.removed); err != nil {
		return err
	}
	// Users delete whole trees that they never opened.
	isPlainDelete := added.found.State == conflict.RecordNone && !shown.IsPending && !added.removed.IsRecent
	if added.found.State == conflict.RecordCurrent || isPlainDelete || added.found.HasMovedAside(shown.Version) {
		return nil
	}
	t.OnCommit(func() {
		tracker.config.Cache.Retain(shown.Version.Content)
		tracker.removals.byKey.Store(added.removalKey, append(tracker.removals.listRemovals(added.removalKey), added))
		tracker.removals.expiries.Add(added)
	})
	return nil
}

func (tracker *Tracker) expireRemoval(_ context.Context, expired *removal) (isDone bool) {
	// The transaction excludes a save that has found expired and is about to copy it.
	_ = tracker.host.UpdateIn(expired.key.DirectoryID, func(*Transaction) error {
		removals := tracker.removals.listRemovals(expired.removalKey)
		if removals = removals[slices.Index(removals, expired)+1:]; len(removals) == 0 {
			tracker.removals.byKey.Delete(expired.removalKey)
		} else {
			tracker.removals.byKey.Store(expired.removalKey, removals)
		}
		return nil
	})
	tracker.config.Cache.Release(expired.removed.Version.Content)
	return true
}

// protectRemoved judges save against the versions that its client has removed, if the name has had another since. It
// returns the save ID of the last one that is possibly overwritten, or 0.
func (t *Transaction) protectRemoved(save Save) (markedSaveID uint64, err error) {
	tracker, key := t.Tracker, removalKey{save.Client, save.Key}
	removals := tracker.removals.listRemovals(key)
	if len(removals) == 0 {
		return 0, nil
	}
	t.OnCommit(func() { tracker.removals.byKey.Delete(key) })
	found, err := tracker.FindOwnRecord(t.View, save.Key, save.Client, namespace.GetLastLive(save.Shown.Version))
	if err != nil {
		return 0, err
	}
	hasRaced := namespace.IsLive(save.Shown.Version) && !found.State.HasVersion()
	for _, r := range removals {
		version := r.removed.Version
		if tracker.config.Contents.HaveSameData(version, namespace.GetLastLive(save.Shown.Version)) || tracker.config.Contents.HaveSameData(version, save.Incoming) {
			continue
		}
		check := Check{Save: save, Replaced: r.removed, Found: r.found, evidence: conflict.Evidence{HasRaced: hasRaced}}
		check.Draft, check.SourceKey = nil, namespace.Key{} // They relate to the version that took the name.
		err := t.judgeReplacement(&check)
		if err == nil {
			err = t.Executor.ApplyDecision(check.Decision, Replacement{Client: save.Client, DirectoryID: save.Key.DirectoryID, Version: version}, "evidence", (*loggedEvidence)(&check))
		}
		if err != nil {
			return 0, err
		}
		if check.Marks {
			markedSaveID = version.SaveId
		}
	}
	return markedSaveID, nil
}
