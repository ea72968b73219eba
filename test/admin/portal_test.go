package admin

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
	"sitefs/testbed/portaltest"
)

// portalFixture is a fixture whose gateways serve the portal.
type portalFixture struct {
	*fixture
	certificate portaltest.Certificate
}

func newPortalFixture(t *testing.T, siteCount int, gatewayConfig ...string) *portalFixture {
	certificate := portaltest.NewCertificate(t)
	return &portalFixture{newFixture(t, siteCount, append(gatewayConfig, certificate.FormatConfig())...), certificate}
}

func (f *portalFixture) newBrowser(siteIndex int) *portaltest.Client {
	return f.certificate.NewClient(f.t, f.Description().Sites[siteIndex])
}

func (f *portalFixture) logOn(siteIndex int, user string) *portaltest.Client {
	f.t.Helper()
	browser := f.newBrowser(siteIndex)
	require.Equal(f.t, http.StatusOK, browser.Post("/logon", "user", user, "password", password).Status)
	return browser
}

func (f *portalFixture) waitForText(browser *portaltest.Client, expected, path string, fields ...string) (page portaltest.Page) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("%s shows %q", path, expected), func() bool {
		page = browser.Get(path, fields...)
		return strings.Contains(page.GetText(), expected)
	})
	return page
}

// collide gives each path the content "by mallory" from site02, and a conflict copy with "by alice" from site01.
func (f *portalFixture) collide(alice, mallory workstation, paths ...string) {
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
}

func (f *portalFixture) cutOffSave(raw *smbtest.Client, name, content string) {
	file := raw.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileWriteData, Disposition: smbtest.DispositionOverwriteIf})).FileID()
	require.Equal(f.t, wire.StatusSuccess, raw.Call(smbtest.NewWrite(file, 0, []byte(content))).Status)
	f.requireExit(0, 0, "open-files", "close", query[[]api.OpenFile](f.fixture, 0, "open-files")[0].ID)
}

// downloadAll returns the content behind each download link of page.
func downloadAll(browser *portaltest.Client, page portaltest.Page) (contents []string) {
	for _, target := range page.ListDownloads() {
		contents = append(contents, browser.Get(target).Body)
	}
	return contents
}

func formatChoice(conflict api.Conflict, keep string) string {
	return conflict.ID + ":" + conflict.GetOriginalID() + ":" + keep
}

func TestPortalLogonIsGuarded(t *testing.T) {
	f := newPortalFixture(t, 1)
	f.connect(0, "alice").save("p/secret.html", "<script>")
	stranger := f.newBrowser(0)
	for _, path := range []string{"/", "/files", "/deleted", "/download?path=p/secret.html"} {
		page := stranger.Get(path)
		require.Equal(t, http.StatusForbidden, page.Status, path)
		require.Contains(t, page.GetText(), "User name", path)
	}
	for range 10 {
		require.Equal(t, http.StatusForbidden, stranger.Post("/logon", "user", "user", "password", "wrong").Status)
	}
	require.Equal(t, http.StatusTooManyRequests, stranger.Post("/logon", "user", `X\USER`, "password", f.Description().Password).Status)
	require.Contains(t, stranger.Post("/logon", "user", "mallory", "password", password, "return", "//127.0.0.1:1/files").GetText(), "Your conflicts")

	alice := f.logOn(0, "ALICE")
	download := alice.Get("/download", "path", "p/secret.html")
	require.Equal(t, []string{"<script>", "application/octet-stream", "attachment; filename=secret.html", "nosniff"},
		[]string{download.Body, download.Header.Get("Content-Type"), download.Header.Get("Content-Disposition"), download.Header.Get("X-Content-Type-Options")})
	pinFields := []string{"path", "p", "days", "1"}
	require.Equal(t, http.StatusForbidden, alice.Send(http.MethodPost, "/pins", nil, pinFields...).Status)
	require.Equal(t, http.StatusForbidden, alice.Send(http.MethodPost, "/pins", nil, append(pinFields, "csrf", stranger.CSRFToken)...).Status)
	require.Equal(t, http.StatusForbidden, alice.Send(http.MethodPost, "/pins", http.Header{"Sec-Fetch-Site": {"same-site"}}, append(pinFields, "csrf", alice.CSRFToken)...).Status)
	require.Empty(t, query[[]api.Pin](f.fixture, 0, "pin"))

	f.requireExit(0, 0, "block", "alice")
	require.Contains(t, alice.Get("/download", "path", "p/secret.html").GetText(), "has blocked this account")
	require.Contains(t, alice.Post("/logon", "user", "alice", "password", password).GetText(), "has blocked this account")
	f.requireExit(0, 0, "unblock", "alice")
	require.Equal(t, http.StatusForbidden, alice.Get("/").Status)
	require.Contains(t, stranger.Post("/logoff").GetText(), "User name")
	require.Equal(t, http.StatusForbidden, stranger.Get("/").Status)

	alice = f.logOn(0, "alice")
	f.requireExit(0, 0, "drain", "--disconnect")
	require.Equal(t, http.StatusServiceUnavailable, alice.Get("/download", "path", "p/secret.html").Status)
}

