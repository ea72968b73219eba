//go:build interop

package portal

import (
	"crypto/rand"
	"fmt"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/portaltest"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const hostileUser = "o'brien &lt {{.}}"

// office is one user at one site, with an SMB client and a browser.
type office struct {
	*browser
	user   string
	site   cluster.Site
	client *smbclient.Client
}

// startOffices returns firstUser at site01 in a wide window, and ben at site02 in a narrow one. Both see the logon form.
func startOffices(t *testing.T, firstUser string) (running *clustertest.Cluster, first, second office) {
	t.Parallel()
	running = clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true, SiteCount: 2, StoreNodeCount: 1, GatewayConfig: []string{
		fmt.Sprintf("smb.users = [{name = %q, nt_hash = '%[2]x'}, {name = 'ben', nt_hash = '%[2]x'}]", firstUser, auth.HashPassword(password)),
		portaltest.NewCertificate(t).FormatConfig(),
	}})
	startOffice := func(siteIndex int, user string, width int) office {
		site, endpoint := running.Description().Sites[siteIndex], running.Description().GetEndpoint(siteIndex)
		endpoint.User, endpoint.Password = user, password
		started := office{startBrowser(t, site, width), user, site, smbclient.New(endpoint)}
		t.Cleanup(started.client.Close)
		started.visit("/")
		return started
	}
	return running, startOffice(0, firstUser, wideWidth), startOffice(1, "ben", narrowWidth)
}

func (o office) runSMB(operation func(*smb2.Share) error) {
	o.t.Helper()
	require.NoError(o.t, o.client.Run(o.t.Context(), timeout, operation))
}

func (o office) save(name, content string) {
	o.t.Helper()
	o.runSMB(func(share *smb2.Share) error { return share.MkdirAll(path.Dir(name), 0o755) })
	o.runSMB(func(share *smb2.Share) error { return share.WriteFile(name, []byte(content), 0o644) })
}

func (o office) waitForContent(name, expected string) {
	o.t.Helper()
	require.NoError(o.t, workload.WaitForContent(o.t.Context(), o.client, name, []byte(expected), timeout))
}

func (o office) drain(running *clustertest.Cluster) {
	output, err := running.NewProductCommand(o.t.Context(), "drain", "--config", o.site.ConfigFile).CombinedOutput()
	require.NoError(o.t, err, "%s", output)
}

func (o office) connectRaw() *smbtest.Client {
	return smbtest.Connect(o.t, o.site.SMBAddress, smbtest.Credentials{User: o.user, NTHash: auth.HashPassword(password)}, cluster.ShareName)
}

// makePrivate leaves the user as the only trustee of a file.
func (o office) makePrivate(name string) {
	const infoTypeSecurity = 3
	entries := []security.ACE{{Mask: security.FileAllAccess, SID: security.DeriveUserSID(o.user)}}
	descriptor := security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLProtected, DACL: &security.ACL{Entries: entries}}
	client := o.connectRaw()
	file := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.WriteDAC, Disposition: smbtest.DispositionOpen})).FileID()
	require.Equal(o.t, wire.StatusSuccess, client.Call(smbtest.NewSetInfo(file, infoTypeSecurity, 0, security.InformationDACL, descriptor.Encode())).Status)
	client.Call(smbtest.NewClose(file))
}

// collide gives each name the content "second", and a conflict copy with "first".
func collide(running *clustertest.Cluster, first, second office, names ...string) {
	for _, name := range names {
		first.save(name, "base")
		second.waitForContent(name, "base")
	}
	running.Apply(cluster.Partition, first.site.Name)
	for _, name := range names {
		first.save(name, "first")
		second.save(name, "second")
	}
	second.drain(running)
	running.Apply(cluster.Heal, first.site.Name)
	first.drain(running)
}

