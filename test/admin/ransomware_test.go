package admin

import (
	"archive/zip"
	"bytes"
	"cmp"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/ransomware"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/testbed/cluster"
)

func generateDrawing(index int) string {
	return "AC1032" + strings.Repeat(fmt.Sprintf("LINE %d,0\n", index), 100)
}

// forEachFile calls operation for the files 0.dwg and so on of directory, which it makes.
func (w workstation) forEachFile(directory string, fileCount int, operation func(share *smb2.Share, path string, index int) error) {
	w.t.Helper()
	w.run(func(share *smb2.Share) error {
		err := share.MkdirAll(directory, 0o755)
		for index := 0; index < fileCount && err == nil; index++ {
			err = operation(share, fmt.Sprintf("%s/%d.dwg", directory, index), index)
		}
		return err
	})
}

func (w workstation) saveDrawings(directory string, fileCount int) {
	w.forEachFile(directory, fileCount, func(share *smb2.Share, path string, index int) error {
		return share.WriteFile(path, []byte(generateDrawing(index)), 0o644)
	})
}

// encryptFile reads path, and then runs steps: w writes ciphertext to it, c writes that to a second name,
// r renames it to that name, b renames that name to it, and d deletes it.
func encryptFile(share *smb2.Share, path, secondName, steps string) error {
	content, err := share.ReadFile(path)
	ciphertext := []byte(generateContent(len(content) + 16))
	for _, step := range steps {
		switch {
		case err != nil:
		case step == 'w':
			err = share.WriteFile(path, ciphertext, 0o644)
		case step == 'c':
			err = share.WriteFile(secondName, ciphertext, 0o644)
		case step == 'r':
			err, path = share.Rename(path, secondName), secondName
		case step == 'b':
			err = share.Rename(secondName, path)
		case step == 'd':
			err = share.Remove(path)
		}
	}
	return err
}

func (f *fixture) waitForAlerts(siteIndex, expectedCount int) (alerts []api.RansomwareAlert) {
	f.t.Helper()
	f.waitUntil(fmt.Sprint(expectedCount, " ransomware alerts"), func() bool {
		alerts = query[[]api.RansomwareAlert](f, siteIndex, "ransomware")
		return len(alerts) == expectedCount
	})
	return alerts
}

func TestEachWayToEncryptRaisesAnAlert(t *testing.T) {
	tests := []struct {
		steps, secondName  string
		hasRandomOriginals bool
	}{
		{"w", "", false}, {"rw", "%s.locked", false}, {"cd", "%s-9f8e", false}, {"dc", "%s-9f8e", false}, {"cdb", "%s.tmp", false},
		{"wr", "%s.locked", true}, {"rw", "%s.locked", true}, {"cd", "%s.locked", true},
	}
	var users, userConfigs []string
	for index, test := range tests {
		users = append(users, fmt.Sprintf("%s-%t", test.steps, test.hasRandomOriginals))
		userConfigs = append(userConfigs, fmt.Sprintf("smb.users = [{name = %q, nt_hash = '%x'}]", users[index], auth.HashPassword(password)))
	}
	f := newFixture(t, 1, userConfigs...)
	const fileCount = ransomware.Threshold + 5 // A few random heads look like a known format.
	for index, test := range tests {
		f.connect(0, "alice").forEachFile(users[index], fileCount, func(share *smb2.Share, path string, index int) error {
			if test.hasRandomOriginals {
				return share.WriteFile(path, []byte(generateContent(4096)), 0o644)
			}
			return share.WriteFile(path, []byte(generateDrawing(index)), 0o644)
		})
		f.connect(0, users[index]).forEachFile(users[index], fileCount, func(share *smb2.Share, path string, _ int) error {
			return encryptFile(share, path, strings.Replace(test.secondName, "%s", path, 1), test.steps)
		})
		alert := f.waitForAlerts(0, index+1)[index]
		require.Equal(t, users[index], alert.User)
		require.False(t, alert.WasBlocked)
	}
}

func compressContent(newWriter func(io.Writer) io.WriteCloser, content string) []byte {
	var buffer bytes.Buffer
	writer := newWriter(&buffer)
	_, _ = io.WriteString(writer, content)
	_ = writer.Close()
	return buffer.Bytes()
}

func buildOfficeDocument() []byte {
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	member, _ := archive.Create("a")
	_, _ = io.WriteString(member, generateContent(3000))
	_ = archive.Close()
	return buffer.Bytes()
}

