package vfs

import (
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

const (
	prefetchRetryInterval = 2 * time.Second
	// resumePageSize is how many names resumePrefetches examines per hold of the locks.
	resumePageSize = 32
)

// fetchHead caches the head of key, which then replaces the version served in an outage.
func (v *Volume) fetchHead(ctx context.Context, key namespace.Key) {
	if ctx.Err() != nil {
		return
	}
	if v.config.IsIndexRebuilding() { // The head passes through versions that clients have replaced or deleted.
		v.prefetchRetries.add(key)
		return
	}
	state, head, err := v.getServedAndHead(key)
	if err == nil && namespace.IsLive(head) && head.Content.GetLocalId() == 0 {
		v.config.Cache.PrefetchManifest(head.Content)
		err = v.config.Cache.Fetch(ctx, head.Content)
		if errors.Is(err, cache.ErrUnavailable) && !objectstore.IsClassified(err) && !errors.Is(err, record.ErrCorrupt) {
			v.prefetchRetries.add(key)
		}
		isNewer := state.GetServed() == nil || state.Served.SaveId != head.GetSaveId() && namespace.IsLater(head, state.Served)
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
	if state, head, err := v.getServedAndHead(key); err == nil && namespace.IsLive(head) && state.Served.GetSaveId() != head.SaveId {
		v.prefetcher.Add(key, namespace.GetAuthorKey(head), head.Content.GetSize())
	}
	return true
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
					if namespace.IsLive(shown.Version) && shown.Version.SaveId != state.Served.GetSaveId() {
						v.prefetchRetries.add(key)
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
