package collector

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/snapshotcopy"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
)

func TestNamedSnapshotKeepsOnlyItsVersionsUntilReleased(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		config, issued, deleted := newConfig(f), storedtest.GenerateData(2, largeBytes), storedtest.GenerateData(3, largeBytes)
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		f.SaveFile("a", issued)
		f.SaveFile("deleted", deleted)
		f.CreateSnapshot(1)
		saveTwice(f, "later")
		f.SaveFile("a", []byte("between"))
		f.SaveFile("a", []byte("reissued"))
		f.CreateSnapshot(2)
		f.SaveFile("a", []byte("current"))
		f.RemovePath("deleted")
		passRetention()
		require.EqualValues(t, 2, requireCounts(f, config, 3, 2, 0).SnapshotCount) // The tombstone names the third.
		f.RequireSnapshotFile(1, "a", issued)

		f.ReleaseSnapshot(1)
		requireCounts(f, config, 1, 1, 0)
		f.RequireSnapshotFile(2, "a", []byte("reissued"))
		f.RequireSnapshotFile(2, "deleted", deleted)

		f.ReleaseSnapshot(2)
		requireCounts(f, config, 2, 1, 1)
		prunable, err := f.Index.ListPrunableKeys(nil, 1)
		require.NoError(t, err)
		require.Empty(t, prunable)
	})
}

// interruptedStore calls interrupt before one of the requests for entries, packs or acknowledgements.
type interruptedStore struct {
	objectstore.Store
	remainingCount *atomic.Int64
	interrupt      func()
}

func (s interruptedStore) countRequest(key string) {
	if isCleanup := !hasAnyPrefix(key, record.EntryPrefix, record.PackPrefix, record.AcknowledgementPrefix); !isCleanup && s.remainingCount.Add(-1) == 0 {
		s.interrupt()
	}
}

func (s interruptedStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	s.countRequest(options.Prefix)
	return s.Store.ListVersions(ctx, options)
}

func (s interruptedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	s.countRequest(key)
	return s.Store.Get(ctx, key, options)
}

func (s interruptedStore) Delete(ctx context.Context, key, versionID string) error {
	s.countRequest(key)
	return s.Store.Delete(ctx, key, versionID)
}

func hasAnyPrefix(key string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func TestNamedSnapshotMadeAtAnyStepOfACollectionSurvives(t *testing.T) {
	const justPackedBytes = 1<<20 + 1
	issued := storedtest.GenerateData(2, justPackedBytes)
	for requestNumber, wasInterrupted := int64(1), true; wasInterrupted; requestNumber++ {
		wasInterrupted = false
		t.Run(fmt.Sprint(requestNumber), func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f fixture) {
				f.SaveFile("a", []byte("first"))
				f.SaveFile("a", issued)
				passRetention()
				config, remainingCount := newConfig(f), new(atomic.Int64)
				remainingCount.Store(requestNumber)
				config.Concurrency, config.WaitTimeout = 1, 10*retentionPeriod
				config.Store = interruptedStore{f.Store, remainingCount, func() {
					f.CreateSnapshot(1)
					f.RemovePath("a")
					wasInterrupted = true
				}}
				for range 2 {
					_, err := runCollector(f, config)
					require.NoError(t, err)
					if !wasInterrupted {
						require.Greater(t, requestNumber, int64(8))
						return
					}
					f.RequireSnapshotFile(1, "a", issued)
					passRetention()
				}
			})
		})
	}
}

func copySnapshots(f fixture) snapshotcopy.Progress {
	copier := snapshotcopy.New(snapshotcopy.Config{
		Volume: storedtest.OpenVolume(f.T, f.Store), KV: kv.NewMemory(), OnFinding: func(stored.Finding) {},
		Upload: func(ctx context.Context, key string, content io.Reader, _ int64) error {
			body, err := io.ReadAll(content)
			if err == nil {
				_, err = f.Store.Put(ctx, key, body, objectstore.Condition{})
			}
			return err
		},
	})
	require.NoError(f.T, copier.Run(f.T.Context()))
	return copier.Progress()
}

func TestCollectionOfARestoredBackupKeepsNamedSnapshots(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		expected := map[string][]byte{"large": storedtest.GenerateData(1, largeBytes), "small": []byte("small"), "changed later": storedtest.GenerateData(2, largeBytes)}
		for name, content := range expected {
			f.SaveFile(name, content)
		}
		f.CreateSnapshot(1)
		f.SaveFile("large", []byte("second"))
		f.RemovePath("small")
		require.EqualValues(t, 2, copySnapshots(f).CopiedCount)
		require.Zero(t, copySnapshots(f).CopiedCount)
		f.ReplaceByCopy()
		f.SaveFile("changed later", []byte("second"))
		passRetention()
		requireCounts(f, newConfig(f), 0, 0, 0)
		for name, content := range expected {
			f.RequireSnapshotFile(1, name, content)
		}

		f.ReleaseSnapshot(1)
		for range 2 { // The first run may have scanned the copies before it deletes them.
			_, err := runCollector(f, newConfig(f))
			require.NoError(t, err)
		}
		require.Empty(t, f.ListVersions(record.SnapshotCopyPrefix))
		require.Empty(t, f.ListVersions(record.PackPrefix))
	})
}

func TestCopyOfADamagedNamedSnapshotHasAFinding(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", []byte("issued"))
		f.CreateSnapshot(1)
		f.SaveFile("a", []byte("second"))
		lost := f.ListVersions(record.EntryPrefix)[1]
		require.NoError(t, f.Store.Delete(t.Context(), lost.Key, lost.VersionID))
		require.Equal(t, snapshotcopy.Progress{FileCount: 1, FindingCount: 1}, copySnapshots(f))
		_, err := f.ReadSnapshotFile(1, "a")
		require.ErrorIs(t, err, objectstore.ErrNotFound)
	})
}
