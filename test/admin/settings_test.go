package admin

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/cluster"
)

const settingsSecret = "settings.secret = 'the secret of the test firm'"

// changeSettings runs a subcommand of `sitefs settings`, which every site must confirm. A new user gets password.
func (f *fixture) changeSettings(siteIndex int, arguments ...string) {
	f.t.Helper()
	arguments = slices.Concat([]string{"settings"}, arguments, []string{"--timeout", timeout.String(), "--config", f.GetServingGateway(siteIndex).ConfigFile})
	command := f.NewProductCommand(f.t.Context(), arguments...)
	command.Stdin = strings.NewReader(password + "\r\n")
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "sitefs %v\n%s", arguments, output)
	require.Contains(f.t, string(output), "Every site applies")
}

func (f *fixture) waitForSiteCount(siteIndex, expectedCount int) {
	f.waitUntil("every site has reported", func() bool { return len(query[api.Status](f, siteIndex, "status").Sites) == expectedCount })
}

// tryMount returns the status of the logon or, if that succeeds, of the connection to share.
func (f *fixture) tryMount(siteIndex int, user, share string) wire.Status {
	client := smbtest.Dial(f.t, f.GetServingGateway(siteIndex).SMBAddress)
	client.Negotiate()
	if status := client.LogOn(smbtest.Credentials{User: user, NTHash: auth.HashPassword(password)}, smbtest.LogonOptions{}); status != wire.StatusSuccess {
		return status
	}
	return client.ConnectTree(share)
}

func (f *fixture) writeWithoutFlush(siteIndex int, user, share, name, content string) *smbtest.Client {
	client := smbtest.Connect(f.t, f.GetServingGateway(siteIndex).SMBAddress, smbtest.Credentials{User: user, NTHash: auth.HashPassword(password)}, share)
	file := client.RequireSuccess(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileModify, Disposition: smbtest.DispositionOverwriteIf})).FileID()
	client.RequireSuccess(smbtest.NewWrite(file, 0, []byte(content)))
	return client
}

// openAudit needs a privilege, whatever the ACL says.
func openAudit(client *smbtest.Client) wire.Status {
	return client.Call(smbtest.NewCreate(smbtest.Create{Name: "tower", Access: security.AccessSystemSecurity, Disposition: smbtest.DispositionOpen})).Status
}