func TestPortalResolvesUnderTheUsersName(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	f.collide(alice, mallory, "p/a", "p/b", "p/c", "p/d")
	conflicts, browser := f.waitForConflicts(0, 4), f.logOn(0, "alice")
	page := browser.Get("/", "filter", `files\P\a`)
	require.Regexp(t, `mallory at site02 .* Yours · a \(conflict site01\) alice at site01`, page.GetText())
	require.Equal(t, []string{"by mallory", "by alice"}, downloadAll(browser, page))

	// The choice was made before this save, so it must not replace it.
	mallory.waitForContent("p/d", "by mallory")
	mallory.save("p/d", "later")
	alice.waitForContent("p/d", "later")
	fields := []string{"scope", "shown", "keep", "mine"}
	for _, path := range []string{"p/a", "p/b", "p/d"} {
		fields = append(fields, "shown", strings.TrimSuffix(formatChoice(findConflict(t, conflicts, path), ""), ":"))
	}
	review := browser.Post("/review", fields...)
	require.Contains(t, review.GetText(), "d stays as it is. It has been saved again")
	require.Len(t, query[[]api.Conflict](f.fixture, 0, "conflicts"), 4)
	choices := review.ListValues("choice")
	result := browser.Post("/resolve", "choice", choices[0], "choice", choices[1], "choice", formatChoice(findConflict(t, conflicts, "p/d"), "copy"))
	require.Regexp(t, `Resolved 2 conflicts.* d is unchanged`, result.GetText())
	require.Contains(t, browser.Post("/resolve", "choice", choices[0]).GetText(), "resolved already")
	require.Contains(t, browser.Post("/resolve", "choice", formatChoice(findConflict(t, conflicts, "p/c"), "theirs")).GetText(), "Resolved 1 conflict")
	alice.waitForNames("p", "a", "b", "c", "d", "d (conflict site01)")
	alice.waitForContent("p/a", "by alice", "p/c", "by mallory", "p/d", "later")
	require.Equal(t, []string{"by alice", "by alice", "by mallory"}, downloadAll(browser, browser.Get("/files", "path", "p/a"))[:3])

	// An editor that has not seen the resolution does not overwrite it.
	f.waitForConflicts(1, 1)
	mallory.save("p/b", "stale")
	findConflict(t, f.waitForConflicts(1, 2), "p/b")
	require.True(t, slices.ContainsFunc(query[[]api.AuditRecord](f.fixture, 0, "audit", "p/a"), func(record api.AuditRecord) bool {
		return record.Action == "resolve_conflict" && record.User == "alice" && record.Address == "127.0.0.1"
	}))
}