func TestTwoOfficesSettleTheirConflicts(t *testing.T) {
	running, ana, ben := startOffices(t, "ana")
	require.Contains(t, ben.logOn("ben", "wrong"), "password is wrong")
	ben.saveScreenshot("logon")
	ben.logOn("ben", password)
	require.Contains(t, ana.logOn("ana", password), "No conflicts")
	collide(running, ana, ben, "Tower/Level 2.dwg", "Tower/Sheets/A-101.pdf", "Tower/Sheets/A-102.pdf", "Tower/Fees.xlsx")
	ana.makePrivate(`Tower\Fees.xlsx`)
	raw := ana.connectRaw()
	file := raw.Call(smbtest.NewCreate(smbtest.Create{Name: `Tower\Site.dwg`, Access: security.FileWriteData, Disposition: smbtest.DispositionOverwriteIf})).FileID()
	require.Equal(t, wire.StatusSuccess, raw.Call(smbtest.NewWrite(file, 0, []byte("half"))).Status)
	raw.Call(smbtest.Request{Command: wire.CommandLogoff, Body: []byte{4, 0, 0, 0}})

	ana.waitForText("/", "Conflicts 5")
	ana.saveScreenshot("conflicts")
	ben.waitForText("/", "Conflicts 3")
	ben.saveScreenshot("conflicts")
	require.NotContains(t, ben.visit("/?everyone=1"), "Fees")
	require.Contains(t, ben.visit("/download?path=Tower/Fees.xlsx"), "nothing here that you may read")
	ben.saveScreenshot("denied")
	require.Regexp(t, `Yours · Level 2.dwg ben at site02 \d+ \w+ 20\d\d.* ana at site01 \d+ \w+ 20\d\d`, ben.visit("/?filter=level"))
	name, content := ben.download(".side.copy a")
	require.Equal(t, []string{"Level 2 (conflict site01).dwg", "first"}, []string{name, content})
	require.Contains(t, ben.click(".side.own button"), "Keeps the version by ben")
	ben.saveScreenshot("review")
	require.Contains(t, ben.click("#confirm"), "Resolved 1 conflict")

	require.Contains(t, ana.click(".cut-off button"), "Recovered as files/Tower/Site (recovered).dwg")
	ana.visit("/?filter=sheets")
	ana.click("button[value=shown]")
	ana.saveScreenshot("review")
	require.Contains(t, ana.click("#confirm"), "Resolved 2 conflicts")
	for _, user := range []office{ana, ben} {
		user.waitForContent("Tower/Level 2.dwg", "second")
		user.waitForContent("Tower/Sheets/A-102.pdf", "first")
		user.waitForContent("Tower/Site (recovered).dwg", "half")
	}
	ben.waitForText("/", "Not shown: 1 conflict of yours") // Fees.xlsx, of which he may read only his own version.
	require.NotContains(t, ben.visit("/"), "Keep this one")

	// Ben has read ana's version, but nothing shows that his save continues it.
	for _, content := range []string{rand.Text(), rand.Text()} {
		ana.save("Tower/Render.psd", content)
		ben.waitForContent("Tower/Render.psd", content)
	}
	ben.save("Tower/Render.psd", "by ben")
	ana.waitForText("/notices", "Yours · The replaced version ana at site01")
	ana.saveScreenshot("notices")
	ben.waitForText("/notices", "It is up to ana")
	ben.saveScreenshot("notices")
	require.Contains(t, ana.click(".notice:has([href*=Render]) button"), "Dismissed 1 notice")
	require.Contains(t, ben.click(".account button"), "User name")
}

