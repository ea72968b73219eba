package admin

import (
	"archive/zip"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/continuity"
	"sitefs/testbed/cluster"
)

// runForEachRelease runs test on each archive that TestWriteReleaseFixture wrote.
func runForEachRelease(t *testing.T, test func(*testing.T, fs.FS)) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			test(t, archive)
		})
	}
}

func skipWithoutDirectory(t *testing.T, archive fs.FS, directory string) {
	if _, err := fs.Stat(archive, directory); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("this release's fixture has no %s directory", directory)
	}
}

// restoreDisk stops node and replaces its disk by directory of archive.
func (f *fixture) restoreDisk(node string, archive fs.FS, directory string) {
	f.Apply(cluster.Kill, node)
	files, err := fs.Sub(archive, directory)
	require.NoError(f.t, err)
	require.NoError(f.t, os.RemoveAll(f.getDataDirectory(node)))
	require.NoError(f.t, os.CopyFS(f.getDataDirectory(node), files))
}

// restoreDisks stops the sequencers, and restores the disks that copyDisks put into directory of archive.
func (f *fixture) restoreDisks(archive fs.FS, directory string) {
	f.Apply(cluster.Kill, "sequencer1", "sequencer2")
	for _, node := range f.listArchivedNodes() {
		f.restoreDisk(node, archive, path.Join(directory, node))
	}
}

// overrideCopyMarkers does what an administrator does to serve a restored disk without the store, for as long as the test runs.
// From format version 4 on, a gateway notices that a disk from an archive is a copy.
func (f *fixture) overrideCopyMarkers(nodes ...string) {
	var remover sync.WaitGroup
	f.t.Cleanup(remover.Wait)
	remover.Go(func() {
		for platform.Sleep(f.t.Context(), platform.System{}, 100*time.Millisecond) == nil {
			for _, node := range nodes {
				_ = os.Remove(filepath.Join(f.getDataDirectory(node), continuity.CopyMarkerName)) // It exists only after the start.
			}
		}
	})
}

func TestDisksOfAReleaseOpenWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, archive fs.FS) {
		f := newFixture(t, 3)
		f.Apply(cluster.Kill, "site03")
		f.restoreDisks(archive, ".")
		requireLocalFiles := func(reader workstation) {
			reader.waitForContent("cached/small", "second version", "cached/small:stream", "named stream", "cached/large", generateText("stored"),
				"cached/ÜBERSICHT", "", "cached/late", "after the restart", "work/edited", "pending edit", "work/destination", "renamed",
				"work/flushed", "flushed and left open", "created/large", generateText("pending"), "after/inside", "inside")
			reader.waitForNames("", "after", "cached", "created", "imported", "work")
		}

		// With the store stopped, the answers can come only from the journal, the cache and the index.
		f.overrideCopyMarkers("site01")
		f.Apply(cluster.Start, "site01")
		alice := f.connect(0, "alice")
		requireLocalFiles(alice)
		alice.waitForContent("work/collides", "by alice")
		alice.waitForNames("work", "collides", "destination", "edited", "flushed")
		require.Contains(t, f.requireExit(0, 0, "pin"), "cached")

		f.Apply(cluster.Start, "store1", "sequencer1", "sequencer2", "site02")
		f.Apply(cluster.EmptyDisk, "site03")
		f.requireExit(0, 0, "drain")
		for siteIndex := range 3 {
			reader := f.connect(siteIndex, "alice")
			requireLocalFiles(reader)
			reader.waitForContent("imported/object", "imported", "work/remote", "not yet seen", "work/collides", "by mallory", "work/collides (conflict site01)", "by alice")
			reader.waitForNames("work", "collides", "collides (conflict site01)", "destination", "edited", "flushed", "remote")
		}
		versions := query[[]api.Version](f, 2, "versions", "cached/small")
		require.Equal(t, int64(len("first version")), versions[len(versions)-1].Size)
		f.requireExit(0, 2, "verify", "--read-content")
	})
}

func TestSnapshotOfAReleaseLoads(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, archive fs.FS) {
		t.Parallel()
		f := launchFixture(t, cluster.Options{NoDelay: true, NoSequencer: true, SiteCount: 1})
		f.Apply(cluster.Kill, "site01")
		f.restoreDisk("store1", archive, snapshotStoreDirectory)
		f.Apply(cluster.Start, "store1")
		f.Apply(cluster.EmptyDisk, "site01")
		fileCount := 0
		f.connect(0, "alice").run(func(share *smb2.Share) error {
			return fs.WalkDir(share.DirFS(""), ".", func(_ string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					fileCount++
				}
				return err
			})
		})
		require.Equal(t, snapshotFileCount, fileCount)
	})
}
