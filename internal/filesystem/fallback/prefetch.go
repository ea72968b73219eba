package fallback

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// This file prefetches the new versions of recently used names.

const (
	// recentUseInterval is how long after its last use a name's new versions are prefetched.
	recentUseInterval = 3 * 24 * time.Hour
	// MaxRetryDelay is how soon a deleted name must be saved again to count as the same file.
	MaxRetryDelay         = 5 * time.Minute
	prefetchRetryInterval = 2 * time.Second
	// resumePageSize is how many names ResumePrefetches examines per hold of the locks.
	resumePageSize = 32
)

// ApplyChange follows another site's change of key. It starts the fetch of a new version of a recently used name.
func (s *Selector) ApplyChange(key namespace.Key, before, after *record.Version) error {
	if before.GetSaveId() == after.GetSaveId() {
		return nil
	}
	s.config.Pins.RecordChange(key)
	// A save that follows the rename at once hides its source, and the source's tombstone may be late.
	var carryErr error
	if source := after.GetMovedFrom(); source != nil && after.ConflictOf == "" {
		carryErr = s.carryNameState(namespace.NewKey(source.DirectoryId, source.Name), key, after)
	} else if destination := after.GetMovedTo(); destination != nil {
		carryErr = s.carryNameState(key, namespace.NewKey(destination.DirectoryId, destination.Name), after.Replaced)
	} else if namespace.IsLive(before) && namespace.IsLive(after) && !merge.IsSameDocument(before.Metadata, after.Metadata) {
		carryErr = s.carryToRenamedFile(key, before.Metadata, nil)
	}
	if carryErr != nil {
		return carryErr
	}
	s.config.States.PreloadState(key)
	var state *record.NameState
	var isPinned bool
	err := s.config.States.Read(func(view *replica.View) (err error) {
		if state, err = s.config.States.GetState(view, key); err == nil {
			isPinned, err = s.config.Pins.Covers(view, key)
		}
		return err
	})
	if err != nil || state.Time == 0 && !isPinned {
		return err
	}
	if !namespace.IsLive(after) {
		s.recentDeletes.add(key, s.now())
		return nil // This may be the first half of an interrupted save.
	}
	// A local delete has forgotten the version served already, unless it was a step of a save.
	isRemoteDelete := before.GetIsTombstone() && before.Site != s.config.Replica.Site() && !namespace.IsBackupTombstone(before)
	// The two save times can come from different clocks, so the local clock overrides their difference.
	wasRecentlyLive := s.recentDeletes.contains(key, s.now()) || s.getAge(state.Time) <= MaxRetryDelay
	if isRemoteDelete && !wasRecentlyLive && time.Duration(after.SaveTime-before.SaveTime) > MaxRetryDelay {
		return s.replaceServed(key, state.Served, nil)
	}
	isServedReplaced := state.Served.GetSaveId() == before.GetSaveId()
	// The version served gets its stored form and its last access rights. A pinned file counts as served.
	hasChanged := state.Served.GetContent().GetLocalId() != before.GetContent().GetLocalId() ||
		!bytes.Equal(state.Served.GetMetadata().GetSecurityDescriptor(), before.GetMetadata().GetSecurityDescriptor())
	// A merge with another site's named streams makes a version without an event. The save that it repeats may never be stored.
	repeatsServed := state.Served != nil && namespace.IsLive(before) && namespace.GetDataID(before) == namespace.GetDataID(state.Served)
	countsAsServed := repeatsServed || isPinned && !s.config.IsIndexRebuilding() && namespace.IsLive(before)
	if isServedReplaced && hasChanged || countsAsServed && namespace.IsLater(before, state.Served) && s.config.Cache.IsCached(before.Content) {
		isServedReplaced, err = true, s.replaceServed(key, state.Served, before)
	}
	isLonger := namespace.DataSize(after) > namespace.DataSize(state.Served)
	isFollowed := isPinned || isLonger && s.getAge(state.Time) < recentUseInterval && s.config.Files.MayFollowAppends(key)
	if isFollowed {
		s.config.MarkUsed(key.ObjectKey())
	}
	isFetchedAhead := isFollowed || s.isSubscribed(state)
	s.arrivals.addVersion(key, after, isServedReplaced && before != nil, isFetchedAhead, s.now())
	if isFetchedAhead {
		s.prefetcher.Add(key, namespace.GetAuthorKey(after), after.Content.GetSize())
	}
	return err
}

// replaceServed changes the version served if it is still expected. That is not a use of the name.
func (s *Selector) replaceServed(key namespace.Key, expected, version *record.Version) error {
	return s.config.States.Update(key.DirectoryID, func(t Transaction) error {
		state, err := s.config.States.GetState(t.GetView(), key)
		if err == nil && state.Served.GetSaveId() == expected.GetSaveId() {
			state.Served, state.Time = version, cmp.Or(state.Time, s.now().UnixNano())
			t.PutState(key, state)
		}
		return err
	})
}

