package vfs

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/replica"
)

// A save may begin by taking the document from its name, under any temporary name or none. If the document is
// not stored yet and races another office's version, that version then takes the name. The save's last step
// must still be judged against the version that it removed.

// removalLifetime bounds the time between two steps of a save.
const removalLifetime = time.Minute

// removal is a colleague's unstored version that a client has taken from its name. It retains the content
// for removalLifetime.
type removal struct {
	removalKey
	removed *snapshot
}

type removalKey struct {
	client Client
	key    namespace.Key
}

type removalTable struct {
	expiries *timerQueue[*removal]
	// latest maps a removalKey to a *removal.
	latest sync.Map
}

// rememberRemoval runs before client takes shown from key.
func (t *transaction) rememberRemoval(client Client, key namespace.Key, shown replica.Node) error {
	if !shown.IsPending || isWrittenBy(shown.Version, client) || namespace.IsEphemeral(key.Name) {
		return nil
	}
	state, err := getNameState(t.View, key)
	v := t.volume
	added := &removal{removalKey{client, key}, v.newSnapshot(state, shown)}
	t.onCommit(func() {
		v.config.Cache.Retain(shown.Version.Content)
		v.removals.latest.Store(added.removalKey, added)
		v.removals.expiries.add(added)
	})
	return err
}

func (v *Volume) expireRemoval(_ context.Context, expired *removal) (isDone bool) {
	// The transaction excludes a save that has found expired and is about to copy it.
	_ = v.updateIn(expired.key.DirectoryID, func(*transaction) error {
		v.removals.latest.CompareAndDelete(expired.removalKey, expired)
		return nil
	})
	v.config.Cache.Release(expired.removed.version.Content)
	return true
}

// protectRemoved judges save against the version that its client has removed, if the name has had another since.
func (t *transaction) protectRemoved(save overwrite) error {
	v, key := t.volume, removalKey{save.client, save.key}
	value, exists := v.removals.latest.Load(key)
	if !exists {
		return nil
	}
	t.onCommit(func() { v.removals.latest.Delete(key) })
	check := saveCheck{overwrite: save, replaced: value.(*removal).removed}
	version := check.replaced.version
	if v.haveSameData(version, namespace.GetLastLive(save.shown.Version)) || v.haveSameData(version, save.incoming) {
		return nil
	}
	check.draft, check.sourceKey = nil, namespace.Key{} // They relate to the version that took the name.
	if err := t.judgeReplacement(&check); err != nil || check.verdict == conflict.VerdictCurrent {
		return err
	}
	// A version that has raced another needs a copy unless the save is known to build on it.
	if hasRaced := namespace.IsLive(save.shown.Version); !hasRaced && check.verdict == conflict.VerdictAmbiguous {
		return nil
	}
	return t.copyReplaced(save.key.DirectoryID, version)
}