// The compressed formats hold random bytes, so that only their signatures tell them from ciphertext.
func TestOrdinaryBulkWorkRaisesNoAlert(t *testing.T) {
	const fileCount = ransomware.Threshold + 5
	f := newFixture(t, 1, "smb.administrators = ['alice']")
	alice := f.connect(0, "alice")
	for round := range 2 { // The second overwrites the first.
		alice.forEachFile("plots", fileCount, func(share *smb2.Share, path string, _ int) error {
			return share.WriteFile(path+".pdf", []byte("%PDF-1.7\n"+generateContent(3000)), 0o644)
		})
		alice.forEachFile("unzipped", fileCount, func(share *smb2.Share, path string, index int) error {
			_ = share.Remove(path + ".docx")
			return cmp.Or(share.WriteFile(path+".docx", buildOfficeDocument(), 0o644), share.WriteFile(path+".key", []byte(generateContent(3000)), 0o644),
				share.WriteFile(path, []byte(generateDrawing(index+round)), 0o644))
		})
		alice.forEachFile("git", fileCount, func(share *smb2.Share, path string, index int) error {
			_ = share.Remove(path)
			object := compressContent(func(writer io.Writer) io.WriteCloser { return zlib.NewWriter(writer) }, generateContent(1200))
			return cmp.Or(share.WriteFile("git/tmp_obj", object, 0o644), share.Rename("git/tmp_obj", fmt.Sprintf("git/%d%038x", round, index)),
				share.WriteFile(path, []byte(generateDrawing(index+round)), 0o644))
		})
	}
	alice.forEachFile("git", fileCount, func(share *smb2.Share, path string, index int) error { // As git gc and gzip do.
		compressed := compressContent(func(writer io.Writer) io.WriteCloser { return gzip.NewWriter(writer) }, generateContent(1200))
		return cmp.Or(share.Remove(fmt.Sprintf("git/0%038x", index)), share.WriteFile(path+".gz", compressed, 0o644), share.Remove(path))
	})
	alice.forEachFile("unzipped", fileCount, func(share *smb2.Share, path string, _ int) error { // A save with a backup, and a bulk rename.
		return cmp.Or(share.Rename(path+".key", path+".bak"), share.WriteFile(path+".key", []byte(generateContent(3000)), 0o644), share.Rename(path, path+".superseded"))
	})
	share := "//" + f.Description().Sites[0].SMBAddress + "/" + cluster.ShareName
	alice.run(func(share *smb2.Share) error { return share.Mkdir("migrated", 0o755) })
	migration := f.NewProductCommand(t.Context(), "migrate", share+"/unzipped", share+"/migrated", "--source-user", "alice", "--destination-user", "alice", "--work-directory", t.TempDir())
	migration.Env = append(migration.Environ(), "SITEFS_SOURCE_PASSWORD="+password, "SITEFS_DESTINATION_PASSWORD="+password)
	output, err := migration.CombinedOutput()
	require.NoError(t, err, "%s", output)

	// The detector takes changes in order, so this alert proves that it has seen the others.
	alice.saveDrawings("target", fileCount)
	f.connect(0, "mallory").forEachFile("target", fileCount, func(share *smb2.Share, path string, _ int) error { return encryptFile(share, path, "", "w") })
	f.waitUntil("an alert", func() bool { return len(query[[]api.RansomwareAlert](f, 0, "ransomware")) > 0 })
	require.Equal(t, "mallory", f.waitForAlerts(0, 1)[0].User)
}

func TestRansomwareIsBlockedInACutOffOfficeAndUndone(t *testing.T) {
	const fileCount = 200
	f := newFixture(t, 3, settingsSecret)
	alice := f.connect(0, "alice")
	alice.saveDrawings("tower", fileCount)
	f.waitForSiteCount(0, 3)
	f.changeSettings(0, "set", "directory", "/", "--block-ransomware")
	mallory := f.connect(2, "mallory")
	mallory.waitForContent(fmt.Sprintf("tower/%d.dwg", fileCount-1), generateDrawing(fileCount-1))
	f.requireExit(0, 2, "pin", "tower")
	startTime := formatNow()
	f.Apply(cluster.Partition, "site03")
	encryptedCount := 0
	require.Error(t, mallory.client.Run(t.Context(), timeout, func(share *smb2.Share) (err error) {
		for deadline := time.Now().Add(timeout); err == nil && time.Now().Before(deadline); {
			if path := fmt.Sprintf("tower/%d.dwg", encryptedCount); encryptedCount == fileCount {
				_, err = share.ReadDir("tower")
			} else if err = encryptFile(share, path, path+".locked", "wr"); err == nil {
				encryptedCount++
			}
		}
		return err
	}))
	t.Log("files encrypted before the block:", encryptedCount)
	f.waitUntil("the webhook", func() bool { return len(f.listEvents(webhook.TypeRansomware)) > 0 })
	require.True(t, f.listEvents(webhook.TypeRansomware)[0].Ransomware.WasBlocked)
	f.Apply(cluster.Kill, "site03")
	f.Apply(cluster.Start, "site03")
	require.Contains(t, f.requireExit(3, 2, "status"), `Check ransomware fails: "mallory" at site03`)

	f.Apply(cluster.Heal, "site03")
	alert := f.waitForAlerts(0, 1)[0]
	require.Contains(t, f.requireExit(3, 0, "status"), `"mallory" at site03`)
	f.waitUntil("the block spreads", func() bool { return len(query[api.Blocks](f, 1, "block").Users) == 1 })
	f.requireExit(0, 2, "drain")
	f.requireExit(0, 2, "restore", "/", "--at", startTime, "--user", alert.User)
	for index := range encryptedCount {
		alice.waitForContent(fmt.Sprintf("tower/%d.dwg", index), generateDrawing(index))
	}
	f.requireExit(5, 0, "ransomware", "dismiss", "1")
	f.requireExit(0, 0, "ransomware", "dismiss", alert.ID)
	for siteIndex := range 3 {
		f.waitForAlerts(siteIndex, 0)
	}
	require.Len(t, f.listEvents(webhook.TypeRansomware), 1)
}

