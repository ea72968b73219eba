package history

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

const roundTripTime = 280 * time.Millisecond

// remoteStore holds the entry objects of one name, and delays and counts reads.
type remoteStore struct {
	objectstore.Store
	entry     *record.Entry
	readCount atomic.Int64
	// objects is keyed by version ID, which memstore searches in linear time.
	objects map[string]objectstore.Object
}

func (s *remoteStore) Get(ctx context.Context, _ string, options objectstore.GetOptions) (objectstore.Object, error) {
	s.readCount.Add(1)
	time.Sleep(roundTripTime)
	return s.objects[options.VersionID], ctx.Err()
}

func (s *remoteStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	s.readCount.Add(1)
	time.Sleep(roundTripTime)
	return s.Store.ListVersions(ctx, options)
}

func getSaveTime(saveID uint64) time.Time { return time.UnixMilli(int64(saveID) * 300) }

// addSaves stores count saves by user, and returns the last save ID.
func (s *remoteStore) addSaves(t *testing.T, user string, count int) (saveID uint64) {
	for range count {
		parent := s.entry.GetVersion()
		saveID = parent.GetSaveId() + 1
		head := newSave(saveID, getSaveTime(saveID).UnixMilli())
		head.User, head.Content = user, &record.Content{Size: int64(saveID), Hash: []byte(user)}
		header := &record.EntryHeader{DirectoryId: namespace.RootID, Generation: saveID, Head: head, Parent: parent, ParentSaveId: parent.GetSaveId()}
		body := record.EncodeEntryObject(header, nil)
		stored, err := s.Put(t.Context(), namespace.NewKey(namespace.RootID, head.Name).ObjectKey(), body, objectstore.Condition{})
		require.NoError(t, err)
		s.objects[stored.VersionID] = objectstore.Object{Version: stored, LastModified: time.Now(), Body: body}
		s.entry = &record.Entry{DirectoryId: namespace.RootID, Generation: saveID, Version: head, VersionId: stored.VersionID}
	}
	return saveID
}

func TestRetainedVersionsAreListedBehindAnyNumberOfSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &remoteStore{Store: memstore.New(time.Now), objects: map[string]objectstore.Object{}}
		state, err := index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: store})
		require.NoError(t, err)
		reader := NewReader(Config{Runtime: platform.System{}, Index: state, Store: store})
		readTimeline := func(since time.Time) (Timeline, error) {
			ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
			defer cancel()
			return reader.ReadTimeline(ctx, store.entry, since)
		}
		expectedIDs := []uint64{store.addSaves(t, "ana", 1), store.addSaves(t, "ben", 500), store.addSaves(t, "ana", 1)}
		store.addSaves(t, "ben", cachedObjectCount+1000)
		_, err = readTimeline(time.Time{})
		require.ErrorIs(t, err, context.DeadlineExceeded, "an incomplete listing is an error")
		time.Sleep(time.Minute)

		store.addSaves(t, "ben", 5)
		store.readCount.Store(0)
		timeline, err := readTimeline(time.Time{})
		require.NoError(t, err)
		var retainedIDs []uint64
		for _, version := range timeline.Versions {
			if version.IsRetained {
				retainedIDs = append(retainedIDs, version.SaveId)
				opened, err := readTimeline(version.SnapshotTime)
				require.NoError(t, err)
				require.Equal(t, version.SaveId, opened.FindSnapshot(version.SnapshotTime).GetSaveId())
			}
		}
		require.ElementsMatch(t, expectedIDs, retainedIDs)
		require.Less(t, store.readCount.Load(), int64(100), "the scan has finished in the background, and a new head does not repeat it")

		for _, saveID := range []uint64{1, 2, 3, 250, 500, 501, 502, 503, 504, 15_000, 21_000} {
			found, err := reader.FindVersion(t.Context(), store.entry, getSaveTime(saveID))
			require.NoError(t, err)
			require.Equal(t, saveID, found.GetSaveId())
		}
	})
}

// throttledStore fails every second listing and every second read.
type throttledStore struct {
	objectstore.Store
	getCount, listCount atomic.Int64
}

var errSlowDown = errors.New("503 SlowDown")

func (s *throttledStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if s.getCount.Add(1)%2 == 1 {
		return objectstore.Object{}, errSlowDown
	}
	return s.Store.Get(ctx, key, options)
}

func (s *throttledStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if s.listCount.Add(1)%2 == 1 {
		return objectstore.Page{}, errSlowDown
	}
	return s.Store.ListVersions(ctx, options)
}

func TestThrottledRequestsAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &remoteStore{Store: memstore.New(time.Now), objects: map[string]objectstore.Object{}}
		store.addSaves(t, "ana", 4)
		state, err := index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: store})
		require.NoError(t, err)
		reader := NewReader(Config{Runtime: platform.System{}, Index: state, Store: &throttledStore{Store: store}})
		timeline, err := reader.ReadTimeline(t.Context(), store.entry, time.Time{})
		require.NoError(t, err)
		require.Len(t, timeline.Versions, 4)
	})
}
