package fallback

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A use of a file subscribes the site to all its versions, for recentUseInterval. A use is a save, an open for writing, a failed
// read or one of more than a header. A device that is scanning only renews one. A subscription decides only what is fetched
// ahead: the version served stays without one, until a later one is listed or opened (journal/subscriptions.md).

// unsubscribedCount is the NameState.UnopenedCount of a name without a subscription.
const unsubscribedCount = feed.MaxUnopenedVersionCount + 1

// isSubscribed reports whether the new versions of the name with state are fetched ahead.
func (s *Selector) isSubscribed(state *record.NameState) bool {
	return state.UnopenedCount < unsubscribedCount && s.getAge(state.Time) < recentUseInterval
}

// RecordUse subscribes the site to key. With isScanning it only renews a subscription,
// since a person who follows a large file can count as scanning too.
func (s *Selector) RecordUse(key namespace.Key, isScanning bool) {
	var shared *record.NameState
	_ = s.config.States.Read(func(view *replica.View) (err error) { // The next open reports an error.
		shared, err = s.config.States.GetSharedState(view, key)
		return err
	})
	if isScanning && (shared == nil || !s.isSubscribed(shared)) {
		return
	}
	if s.config.MarkUsed(key.ObjectKey()); shared.GetUnopenedCount() == 0 {
		return
	}
	s.config.States.UpdateForRead(key.DirectoryID, func(t Transaction) error {
		state, err := s.config.States.GetState(t.GetView(), key)
		if err != nil || state.UnopenedCount == 0 {
			return err
		}
		state.UnopenedCount = 0
		t.PutUsedState(key, state)
		shown, err := t.GetView().Lookup(key)
		if namespace.IsLive(shown.Version) && shown.Version.SaveId != state.Served.GetSaveId() {
			t.OnCommit(func() { s.prefetchRetries.Add(key) })
		}
		return err
	})
}