func TestPortalShowsOnlyWhatTheACLsAllow(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory, raw := f.connect(0, "alice"), f.connect(1, "mallory"), f.connectRaw(0, "alice")
	f.collide(alice, mallory, "p/collided")
	for _, content := range []string{"first", "second"} {
		alice.save("p/revoked", content, "p/removed", content, "p/moved", content, "p/public", content, "closed/inner", content, "closed/gone", content)
		f.requireExit(0, 0, "drain")
	}
	f.cutOffSave(f.connectRaw(0, "mallory"), `p\revoked`, "half")
	conflicts, browser := f.waitForConflicts(0, 2), f.logOn(0, "mallory")
	page := browser.Get("/")
	targets, restoreValues := page.ListDownloads(), []string{}
	for _, path := range []string{"p/revoked", "p/removed", "p/moved"} {
		page = browser.Get("/files", "path", path)
		targets, restoreValues = append(targets, page.ListDownloads()...), append(restoreValues, page.ListValues("version")...)
	}
	targets = slices.DeleteFunc(targets, func(target string) bool { return strings.Contains(target, "site01") })
	require.GreaterOrEqual(t, len(restoreValues), 3)
	for _, target := range targets {
		require.Equal(t, http.StatusOK, browser.Get(target).Status, target)
	}

	alice.run(func(share *smb2.Share) error { return share.Rename("p/moved", "p/renamed") })
	f.requireExit(0, 0, "drain") // The versions at the old name keep the ACL that they had.
	for _, name := range []string{`p\collided`, `p\revoked`, `p\removed`, `p\renamed`, "closed"} {
		setTrustee(t, raw, name, security.DeriveUserSID("alice"))
	}
	alice.run(func(share *smb2.Share) error { return share.Remove("p/removed") })
	alice.run(func(share *smb2.Share) error { return share.Remove("closed/gone") })
	f.requireExit(0, 0, "drain")
	for _, target := range append(targets, "/files?path=closed", "/files?path=p/revoked", "/files?path=p/removed", "/files?path=p/moved", "/files?path='p/revoked'",
		"/download?path=p/../p/revoked", "/download?path=p/.sitefs-versions/revoked", "/download?path=P%5CREVOKED") {
		require.Equal(t, http.StatusNotFound, browser.Get(target).Status, target)
	}
	for _, target := range []string{"/?everyone=1", "/files?path=p", "/files", "/deleted", "/deleted?path=closed", "/search?query=e", "/search?query=o"} {
		require.NotRegexp(t, `collided( files|$)|revoked|removed|renamed|closed |inner|gone`, strings.Replace(browser.Get(target).GetText(), "files / closed", "", 1), target)
	}
	for _, value := range restoreValues {
		require.Contains(t, browser.Post("/restore", "version", value).GetText(), "nothing here that you may read")
	}
	conflict := findConflict(t, query[[]api.Conflict](f.fixture, 0, "conflicts"), "p/collided")
	require.NotContains(t, browser.Post("/resolve", "choice", formatChoice(conflict, "copy")).GetText(), "Resolved")
	require.Equal(t, http.StatusNotFound, browser.Post("/recover", "id", findConflict(t, conflicts, "p/revoked").ID).Status)
	require.Equal(t, http.StatusNotFound, browser.Post("/pins", "path", "closed", "days", "1").Status)
	require.Len(t, query[[]api.Conflict](f.fixture, 0, "conflicts"), 2)

	require.Contains(t, browser.Get("/search", "query", "PUB").GetText(), "public")
	require.Regexp(t, `removed.*gone|gone.*removed`, f.logOn(0, "alice").Get("/deleted").GetText())
}

func TestPortalRecoversAndRestores(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	large := generateContent(9<<20 + 1)
	for _, content := range []string{large, "", "third"} {
		alice.save("tower/plans/level 1.dwg", content, "tower/old/a.txt", "a", "tower/old/b.txt", "b")
		f.requireExit(0, 0, "drain")
	}
	mallory.waitForContent("tower/plans/level 1.dwg", "third")
	browser := f.logOn(1, "mallory")
	require.Contains(t, browser.Get("/search", "query", "level tower").GetText(), "level 1.dwg files/tower/plans alice at site01")
	page := browser.Get("/files", "path", "tower/plans/level 1.dwg")
	require.True(t, slices.Equal([]string{"third", "third", "", large}, downloadAll(browser, page)))
	values := page.ListValues("version")
	require.Contains(t, browser.Post("/restore", "version", values[1]).GetText(), "Restored files/tower/plans/level 1.dwg")
	require.Contains(t, browser.Post("/restore", "version", values[0]).GetText(), "has changed it since its versions were listed")
	alice.waitForContent("tower/plans/level 1.dwg", large)
	require.Equal(t, "third", downloadAll(browser, browser.Get("/files", "path", "tower/plans/level 1.dwg"))[2])
	f.waitForText(browser, "It has reached every office", "/files", "path", "tower/plans/level 1.dwg")

	alice.run(func(share *smb2.Share) error { return share.RemoveAll("tower/old") })
	f.requireExit(0, 0, "drain")
	mallory.waitForNames("tower", "plans")
	values = browser.Get("/deleted", "query", "old").ListValues("shown")
	require.Contains(t, browser.Post("/restore", "scope", "shown", "shown", values[0], "shown", values[1]).GetText(), "Restored 2 files")
	alice.waitForContent("tower/old/a.txt", "a", "tower/old/b.txt", "b")
	require.Equal(t, "mallory", query[[]api.AuditRecord](f.fixture, 1, "audit", "tower/old/a.txt")[0].User)

	f.cutOffSave(f.connectRaw(0, "alice"), `tower\old\a.txt`, "half")
	id := f.waitForConflicts(1, 1)[0].ID
	require.Contains(t, f.logOn(1, "alice").Get("/").GetText(), "Only the gateway at site01 has it")
	require.Equal(t, http.StatusNotFound, f.logOn(0, "mallory").Get("/download", "report", id).Status)
	browser = f.logOn(0, "alice")
	require.Equal(t, []string{"a", "half"}, downloadAll(browser, browser.Get("/")))
	require.Equal(t, http.StatusNotFound, browser.Post("/dismiss", "id", id).Status, "a dismissal would discard the save")
	require.Contains(t, browser.Post("/recover", "id", id).GetText(), "Recovered as files/tower/old/a (recovered).txt")
	mallory.waitForContent("tower/old/a (recovered).txt", "half")
}

