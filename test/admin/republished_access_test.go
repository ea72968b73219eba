package admin

import (
	"io/fs"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
)

// requirePrivate checks that alice reads expected from name, and that mallory is denied.
func (f *fixture) requirePrivate(name, expected string) {
	f.t.Helper()
	f.connect(0, "alice").waitForContent(name, expected)
	f.connect(0, "mallory").run(func(share *smb2.Share) error {
		_, err := share.ReadFile(name)
		assert.ErrorIs(f.t, err, fs.ErrPermission, name)
		return nil
	})
}

func TestResolveAndRecoverKeepARevocation(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory, raw := f.connect(0, "alice"), f.connect(0, "mallory"), f.connectRaw(0, "alice")
	alice.save("collided", "base", "cut off", "base")
	mallory.waitForContent("collided", "base")
	alice.save("collided", "by alice")
	mallory.save("collided", "by mallory")
	file := raw.Call(smbtest.NewCreate(smbtest.Create{Name: "cut off", Access: security.FileWriteData, Disposition: smbtest.DispositionOverwriteIf})).FileID()
	require.Equal(t, wire.StatusSuccess, raw.Call(smbtest.NewWrite(file, 0, []byte("half"))).Status)
	f.requireExit(0, 0, "open-files", "close", query[[]api.OpenFile](f, 0, "open-files")[0].ID)
	conflicts := f.waitForConflicts(0, 2)
	for _, name := range []string{"collided", "cut off"} {
		setTrustee(t, raw, name, security.DeriveUserSID("alice"))
	}
	f.requireExit(0, 0, "conflicts", "resolve", findConflict(t, conflicts, "collided").ID, "--keep", "copy")
	f.requireExit(0, 0, "conflicts", "recover", findConflict(t, conflicts, "cut off").ID)
	f.requireExit(0, 0, "drain")
	f.requirePrivate("collided", "by alice")
	f.requirePrivate("cut off (recovered)", "half")
}

func TestRestoreKeepsTheRevocationsOfADirectory(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.openBucket().Put(t.Context(), "hr/imported", []byte("secret"), objectstore.Condition{})
	require.NoError(t, err)
	f.requireExit(0, 0, "import")
	alice, raw := f.connect(0, "alice"), f.connectRaw(0, "alice")
	alice.waitForContent("hr/imported", "secret")
	alice.save("hr/fees", "secret", "hr/bids/offer", "secret", "shared/private", "secret")
	setTrustee(t, raw, `shared\private`, security.DeriveUserSID("alice"))
	f.requireExit(0, 0, "drain")
	at := formatNow()
	alice.remove("hr/fees", "hr/bids", "shared/private")
	setTrustee(t, raw, "hr", security.DeriveUserSID("alice"))
	alice.save("hr/imported", "redacted")
	setTrustee(t, raw, `hr\imported`, security.Everyone)
	f.requireExit(0, 0, "restore", "/", "--at", at)
	f.requireExit(0, 0, "drain")
	for _, name := range []string{"hr/fees", "hr/bids/offer", "hr/imported", "shared/private"} {
		f.requirePrivate(name, "secret")
	}
}

func TestRestoreAppliesTheACLOfADirectoryOnlyToFilesDeletedThere(t *testing.T) {
	f := newFixture(t, 1)
	alice, raw := f.connect(0, "alice"), f.connectRaw(0, "alice")
	alice.save("inbox/plan", "public", "hr/fees", "secret")
	f.requireExit(0, 0, "drain")
	at := formatNow()
	alice.rename("inbox/plan", "plan")
	alice.remove("hr")
	f.requireExit(0, 0, "drain")
	alice.save("plan", "second", "hr/new", "")
	for _, name := range []string{"inbox", "hr"} {
		setTrustee(t, raw, name, security.DeriveUserSID("alice"))
	}
	for _, name := range []string{"plan", "hr"} {
		f.requireExit(0, 0, "restore", name, "--at", at)
	}
	f.requirePrivate("hr/fees", "secret")
	require.Equal(t, "public", f.connect(0, "mallory").readContent("plan"))
}
