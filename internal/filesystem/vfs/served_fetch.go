package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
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
	// maxRetryDelay is how soon a deleted name must be saved again to count as the same file.
	maxRetryDelay         = 5 * time.Minute
	prefetchRetryInterval = 2 * time.Second
	// resumePageSize is how many names resumePrefetches examines per hold of the locks.
	resumePageSize = 32
)

// prefetchRemoteVersion starts the fetch of a new version of a recently used name.
func (v *Volume) prefetchRemoteVersion(key namespace.Key, before, after *record.Version) error {
	if before.GetSaveId() == after.GetSaveId() {
		return nil
	}
	v.config.Pins.RecordChange(key)
	// A save that follows the rename at once hides its source, and the source's tombstone may be late.
	var carryErr error
	if source := after.GetMovedFrom(); source != nil && after.ConflictOf == "" {
		carryErr = v.carryNameState(namespace.NewKey(source.DirectoryId, source.Name), key, after)
	} else if destination := after.GetMovedTo(); destination != nil {
		carryErr = v.carryNameState(key, namespace.NewKey(destination.DirectoryId, destination.Name), after.Replaced)
	} else if namespace.IsLive(before) && namespace.IsLive(after) && !merge.IsSameDocument(before.Metadata, after.Metadata) {
		carryErr = v.carryToRenamedFile(key, before.Metadata, nil)
	}
	if carryErr != nil {
		return carryErr
	}
	v.preloadNameState(key)
	var state *record.NameState
	var isPinned bool
	err := v.read(func(view *replica.View) (err error) {
		if state, err = getNameState(view, key); err == nil {
			isPinned, err = v.config.Pins.Covers(view, key)
		}
		return err
	})
	if err != nil || state.Time == 0 && !isPinned {
		return err
	}
	if !namespace.IsLive(after) {
		v.recentDeletes.add(key, v.now())
		return nil // This may be the first half of an interrupted save.
	}
	// A local delete has forgotten the version served already, unless it was a step of a save.
	isRemoteDelete := before.GetIsTombstone() && before.Site != v.config.Replica.Site() && !namespace.IsBackupTombstone(before)
	// The two save times can come from different clocks, so the local clock overrides their difference.
	wasRecentlyLive := v.recentDeletes.contains(key, v.now()) || v.getAge(state.Time) <= maxRetryDelay
	if isRemoteDelete && !wasRecentlyLive && time.Duration(after.SaveTime-before.SaveTime) > maxRetryDelay {
		return v.replaceServed(key, state.Served, nil)
	}
	isServedReplaced := state.Served.GetSaveId() == before.GetSaveId()
	// The version served gets its stored form and its last access rights. A pinned file counts as served.
	hasChanged := state.Served.GetContent().GetLocalId() != before.GetContent().GetLocalId() ||
		!bytes.Equal(state.Served.GetMetadata().GetSecurityDescriptor(), before.GetMetadata().GetSecurityDescriptor())
	// A merge with another site's named streams makes a version without an event. The save that it repeats may never be stored.
	repeatsServed := state.Served != nil && namespace.IsLive(before) && namespace.GetDataID(before) == namespace.GetDataID(state.Served)
	countsAsServed := repeatsServed || isPinned && !v.config.IsIndexRebuilding() && namespace.IsLive(before)
	if isServedReplaced && hasChanged || countsAsServed && namespace.IsLater(before, state.Served) && v.config.Cache.IsCached(before.Content) {
		isServedReplaced, err = true, v.replaceServed(key, state.Served, before)
	}
	isLonger := namespace.DataSize(after) > namespace.DataSize(state.Served)
	if isPinned || isLonger && v.getAge(state.Time) < recentUseInterval && v.mayFollowAppends(key) {
		v.config.MarkUsed(key.ObjectKey())
	} else if !v.isSubscribed(state) {
		return err
	}
	if isServedReplaced && !v.config.Cache.IsCached(after.Content) {
		v.arrivals.add(key, v.now().Add(graceInterval), false)
	}
	v.prefetcher.Add(key, namespace.GetAuthorKey(after), after.Content.GetSize())
	return err
}

// replaceServed changes the version served if it is still expected. That is not a use of the name.
func (v *Volume) replaceServed(key namespace.Key, expected, version *record.Version) error {
	return v.updateIn(key.DirectoryID, func(t *transaction) error {
		state, err := getNameState(t.View, key)
		if err == nil && state.Served.GetSaveId() == expected.GetSaveId() {
			state.Served, state.Time = version, cmp.Or(state.Time, v.now().UnixNano())
			t.putRecord(makeLocalKey(nameTable, key.DirectoryID, key.Name), state)
		}
		return err
	})
}

