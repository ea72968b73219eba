package admin

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

// createConflicts leaves mallory's save at each of paths, and alice's in a conflict copy.
func (f *fixture) createConflicts(paths ...string) (alice, mallory workstation, conflicts []api.Conflict) {
	alice, mallory = f.connect(0, "alice"), f.connect(1, "mallory")
	for _, path := range paths {
		alice.save(path, "base")
		mallory.waitForContent(path, "base")
	}
	f.Apply(cluster.Partition, "site01")
	for _, path := range paths {
		alice.save(path, "by alice")
		mallory.save(path, "by mallory")
	}
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")
	f.waitForConflicts(0, len(paths))
	return alice, mallory, f.waitForConflicts(1, len(paths))
}

// readPage returns the HTML of a page of the dashboard.
func (f *fixture) readPage(siteIndex int, target string) string {
	jar, err := cookiejar.New(nil)
	require.NoError(f.t, err)
	client, origin := &http.Client{Jar: jar}, "http://"+f.Description().Sites[siteIndex].AdminAddress
	login, err := client.PostForm(origin+"/login", url.Values{"token": {f.readToken(siteIndex, api.AdminTokenFileName)}})
	require.NoError(f.t, err)
	defer login.Body.Close()
	response, err := client.Get(origin + target)
	require.NoError(f.t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.StatusCode, "%s", page)
	return string(page)
}

func TestKeptOriginalSurvivesARacingDeleteAndGivesWayToARacingEdit(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory, conflicts := f.createConflicts("d/deleted", "d/deleted later", "d/edited")
	alice.waitForContent("d/deleted", "by mallory", "d/edited", "by mallory")
	f.Apply(cluster.Partition, "site02")
	mallory.run(func(share *smb2.Share) error { return share.Remove("d/deleted") })
	mallory.save("d/edited", "later edit")
	for _, conflict := range conflicts {
		f.requireExit(0, 0, "conflicts", "resolve", conflict.ID, "--keep", "original")
	}
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Heal, "site02")
	mallory.waitForContent("d/deleted", "by mallory")
	mallory.waitForNames("d", "deleted", "deleted later", "edited")
	mallory.run(func(share *smb2.Share) error { return share.Remove("d/deleted later") })
	f.requireExit(0, 1, "drain")
	alice.waitForContent("d/deleted", "by mallory", "d/edited", "later edit")
	alice.waitForNames("d", "deleted", "edited")
}

func TestConflictFollowsItsRenamedOriginalAndNamesBothAuthors(t *testing.T) {
	f := newFixture(t, 2)
	_, mallory, conflicts := f.createConflicts("d/plan")
	const summary = "the save by alice at site01 is in the conflict copy d/plan (conflict site01)"
	require.Contains(t, f.requireExit(0, 1, "status", "D/Plan"), summary)
	require.Contains(t, f.readPage(1, "/file?path=d/plan"), summary)
	require.Contains(t, f.readPage(1, "/conflicts?path=mallory"), conflicts[0].ID)

	mallory.save("e/other", "other")
	mallory.run(func(share *smb2.Share) error { return share.Rename("d/plan", "d/draft") })
	mallory.run(func(share *smb2.Share) error { return share.Rename("d/draft", "e/Final") })
	renamed := findConflict(t, f.waitForConflicts(1, 1), "e/Final")
	require.True(t, renamed.HasOriginal())
	require.Contains(t, f.requireExit(0, 1, "versions", "d/plan"), "to d/draft")
	require.Empty(t, query[api.PathStatus](f, 1, "status", "e/other").Conflicts)

	f.requireExit(0, 1, "conflicts", "resolve", renamed.ID, "--keep", "copy")
	f.requireExit(0, 1, "drain")
	mallory.waitForNames("d")
	mallory.waitForNames("e", "Final", "other")
	mallory.waitForContent("e/Final", "by alice")
	require.Contains(t, f.requireExit(0, 1, "status", "e/Final"), "saved by alice at site01, last changed by (administrator)")
}

