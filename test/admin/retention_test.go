package admin

import (
	"errors"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

// readVersions returns the contents that the user may read in one directory beneath .sitefs-versions.
func (w workstation) readVersions(directory string) (contents []string) {
	w.t.Helper()
	w.run(func(share *smb2.Share) error {
		infos, err := share.ReadDir(directory)
		for _, info := range infos {
			if data, err := share.ReadFile(path.Join(directory, info.Name())); err == nil {
				contents = append(contents, string(data))
			} else if !errors.Is(err, fs.ErrPermission) {
				return err
			}
		}
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return contents
}

func (w workstation) rename(source, destination string) {
	w.t.Helper()
	w.run(func(share *smb2.Share) error { return share.Rename(source, destination) })
}

// readPreviousVersions returns what readAt gives for name at each time that the Previous Versions of listedName offer.
func readPreviousVersions(t *testing.T, client *smbtest.Client, listedName, name string) (contents []string) {
	const enumerateSnapshots = 0x00144064
	file := client.Call(smbtest.NewCreate(smbtest.Create{Name: listedName, Access: security.FileReadData, Disposition: smbtest.DispositionOpen})).FileID()
	defer client.Call(smbtest.NewClose(file))
	reply := client.Call(smbtest.NewIoctl(file, enumerateSnapshots, nil, 1<<16))
	require.Equal(t, wire.StatusSuccess, reply.Status)
	for _, label := range regexp.MustCompile(`@GMT-.{19}`).FindAllString(removeZeros(reply.Body()), -1) {
		instant, err := time.Parse("@GMT-2006.01.02-15.04.05", label)
		require.NoError(t, err)
		contents = append(contents, readAt(client, name, instant))
	}
	return contents
}

// collectAll runs gc past the retention period of every version so far.
func (f *fixture) collectAll(arguments ...string) {
	time.Sleep(2 * time.Second) // The store's clock has a resolution of one second.
	f.requireExit(0, 0, append([]string{"gc", "--retention", "1s", "--force"}, arguments...)...)
}

func TestReplacedEditOpensAfterTheRetentionPeriod(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory, edit := f.connect(0, "alice"), f.connect(1, "mallory"), "mallory's edit"
	large := generateContent(2 << 20)
	for _, content := range []string{"first draft", edit} {
		mallory.save("p/plan.dwg", content, "old project/sub/model", large)
		f.requireExit(0, 1, "drain")
	}
	alice.waitForContent("p/plan.dwg", edit, "old project/sub/model", large)
	alice.run(func(share *smb2.Share) error { return share.RemoveAll("old project") })
	for _, content := range []string{"replacement", "second draft", "current"} {
		alice.save("p/plan.dwg", content)
		f.requireExit(0, 0, "drain")
	}
	f.collectAll()

	versions := query[[]api.Version](f, 0, "versions", "p/plan.dwg")
	require.Len(t, versions, 2)
	require.Equal(t, []any{false, true, "mallory"}, []any{versions[0].IsRetained, versions[1].IsRetained, versions[1].User})
	require.Equal(t, []string{edit}, readPreviousVersions(t, f.connectRaw(1, "mallory"), `p\plan.dwg`, `p\plan.dwg`))
	require.Equal(t, []string{edit}, mallory.readVersions("p/.sitefs-versions/plan.dwg"))
	mallory.waitForNames(".", "p")
	mallory.waitForNames(".sitefs-versions", "old project", "p")
	require.True(t, slices.Equal([]string{large}, mallory.readVersions(".SiteFS-Versions/old project/sub/model")))
	mallory.run(func(share *smb2.Share) error {
		require.Error(t, share.WriteFile("p/.sitefs-versions/plan.dwg/new", nil, 0o644))
		require.Error(t, share.RemoveAll("p/.sitefs-versions/plan.dwg"))
		return nil
	})
	f.requireExit(0, 0, "verify", "--read-content")

	f.requireExit(2, 0, "gc", "--release", "old project")
	f.requireExit(2, 0, "gc", "--release", "misspelled", "--older-than", "90d")
	f.collectAll("--release", "old project", "--older-than", "1s")
	require.Empty(t, alice.readVersions(".sitefs-versions/old project/sub/model"))
	f.requireExit(0, 0, "restore", "p/plan.dwg", "--at", versions[1].RestoreTime)
	mallory.waitForContent("p/plan.dwg", edit)
}

func TestRevocationCoversHistoryUnderEveryName(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.openBucket().Put(t.Context(), "inherited/file", []byte("secret"), objectstore.Condition{})
	require.NoError(t, err)
	f.requireExit(0, 0, "import")
	alice, mallory, aliceRaw, malloryRaw := f.connect(0, "alice"), f.connect(0, "mallory"), f.connectRaw(0, "alice"), f.connectRaw(0, "mallory")
	names := []string{"revoked first", "renamed twice", "name reused", "deleted", "recreated", "granted again"}
	for _, name := range names {
		mallory.save(name, "secret")
	}
	asOf := time.Now()
	names = append(names, "inherited/file")
	for _, name := range names {
		alice.waitForContent(name, "secret")
	}
	revoke := func(name string) { setTrustee(t, aliceRaw, name, security.DeriveUserSID("alice")) }
	for _, step := range []func(){
		func() { alice.save("recreated", "second", "name reused", "second", "granted again", "second") },
		func() { revoke("revoked first"); revoke("deleted"); revoke("recreated"); revoke("granted again") },
		func() {
			alice.rename("revoked first", "a")
			alice.rename("renamed twice", "b")
			alice.rename("name reused", "d")
			alice.rename("granted again", "e")
			alice.rename("inherited", "f")
			alice.run(func(share *smb2.Share) error { return errors.Join(share.Remove("deleted"), share.Remove("recreated")) })
		},
		func() { alice.rename("b", "c") },
		func() { alice.save("recreated", "public", "name reused", "public", "b", "public") },
		func() { revoke("c"); revoke("d"); revoke("f"); setTrustee(t, aliceRaw, "e", security.Everyone) },
		func() { alice.run(func(share *smb2.Share) error { return share.Remove("c") }) },
	} {
		step()
		f.requireExit(0, 0, "drain")
	}
	for collectionCount := range 3 {
		if collectionCount > 0 {
			f.collectAll()
		}
		for _, name := range names {
			isGranted := name == "granted again"
			require.Equal(t, "secret", readAt(aliceRaw, name, asOf), "%s after %d collections", name, collectionCount)
			require.Equal(t, isGranted, readAt(malloryRaw, name, asOf) == "secret", "%s after %d collections", name, collectionCount)
			require.Equal(t, isGranted, slices.Contains(mallory.readVersions(".sitefs-versions/"+name), "secret"), name)
		}
	}
}

func TestHistoryFollowsRenamesAndMoves(t *testing.T) {
	f := newFixture(t, 1)
	alice, raw := f.connect(0, "alice"), f.connectRaw(0, "alice")
	alice.save("tower/drawings/draft", "one", "tower/unchanged", "same", "archive/other", "")
	firstTime := formatNow()
	time.Sleep(2 * time.Second) // Previous Versions have a resolution of one second.
	alice.save("tower/drawings/draft", "two")
	f.requireExit(0, 0, "drain")
	require.Contains(t, readPreviousVersions(t, raw, "tower", `tower\drawings\draft`), "one")
	alice.rename("tower/drawings/draft", "tower/plan")
	f.requireExit(0, 0, "drain")
	alice.rename("tower", "archive/tower 2026")
	alice.save("archive/tower 2026/plan", "three")
	f.requireExit(0, 0, "drain")

	const newPath = "archive/tower 2026/plan"
	require.Contains(t, readPreviousVersions(t, raw, newPath, newPath), "one")
	require.Contains(t, readPreviousVersions(t, raw, "", `tower\unchanged`), "same")
	require.NotContains(t, alice.readVersions(".sitefs-versions/tower/plan"), "three")
	versions := query[[]api.Version](f, 0, "versions", newPath)
	require.Len(t, versions, 4)
	require.Equal(t, "archive/tower 2026/drawings/draft", versions[3].FormerPath)
	for index, expected := range slices.Backward([]string{"three", "two", "two", "one"}) {
		f.requireExit(0, 0, "restore", newPath, "--at", versions[index].RestoreTime)
		alice.waitForContent(newPath, expected)
	}

	require.Contains(t, f.requireExit(0, 0, "restore", "/", "--at", firstTime, "--dry-run"), "its path is now archive/tower 2026")
	f.requireExit(0, 0, "restore", "tower", "--at", firstTime)
	alice.waitForContent("tower/drawings/draft", "one", "tower/unchanged", "same", newPath, "three")
	alice.waitForNames("tower", "drawings", "unchanged")
	require.Contains(t, f.requireExit(0, 0, "restore", "tower", "--at", firstTime), "Restored 0 files")
}

func TestChangesInAnOutageKeepHandoffsAndRevocations(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	mallory.save("first", "secret", "report", "renamed aside")
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Partition, "site01")
	mallory.save("plan", "replaced", "E2024001", "deleted")
	mallory.rename("report", "report.tmp")
	alice.waitForContent("first", "secret", "plan", "replaced", "E2024001", "deleted", "report.tmp", "renamed aside")
	alice.save("first", "second", "plan", "current")
	alice.run(func(share *smb2.Share) error {
		return errors.Join(share.Remove("E2024001"), share.Remove("report.tmp"))
	})
	alice.rename("first", "second.tmp")
	alice.rename("second.tmp", "third")
	setTrustee(t, f.connectRaw(0, "alice"), "third", security.DeriveUserSID("alice"))
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")
	f.collectAll()
	f.collectAll()

	for name, expected := range map[string]string{"plan": "replaced", "E2024001": "deleted", "report.tmp": "renamed aside", "first": "secret", "third": "secret"} {
		require.Contains(t, alice.readVersions(".sitefs-versions/"+name), expected, name)
	}
	require.Empty(t, mallory.readVersions(".sitefs-versions/first"))
}
