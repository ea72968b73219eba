package admin

import (
	"errors"
	"slices"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

func findConflict(t testing.TB, conflicts []api.Conflict, path string) api.Conflict {
	index := slices.IndexFunc(conflicts, func(conflict api.Conflict) bool { return conflict.Path == path })
	require.GreaterOrEqual(t, index, 0, "%q is not in %v", path, conflicts)
	return conflicts[index]
}

func (f *fixture) connectRaw(siteIndex int, user string) *smbtest.Client {
	return smbtest.Connect(f.t, f.Description().Sites[siteIndex].SMBAddress, smbtest.Credentials{User: user, NTHash: auth.HashPassword(password)}, cluster.ShareName)
}

func TestConflictsAreAnnouncedOnceAndResolvedAnywhere(t *testing.T) {
	f := newFixture(t, 3)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("d/a", "base", "d/b", "base", "d/c", "base", "old/x", "x")
	mallory.waitForContent("d/a", "base", "d/b", "base", "d/c", "base", "old/x", "x")
	f.Apply(cluster.Partition, "site01")
	alice.save("d/a", "by alice", "d/b", "by alice", "d/c", "by alice")
	alice.run(func(share *smb2.Share) error { return share.Rename("old", "by alice") })
	mallory.save("d/a", "by mallory", "d/b", "by mallory", "d/c", "by mallory")
	mallory.run(func(share *smb2.Share) error { return share.Rename("old", "new") })
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")

	conflicts := f.waitForConflicts(2, 4)
	first, rename := findConflict(t, conflicts, "d/a"), findConflict(t, conflicts, "new")
	require.Equal(t, []string{"alice", "site01", "mallory", "site02", "d/a (conflict site01)"}, []string{first.User, first.Site, first.Original.User, first.Original.Site, first.CopyPath})
	require.True(t, first.Time.Before(first.Original.Time))
	require.Equal(t, api.KindVoidRename, rename.Kind)
	require.Contains(t, f.requireExit(0, 2, "conflicts"), "original: 10 B saved by mallory at site02")
	f.waitUntil("webhooks", func() bool { return len(f.listEvents(webhook.TypeConflict)) >= 4 })
	f.Apply(cluster.Kill, "site03")
	f.Apply(cluster.Start, "site03")

	f.requireExit(2, 2, "conflicts", "resolve", first.ID)
	f.requireExit(2, 2, "conflicts", "dismiss", first.ID)
	f.requireExit(1, 2, "conflicts", "recover", rename.ID)
	f.requireExit(0, 2, "conflicts", "resolve", first.ID, "--keep", "original")
	f.requireExit(5, 2, "conflicts", "resolve", first.ID, "--keep", "copy")
	f.requireExit(0, 2, "conflicts", "resolve", findConflict(t, conflicts, "d/b").ID, "--keep", "copy")
	f.requireExit(0, 2, "conflicts", "resolve", findConflict(t, conflicts, "d/c").ID, "--keep", "both")
	f.requireExit(0, 2, "conflicts", "dismiss", rename.ID)
	f.waitForConflicts(0, 0)
	alice.waitForNames("d", "a", "b", "c", "c (conflict site01)")
	alice.waitForContent("d/a", "by mallory", "d/b", "by alice", "d/c", "by mallory", "d/c (conflict site01)", "by alice")
	require.Equal(t, "alice", query[[]api.Version](f, 0, "versions", first.CopyPath)[1].User)
	require.Equal(t, "mallory", query[[]api.Version](f, 0, "versions", "d/b")[1].User)
	require.Len(t, f.listEvents(webhook.TypeConflict), 4)
}

func TestForceCloseKeepsACutOffSave(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(0, "alice")
	alice.save("plan.dwg", "complete", "other.dwg", "complete")
	client := f.connectRaw(0, "alice")
	for _, name := range []string{"plan.dwg", "other.dwg"} {
		file := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: 0x10000000, Disposition: smbtest.DispositionOverwriteIf})).FileID()
		require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewWrite(file, 0, []byte("half"))).Status)
		require.Contains(t, f.requireExit(0, 0, "drain"), "Still open for writing: 1 file")
		files := query[[]api.OpenFile](f, 0, "open-files")
		require.Len(t, files, 1)
		require.Equal(t, []any{name, "alice", true}, []any{files[0].Path, files[0].User, files[0].IsWriter})
		f.requireExit(0, 0, "open-files", "close", files[0].ID)
		f.requireExit(5, 0, "open-files", "close", files[0].ID)
		require.NotEqual(t, wire.StatusSuccess, client.Call(smbtest.NewWrite(file, 4, []byte("more"))).Status)
	}
	conflicts := f.waitForConflicts(1, 2)
	id := findConflict(t, conflicts, "plan.dwg").ID
	require.Contains(t, f.requireExit(1, 1, "conflicts", "recover", id), "site01")
	require.Contains(t, f.requireExit(1, 1, "conflicts", "dismiss", id), "site01")
	f.requireExit(0, 0, "conflicts", "recover", id)
	f.requireExit(0, 0, "conflicts", "dismiss", findConflict(t, conflicts, "other.dwg").ID)
	f.waitForConflicts(1, 0)
	f.connect(1, "alice").waitForContent("plan.dwg", "complete", "plan (recovered).dwg", "half", "other.dwg", "complete")
	require.Zero(t, query[api.Transfers](f, 0, "transfers").CutOffSaveCount)
}

