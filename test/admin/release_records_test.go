package admin

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

const (
	// recordsDirectory of a release's fixture holds the disks of a cluster with bases, reports and unstored metadata changes.
	recordsDirectory = "records"
	// conflictsFileName, in recordsDirectory, holds what the release listed as conflicts.
	conflictsFileName = "conflicts.json"
	baseLifetime      = 30 * 24 * time.Hour
	patchOffset       = 1 << 20
)

var fixtureWriteTime = time.Date(2020, 2, 3, 4, 5, 6, 0, time.UTC)

// writeUnflushed replaces the content of name and leaves the handle open.
func writeUnflushed(t testing.TB, client *smbtest.Client, name, content string) wire.FileID {
	reply := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileGenericWrite, Disposition: smbtest.DispositionOverwriteIf}))
	require.Equal(t, wire.StatusSuccess, reply.Status, name)
	require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewWrite(reply.FileID(), 0, []byte(content))).Status, name)
	return reply.FileID()
}

func saveRaw(t testing.TB, client *smbtest.Client, name, content string) {
	require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewClose(writeUnflushed(t, client, name, content))).Status, name)
}

// loadRaw returns the content of a small file, or the name of the status that refused it.
func loadRaw(client *smbtest.Client, name string) string {
	return readAndClose(client, client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileReadData, Disposition: smbtest.DispositionOpen})))
}

// writeRecords fills directory with the content of recordsDirectory.
func (f *fixture) writeRecords(directory string) {
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	files := []string{"reports/collides", "old", "reports/directory/inside", "inside", "reports/overwritten", "first", "reports/cut-off", "complete",
		"metadata/cut-off", "complete", "metadata/private", "secret", "metadata/tagged", "data", "metadata/tagged:removed", "tag", "metadata/dated", "data",
		"metadata/case", "data", "metadata/patched", generateText("patched"), "metadata/plan.dwg", "old", "metadata/removed/inside", "inside"}
	mallory.save(files...)
	alice.waitForContent(files...)
	f.requireExit(0, 0, "pin", "metadata/tagged")
	f.writeBases(mallory)
	conflicts, err := json.Marshal(f.writeReports(alice, mallory))
	require.NoError(f.t, err)
	f.writePendingMetadata(alice)
	f.copyDisks(directory)
	require.NoError(f.t, os.WriteFile(filepath.Join(directory, conflictsFileName), conflicts, 0o600))
}

// writeBases uses the raw client, whose GUID and address are the same in every run.
func (f *fixture) writeBases(mallory workstation) {
	editor, observer := f.connectRaw(0, "alice"), f.connect(0, "mallory")
	files := []string{"bases/stale", "first", "bases/locked.dwg", "first", "bases/current", "first"}
	mallory.save(files...)
	observer.waitForContent(files...)
	saveRaw(f.t, editor, `bases\locked.dwl`, "alice")
	for _, name := range []string{`bases\stale`, `bases\locked.dwg`, `bases\current`} {
		require.Equal(f.t, "first", loadRaw(editor, name))
	}
	files = []string{"bases/stale", "by mallory", "bases/locked.dwg", "by mallory"}
	mallory.save(files...)
	observer.waitForContent(files...)
	require.Equal(f.t, "by mallory", loadRaw(editor, `bases\locked.dwg`))
}

// writeReports makes a conflict copy and one report of each kind that a client can cause.
func (f *fixture) writeReports(alice, mallory workstation) []api.Conflict {
	mallory.save("reports/overwritten", "the second")
	alice.waitForContent("reports/overwritten", "the second")
	alice.save("reports/overwritten", "based on either")
	f.cutOffSave(`reports\cut-off`, 1)
	f.Apply(cluster.Partition, "site01")
	alice.save("reports/collides", "by alice")
	alice.run(func(share *smb2.Share) error { return share.Rename("reports/directory", "reports/by alice") })
	mallory.save("reports/collides", "by mallory")
	mallory.run(func(share *smb2.Share) error { return share.Rename("reports/directory", "reports/by mallory") })
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")
	expectedCount := 4
	if query[api.Status](f, 0, "status").FormatVersion == 2 { // That release marks a possibly overwritten version without listing it.
		expectedCount = 3
	}
	f.waitForConflicts(1, expectedCount)
	return f.waitForConflicts(0, expectedCount)
}

// cutOffSave disconnects in the middle of a save, and waits until site01 holds expectedCount cut-off saves.
func (f *fixture) cutOffSave(name string, expectedCount int) {
	client := f.connectRaw(0, "alice")
	writeUnflushed(f.t, client, name, "half")
	require.NoError(f.t, client.Socket.Close())
	f.waitUntil("the cut-off save", func() bool { return query[api.Transfers](f, 0, "transfers").CutOffSaveCount == expectedCount })
}

// writePendingMetadata leaves site01 with the kinds of unstored change that writePendingChanges lacks.
func (f *fixture) writePendingMetadata(alice workstation) {
	f.Apply(cluster.Partition, "site01")
	f.cutOffSave(`metadata\cut-off`, 2)
	alice.save("metadata/tagged:added", "new tag", "metadata/plan.tmp", "by rename")
	alice.run(func(share *smb2.Share) error {
		file, err := share.OpenFile("metadata/patched", os.O_RDWR, 0)
		require.NoError(f.t, err)
		_, err = file.WriteAt([]byte("patch"), patchOffset)
		return errors.Join(err, file.Close(), share.MkdirAll("metadata/new/nested", 0o755), share.WriteFile("metadata/new:tag", []byte("directory tag"), 0o644),
			share.RemoveAll("metadata/removed"), share.Remove("metadata/tagged:removed"), share.Chtimes("metadata/dated", fixtureWriteTime, fixtureWriteTime),
			share.Rename("metadata/case", "metadata/CASE"), share.Rename("metadata/plan.dwg", "metadata/plan.bak"), share.Rename("metadata/plan.tmp", "metadata/plan.dwg"))
	})
	owner := f.connectRaw(0, "alice")
	setTrustee(f.t, owner, `metadata\private`, security.DeriveUserSID("alice"))
	setTrustee(f.t, owner, `metadata\new`, security.DeriveUserSID("alice"))
}