func TestPortalPinsWithinALimit(t *testing.T) {
	f := newPortalFixture(t, 2, `portal = {max_pin_size = "3 MiB", max_pin_days = 5}`)
	f.connect(0, "alice").save("a/x/1", generateContent(1<<20), "a/2", generateContent(1<<20), "b/1", generateContent(2<<20))
	f.requireExit(0, 0, "drain")
	f.connect(1, "alice").waitForNames("b", "1")
	alice, mallory := f.logOn(1, "alice"), f.logOn(1, "mallory")
	require.Equal(t, http.StatusBadRequest, alice.Post("/pins", "path", "a", "days", "6").Status)
	for _, path := range []string{"a", "a/x", "a"} {
		require.Contains(t, alice.Post("/pins", "path", path, "days", "5").GetText(), "stays in this office for 5 days")
	}
	require.Contains(t, alice.Post("/pins", "path", "b", "days", "1").GetText(), "more than your limit of 3.0 MiB")
	page := f.waitForText(alice, "Ready 2 of 2 files, 2.0 MiB of 2.0 MiB", "/pins")
	require.Equal(t, http.StatusNotFound, mallory.Post("/pins/end", "directory", page.ListValues("directory")[0]).Status)
	mallory.Post("/pins", "path", "a", "days", "1")
	for _, id := range page.ListValues("directory") {
		alice.Post("/pins/end", "directory", id)
	}
	f.Apply(cluster.Kill, "site02")
	f.Apply(cluster.Start, "site02")
	require.Contains(t, f.logOn(1, "mallory").Get("/pins").GetText(), "2 of 2 files")
	require.Len(t, query[[]api.Pin](f.fixture, 1, "pin"), 1)

	f.requireExit(0, 1, "pin", "a")
	require.Contains(t, f.logOn(1, "alice").Post("/pins", "path", "a", "days", "1").GetText(), "An administrator already keeps")
	require.Contains(t, f.logOn(1, "mallory").Get("/pins").GetText(), "You keep nothing here")
}

func TestPortalKeepsToTheShares(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("archive 2/outside", "outside", "outside", "outside", "work/notes", "notes")
	f.collide(alice, mallory, "archive/plan", "outside too")
	conflicts := f.waitForConflicts(0, 2)
	f.Apply(cluster.Kill, "site01")
	configPath := f.Description().Sites[0].ConfigFile
	settings, err := config.ReadSettings(configPath)
	require.NoError(t, err)
	settings.Set("smb.shares", []config.Share{{Name: cluster.ShareName, Path: "work"}, {Name: "Issued", Path: "archive", ReadOnly: true}})
	encoded, err := toml.Marshal(settings)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, encoded, 0o600))
	f.Apply(cluster.Start, "site01")

	browser := f.logOn(0, "alice")
	require.Regexp(t, `Search files Issued$`, browser.Get("/files").GetText())
	for _, target := range []string{"/files?path=", "/download?path=outside", "/download?path=archive+2/outside", "/download?path=work/../outside", "/search?path=&query=o",
		"/files?path=archive", "/download?path=work/notes", "/search?path=work&query=o"} {
		require.Equal(t, http.StatusNotFound, browser.Get(target).Status, target)
	}
	require.NotContains(t, browser.Get("/search", "query", "o").GetText(), "outside")
	page := browser.Get("/", "everyone", "1")
	require.NotContains(t, page.GetText(), "outside")
	require.Equal(t, []string{"by mallory", "by alice"}, downloadAll(browser, page))
	for _, conflict := range conflicts {
		for _, keep := range []string{api.KeepOriginal, api.KeepCopy, api.KeepBoth} {
			require.NotContains(t, browser.Post("/resolve", "choice", formatChoice(conflict, keep)).GetText(), "Resolved")
		}
	}
	require.NotContains(t, browser.Get("/search", "query", "archive").GetText(), "plan", "the name of a share's directory is outside the share")
	for _, page := range []portaltest.Page{page, browser.Get("/files"), browser.Get("/files", "path", "/Issued"), browser.Get("/files", "path", "/Issued/plan")} {
		require.Equal(t, http.StatusOK, page.Status)
		require.NotContains(t, page.Body, "archive")
	}
	require.Empty(t, browser.Get("/files", "path", "/Issued/plan").ListValues("version"))
	versions := query[[]api.Version](f.fixture, 0, "versions", "archive/plan")
	require.Contains(t, browser.Post("/restore", "version", versions[1].ID+":"+versions[0].ID+":/Issued/plan").GetText(), "You may not change this file")
}

