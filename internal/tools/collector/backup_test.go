package collector

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/storage/backuphold"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

// applyRandomChange makes garbage of one kind, or lets it expire.
func applyRandomChange(f fixture, random *rand.Rand, openHandles map[string]vfs.Handle) {
	ctx, name, data := f.T.Context(), fmt.Sprint("file", random.IntN(2)), storedtest.GenerateData(byte(random.Uint32()), largeBytes)
	switch handle := openHandles[name]; random.IntN(5) {
	case 0, 1:
		if handle == nil {
			handle = f.Open(name, vfs.OpenOptions{Create: true})
			require.NoError(f.T, handle.OpenData(ctx, vfs.DataOptions{Write: true, DeniesReaders: true}))
			openHandles[name] = handle
		}
		require.NoError(f.T, handle.WriteAt(ctx, data, 0))
		require.NoError(f.T, handle.Flush(ctx))
	case 2:
		if handle == nil {
			f.SaveFile(name, data)
		} else {
			require.NoError(f.T, handle.Close(ctx))
			delete(openHandles, name)
		}
	case 3:
		base, err := f.Index.ReadLatestSnapshot(ctx)
		require.NoError(f.T, err)
		base.Snapshot = &record.Snapshot{Checkpoint: base.GetCheckpoint()} // The next snapshot shares no layer with it.
		f.SaveFile("other", data[:8])
		snapshot, err := f.Index.WriteSnapshot(ctx, base)
		require.NoError(f.T, err)
		cursor, err := f.Feed.Log().FindCursorBefore(ctx, snapshot.Position(), time.Now())
		require.NoError(f.T, err)
		require.NoError(f.T, f.Feed.Log().RaiseFloor(ctx, cursor))
	case 4:
		passRetention()
	}
	time.Sleep(6 * time.Second)
}

// listNeededVersions returns the versions that a backup of the present instant needs.
func listNeededVersions(f fixture) (needed []objectstore.ObjectInfo) {
	ctx := f.T.Context()
	addCurrent := func(prefix string) {
		for _, version := range f.ListVersions(prefix) {
			if version.IsLatest {
				needed = append(needed, version)
			}
		}
	}
	addCurrent(record.EntryPrefix)
	addCurrent(record.DraftPrefix)
	objects := needed
	needed = nil
	for _, version := range objects {
		entry, err := history.ReadEntry(ctx, f.Store, version.Key, version.VersionID)
		require.NoError(f.T, err)
		if !entry.Header.Head.IsTombstone {
			needed = append(needed, version)
		}
		for _, packID := range listPackIDs(entry.Header) {
			addCurrent(record.FormatPackKey(packID))
		}
	}
	addCurrent("feed-floor")
	addCurrent(index.SnapshotPrefix + "shards/")
	floor, err := f.Feed.Log().ReadFloor(ctx)
	require.NoError(f.T, err)
	for _, version := range f.ListVersions("feed/") {
		if version.Key > fmt.Sprintf("feed/%020d", floor.Position) {
			needed = append(needed, version)
		}
	}
	return needed
}

func TestCollectionKeepsWhatARunningBackupReads(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f fixture) {
				random, openHandles := rand.New(rand.NewPCG(seed, 0)), map[string]vfs.Handle{}
				for range 8 {
					applyRandomChange(f, random, openHandles)
				}
				hold, _, err := backuphold.Acquire(t.Context(), platform.System{}, f.Store, "backup", "owner")
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				needed := listNeededVersions(f)
				listMissingKeys := func() (keys []string) {
					passRetention()
					_, err := runCollector(f, newConfig(f))
					require.NoError(t, err)
					for _, version := range needed {
						if _, err := f.Store.Get(t.Context(), version.Key, objectstore.GetOptions{VersionID: version.VersionID}); err != nil {
							keys = append(keys, version.Key)
						}
					}
					return keys
				}
				for range 12 {
					applyRandomChange(f, random, openHandles)
				}
				require.Empty(t, listMissingKeys())
				require.NoError(t, hold.Release(t.Context(), platform.System{}, f.Store))
				require.NotEmpty(t, listMissingKeys(), "the versions are collected after the backup")
			})
		})
	}
}