func setAttributes(client *smbtest.Client, name string, attributes uint32) {
	const infoTypeFile, basicInformation = 1, 4
	file := client.RequireSuccess(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileWriteAttributes, Disposition: smbtest.DispositionOpen})).FileID()
	client.RequireSuccess(smbtest.NewSetInfo(file, infoTypeFile, basicInformation, 0, smbtest.Encode([32]byte{}, attributes, uint32(0))))
	client.RequireSuccess(smbtest.NewClose(file))
}

func (w workstation) renameAll(pairs ...string) {
	w.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		w.run(func(share *smb2.Share) error { return share.Rename(pair[0], pair[1]) })
	}
}

func (w workstation) getAttributes(path string) (attributes uint32) {
	w.run(func(share *smb2.Share) error {
		info, err := share.Stat(path)
		if err == nil {
			attributes = info.Sys().(*smb2.FileStat).FileAttributes
		}
		return err
	})
	return attributes & (fscc.AttributeHidden | fscc.AttributeSystem)
}

func TestUserRestoreUndoesDirectoryChangesAndIgnoresRenamesBack(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory := f.connect(1, "alice"), f.connect(0, "mallory")
	var originals []string
	for _, path := range []string{"f/back", "f/copied", "f/edited", "f/renamed", "a/b/plan", "gone/inner/plan", "taken/plan", "alices/plan", "hidden/plan", "system/plan"} {
		originals = append(originals, path, "original "+path)
	}
	alice.save(originals...)
	setAttributes(f.connectRaw(1, "alice"), "system", fscc.AttributeSystem)
	f.requireExit(0, 1, "drain")
	mallory.waitForContent(originals...)
	f.waitUntil("the attribute arrives", func() bool { return mallory.getAttributes("system") != 0 })
	startTime := formatNow()

	mallory.save("f/back", "encrypted", "f/copied.enc", "encrypted", "f/edited", "encrypted", "a/b/plan", "encrypted")
	mallory.renameAll("f/back", "f/back.locked", "f/renamed", "f/renamed.locked", "f/edited", "f/edited.locked",
		"a/b", "a/1", "a", "2", "2", "3", "3/1", "1", "3", "1/3", "gone/inner", "4", "taken", "5", "alices", "6")
	mallory.run(func(share *smb2.Share) error { return cmp.Or(share.Remove("f/copied"), share.Remove("gone")) })
	raw := f.connectRaw(0, "mallory")
	setAttributes(raw, "hidden", fscc.AttributeHidden)
	setAttributes(raw, "hidden", fscc.AttributeHidden|fscc.AttributeSystem)
	setAttributes(raw, "system", fscc.AttributeHidden|fscc.AttributeSystem)
	f.requireExit(0, 0, "drain")
	alice.waitForNames("", "1", "4", "5", "6", "f", "hidden", "system")
	alice.waitForNames("f", "back.locked", "copied.enc", "edited.locked", "renamed.locked")
	alice.renameAll("f/back.locked", "f/back", "f/copied.enc", "f/copied", "f/renamed.locked", "f/renamed", "f/edited.locked", "f/edited", "6", "chosen")
	alice.waitForContent("f/edited", "encrypted")
	alice.save("f/edited", "redrawn", "taken/new", "by alice")
	f.requireExit(0, 1, "drain")
	mallory.waitForContent("f/edited", "redrawn", "taken/new", "by alice", "f/back", "encrypted", "f/copied", "encrypted")

	arguments := []string{"restore", "/", "--at", startTime, "--user", "mallory"}
	f.requireExit(3, 0, append(arguments, "--dry-run")...)
	mallory.waitForNames("", "1", "4", "5", "chosen", "f", "hidden", "system", "taken")
	output := f.requireExit(3, 0, arguments...)
	require.Contains(t, output, "skipped: 2.")
	require.Contains(t, output, "f/edited: alice changed it after mallory did")
	require.Contains(t, output, "moved from taken, which is in use")
	alice.waitForNames("", "5", "a", "chosen", "f", "gone", "hidden", "system", "taken")
	alice.waitForNames("f", "back", "copied", "edited", "renamed")
	alice.waitForContent(slices.Concat(originals[:4], originals[6:12], []string{"f/edited", "redrawn"})...)
	f.waitUntil("the attributes are undone", func() bool {
		return alice.getAttributes("hidden") == 0 && alice.getAttributes("system") == fscc.AttributeSystem
	})

	f.connect(0, "alice").renameAll("taken", "new")
	output = f.requireExit(3, 0, arguments...)
	require.Contains(t, output, "Restored 0 files")
	require.Contains(t, output, "skipped: 1.")
	alice.waitForContent("taken/plan", "original taken/plan", "new/new", "by alice")
}