// fetchHead caches the head of key, which then replaces the version served in an outage.
func (s *Selector) fetchHead(ctx context.Context, key namespace.Key) {
	if ctx.Err() != nil {
		return
	}
	if s.config.IsIndexRebuilding() { // The head passes through versions that clients have replaced or deleted.
		s.prefetchRetries.Add(key)
		return
	}
	state, head, err := s.getStateAndHead(key)
	if err == nil && namespace.IsLive(head) && head.Content.GetLocalId() == 0 {
		s.config.Cache.PrefetchManifest(head.Content)
		err = s.config.Cache.Fetch(ctx, head.Content)
		if errors.Is(err, cache.ErrUnavailable) && !objectstore.IsClassified(err) && !errors.Is(err, record.ErrCorrupt) {
			s.prefetchRetries.Add(key)
		}
		isNewer := state.GetServed() == nil || state.Served.SaveId != head.GetSaveId() && namespace.IsLater(head, state.Served)
		if err == nil {
			s.config.Pins.RecordChange(key)
		}
		if err == nil && state.Time != 0 && isNewer && s.config.Cache.IsCached(head.Content) {
			s.config.Cache.SyncContent(ctx, head.Content)
			err = s.advanceServed(key, state, head)
		}
	}
	if err != nil {
		s.config.Logger.Debug("cannot prefetch", "name", key.Name, "error", err)
		return
	}
	defer s.arrivals.changed.Broadcast()
	examined := s.arrivals.get(key)
	if content, _ := s.config.Replica.GetShownContent(key); content == nil || s.config.Cache.IsCached(content) {
		s.announceHead(key, examined)
	} else {
		s.announceToListers(key, head)
	}
}

// advanceServed makes head the version served, unless the name's state is no longer expected.
func (s *Selector) advanceServed(key namespace.Key, expected *record.NameState, head *record.Version) error {
	return s.config.States.Update(key.DirectoryID, func(t Transaction) error {
		state, err := s.config.States.GetState(t.GetView(), key)
		if err != nil || state.Served.GetSaveId() != expected.Served.GetSaveId() {
			return err
		}
		// A local delete leaves no version served, before and after.
		shown, err := t.GetView().Lookup(key)
		if err == nil && (state.Served != nil || shown.Version.GetSaveId() == head.SaveId) {
			if state.Served = head; shown.Version.GetSaveId() == head.SaveId {
				state.PartialReadSaveTime = 0
			}
			t.KeepServedAtSplit(key, state)
			t.PutState(key, state)
		}
		return err
	})
}

// RunPrefetchRetries repeats the prefetches that have failed, until ctx ends.
func (s *Selector) RunPrefetchRetries(ctx context.Context) error {
	return s.prefetchRetries.Run(ctx, s.retryPrefetch)
}

// retryPrefetch prefetches key again once the store is reachable.
func (s *Selector) retryPrefetch(_ context.Context, key namespace.Key) (isDone bool) {
	if !s.config.IsStoreReachable() {
		return false
	}
	state, head, err := s.getStateAndHead(key)
	if err != nil || !namespace.IsLive(head) {
		return true
	}
	if isFetched := state.Served.GetSaveId() == head.SaveId && s.config.Cache.IsCached(head.Content); !isFetched && s.mayRetryPrefetch(key, state) {
		s.prefetcher.Add(key, namespace.GetAuthorKey(head), head.Content.GetSize())
	}
	return true
}

func (s *Selector) mayRetryPrefetch(key namespace.Key, state *record.NameState) (isPinned bool) {
	if s.isSubscribed(state) || s.config.Files.MayFollowAppends(key) {
		return true
	}
	_ = s.config.States.Read(func(view *replica.View) (err error) { // The maintenance of the pins reports an error.
		isPinned, err = s.config.Pins.Covers(view, key)
		return err
	})
	return isPinned
}

// ResumePrefetches starts the prefetches that the previous process did not finish, and follows the renames that had no event.
func (s *Selector) ResumePrefetches(ctx context.Context) error {
	for next := new(namespace.Key); next != nil && platform.Sleep(ctx, s.config.Runtime, time.Millisecond) == nil; {
		start, visitedCount := *next, 0
		next = nil
		var renames []func() error
		err := s.config.States.Read(func(view *replica.View) error {
			return s.config.States.ScanStates(view, start, func(key namespace.Key, state *record.NameState) bool {
				if visitedCount++; visitedCount > resumePageSize {
					next = &key
					return false
				}
				if state != nil && s.getAge(state.Time) < recentUseInterval {
					shown, _ := view.Lookup(key)
					if s.isSubscribed(state) && namespace.IsLive(shown.Version) {
						s.config.MarkUsed(key.ObjectKey()) // A restart forgets which files to ask pushes for.
					}
					if namespace.IsLive(shown.Version) && shown.Version.SaveId != state.Served.GetSaveId() {
						s.prefetchRetries.Add(key)
					}
					if served := state.Served.GetMetadata(); served != nil && !merge.IsSameDocument(served, shown.Version.GetMetadata()) {
						renames = append(renames, func() error { return s.carryToRenamedFile(key, served, shown.Version.GetMovedTo()) })
					}
				}
				return true
			})
		})
		for _, applyRename := range renames {
			err = errors.Join(err, applyRename())
		}
		if err != nil {
			s.config.Logger.Warn("cannot resume prefetches", "error", err)
		}
	}
	return nil
}
