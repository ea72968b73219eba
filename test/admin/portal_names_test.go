package admin

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/portal/notify"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/testbed/cluster"
)

// Only the directories are restricted here. Their files stay readable for a user who knows the paths.
func TestPortalHidesTheNamesInUnlistableDirectories(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory, raw := f.connect(0, "alice"), f.connect(1, "mallory"), f.connectRaw(0, "alice")
	alice.save("closed/secret project/readme", "", "removed/secret before", "1", "p/leaving", "1")
	f.collide(alice, mallory, "p/plan", "tower/sheet")
	f.cutOffSave(f.connectRaw(0, "mallory"), `tower\notes`, "half")
	conflicts, browser := f.waitForConflicts(0, 3), f.logOn(0, "mallory")
	require.Contains(t, browser.Post("/pins", "path", "tower", "days", "1").GetText(), "stays in this office")
	for _, name := range []string{"closed", "removed"} {
		setTrustee(t, raw, name, security.DeriveUserSID("alice"))
	}
	for _, paths := range [][2]string{
		{"p/plan", "closed/secret plan"}, {"tower", "closed/secret project/tower"},
		{"removed/secret before", "p/arrived"}, {"p/leaving", "removed/secret after"},
	} {
		alice.run(func(share *smb2.Share) error { return share.Rename(paths[0], paths[1]) })
	}
	f.requireExit(0, 0, "drain")
	alice.run(func(share *smb2.Share) error { return share.RemoveAll("removed") })
	f.requireExit(0, 0, "drain")

	for _, target := range []string{"/", "/?everyone=1", "/pins", "/files?path=p/arrived", "/files?path=p/leaving"} {
		t.Run(target, func(t *testing.T) {
			require.NotContains(t, browser.Get(target).Body, "secret")
			require.Contains(t, f.logOn(0, "alice").Get(target).Body, map[bool]string{true: "You keep nothing", false: "secret"}[target == "/pins"])
		})
	}
	for _, path := range []string{"p/plan", "tower/sheet"} {
		require.NotContains(t, browser.Post("/review", "choice", formatChoice(findConflict(t, conflicts, path), api.KeepBoth)).Body, "secret")
	}
}

// A firm hides the names of its projects by making their parent unlistable.
func TestPortalWorksBeneathAnUnlistableDirectory(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("projects/draft/readme", "")
	alice.run(func(share *smb2.Share) error { return share.Rename("projects/draft", "projects/tower") })
	f.collide(alice, mallory, "projects/tower/own")
	f.collide(alice, f.connect(1, "alice"), "projects/tower/foreign")
	f.cutOffSave(f.connectRaw(0, "mallory"), `projects\tower\notes`, "half")
	setTrustee(t, f.connectRaw(0, "alice"), "projects", security.DeriveUserSID("alice"))
	conflicts, browser := f.waitForConflicts(0, 3), f.logOn(0, "mallory")

	// The project has been renamed, so this needs the record of the path that mallory used at the other site.
	text := f.waitForText(browser, "own files/projects/tower", "/", "everyone", "1").GetText()
	require.Regexp(t, `notes files/projects/tower.* own files/projects/tower`, text)
	require.NotContains(t, text, "foreign")
	require.Contains(t, browser.Post("/pins", "path", "projects/tower", "days", "1", "return", "/pins").GetText(), "tower files/projects")

	link := regexp.MustCompile(`href="([^"]*)">Settle it`).FindStringSubmatch(browser.Get("/files", "path", "projects/tower/foreign").Body)
	require.NotNil(t, link)
	page := browser.Get(html.UnescapeString(link[1]))
	require.Contains(t, page.GetText(), "foreign")
	page = browser.Post("/review", "choice", formatChoice(findConflict(t, conflicts, "projects/tower/foreign"), api.KeepBoth), "return", page.ListValues("return")[0])
	require.Contains(t, browser.Post("/resolve", "choice", page.ListValues("choice")[0], "return", page.ListValues("return")[1]).GetText(), "Resolved 1 conflict")
}