func TestTwoOfficesBrowseRestoreAndPin(t *testing.T) {
	running, ana, ben := startOffices(t, "ana")
	ana.logOn("ana", password)
	ben.logOn("ben", password)
	for _, content := range []string{"first", "second"} {
		for _, name := range []string{"Tower/Level 2.dwg", "Tower/Fees.xlsx", "Tower/Survey/Boundary.dwg", "Tower/Survey/Levels.csv"} {
			ana.save(name, content)
		}
		ana.drain(running)
	}
	ana.makePrivate(`Tower\Fees.xlsx`)
	ana.runSMB(func(share *smb2.Share) error { return share.Remove("Tower/Survey/Boundary.dwg") })
	ana.runSMB(func(share *smb2.Share) error { return share.Remove("Tower/Survey/Levels.csv") })
	var file *smb2.File
	ana.runSMB(func(share *smb2.Share) (err error) {
		file, err = share.WithContext(t.Context()).OpenFile("Tower/Level 2.dwg", os.O_RDWR, 0)
		return err
	})
	ben.waitForText("/deleted", "Levels.csv")
	ben.waitForText("/files?path=Tower", "Level 2.dwg Open by ana at site01")
	require.NotContains(t, ben.visit("/files?path=Tower"), "Fees")
	ben.saveScreenshot("directory")
	require.Contains(t, ana.visit("/files?path=Tower"), "Fees")
	ana.saveScreenshot("directory")
	ben.search("level dwg")
	require.Contains(t, ben.follow("Level 2.dwg"), "Open for editing ana at site01")
	ben.saveScreenshot("file")
	require.NoError(t, file.Close())
	require.Contains(t, ben.click("#versions li:last-child button"), "Restored files/Tower/Level 2.dwg")
	ana.waitForContent("Tower/Level 2.dwg", "first")
	ana.waitForText("/files?path=Tower/Level+2.dwg", "It has reached every office")
	ana.saveScreenshot("file")

	ana.visit("/deleted")
	ana.saveScreenshot("deleted")
	ben.click("nav a[href='/deleted']")
	ben.saveScreenshot("deleted")
	require.NotContains(t, ben.search("bound"), "Levels")
	require.Contains(t, ben.click(".rows button"), "Restored files/Tower/Survey/Boundary.dwg")
	ana.waitForContent("Tower/Survey/Boundary.dwg", "second")

	// With an uncached file, the page would reload itself while the test reads it.
	ben.waitForContent("Tower/Level 2.dwg", "first")
	ben.waitForContent("Tower/Survey/Boundary.dwg", "second")
	ben.visit("/files?path=Tower")
	require.Contains(t, ben.click(".pin button"), "Ready 2 of 2 files")
	ben.saveScreenshot("pins")
	require.Contains(t, ben.click("main button"), "You keep nothing here")
}

func TestHostileNamesStayText(t *testing.T) {
	running, first, ben := startOffices(t, hostileUser)
	names := []string{
		"' autofocus onfocus='alert(1)' x='.txt", "&lt;script&gt;alert(1)&lt;&#47;script&gt;", "{{.}} ${x} %00 #a&path=b;c+d",
		"invoice\u202egpj.exe", "設計図 😀.dwg", strings.Repeat("W", 200),
	}
	var paths []string
	for _, name := range names {
		paths = append(paths, names[2]+"/"+name)
	}
	collide(running, first, ben, paths...)
	requireNames := func(text string) {
		t.Helper()
		require.Contains(t, text, hostileUser)
		for _, name := range names {
			require.Contains(t, text, display.Escape(name))
		}
	}
	ben.logOn("ben", password)
	ben.waitForText("/", "Conflicts 6")
	requireNames(ben.visit("/"))
	require.Contains(t, ben.search(`"><img src=x onerror=alert(1)><script>alert(1)</script>`), "No conflict matches")
	ben.visit("/files")
	requireNames(ben.follow(names[2]))
	ben.saveScreenshot("hostile")
	ben.follow(display.Escape(names[3]))
	name, content := ben.download(".heading .primary")
	require.Equal(t, []string{"invoice_gpj.exe", "second"}, []string{name, content})
	require.Contains(t, first.logOn(hostileUser, password), "Conflicts 6")
	requireNames(first.click("button[value=shown]"))
	require.Contains(t, first.click("#confirm"), "Resolved 6 conflicts")
}
