package collector

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/loads"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

const (
	retentionPeriod = time.Minute
	largeBytes      = 2 << 20
)

type fixture = storedtest.Fixture

func newConfig(f fixture) Config {
	return Config{
		Runtime: platform.System{}, Store: f.Store, Index: f.Index, Feed: f.Feed, KV: kv.NewMemory(),
		Retention: retentionPeriod, MinPackAge: retentionPeriod, WaitTimeout: 20 * time.Second, SnapshotRetention: retentionPeriod,
	}
}

func runCollector(f fixture, config Config) (Progress, error) {
	run := New(config)
	err := run.Run(f.T.Context())
	return run.Progress(), err
}

// requireCounts collects, and compares the deleted versions, packs and tombstones.
func requireCounts(f fixture, config Config, versionCount, packCount, tombstoneCount int64) Progress {
	f.T.Helper()
	progress, err := runCollector(f, config)
	require.NoError(f.T, err)
	require.Equal(f.T, [3]int64{versionCount, packCount, tombstoneCount}, [3]int64{progress.VersionCount, progress.PackCount, progress.TombstoneCount})
	return progress
}

func passRetention() { time.Sleep(retentionPeriod + time.Second) }

// requireStored reads a file from the bucket, past the site's cache.
func requireStored(f fixture, name string, expected []byte) {
	volume := storedtest.OpenVolume(f.T, f.Store)
	source, err := volume.LoadSource(f.T.Context(), namespace.LocateVersion(f.GetEntry(name)).Content)
	require.NoError(f.T, err)
	reader, err := volume.OpenContent(f.T.Context(), source, 0, source.Manifest.Size)
	require.NoError(f.T, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(f.T, err)
	require.Equal(f.T, expected, actual)
}

// saveTwice leaves one replaced version of name, which has a pack of its own.
func saveTwice(f fixture, name string) {
	f.SaveFile(name, storedtest.GenerateData(1, largeBytes))
	f.SaveFile(name, []byte("second"))
}

func TestRetentionCountsFromReplacement(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		config, large := newConfig(f), storedtest.GenerateData(9, largeBytes)
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		f.SaveFile("delta", large)
		passRetention()
		f.SaveFile("a", []byte("second"))
		large[0]++
		f.SaveFile("delta", large)
		requireCounts(f, config, 0, 0, 0)
		passRetention()

		dryRun, position := config, f.Index.Checkpoint().RecordCount
		dryRun.IsDryRun = true
		planned := requireCounts(f, dryRun, 2, 1, 0)
		require.Equal(t, position, f.Index.Checkpoint().RecordCount)
		require.Len(t, f.ListVersions(record.EntryPrefix), 4)

		require.Equal(t, planned.DeletedBytes, requireCounts(f, config, 2, 1, 0).DeletedBytes)
		requireStored(f, "a", []byte("second"))
		requireStored(f, "delta", large)
		require.Zero(t, requireCounts(f, config, 0, 0, 0).ReadCount)
	})
}

func TestCollectedTombstoneStillFencesItsKey(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		lateOutcome := f.GetEntry("a")
		f.RemovePath("a")
		generation := f.GetEntry("a").Generation
		passRetention()
		requireCounts(f, newConfig(f), 1, 1, 1)
		require.Nil(t, f.GetEntry("a"))

		f.Publish(&record.Record{Kind: &record.Record_Outcome{Outcome: lateOutcome}})
		require.Nil(t, f.GetEntry("a"))
		_, err := f.Store.Put(t.Context(), storedtest.FormatObjectKey("a"), []byte("late"), objectstore.Condition{IfAbsent: true})
		require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
		passRetention()
		requireCounts(f, newConfig(f), 1, 0, 0)

		f.SaveFile("a", []byte("again"))
		require.Greater(t, f.GetEntry("a").Generation, generation)
		requireStored(f, "a", []byte("again"))
		children, err := f.Index.ListChildren(namespace.RootID, "", 10)
		require.NoError(t, err)
		require.Len(t, children, 1)
	})
}

