package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

func (f *fixture) requireLogonStatus(siteIndex int, expected wire.Status) {
	f.t.Helper()
	client := smbtest.Dial(f.t, f.Description().Sites[siteIndex].SMBAddress)
	client.Negotiate()
	require.Equal(f.t, expected, client.LogOn(smbtest.Credentials{User: "mallory", NTHash: auth.HashPassword(password)}, smbtest.LogonOptions{}))
}

// The steps are those under "Ransomware" in docs/operations.md.
func TestRansomwareProcedure(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(0, "alice")
	alice.save("plan", "drawing", "notes", "minutes")
	f.connect(1, "mallory").waitForContent("plan", "drawing", "notes", "minutes")
	startTime := time.Now()
	f.connect(1, "mallory").save("plan", "encrypted")
	writer := f.connectRaw(1, "mallory")
	file := writer.Call(smbtest.NewCreate(smbtest.Create{Name: "notes", Access: security.FileModify, Disposition: smbtest.DispositionOpen})).FileID()
	require.Equal(t, wire.StatusSuccess, writer.Call(smbtest.NewWrite(file, 0, []byte("enc"))).Status)

	require.Contains(t, f.requireExit(0, 0, "block", "Mallory", "--timeout", timeout.String()), "Every site has confirmed")
	require.Equal(t, wire.StatusUserSessionDeleted, writer.Call(smbtest.NewWrite(file, 3, []byte("rypted"))).Status)
	for siteIndex := range 2 {
		f.requireLogonStatus(siteIndex, wire.StatusAccountDisabled)
		_, handles, hasHandles := strings.Cut(f.requireExit(0, siteIndex, "open-files"), "Handles at this site:")
		require.True(t, hasHandles)
		require.NotContains(t, handles, "mallory")
		f.waitForEditors(siteIndex)
		require.Contains(t, f.requireExit(0, siteIndex, "audit"), "block_user")
	}
	f.requireExit(0, 1, "drain")
	alice.waitForContent("plan", "encrypted")
	f.requireExit(0, 1, "restore", "/", "--at", startTime.Format(time.RFC3339Nano), "--user", "mallory")
	alice.waitForContent("plan", "drawing", "notes", "minutes")

	f.requireExit(0, 1, "unblock", "mallory", "--timeout", timeout.String())
	f.requireLogonStatus(0, wire.StatusSuccess)
	require.Empty(t, query[api.Blocks](f, 0, "block").Users)
	f.requireExit(5, 0, "unblock", "mallory")
	f.requireExit(2, 0, "block", "mallory@corp.test")
	require.Contains(t, f.requireExit(3, 0, "block", "malory", "--timeout", timeout.String()), "compare the spelling")
	require.Contains(t, f.requireExit(0, 1, "restore", "/", "--at", startTime.Format(time.RFC3339Nano), "--user", "malory"), "No change by malory")
}

func TestBlockWorksInAnOutageAndSurvivesRestarts(t *testing.T) {
	f := newFixture(t, 2)
	first, second := f.Description().Sites[0].Name, f.Description().Sites[1].Name
	f.waitUntil("the first site knows the second", func() bool { return len(query[api.Status](f, 0, "status").Sites) == 2 })
	f.Apply(cluster.Partition, first)
	require.Contains(t, f.requireExit(3, 0, "block", "mallory", "--timeout", "100ms"), "Not confirmed by: "+second)
	f.Apply(cluster.Kill, first)
	f.Apply(cluster.Start, first)
	f.requireLogonStatus(0, wire.StatusAccountDisabled)
	f.requireLogonStatus(1, wire.StatusSuccess)

	f.Apply(cluster.Heal, first)
	f.waitUntil("the second site confirms", func() bool { return len(query[api.Blocks](f, 0, "block").UnconfirmedSites) == 0 })
	f.Apply(cluster.EmptyDisk, second)
	f.requireLogonStatus(1, wire.StatusAccountDisabled)
}