// fetchHead caches the head of key, which then replaces the version served in an outage.
func (v *Volume) fetchHead(ctx context.Context, key namespace.Key) {
	if ctx.Err() != nil {
		return
	}
	if v.config.IsIndexRebuilding() { // The head passes through versions that clients have replaced or deleted.
		v.prefetchRetries.Add(key)
		return
	}
	state, head, err := v.getServedAndHead(key)
	if err == nil && namespace.IsLive(head) && head.Content.GetLocalId() == 0 {
		v.config.Cache.PrefetchManifest(head.Content)
		err = v.config.Cache.Fetch(ctx, head.Content)
		if errors.Is(err, cache.ErrUnavailable) && !objectstore.IsClassified(err) && !errors.Is(err, record.ErrCorrupt) {
			v.prefetchRetries.Add(key)
		}
		isNewer := state.GetServed() == nil || state.Served.SaveId != head.GetSaveId() && namespace.IsLater(head, state.Served)
		if err == nil {
			v.config.Pins.RecordChange(key)
		}
		if err == nil && state.Time != 0 && isNewer && v.config.Cache.IsCached(head.Content) {
			v.config.Cache.SyncContent(ctx, head.Content)
			err = v.advanceServed(key, state, head)
		}
	}
	if err != nil {
		v.config.Logger.Debug("cannot prefetch", "name", key.Name, "error", err)
		return
	}
	if content, _ := v.config.Replica.GetShownContent(key); content == nil || v.config.Cache.IsCached(content) {
		v.announceHead(key)
	}
}

// advanceServed makes head the version served, unless the name's state is no longer expected.
func (v *Volume) advanceServed(key namespace.Key, expected *record.NameState, head *record.Version) error {
	return v.updateIn(key.DirectoryID, func(t *transaction) error {
		state, err := getNameState(t.View, key)
		if err != nil || state.Served.GetSaveId() != expected.Served.GetSaveId() {
			return err
		}
		// A local delete leaves no version served, before and after.
		shown, err := t.Lookup(key)
		if err == nil && (state.Served != nil || shown.Version.GetSaveId() == head.SaveId) {
			state.Served = head
			t.keepServedAtSplit(key, state)
			t.putRecord(makeLocalKey(nameTable, key.DirectoryID, key.Name), state)
		}
		return err
	})
}

func (v *Volume) getServedAndHead(key namespace.Key) (state *record.NameState, head *record.Version, err error) {
	err = v.read(func(view *replica.View) error {
		shown, err := view.Lookup(key)
		if head = shown.Version; err == nil {
			state, err = getNameState(view, key)
		}
		return err
	})
	return state, head, err
}

// retryPrefetch prefetches key again once the store is reachable.
func (v *Volume) retryPrefetch(_ context.Context, key namespace.Key) (isDone bool) {
	if !v.config.IsStoreReachable() {
		return false
	}
	state, head, err := v.getServedAndHead(key)
	if err != nil || !namespace.IsLive(head) {
		return true
	}
	if isFetched := state.Served.GetSaveId() == head.SaveId && v.config.Cache.IsCached(head.Content); !isFetched && v.mayRetryPrefetch(key, state) {
		v.prefetcher.Add(key, namespace.GetAuthorKey(head), head.Content.GetSize())
	}
	return true
}

func (v *Volume) mayRetryPrefetch(key namespace.Key, state *record.NameState) (isPinned bool) {
	if v.isSubscribed(state) || v.mayFollowAppends(key) {
		return true
	}
	_ = v.read(func(view *replica.View) (err error) { // The maintenance of the pins reports an error.
		isPinned, err = v.config.Pins.Covers(view, key)
		return err
	})
	return isPinned
}

// resumePrefetches starts the prefetches that the previous process did not finish, and follows the renames that had no event.
func (v *Volume) resumePrefetches(ctx context.Context) error {
	for next := []byte{nameTable}; next != nil && platform.Sleep(ctx, v.config.Runtime, time.Millisecond) == nil; {
		start, visitedCount := next, 0
		next = nil
		var renames []func() error
		err := v.read(func(view *replica.View) error {
			return view.ScanLocalRange(start, []byte{nameTable + 1}, func(localKey, value []byte) bool {
				if visitedCount++; visitedCount > resumePageSize {
					next = slices.Clone(localKey)
					return false
				}
				state, err := decodeRecord[record.NameState](localKey, value)
				if err == nil && v.getAge(state.Time) < recentUseInterval {
					key := parseNameKey(localKey)
					shown, _ := view.Lookup(key)
					if v.isSubscribed(state) && namespace.IsLive(shown.Version) {
						v.config.MarkUsed(key.ObjectKey()) // A restart forgets which files to ask pushes for.
					}
					if namespace.IsLive(shown.Version) && shown.Version.SaveId != state.Served.GetSaveId() {
						v.prefetchRetries.Add(key)
					}
					if served := state.Served.GetMetadata(); served != nil && !merge.IsSameDocument(served, shown.Version.GetMetadata()) {
						renames = append(renames, func() error { return v.carryToRenamedFile(key, served, shown.Version.GetMovedTo()) })
					}
				}
				return true
			})
		})
		for _, applyRename := range renames {
			err = errors.Join(err, applyRename())
		}
		if err != nil {
			v.config.Logger.Warn("cannot resume prefetches", "error", err)
		}
	}
	return nil
}