func TestOpenFileKeepsItsVersion(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		first := storedtest.GenerateData(1, largeBytes)
		f.SaveFile("a", first)
		source, target := f.Open("a", vfs.OpenOptions{}), f.Open("copy", vfs.OpenOptions{Create: true})
		require.NoError(t, source.OpenData(t.Context(), vfs.DataOptions{}))
		f.SaveFile("a", []byte("second"))
		passRetention()
		require.EqualValues(t, 1, requireCounts(f, newConfig(f), 0, 0, 0).HeldCount)

		// The working copy of another file now has the only reference.
		require.NoError(t, target.OpenData(t.Context(), vfs.DataOptions{Write: true}))
		require.NoError(t, target.CopyRange(t.Context(), source, 0, 0, largeBytes))
		f.Close(source)
		require.EqualValues(t, 1, requireCounts(f, newConfig(f), 0, 0, 0).HeldCount)
		f.Close(target)
		_, err := runCollector(f, newConfig(f))
		require.NoError(t, err)
		require.Len(t, f.ListVersions(storedtest.FormatObjectKey("a")), 1)
		requireStored(f, "copy", first)
	})
}

func TestReportKeepsItsVersionUntilDismissed(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		f.Publish(&record.Record{Kind: &record.Record_Report{Report: &record.Report{Id: 5, Version: namespace.LocateVersion(f.GetEntry("a"))}}})
		f.RemovePath("a")
		passRetention()
		requireCounts(f, newConfig(f), 0, 0, 0)
		f.Publish(&record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: 5}})
		requireCounts(f, newConfig(f), 1, 1, 0)
	})
}

func TestSilentSiteBlocksUntilRetired(t *testing.T) {
	publishStatus := func(f fixture, isRetired bool) {
		f.Publish(&record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "paris", IsRetired: isRetired}}})
	}
	for name, register := range map[string]func(fixture){
		"status only": func(f fixture) { publishStatus(f, false) },
		"disk only": func(f fixture) {
			_, err := f.Store.Put(f.T.Context(), "gateways/paris/1", record.Encode(&record.Acknowledgement{}), objectstore.Condition{})
			require.NoError(f.T, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f fixture) {
				saveTwice(f, "a")
				register(f)
				passRetention()
				findReplacedVersion := func() error {
					_, err := f.History.FindVersion(t.Context(), f.GetEntry("a"), time.Unix(0, f.GetEntry("a").Version.SaveTime-1))
					return err
				}
				errDuringWait := make(chan error, 1)
				time.AfterFunc(newConfig(f).WaitTimeout/2, func() { errDuringWait <- findReplacedVersion() })
				_, err := runCollector(f, newConfig(f))
				require.ErrorIs(t, err, ErrNotAcknowledged)
				require.ErrorContains(t, err, `"paris"`)
				require.Len(t, f.ListVersions(record.EntryPrefix), 2)

				// A restore must not find the version while it is condemned, and finds it once the run has withdrawn that.
				require.ErrorIs(t, <-errDuringWait, history.ErrExpired)
				require.NoError(t, findReplacedVersion())
				publishStatus(f, true)
				requireCounts(f, newConfig(f), 1, 1, 0)
			})
		})
	}
}

func TestUnreadableEntryKeepsEveryPack(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		saveTwice(f, "a")
		f.SaveFile("b", nil)
		f.RewriteObject(storedtest.FormatObjectKey("b"), storedtest.FlipByte)
		passRetention()
		_, err := runCollector(f, newConfig(f))
		require.ErrorIs(t, err, record.ErrCorrupt)
		require.Len(t, f.ListVersions(record.PackPrefix), 1)
		require.Len(t, f.ListVersions(storedtest.FormatObjectKey("b")), 2)
	})
}

// hookedStore calls onList before each listing.
type hookedStore struct {
	objectstore.Store
	onList func(prefix string)
}

func (s hookedStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	s.onList(options.Prefix)
	return s.Store.ListVersions(ctx, options)
}

