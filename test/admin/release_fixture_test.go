package admin

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

var (
	releaseDirectory = flag.String("release-directory", "", "directory with sitefs and sitefs-testbed of a release, for TestWriteReleaseFixture")
	releaseName      = flag.String("release-name", "", "name of that release's fixture in testdata")
)

// Top-level directories of a release's fixture, besides one for each node.
const (
	snapshotStoreDirectory = "snapshot-store"
	snapshotFileCount      = 200
)

// listArchivedNodes returns the store and the gateways of the first two sites.
func (f *fixture) listArchivedNodes() []string {
	if len(f.Description().Sites[0].Members) > 0 {
		return []string{memberA, memberB, "site02a", "site02b", "store1"}
	}
	return []string{"site01", "site02", "store1"}
}

// generateText returns 2 MiB that compress well, and are large enough for packs and for a journal blob.
func generateText(title string) string {
	var text strings.Builder
	for index := 0; text.Len() < 2<<20; index++ {
		text.WriteString(strings.Repeat(fmt.Sprintln(title, index), 2000))
	}
	return text.String()
}

// getDataDirectory returns the directory that holds the disk of the named node.
func (f *fixture) getDataDirectory(node string) string {
	return filepath.Join(filepath.Dir(f.DescriptionPath()), node, "data")
}

// TestWriteReleaseFixture stores the disks that a release wrote in testdata. Run it once for each release:
//
//	go test ./test/admin -run WriteReleaseFixture -release-directory RELEASE/bin -release-name NAME
func TestWriteReleaseFixture(t *testing.T) {
	if *releaseDirectory == "" || *releaseName == "" {
		t.Skip("-release-directory and -release-name are not both set")
	}
	options := cluster.Options{NoDelay: true, SiteCount: 2, GatewayBinary: filepath.Join(*releaseDirectory, "sitefs")}
	stagingDirectory := t.TempDir()
	launchFixture(t, options).writeRecords(filepath.Join(stagingDirectory, recordsDirectory))
	pairOptions := options
	pairOptions.HasPairs = true
	launchFixture(t, pairOptions).writePair(filepath.Join(stagingDirectory, pairDirectory))
	f := launchFixture(t, options)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	f.writeStoredFiles(alice, mallory)
	f.writePendingChanges(alice, mallory)
	f.copyDisks(stagingDirectory)

	// Gateways write their first snapshot after a million records, so a second bucket is populated with one.
	f.Apply(cluster.EmptyDisk, "store1")
	f.requireExit(0, 1, "init")
	access := f.Store()
	output, err := exec.Command(filepath.Join(*releaseDirectory, "sitefs-testbed"), "populate",
		"--store", access.Addresses[0], "--access-key", access.AccessKey, "--secret-key", access.SecretKey, "--files", fmt.Sprint(snapshotFileCount)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.Apply(cluster.Kill, "store1")
	require.NoError(t, os.CopyFS(filepath.Join(stagingDirectory, snapshotStoreDirectory), os.DirFS(f.getDataDirectory("store1"))))
	require.NoError(t, writeArchive(filepath.Join("testdata", *releaseName+".zip"), os.DirFS(stagingDirectory)))
}

// copyDisks kills every node, and copies the disks of the gateways and the store into directory.
func (f *fixture) copyDisks(directory string) {
	f.Apply(cluster.Kill, "site01", "site02", "sequencer1", "sequencer2", "store1")
	for _, node := range f.listArchivedNodes() {
		require.NoError(f.t, os.CopyFS(filepath.Join(directory, node), os.DirFS(f.getDataDirectory(node))))
	}
}

// writeStoredFiles leaves site01 with a current index and with everything under cached/ in its cache.
func (f *fixture) writeStoredFiles(alice, mallory workstation) {
	_, err := f.openBucket().Put(f.t.Context(), "imported/object", []byte("imported"), objectstore.Condition{})
	require.NoError(f.t, err)
	f.requireExit(0, 1, "import")
	mallory.save("cached/small", "first version")
	f.requireExit(0, 1, "drain")
	mallory.save("cached/small", "second version", "cached/large", generateText("stored"), "cached/small:stream", "named stream", "cached/Übersicht", "",
		"work/edited", "old", "work/collides", "old", "work/deleted", "old", "work/source", "renamed", "work/flushed", "old", "before/inside", "inside")
	alice.waitForContent("cached/small", "second version", "cached/large", generateText("stored"), "cached/small:stream", "named stream", "cached/Übersicht", "",
		"work/edited", "old", "work/collides", "old", "work/deleted", "old", "work/source", "renamed", "work/flushed", "old", "before/inside", "inside")
	f.requireExit(0, 0, "pin", "cached")
	// The restart moves these rows from the databases' logs to their tables.
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	mallory.save("cached/late", "after the restart")
	alice.waitForContent("cached/late", "after the restart")
}

// writePendingChanges kills site01 with one unstored change of each kind, and behind the feed.
func (f *fixture) writePendingChanges(alice, mallory workstation) {
	f.Apply(cluster.Partition, "site01")
	alice.save("work/edited", "pending edit", "work/collides", "by alice", "created/large", generateText("pending"))
	mallory.save("work/collides", "by mallory", "work/remote", "not yet seen")
	f.requireExit(0, 1, "drain")
	alice.run(func(share *smb2.Share) error {
		file, err := share.Create("work/flushed")
		require.NoError(f.t, err)
		_, err = file.WriteString("flushed and left open")
		return errors.Join(err, share.Remove("work/deleted"), share.Rename("work/source", "work/destination"), share.Rename("before", "after"), file.Sync())
	})
	f.Apply(cluster.Kill, "site01")
}

func writeArchive(path string, files fs.FS) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	archive := zip.NewWriter(file)
	return errors.Join(archive.AddFS(files), archive.Close(), file.Close())
}