func TestResolutionDoesNotTakeAnUnrelatedFileForTheOriginal(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory, conflicts := f.createConflicts("d/renamed", "d/deleted")
	renamedID, deletedID := findConflict(t, conflicts, "d/renamed").ID, findConflict(t, conflicts, "d/deleted").ID
	alice.save("e/renamed", "unrelated", "e/deleted", "unrelated")
	f.requireExit(0, 0, "drain")
	mallory.run(func(share *smb2.Share) error { return share.Rename("d/renamed", "d/final") })
	mallory.run(func(share *smb2.Share) error { return share.Remove("d/deleted") })
	f.requireExit(0, 1, "drain")
	alice.waitForNames("d", "deleted (conflict site01)", "final", "renamed (conflict site01)")
	for _, name := range []string{"renamed", "deleted"} {
		alice.run(func(share *smb2.Share) error { return share.Rename("e/"+name, "d/"+name) })
	}
	f.requireExit(0, 0, "drain")

	f.requireExit(0, 0, "conflicts", "resolve", renamedID, "--keep", "copy")
	alice.waitForContent("d/final", "by alice", "d/renamed", "unrelated")
	for _, keep := range []string{"original", "copy"} {
		f.requireExit(1, 0, "conflicts", "resolve", deletedID, "--keep", keep)
	}
	alice.waitForContent("d/deleted", "unrelated", "d/deleted (conflict site01)", "by alice")
	require.Contains(t, f.requireExit(0, 0, "conflicts"), "is now another file")
}

func TestResolutionReplacesAnOriginalThatASaveHasCreatedAgain(t *testing.T) {
	f := newFixture(t, 2)
	_, mallory, conflicts := f.createConflicts("renamed", "deleted")
	mallory.run(func(share *smb2.Share) error { return share.Rename("renamed", "renamed.old") })
	mallory.save("renamed", "later edit")
	mallory.run(func(share *smb2.Share) error { return share.Remove("deleted") })
	mallory.save("deleted", "later edit")
	f.requireExit(0, 1, "drain")

	for _, conflict := range conflicts {
		f.requireExit(0, 1, "conflicts", "resolve", conflict.ID, "--keep", "copy")
	}
	mallory.waitForContent("renamed", "by alice", "deleted", "by alice", "renamed.old", "by mallory")
}

func TestRacingCreatesAreResolvable(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	f.Apply(cluster.Partition, "site01")
	alice.save("plan", "by alice", "edited", "by alice")
	mallory.save("plan", "by mallory", "edited", "by mallory")
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 1, "conflicts", "resolve", findConflict(t, f.waitForConflicts(1, 2), "plan").ID, "--keep", "copy")

	mallory.save("edited", "later edit")
	edited := f.waitForConflicts(1, 1)[0]
	f.requireExit(0, 1, "conflicts", "resolve", edited.ID, "--keep", "copy")
	mallory.waitForContent("plan", "by alice", "edited", "by alice")
}

func TestSaveThatOutlivesALaterDeleteKeepsItsTime(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("plan", "base")
	mallory.waitForContent("plan", "base")
	f.Apply(cluster.Partition, "site01")
	startTime := time.Now()
	alice.save("plan", "edited")
	endTime := time.Now()
	mallory.run(func(share *smb2.Share) error { return share.Remove("plan") })
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")
	mallory.waitForContent("plan", "edited")

	listed := query[[]api.Version](f, 1, "versions", "plan")[0]
	require.WithinRange(t, listed.Time, startTime, endTime)
	require.WithinRange(t, query[api.PathStatus](f, 1, "status", "plan").Version.Time, startTime, endTime)
	mallory.save("plan", "replaced")
	f.requireExit(0, 1, "restore", "plan", "--at", listed.RestoreTime)
	mallory.waitForContent("plan", "edited")
}

func TestRestoreSkipsAFileThatIsOpenForWriting(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	alice.save("d/Plan", "first", "d/closed", "first")
	f.requireExit(0, 0, "drain")
	instant := formatNow()
	alice.save("d/Plan", "second", "d/closed", "second")
	client := f.connectRaw(0, "alice")
	file := client.Call(smbtest.NewCreate(smbtest.Create{Name: `d\plan`, Access: 0x10000000, Disposition: smbtest.DispositionOpen})).FileID()
	require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewWrite(file, 0, []byte("SEC"))).Status)
	require.Contains(t, f.requireExit(3, 0, "restore", "d", "--at", instant), "sitefs open-files")
	alice.waitForContent("d/closed", "first")
}

func TestRestoreDatesAConflictCopyByItsName(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	alice.save("d/plan", "base")
	mallory.waitForContent("d/plan", "base")
	alice.save("d/plan", "first by alice")
	f.requireExit(0, 0, "drain")
	beforeConflict := formatNow()
	mallory.save("d/plan", "by mallory")
	mallory.waitForNames("d", "plan", "plan (conflict site01)")
	f.requireExit(0, 0, "drain")
	f.requireExit(0, 0, "restore", "d", "--at", beforeConflict, "--delete-newer")
	alice.waitForNames("d", "plan")
	alice.waitForContent("d/plan", "first by alice")
}