func TestOvertakenCollectorDeletesNothing(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		_, err := f.Store.Put(t.Context(), "packs/00", []byte("unused"), objectstore.Condition{})
		require.NoError(t, err)
		passRetention()
		config := newConfig(f)
		config.Concurrency, config.Store = 1, hookedStore{f.Store, func(prefix string) {
			if collection, _ := f.Index.GetCollection(); collection != nil && prefix == record.EntryPrefix {
				f.Publish(&record.Record{Kind: &record.Record_Collection{Collection: &record.Collection{Id: 1}}})
			}
		}}
		_, err = runCollector(f, config)
		require.ErrorIs(t, err, ErrSuperseded)
		requireCounts(f, newConfig(f), 0, 1, 0)
	})
}

func TestCleanupKeepsCurrentObjects(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		var snapshot index.StoredSnapshot
		for range 2 {
			f.SaveFile("a", nil)
			var err error
			snapshot, err = f.Index.WriteSnapshot(t.Context(), index.StoredSnapshot{ETag: snapshot.ETag})
			require.NoError(t, err)
		}
		require.NoError(t, f.Feed.Log().RaiseFloor(t.Context(), feed.Cursor{Position: snapshot.Position(), Hash: snapshot.Checkpoint.BatchHash}))
		passRetention()
		oldStatus := f.ListVersions("sites/")[1]
		_, err := runCollector(f, newConfig(f))
		require.NoError(t, err)
		require.Len(t, f.ListVersions("snapshots/"), 2)
		require.NotContains(t, f.ListVersions("sites/"), oldStatus)
		require.Equal(t, fmt.Sprintf("feed/%020d", snapshot.Position()+1), f.ListVersions("feed/")[0].Key)
		require.NoError(t, storedtest.OpenVolume(t, f.Store).CatchUp(t.Context()))
	})
}

func TestCachedManifestOfACollectedVersionIsNotReused(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		content := namespace.LocateVersion(f.GetEntry("a")).Content
		f.SaveFile("a", []byte("second"))
		collected, _, err := f.Cache.Prepare(t.Context(), content, nil, nil)
		require.NoError(t, err)
		passRetention()
		requireCounts(f, newConfig(f), 1, 1, 0)
		uploaded, _, err := f.Cache.Prepare(t.Context(), content, nil, nil)
		require.NoError(t, err, "the cache has every byte")
		require.Equal(t, collected.Hash, uploaded.Hash)
		for _, chunk := range uploaded.Chunks {
			require.NotEqual(t, collected.Chunks[0].PackId, chunk.PackId)
			_, err := f.Store.Get(t.Context(), record.FormatPackKey(chunk.PackId), objectstore.GetOptions{Offset: chunk.Offset, Length: chunk.StoredSize})
			require.NoError(t, err)
		}
	})
}

func TestTombstoneFromBeforeACopyIsCollected(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		f.SaveFile("b", []byte("live"))
		f.RemovePath("a")
		f.ReplaceByCopy()
		passRetention()
		requireCounts(f, newConfig(f), 0, 1, 1)
		require.Nil(t, f.GetEntry("a"))
		requireStored(f, "b", []byte("live"))
		f.SaveFile("a", []byte("again"))
		requireStored(f, "a", []byte("again"))
	})
}

func TestOpenFileKeepsItsVersionInACopyOfTheBucket(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		f.ReplaceByCopy()
		copied := namespace.LocateVersion(f.GetEntry("a")).Content
		f.Cache.Retain(copied)
		f.SaveFile("a", []byte("second"))
		passRetention()
		requireCounts(f, newConfig(f), 0, 0, 0)
		f.Cache.Release(copied)
		requireCounts(f, newConfig(f), 1, 1, 0)
	})
}

func TestCleanupExpiresLoadRecords(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		for range 2 {
			f.SaveFile("a", nil)
			passRetention()
		}
		require.Len(t, f.ListVersions(loads.Prefix), 2)
		countBatchesAfter := func(age time.Duration) int {
			run := New(newConfig(f))
			run.startTime = time.Now().Add(age)
			require.NoError(t, run.cleanUp(t.Context()))
			return len(f.ListVersions(loads.Prefix))
		}
		require.Equal(t, 1, countBatchesAfter(loads.Lifetime))
		require.Zero(t, countBatchesAfter(minLoadBatchAge))
	})
}