func TestPortalListsANoticeForBothAuthors(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	contents := []string{generateContent(4000), generateContent(4000), generateContent(4000)}
	for _, content := range contents[:2] {
		alice.save("p/plan.psd", content)
		mallory.waitForContent("p/plan.psd", content)
	}
	mallory.save("p/plan.psd", contents[2])
	notice := f.waitForConflicts(0, 1)[0]
	require.Regexp(t, `(?s)^No conflicts.\s+Notices \(1\).*possibly overwritten`, f.requireExit(0, 0, "conflicts"))
	alice.waitForContent("p/plan.psd", contents[2])
	replacedAuthor, saver := f.logOn(0, "alice"), f.logOn(0, "mallory")
	for _, browser := range []*portaltest.Client{replacedAuthor, saver} {
		require.Contains(t, browser.Get("/").GetText(), "No conflicts")
		page := browser.Get("/notices")
		require.Regexp(t, `alice at site01 .* mallory at site02`, page.GetText())
		require.True(t, slices.Equal(contents[1:], downloadAll(browser, page)))
	}
	require.Equal(t, http.StatusNotFound, saver.Post("/dismiss", "id", notice.ID).Status)
	require.Contains(t, replacedAuthor.Post("/dismiss", "shown", notice.ID).GetText(), "Dismissed 1 notice")
	f.waitForConflicts(1, 0)
}

func TestPortalChangesOnlyWhatTheACLsAllow(t *testing.T) {
	const infoTypeSecurity = 3
	f := newPortalFixture(t, 2)
	alice, raw := f.connect(0, "alice"), f.connectRaw(0, "alice")
	f.collide(alice, f.connect(1, "mallory"), "p/plan")
	f.waitForConflicts(0, 1)
	browser := f.logOn(0, "mallory")
	restoreValue := browser.Get("/files", "path", "p/plan").ListValues("version")[0]
	grantToMallory := func(mask uint32) {
		entries := []security.ACE{{Mask: security.FileAllAccess, SID: security.DeriveUserSID("alice")}, {Mask: mask, SID: security.DeriveUserSID("mallory")}}
		descriptor := security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLProtected, DACL: &security.ACL{Entries: entries}}
		for _, name := range []string{`p\plan`, "p"} {
			file := raw.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.WriteDAC, Disposition: smbtest.DispositionOpen})).FileID()
			raw.RequireSuccess(smbtest.NewSetInfo(file, infoTypeSecurity, 0, security.InformationDACL, descriptor.Encode()))
			raw.RequireSuccess(smbtest.NewClose(file))
		}
	}
	for mask, refusedChoices := range map[uint32][]string{
		security.FileGenericRead:                             {api.KeepOriginal, api.KeepCopy},
		security.FileGenericRead | security.FileGenericWrite: {api.KeepCopy}, // Replacing a file takes the right to delete it.
	} {
		grantToMallory(mask)
		conflict := f.waitForConflicts(0, 1)[0]
		for _, keep := range refusedChoices {
			require.Contains(t, browser.Post("/resolve", "choice", formatChoice(conflict, keep)).GetText(), "You may not change this file", keep)
		}
		require.Contains(t, browser.Post("/restore", "version", restoreValue).GetText(), "You may not change this file")
	}
	alice.waitForContent("p/plan", "by mallory", "p/plan (conflict site01)", "by alice")
}