func TestPossiblyOverwrittenVersionIsMarkedAndReported(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	mallory.save("plan.dwg", "first")
	alice.waitForContent("plan.dwg", "first")
	mallory.save("plan.dwg", "the second")
	alice.waitForContent("plan.dwg", "the second")
	alice.save("plan.dwg", "based on either")
	f.requireExit(0, 0, "drain")
	replaced := query[[]api.Version](f, 0, "versions", "plan.dwg")[1]
	require.True(t, replaced.IsPossiblyOverwritten && replaced.IsRetained, "%+v", replaced)
	for siteIndex := range 2 {
		notice := f.waitForConflicts(siteIndex, 1)[0]
		require.Equal(t, []string{api.KindPossiblyOverwritten, "plan.dwg", "alice"}, []string{notice.Kind, notice.Path, notice.User})
		require.Contains(t, notice.Detail, `"mallory" saved at "site02"`)
		require.Zero(t, query[api.Status](f, siteIndex, "status").ConflictCount)
	}
	f.requireExit(0, 1, "conflicts", "dismiss", f.waitForConflicts(1, 1)[0].ID)
	f.waitForConflicts(0, 0)
	require.True(t, query[[]api.Version](f, 0, "versions", "plan.dwg")[1].IsRetained)
}

func TestTwoSitesWritingACentralModelRaiseOneAlert(t *testing.T) {
	f := newFixture(t, 3)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("Single.rvt", "1", "Tower.rvt", "1", "Tower_backup/Tower.slog", "1")
	mallory.waitForContent("Single.rvt", "1", "Tower.rvt", "1", "Tower_backup/Tower.slog", "1")
	mallory.run(func(share *smb2.Share) error {
		return errors.Join(share.WriteFile("Single.rvt", []byte("22"), 0o644), share.WriteFile("Tower_backup/Tower.slog", []byte("22"), 0o644))
	})
	alice.waitForContent("Single.rvt", "22")
	f.waitUntil("the alert", func() bool { return len(f.listEvents(webhook.TypeCentralModel)) > 0 })
	f.waitUntil("the warning", func() bool { return len(query[api.Status](f, 2, "status").Warnings) == 1 })
	require.Contains(t, f.requireExit(0, 0, "status"), "both write the Revit central model Tower.rvt")
	require.Len(t, f.listEvents(webhook.TypeCentralModel), 1)
}