func TestSettingsApplyInEveryOffice(t *testing.T) {
	f := newPortalFixture(t, 3, settingsSecret)
	alice := f.connect(0, "alice")
	alice.save("tower/plan", "drawing", "payroll", "salaries")
	f.waitForSiteCount(0, 3)
	require.Contains(t, f.requireExit(2, 0, "settings", "set", "share", "tower", "--path", "towr"), `"towr"`)
	require.Contains(t, f.requireExit(2, 0, "settings", "set", "share", "tower", "--path", ""), "--path is empty")
	f.requireExit(2, 0, "settings", "set", "share", "a;b", "--path", "tower")
	f.requireExit(2, 0, "settings", "set", "administrator", "bob")
	f.requireExit(5, 0, "settings", "remove", "user", "bob")
	f.changeSettings(0, "set", "share", "Tower", "--path", `\tower\`)
	f.changeSettings(0, "set", "user", "bob", "--group", "designers", "--comment", "new hire")
	for siteIndex := range 3 {
		f.connectToShare(siteIndex, "bob", "tower").waitForContent("plan", "drawing")
	}
	bob, browser := f.connectRaw(2, "bob"), f.logOn(2, "bob")
	require.NotEqual(t, wire.StatusSuccess, openAudit(bob))
	f.changeSettings(1, "set", "administrator", "designers")
	require.Equal(t, wire.StatusSuccess, openAudit(bob), "a live session gains the privilege")
	f.changeSettings(1, "set", "user", "bob", "--group", "")
	require.NotEqual(t, wire.StatusSuccess, openAudit(bob), "a live session loses the privilege")

	// The files of all three offices have mallory and the share files.
	writer, otherBrowser := f.writeWithoutFlush(1, "mallory", "files", "payroll", "by mallory"), f.logOn(1, "mallory")
	f.changeSettings(0, "remove", "user", "Mallory")
	require.Equal(t, wire.StatusUserSessionDeleted, openAudit(writer))
	require.Equal(t, wire.StatusLogonFailure, f.tryMount(2, "mallory", "files"))
	require.Equal(t, http.StatusForbidden, otherBrowser.Get("/files").Status)
	writer = f.writeWithoutFlush(2, "bob", "tower", "plan", "by bob")
	f.changeSettings(0, "set", "share", "tower", "--read-only")
	writer.RequireDisconnect()
	f.connectToShare(2, "bob", "tower").run(func(share *smb2.Share) error {
		require.ErrorIs(t, share.WriteFile("plan", nil, 0o644), os.ErrPermission)
		return nil
	})
	var recovered []string
	for _, report := range f.waitForConflicts(0, 2) {
		siteIndex := slices.IndexFunc(f.Description().Sites, func(site cluster.Site) bool { return site.Name == report.Site })
		recovered = append(recovered, query[api.Result](f.fixture, siteIndex, "conflicts", "recover", report.ID).Path, "by "+report.User)
	}
	alice.waitForContent(append(recovered, "tower/plan", "drawing", "payroll", "salaries")...)

	require.Equal(t, http.StatusOK, browser.Get("/files", "path", "payroll").Status)
	f.changeSettings(2, "remove", "share", "files")
	require.Equal(t, wire.StatusBadNetworkName, f.tryMount(0, "alice", "files"))
	require.Equal(t, http.StatusNotFound, browser.Get("/files", "path", "payroll").Status)
	f.changeSettings(2, "remove", "share", "tower")
	require.Equal(t, http.StatusOK, browser.Get("/files").Status)
	f.changeSettings(1, "restore", "2")
	f.connect(2, "mallory").waitForContent("payroll", "salaries")

	history := f.requireExit(0, 0, "settings", "history")
	require.Contains(t, history, "new hire")
	require.Contains(t, history, `remove user "mallory"`)
	require.Contains(t, f.requireExit(0, 2, "audit", "--site", "site03"), "Version 5 from site01")
	require.NotContains(t, f.requireExit(0, 0, "settings", "--json")+history, fmt.Sprintf("%x", auth.HashPassword(password)))
	f.requireExit(0, 0, "gc")
	f.requireExit(0, 0, "verify")
	require.EqualValues(t, 1, query[api.Settings](f.fixture, 0, "settings", "--version", "1").Version)
	heads, err := f.openBucket().ListVersions(t.Context(), objectstore.ListOptions{Prefix: ".sitefs/" + record.SettingsHeadPrefix})
	require.NoError(t, err)
	require.Less(t, len(heads.Objects), 9, "gc has kept the superseded heads")
}

func TestCutOffOfficeKeepsItsSettingsAndReplaysFail(t *testing.T) {
	f := newFixture(t, 3, settingsSecret)
	f.connect(0, "alice").save("tower/plan", "drawing")
	f.waitForSiteCount(0, 3)
	path := filepath.Join(t.TempDir(), "new staff.toml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "\ufeff[smb]\r\nadministrators = ['bob']\r\nusers = [{name = 'bob', nt_hash = '%x'}]\r\n", auth.HashPassword(password)), 0o600))
	f.changeSettings(0, "import", path)
	bucket := f.openBucket()
	heads, err := bucket.List(t.Context(), objectstore.ListOptions{Prefix: ".sitefs/" + record.SettingsHeadPrefix})
	require.NoError(t, err)
	headKey := heads.Objects[0].Key
	oldHead, err := bucket.Get(t.Context(), headKey, objectstore.GetOptions{})
	require.NoError(t, err)

	f.Apply(cluster.Partition, "site03")
	require.Contains(t, f.requireExit(3, 0, "settings", "remove", "user", "bob", "--timeout", "100ms"), "site03")
	require.Contains(t, query[api.Status](f, 0, "status").Warnings, "The firm's settings differ: site03 applies version 1, and this office version 2.")
	f.Apply(cluster.Kill, "site03")
	f.Apply(cluster.Start, "site03")
	require.Equal(t, wire.StatusSuccess, f.tryMount(2, "bob", "files"))
	require.Contains(t, f.requireExit(1, 2, "settings", "remove", "user", "alice"), "unreachable")
	f.Apply(cluster.Heal, "site03")
	f.waitUntil("no site differs", func() bool { return len(query[api.Status](f, 0, "status").Warnings) == 0 })
	require.Equal(t, wire.StatusLogonFailure, f.tryMount(2, "bob", "files"))

	token := "Bearer " + f.readToken(1, api.AdminTokenFileName)
	status, response := f.sendRequest(1, string(api.ChangeSettings), `{"base_version": 1, "entries": [{"kind": "administrator", "name": "bob"}]}`, "Authorization", token)
	require.Equal(t, http.StatusConflict, status, response)

	// No gateway that knows version 2 can repair the head before the empty one has read it.
	f.Apply(cluster.Partition, "site01", "site02")
	f.Apply(cluster.Kill, "site03")
	_, err = bucket.Put(t.Context(), headKey, oldHead.Body, objectstore.Condition{})
	require.NoError(t, err)
	started := make(chan error, 1)
	go func() { started <- f.ApplyFault(t.Context(), cluster.EmptyDisk, "site03") }()
	f.waitUntil("the empty gateway refuses the replay", func() bool {
		output, _, _ := f.runCommand(2, "status")
		return strings.Contains(output, "an office has reported version 2") && strings.Contains(output, "the share is closed")
	})
	require.Contains(t, f.requireExit(1, 2, "settings", "restore", "1", "--force"), "has version 2")
	f.Apply(cluster.Heal, "site01", "site02")
	require.NoError(t, <-started)
	require.Equal(t, wire.StatusLogonFailure, f.tryMount(2, "bob", "files"))
}

func TestStandbyHasTheSettings(t *testing.T) {
	t.Parallel()
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, HasPairs: true, GatewayConfig: []string{settingsSecret}})
	f.waitUntilProtected()
	f.changeSettings(0, "set", "user", "bob")
	f.changeSettings(0, "remove", "user", "mallory")
	// With no head in the bucket, the standby's copy is the only source.
	f.Apply(cluster.Kill, memberA)
	bucket := f.openBucket()
	objects, err := bucket.List(t.Context(), objectstore.ListOptions{Prefix: ".sitefs/settings/"})
	require.NoError(t, err)
	for _, object := range objects.Objects {
		require.NoError(t, bucket.Delete(t.Context(), object.Key, ""))
	}
	f.waitUntilServing(memberB)
	require.Equal(t, wire.StatusSuccess, f.tryMount(0, "bob", "files"))
	require.Equal(t, wire.StatusLogonFailure, f.tryMount(0, "mallory", "files"))
	f.changeSettings(0, "remove", "user", "bob")
}

func TestOfficeOmitsSharesOfVolumesThatItLacks(t *testing.T) {
	f := newVolumeFixture(t, cluster.Options{
		SiteCount: 2, NoSequencer: true, GatewayConfig: []string{settingsSecret}, Volumes: []cluster.VolumeOptions{{Name: "airport", SiteIndexes: []int{0}}},
	})
	f.connectToShare(0, "alice", "airport").save("terminal/plan", "drawing")
	f.waitForSiteCount(1, 2)
	f.waitUntil("the first site knows the second", func() bool { return len(query[api.Status](f, 0, "status", "--volume", "main").Sites) == 2 })
	require.Contains(t, f.requireExit(2, 1, "settings", "set", "share", "terminal", "--in-volume", "airport", "--path", "terminal"), "an office that has joined it")
	f.requireExit(2, 0, "settings", "set", "share", "terminal", "--path", "terminal")
	f.changeSettings(0, "set", "share", "terminal", "--in-volume", "Airport", "--path", "terminal")
	f.changeSettings(1, "set", "user", "bob")
	require.Contains(t, f.requireExit(0, 0, "versions", `\\gateway\terminal\plan`), "alice")
	f.connectToShare(0, "bob", "terminal").waitForContent("plan", "drawing")
	require.Equal(t, wire.StatusBadNetworkName, f.tryMount(1, "bob", "terminal"))
	require.Contains(t, f.requireExit(0, 1, "settings"), "has not joined the volume")

	f.Apply(cluster.Kill, "site01")
	require.NoError(t, os.WriteFile(f.getStatePath(0, "settings"), []byte("damaged"), 0o600))
	f.Apply(cluster.Partition, "site01")
	f.Apply(cluster.Start, "site01")
	require.Equal(t, wire.StatusSuccess, f.tryMount(0, "bob", "terminal"), "the second volume needs the first one's copy")
}
