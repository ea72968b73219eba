package maintenance

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

// startSite runs a feed client and its maintenance until the test ends. Time is synctest's.
func startSite(t *testing.T, name string, store objectstore.Store) *Task {
	state, err := index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: store})
	require.NoError(t, err)
	client := feed.NewClient(feed.ClientConfig{
		Runtime: platform.System{}, Store: store, Site: name, State: index.Follower{Index: state}, Index: state, Tuning: feed.Tuning{FloorLease: time.Second},
	})
	task := New(Config{
		Runtime: platform.System{}, Site: name, Index: state, Feed: client, Store: store,
		CheckInterval: 10 * time.Second, SnapshotRecordCount: 10, FeedRetention: time.Nanosecond, SnapshotRetention: time.Second,
	})
	done := make(chan error)
	go func() { done <- platform.RunTasks(t.Context(), platform.System{}, client.Run, task.Run) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	require.NoError(t, client.WaitCaughtUp(t.Context()))
	return task
}

func makeDirectories(t *testing.T, task *Task, count int) {
	for range count {
		id := platform.NewID(platform.System{})
		require.NoError(t, task.config.Feed.Publish(t.Context(), &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: &record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: id, ParentId: namespace.RootID, Name: fmt.Sprint(id),
		}}}))
	}
}

func countVersions(t *testing.T, store objectstore.Store, prefix string) int {
	page, err := store.ListVersions(t.Context(), objectstore.ListOptions{Prefix: prefix})
	require.NoError(t, err)
	return len(page.Objects)
}

// undeletableStore refuses to delete feed batches and snapshots.
type undeletableStore struct{ objectstore.Store }

func (undeletableStore) Delete(context.Context, string, string) error {
	return objectstore.ErrAccessDenied
}

func TestSitesSnapshotAndTrimTogether(t *testing.T) {
	for _, mayDelete := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := objectstore.Store(memstore.New(time.Now))
			if !mayDelete {
				store = undeletableStore{store}
			}
			tasks := []*Task{startSite(t, "a", store), startSite(t, "b", store), startSite(t, "c", store)}
			for _, task := range tasks {
				makeDirectories(t, task, 15)
				time.Sleep(time.Minute)
			}
			for _, task := range tasks {
				require.Zero(t, task.Statistics().FailureCount)
				require.Greater(t, task.Statistics().SnapshotPosition, uint64(35))
			}
			require.Equal(t, mayDelete, countVersions(t, store, "feed/") < 10)

			newSite := startSite(t, "d", store)
			require.Equal(t, tasks[0].config.Index.Digest(), newSite.config.Index.Digest())
			children, err := newSite.config.Index.ListChildren(namespace.RootID, "", 100)
			require.NoError(t, err)
			require.Len(t, children, 45)
		})
	}
}

func TestLiveClaimIsRespectedAndAbandonedClaimIsTakenOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		holder := New(Config{Runtime: platform.System{}, Store: store})
		task := startSite(t, "a", store)
		for range 60 {
			require.NoError(t, holder.putClaim(t.Context(), 0, objectstore.Condition{}))
			makeDirectories(t, task, 1)
			time.Sleep(time.Second)
		}
		require.Zero(t, task.Statistics().SnapshotCount)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, task.Statistics().SnapshotCount)
	})
}

func TestSiteThatMostOthersDisagreeWithWritesNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		task := startSite(t, "a", store)
		makeDirectories(t, task, 1)
		for _, site := range []string{"b", "c"} {
			status := &record.SiteStatus{Site: site, Sequence: 1, Digest: []byte("different")}
			require.NoError(t, task.config.Feed.Publish(t.Context(), &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}}))
		}
		makeDirectories(t, task, 20)
		time.Sleep(time.Minute)
		require.True(t, task.Statistics().IsDiverged)
		require.Equal(t, []string{"b", "c"}, task.Statistics().DifferingSites)
		require.Zero(t, countVersions(t, store, index.SnapshotPrefix))
	})
}

func TestSnapshotThatMostSitesDisagreeWithIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		task := startSite(t, "a", store)
		makeDirectories(t, task, 1)
		sequence, digest := task.config.Index.GetDigest()
		wrong := &record.Snapshot{Checkpoint: &record.Checkpoint{RowFormat: 1, Position: sequence, Digest: []byte("wrong")}, Layers: []*record.SnapshotLayer{{}}}
		_, err := store.Put(t.Context(), index.SnapshotPrefix+"latest", record.Encode(wrong), objectstore.Condition{})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.True(t, task.Statistics().IsDiverged, "one site alone cannot outvote the snapshot")

		status := &record.SiteStatus{Site: "b", Sequence: sequence, Digest: digest}
		require.NoError(t, task.config.Feed.Publish(t.Context(), &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}}))
		time.Sleep(time.Minute)
		require.False(t, task.Statistics().IsDiverged)
		require.Equal(t, task.config.Index.Digest(), startSite(t, "c", store).config.Index.Digest())
	})
}
