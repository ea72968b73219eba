package admin

import (
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/wire"
)

func (w workstation) remove(names ...string) {
	w.t.Helper()
	for _, name := range names {
		w.run(func(share *smb2.Share) error { return share.RemoveAll(name) })
	}
}

func TestVersionsPathNeedsTheACLOfTheNearestAncestor(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	alice.save("hr/salaries", "secret")
	alice.remove("hr/salaries")
	setTrustee(t, f.connectRaw(0, "alice"), "hr", security.DeriveUserSID("alice"))
	f.requireExit(0, 0, "drain")
	require.Equal(t, []string{"secret"}, alice.readVersions(".sitefs-versions/hr/salaries"))
	require.Empty(t, mallory.readVersions(".sitefs-versions/hr/salaries"))
}

func TestVersionsPathShowsNothingOfOtherPaths(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	alice.save("public/project/plan", "plan", "private/fees", "fees", "variant/x/y", "")
	f.requireExit(0, 0, "drain")
	asOf := time.Now()
	alice.rename("public/project", "private/project")
	alice.rename("variant/x", "variant/.\u017fitefs-versions")
	alice.save("private/project/later/bid", "bid", "private/project:comment", "later")
	f.requireExit(0, 0, "drain")
	listNames := func(directory string) (names []string) {
		alice.run(func(share *smb2.Share) error {
			infos, _ := share.ReadDir(directory)
			for _, info := range infos {
				names = append(names, info.Name())
			}
			return nil
		})
		return names
	}
	assert.Equal(t, []string{"plan"}, listNames("public/.sitefs-versions/project"))
	assert.Equal(t, wire.StatusObjectNameNotFound.String(), readAt(f.connectRaw(0, "alice"), `public\project:comment`, asOf))
	assert.NotContains(t, listNames("variant/.sitefs-versions"), "private")
}

func TestRestoreTakesSubdirectoriesFromTheDirectoryOfThatTime(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	alice.save("tower/drawings/plan", "tower", "tower/drawings/section", "tower", "new/drawings/plan", "other")
	f.requireExit(0, 0, "drain")
	at := formatNow()
	alice.remove("new/drawings", "tower")
	alice.rename("new", "tower")
	f.requireExit(0, 0, "drain")
	require.EqualValues(t, 2, query[api.RestoreCounts](f, 0, "restore", "tower", "--at", at).RestoredCount)
	alice.waitForContent("tower/drawings/plan", "tower", "tower/drawings/section", "tower")
}
