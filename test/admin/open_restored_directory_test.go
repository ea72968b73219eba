package admin

import (
	"archive/zip"
	"os"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

// A script in test/regression runs this test. The control case has the load records of df049876.
func TestLoadRecordOfAnOldReleaseFollowsARestoredDirectory(t *testing.T) {
	release := map[string]string{"bug": "f44568d", "control": "df049876"}[os.Getenv("SITEFS_OPEN_BUG_CASE")]
	if release == "" {
		t.Skip(`SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	archive, err := zip.OpenReader("testdata/" + release + ".zip")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, archive.Close()) })
	f := newFixture(t, 2)
	f.restoreDisks(archive, recordsDirectory)
	f.overrideCopyMarkers("site01")
	f.Apply(cluster.Start, "store1", "sequencer1", "sequencer2", "site01", "site02")
	f.requireExit(0, 0, "drain")
	instant := time.Now().Format(time.RFC3339Nano)
	mallory := f.connect(1, "mallory")
	mallory.run(func(share *smb2.Share) error { return share.RemoveAll("bases") })
	f.requireExit(0, 1, "drain")
	f.requireExit(0, 1, "restore", "bases", "--at", instant)
	f.connect(0, "mallory").waitForContent("bases/stale", "by mallory")
	time.Sleep(31 * time.Second) // A version that has just arrived gets a copy without a load record.
	saveRaw(t, f.connectRaw(0, "alice"), `bases\stale`, "by alice")
	require.Contains(t, f.requireExit(0, 0, "conflicts"), "bases/stale (conflict site02)", "missing copy")
}
