package admin

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/cluster"
	"sitefs/testbed/store"
)

func TestRestoreOfAUserLooksPastAnEarlierRestore(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	alice.save("p/plan", "good")
	mallory.waitForContent("p/plan", "good")
	attackTime := formatNow()
	mallory.save("p/plan", "encrypted")
	f.requireExit(0, 0, "drain")
	renameTime := formatNow()
	mallory.rename("p/plan", "p/plan.locked")
	for index, at := range []string{renameTime, attackTime, attackTime} {
		require.Equal(t, []int64{1, 1, 0}[index], query[api.RestoreCounts](f, 0, "restore", "p", "--at", at, "--user", "mallory").RestoredCount)
	}
	alice.waitForNames("p", "plan")
	alice.waitForContent("p/plan", "good")
}

func TestRestoreKeepsAMovedFileThatItDoesNotRestoreElsewhere(t *testing.T) {
	f := newFixture(t, 1)
	mallory := f.connect(0, "mallory")
	mallory.save("inbox/survey", "survey", "tower/plan", "plan")
	f.requireExit(0, 0, "drain")
	at := formatNow()
	mallory.rename("inbox/survey", "tower/survey")
	mallory.rename("tower/survey", "tower/survey 2")
	mallory.rename("tower/plan", "tower/issued")
	for _, mode := range []string{"--user=mallory", "--delete-newer"} {
		require.Contains(t, f.requireExit(3, 0, "restore", "tower", "--at", at, mode, "--dry-run"), "tower/survey 2: it was moved here from inbox/survey")
		require.EqualValues(t, 2, query[api.RestoreCounts](f, 0, "restore", "/", "--at", at, mode, "--dry-run").DeletedCount)
	}
	require.Contains(t, f.requireExit(3, 0, "restore", "tower/issued", "--at", at, "--user", "mallory"), "moved here from tower/plan")
	mallory.waitForNames("tower", "issued", "survey 2")
}

func TestRestoreKeepsARenamedFileWhoseOldNameWasCollected(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	alice.save("plan", "plan")
	f.requireExit(0, 0, "drain")
	at := formatNow()
	alice.rename("plan", "issued")
	f.requireExit(0, 0, "drain")
	for range 2 {
		f.collectAll()
		require.Contains(t, f.requireExit(3, 0, "restore", "/", "--at", at, "--delete-newer"), "no longer holds")
	}
	alice.waitForContent("issued", "plan")
}

// saveWithoutPacks stores a large version of name at site01, whose packs neither the bucket nor a cache keeps.
func (f *fixture) saveWithoutPacks(name string) {
	bucket := f.openBucket()
	listPacks := func() []objectstore.ObjectInfo {
		f.requireExit(0, 0, "drain")
		page, err := bucket.ListVersions(f.t.Context(), objectstore.ListOptions{Prefix: ".sitefs/" + record.PackPrefix})
		require.NoError(f.t, err)
		return page.Objects
	}
	intact := listPacks()
	writer := f.connect(0, "alice")
	writer.readContent(name)
	writer.save(name, generateContent(3<<20))
	for _, pack := range listPacks() {
		if !slices.Contains(intact, pack) {
			require.NoError(f.t, bucket.Delete(f.t.Context(), pack.Key, pack.VersionID))
		}
	}
	f.Apply(cluster.EmptyDisk, "site01")
}

func TestRestoreSkipsAVersionWhosePacksAreMissing(t *testing.T) {
	t.Parallel()
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, NoSequencer: true})
	f.connect(0, "alice").save("model", "first")
	f.saveWithoutPacks("model")
	at := formatNow()
	alice := f.connect(0, "alice")
	alice.remove("model")
	require.Contains(t, f.requireExit(3, 0, "restore", "model", "--at", at), "skip")
}

func TestRestoreReplacesAnEditThatWaitsForARepair(t *testing.T) {
	t.Parallel()
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, NoSequencer: true})
	f.connect(0, "alice").save("model", "intact")
	at := formatNow()
	f.saveWithoutPacks("model")
	editor := f.connectRaw(0, "alice")
	file := editor.Call(smbtest.NewCreate(smbtest.Create{Name: "model", Access: security.FileWriteData, Disposition: smbtest.DispositionOpen})).FileID()
	require.Equal(t, wire.StatusSuccess, editor.Call(smbtest.NewWrite(file, 1000, []byte("edit"))).Status)
	require.Equal(t, wire.StatusSuccess, editor.Call(smbtest.NewClose(file)).Status)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	output, err := f.NewProductCommand(ctx, "restore", "model", "--at", at, "--config", f.GetServingGateway(0).ConfigFile).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.connect(0, "alice").waitForContent("model", "intact")
}

func TestRestoreWaitsUntilTheUploaderFindsTheDamageThatAReaderReported(t *testing.T) {
	t.Parallel()
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, NoSequencer: true})
	f.connect(0, "alice").save("model", "intact")
	f.saveWithoutPacks("model")
	intact := query[[]api.Version](f, 0, "versions", "model")[1]
	editor := f.connectRaw(0, "alice")
	file := editor.Call(smbtest.NewCreate(smbtest.Create{
		Name: "model", Access: security.FileReadData | security.FileWriteData, Disposition: smbtest.DispositionOpen,
	})).FileID()
	require.NotEqual(t, wire.StatusSuccess, editor.Call(smbtest.NewRead(file, 0, 4096)).Status)
	f.waitForReport(0, api.KindDamagedContent, "model")
	// The latency delays the uploader's report until the restore has started.
	require.NoError(t, f.SetStoreFaults(t.Context(), store.Faults{LatencyMilliseconds: 300}))
	require.Equal(t, wire.StatusSuccess, editor.Call(smbtest.NewWrite(file, 1000, []byte("edit"))).Status)
	require.Equal(t, wire.StatusSuccess, editor.Call(smbtest.NewClose(file)).Status)
	request := fmt.Sprintf(`{"path": "model", "version_id": %q}`, intact.ID)
	_, response := f.sendRequest(0, string(api.Restore), request, "Authorization", "Bearer "+f.readToken(0, api.AdminTokenFileName))
	require.Contains(t, response, `"restored_count":1`)
	f.connect(0, "alice").waitForContent("model", "intact")
}

func TestRestoreReportsAnOpenFileWithFlushedChanges(t *testing.T) {
	f := newFixture(t, 1)
	f.connect(0, "alice").save("model.db", "intact")
	at := formatNow()
	file := f.openRawFile("model.db", true)
	file.writeAt(0, "damage")
	file.requireSuccess(smbtest.NewFlush(file.id))
	require.Contains(t, f.requireExit(3, 0, "restore", "/", "--at", at), "model.db: it is open")
}

func TestRestoreKeepsAMovedFileWhoseOldNameIsTaken(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	mallory.save("inbox/survey", "survey", "p/replaced", "old", "p/a", "a", "p/b", "b")
	f.requireExit(0, 0, "drain")
	at := formatNow()
	mallory.rename("inbox/survey", "p/replaced")
	mallory.rename("p/a", "p/a2")
	mallory.rename("p/b", "p/b2")
	alice.save("p/a/new", "new", "p/b", "new")
	f.requireExit(3, 0, "restore", "p", "--at", at, "--user", "mallory")
	require.Equal(t, []string{"survey", "a", "b"}, []string{alice.readContent("p/replaced"), alice.readContent("p/a2"), alice.readContent("p/b2")})
}
