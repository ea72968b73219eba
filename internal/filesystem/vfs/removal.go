package vfs

import (
	"context"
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
	found   deviceRecord
}

type removalKey struct {
	client Client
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

// rememberRemoval runs before client takes shown from key.
func (t *transaction) rememberRemoval(client Client, key namespace.Key, shown replica.Node) error {
	state, err := localstate.GetNameState(t.View, key)
	if isOwnLockFile := namespace.IsDisposable(key.Name, shown.Version) && localstate.IsWrittenBy(shown.Version, client); err != nil || isOwnLockFile {
		return err
	}
	v := t.volume
	added := &removal{removalKey: removalKey{client, key}, removed: v.localState.NewSnapshot(state, shown)}
	if added.found, err = v.findRecord(t.View, key, client, added.removed); err != nil {
		return err
	}
	// Users delete whole trees that they never opened.
	isPlainDelete := added.found.state == conflict.RecordNone && !shown.IsPending && !added.removed.IsRecent
	if added.found.state == conflict.RecordCurrent || isPlainDelete || added.found.hasMovedAside(shown.Version) {
		return nil
	}
	t.onCommit(func() {
		v.config.Cache.Retain(shown.Version.Content)
		v.removals.byKey.Store(added.removalKey, append(v.removals.listRemovals(added.removalKey), added))
		v.removals.expiries.Add(added)
	})
	return nil
}

func (v *Volume) expireRemoval(_ context.Context, expired *removal) (isDone bool) {
	// The transaction excludes a save that has found expired and is about to copy it.
	_ = v.updateIn(expired.key.DirectoryID, func(*transaction) error {
		removals := v.removals.listRemovals(expired.removalKey)
		if removals = removals[slices.Index(removals, expired)+1:]; len(removals) == 0 {
			v.removals.byKey.Delete(expired.removalKey)
		} else {
			v.removals.byKey.Store(expired.removalKey, removals)
		}
		return nil
	})
	v.config.Cache.Release(expired.removed.Version.Content)
	return true
}

// protectRemoved judges save against the versions that its client has removed, if the name has had another since. It
// returns the save ID of the last one that is possibly overwritten, or 0.
func (t *transaction) protectRemoved(save overwrite) (markedSaveID uint64, err error) {
	v, key := t.volume, removalKey{save.client, save.key}
	removals := v.removals.listRemovals(key)
	if len(removals) == 0 {
		return 0, nil
	}
	t.onCommit(func() { v.removals.byKey.Delete(key) })
	found, err := v.findOwnRecord(t.View, save.key, save.client, namespace.GetLastLive(save.shown.Version))
	if err != nil {
		return 0, err
	}
	hasRaced := namespace.IsLive(save.shown.Version) && !found.state.HasVersion()
	for _, r := range removals {
		version := r.removed.Version
		if v.haveSameData(version, namespace.GetLastLive(save.shown.Version)) || v.haveSameData(version, save.incoming) {
			continue
		}
		check := saveCheck{overwrite: save, replaced: r.removed, found: r.found, evidence: conflict.Evidence{HasRaced: hasRaced}}
		check.draft, check.sourceKey = nil, namespace.Key{} // They relate to the version that took the name.
		err := t.judgeReplacement(&check)
		if err == nil {
			err = t.applyDecision(check.Decision, replacement{client: save.client, directoryID: save.key.DirectoryID, version: version}, "evidence", (*loggedEvidence)(&check))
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