func TestPortalNamesTheEditorsAndWhereADiscardedCopyIs(t *testing.T) {
	f := newPortalFixture(t, 2)
	f.collide(f.connect(0, "alice"), f.connect(1, "mallory"), "p/plan.dwg")
	choice, browser := formatChoice(f.waitForConflicts(0, 1)[0], api.KeepOriginal), f.logOn(0, "alice")
	f.connectRaw(1, "mallory").RequireSuccess(smbtest.NewCreate(smbtest.Create{Name: `p\plan.dwg`, Access: security.FileWriteData, Disposition: smbtest.DispositionOpen}))
	f.waitForText(browser, "Open by mallory at site02", "/files", "path", "p")
	require.Contains(t, browser.Get("/").GetText(), "Open by mallory at site02")
	require.Contains(t, browser.Post("/review", "choice", choice).GetText(), "Open by mallory at site02")

	require.Regexp(t, `Resolved 1 conflict\. [^.]* under Deleted\.`, browser.Post("/resolve", "choice", choice).GetText())
	f.waitForText(browser, "plan (conflict site01).dwg", "/deleted")
}

func TestMessageOmitsWhoSavedAfterARevocation(t *testing.T) {
	messages := make(chan notify.Message, 8)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message notify.Message
		if json.NewDecoder(request.Body).Decode(&message) == nil && message.User == "alice" {
			messages <- message
		}
	}))
	t.Cleanup(receiver.Close)
	f := newPortalFixture(t, 2, fmt.Sprintf("portal.webhook_url = %q", receiver.URL))
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	mallory.save("p/revoked", "base", "p/shared", "base")
	alice.waitForContent("p/revoked", "base", "p/shared", "base")
	f.Apply(cluster.Partition, "site01")
	setTrustee(t, f.connectRaw(1, "mallory"), `p\revoked`, security.DeriveUserSID("mallory"))
	mallory.save("p/revoked", "by mallory", "p/shared", "by mallory")
	alice.save("p/revoked", "by alice", "p/shared", "by alice")
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")

	otherAuthorsByName := map[string]string{}
	f.waitUntil("both conflicts are in messages to alice", func() bool {
		for len(messages) > 0 {
			for _, conflict := range (<-messages).Conflicts {
				otherAuthorsByName[conflict.Name] = conflict.OtherUser + "/" + conflict.OtherSite
			}
		}
		return len(otherAuthorsByName) == 2
	})
	require.Equal(t, map[string]string{"revoked": "/", "shared": "mallory/site02"}, otherAuthorsByName)
}

// The saves and the pin are later than the move, but their office still shows the former path.
func TestPortalHidesAMoveThatTheUsersOfficeHadNotSeen(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory, browser := f.connect(1, "alice"), f.connect(0, "mallory"), f.logOn(0, "mallory")
	alice.save("closed/readme", "", "tower/sheet", "base")
	setTrustee(t, f.connectRaw(1, "alice"), "closed", security.DeriveUserSID("alice"))
	mallory.waitForContent("tower/sheet", "base")
	f.Apply(cluster.Partition, "site01")
	alice.run(func(share *smb2.Share) error { return share.Rename("tower", "closed/secret") })
	alice.save("closed/secret/sheet", "by alice")
	f.requireExit(0, 1, "drain")
	mallory.save("tower/sheet", "by mallory")
	f.cutOffSave(f.connectRaw(0, "mallory"), `tower\notes`, "half")
	require.Contains(t, browser.Post("/pins", "path", "tower", "days", "1").GetText(), "stays in this office")
	f.Apply(cluster.Heal, "site01")
	f.waitForConflicts(0, 2)

	require.NotContains(t, browser.Get("/pins").Body, "secret")
	page := browser.Get("/", "everyone", "1")
	require.NotContains(t, page.Body, "secret")
	require.Contains(t, page.GetText(), "Not shown: 2 items")
}

func TestPortalListsTheConflictsOfARenamedProjectOnceTheUserHasOpenedIt(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("projects/draft/readme", "text")
	f.collide(alice, mallory, "projects/draft/plan")
	f.cutOffSave(f.connectRaw(0, "mallory"), `projects\draft\notes`, "half")
	setTrustee(t, f.connectRaw(0, "alice"), "projects", security.DeriveUserSID("alice"))
	alice.run(func(share *smb2.Share) error { return share.Rename("projects/draft", "projects/tower") })
	f.requireExit(0, 0, "drain")
	alice.waitForContent("projects/tower/readme", "text")
	f.waitForConflicts(0, 2)
	browser := f.logOn(0, "mallory")
	page := browser.Get("/")
	require.NotContains(t, page.Body, "tower")
	require.Contains(t, page.GetText(), "Not shown: 2 items")

	f.connect(0, "mallory").waitForContent("projects/tower/readme", "text")
	text := f.waitForText(browser, "plan files/projects/tower", "/").GetText()
	require.Contains(t, text, "notes files/projects/tower")
	require.NotContains(t, text, "Not shown")
}
