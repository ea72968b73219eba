package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

// overwriteAmbiguously has alice replace a version by mallory with one that may lack it, and returns the replaced content.
func overwriteAmbiguously(alice, mallory workstation, path, suffix string) string {
	for _, content := range []string{"first" + suffix, "the second" + suffix} {
		mallory.save(path, content)
		alice.waitForContent(path, content)
	}
	alice.save(path, "based on either")
	mallory.waitForContent(path, "based on either")
	return "the second" + suffix
}

func TestAuthorIsToldOfNoticesOnceForEachFile(t *testing.T) {
	received := mailbox{listsNotices: true}
	f := newMessageFixture(t, &received)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	// Mallory's later saves may lack Alice's too, which is not the subject.
	isAboutAlice := func(text string) bool { return strings.Contains(text, "alice") && !strings.HasSuffix(text, " other") }
	var mails, posts []string
	waitForMessages := func(expectedCount int) {
		f.waitUntil("messages", func() bool {
			mails, posts = received.listReceived()
			mails, posts = slices.DeleteFunc(mails, isAboutAlice), slices.DeleteFunc(posts, isAboutAlice)
			return len(mails) >= expectedCount && len(posts) >= expectedCount
		})
	}
	overwriteAmbiguously(alice, mallory, "plan", "")
	waitForMessages(1)

	// Neither a further notice, a rename nor a restart repeats the message. A notice after a dismissal does.
	alice.run(func(share *smb2.Share) error { return share.Rename("plan", "final") })
	mallory.waitForContent("final", "based on either")
	overwriteAmbiguously(alice, mallory, "final", " again")
	const expectedClaimCount = 2 * 2 // Notices and channels.
	f.waitUntil("claims that are marked as sent", func() bool { return f.countSentClaims(`-(email|webhook)-..+$`) >= expectedClaimCount })
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	f.cutOffSave(f.connectRaw(0, "alice"), "other", "half")
	waitForMessages(2)
	f.requireExit(0, 0, "conflicts", "dismiss", "--possibly-overwritten-before", "0s")
	f.cutOffSave(f.connectRaw(0, "alice"), "yet an other", "half")
	waitForMessages(3) // A scan has seen the dismissal.
	overwriteAmbiguously(f.connect(0, "alice"), mallory, "final", " once more")
	waitForMessages(4)
	require.Equal(t, []string{"alice cut_off_save other", "alice cut_off_save yet an other", "mallory possibly_overwritten final", "mallory possibly_overwritten plan"}, posts)
	require.Equal(t, []string{
		"<alice@example.test> Subject: Check your edits in other", "<alice@example.test> Subject: Check your edits in yet an other",
		"<m@example.test> Subject: Check your edits in final", "<m@example.test> Subject: Check your edits in plan",
	}, mails)
}

func TestNoticeAndCutOffSaveFollowRenames(t *testing.T) {
	f := newPortalFixture(t, 2)
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("d/other", "x")
	replaced := overwriteAmbiguously(alice, mallory, "plan", "")
	f.cutOffSave(f.connectRaw(0, "alice"), "plan", "half")
	source := "plan"
	for _, destination := range []string{"final", "d/issued", "d/as built"} {
		alice.run(func(share *smb2.Share) error { return share.Rename(source, destination) })
		switch destination {
		case "d/issued":
			alice.save(source, "another file")
		case "d/as built":
			alice.save("d/new.tmp", "another file")
			alice.run(func(share *smb2.Share) error { return share.Rename("d/new.tmp", source) })
		}
		for siteIndex := range 2 {
			f.waitUntil("the reports of "+destination, func() bool {
				conflicts := query[[]api.Conflict](f.fixture, siteIndex, "conflicts")
				return len(conflicts) == 2 && conflicts[0].Path == destination && conflicts[1].Path == destination
			})
		}
		require.Len(t, query[api.PathStatus](f.fixture, 0, "status", destination).Conflicts, 2)
		browser := f.logOn(0, "mallory")
		require.Equal(t, []string{replaced, "based on either"}, downloadAll(browser, browser.Get("/notices")))
		source = destination
	}
	require.Empty(t, query[api.PathStatus](f.fixture, 1, "status", "final").Conflicts)
}