func (f *fixture) requirePendingMetadata(siteIndex int) {
	alice, mallory := f.connect(siteIndex, "alice"), f.connectRaw(siteIndex, "mallory")
	patched := []byte(generateText("patched"))
	copy(patched[patchOffset:], "patch")
	alice.waitForContent("metadata/cut-off", "complete", "metadata/private", "secret", "metadata/tagged", "data", "metadata/tagged:added", "new tag",
		"metadata/new:tag", "directory tag", "metadata/patched", string(patched), "metadata/plan.dwg", "by rename", "metadata/plan.bak", "old")
	alice.waitForNames("metadata", "CASE", "cut-off", "dated", "new", "patched", "plan.bak", "plan.dwg", "private", "tagged")
	alice.waitForNames("metadata/new", "nested")
	refusals := map[string]wire.Status{`metadata\private`: wire.StatusAccessDenied, `metadata\new`: wire.StatusAccessDenied, `metadata\tagged:removed`: wire.StatusObjectNameNotFound}
	for name, status := range refusals {
		f.waitUntil(name+" to be refused", func() bool { return loadRaw(mallory, name) == status.String() })
	}
	f.waitUntil("the write time", func() (isSet bool) {
		alice.run(func(share *smb2.Share) error {
			info, err := share.Stat("metadata/dated")
			isSet = err == nil && info.ModTime().Equal(fixtureWriteTime)
			return err
		})
		return isSet
	})
}

func TestRecordsOfAReleaseStillApply(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, archive fs.FS) {
		skipWithoutDirectory(t, archive, recordsDirectory)
		newFixture(t, 2).requireRecords(archive)
	})
}

// The bases in an archive expire, so this test lets the release write new ones.
func TestFreshRecordsOfAReleaseStillApply(t *testing.T) {
	f, directory := newFixture(t, 2), t.TempDir()
	launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, GatewayBinary: buildRelease(t, format1Release)}).writeRecords(filepath.Join(directory, recordsDirectory))
	f.requireRecords(os.DirFS(directory))
}

// requireRecords starts the cluster from the disks that writeRecords left in archive, and checks everything on them.
func (f *fixture) requireRecords(archive fs.FS) {
	t := f.t
	encoded, err := fs.ReadFile(archive, path.Join(recordsDirectory, conflictsFileName))
	var conflicts []api.Conflict
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &conflicts)))
	f.restoreDisks(archive, recordsDirectory)
	f.overrideCopyMarkers("site01")
	f.Apply(cluster.Start, "site01")
	f.requirePendingMetadata(0)
	require.Contains(t, f.requireExit(0, 0, "pin"), "metadata/tagged")

	f.Apply(cluster.Start, "store1", "sequencer1", "sequencer2", "site02")
	f.requireExit(0, 0, "drain")
	f.requirePendingMetadata(1)
	listed := query[[]api.Conflict](f, 0, "conflicts")
	for _, name := range []string{"reports/collides", "reports/by mallory", "reports/cut-off"} {
		require.Equal(t, findConflict(t, conflicts, name).ID, findConflict(t, listed, name).ID)
	}
	mallory := f.connect(1, "mallory")
	if slices.ContainsFunc(conflicts, func(item api.Conflict) bool { return item.Kind == api.KindPossiblyOverwritten && item.IsRecoverable }) {
		f.requireExit(0, 0, "conflicts", "recover", findConflict(t, conflicts, "reports/overwritten").ID)
		mallory.waitForContent("reports/overwritten (recovered)", "the second")
	} else {
		require.True(t, query[[]api.Version](f, 0, "versions", "reports/overwritten")[1].IsPossiblyOverwritten)
	}
	f.requireExit(0, 0, "conflicts", "recover", findConflict(t, listed, "reports/cut-off").ID)
	f.requireExit(0, 0, "conflicts", "recover", findConflict(t, listed, "metadata/cut-off").ID)
	mallory.waitForContent("reports/cut-off (recovered)", "half", "metadata/cut-off (recovered)", "half",
		"reports/collides", "by mallory", "reports/collides (conflict site01)", "by alice")
	f.requireExit(0, 1, "verify", "--read-content")

	if time.Since(conflicts[0].Time) > baseLifetime {
		return
	}
	// Without its bases the gateway would treat these files alike.
	editor := f.connectRaw(0, "alice")
	for _, name := range []string{"current", "stale", "locked.dwg"} {
		saveRaw(t, editor, `bases\`+name, "by alice")
		mallory.waitForContent("bases/"+name, "by alice")
	}
	mallory.waitForContent("bases/stale (conflict site02)", "by mallory", "bases/locked (conflict site02).dwg", "by mallory")
	f.connect(0, "mallory").waitForNames("bases", "current", "locked (conflict site02).dwg", "locked.dwg", "locked.dwl", "stale", "stale (conflict site02)")
}
