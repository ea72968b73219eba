package admin

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

const (
	filteredShare       = "filtered"
	filteredShareConfig = "smb.shares = [{name = 'filtered', path = '/', hide_unreadable = true}]"
	fileNamesClass      = 12
)

func (f *fixture) connectFiltered(siteIndex int, user string) (workstation, *smbtest.Client) {
	endpoint := f.Description().GetEndpoint(siteIndex)
	endpoint.User, endpoint.Password, endpoint.Share = user, password, filteredShare
	client := smbclient.New(endpoint)
	f.t.Cleanup(client.Close)
	return workstation{f.t, client}, smbtest.Connect(f.t, endpoint.Address, smbtest.Credentials{User: user, NTHash: auth.HashPassword(password)}, filteredShare)
}

func openDirectory(client *smbtest.Client, name string) wire.FileID {
	return client.RequireSuccess(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileReadData, Disposition: smbtest.DispositionOpen})).FileID()
}

// labelPattern matches the names that the tests of this file use.
var labelPattern = regexp.MustCompile(`(public|secret)-[a-z]+`)

func TestShareHidesUnreadableNamesInListingsAndHistory(t *testing.T) {
	f := newFixture(t, 2, filteredShareConfig, "smb.administrators = ['alice']")
	for _, key := range []string{"p/public-imported", "p/secret-directory/imported"} {
		_, err := f.openBucket().Put(t.Context(), key, []byte("imported"), objectstore.Condition{})
		require.NoError(t, err)
	}
	f.requireExit(0, 0, "import")
	owner, ownerRaw := f.connect(0, "mallory"), f.connectRaw(0, "mallory")
	owner.waitForContent("p/secret-directory/imported", "imported")
	restrict := func(name string) { setTrustee(t, ownerRaw, name, security.DeriveUserSID("nobody")) }
	owner.save("p/public-file", "", "p/secret-file", "", "p/secret-later", "", "p/secret-deleted", "", "p/public-deleted", "", "p/public-opened", "", "many/visible", "")
	alice, aliceRaw := f.connect(0, "alice"), f.connectRaw(0, "alice")
	setTrustee(t, aliceRaw, "many", security.DeriveUserSID("alice"))
	for number := range 300 { // A search with a pattern reads pages of 256 names.
		alice.save(fmt.Sprint("many/hidden ", number), "")
	}
	setTrustee(t, aliceRaw, "many", security.Everyone)
	for _, name := range []string{"secret-file", "secret-deleted", "secret-directory"} {
		restrict(`p\` + name)
	}
	snapshot := query[api.Snapshot](f, 0, "snapshot", "create", "/", "issued")
	asOf := time.Now()
	f.waitUntil("a time that a label can name", func() bool { return time.Now().Unix() > asOf.Unix() })
	restrict(`p\secret-later`)
	owner.remove("p/public-deleted", "p/secret-deleted")
	owner.save("p/public-opened", "second version")
	f.requireExit(0, 0, "drain")

	user, raw := f.connectFiltered(1, "mallory")
	user.waitForContent("p/public-opened", "second version")
	user.waitForNames("p", "public-file", "public-imported", "public-opened")
	for _, directory := range []string{"many", snapshot.Location + "/many"} {
		user.waitForNames(directory, "visible")
		listing := raw.RequireSuccess(smbtest.NewQueryDirectory(openDirectory(raw, strings.ReplaceAll(directory, "/", `\`)), fileNamesClass, "*i*"))
		require.Regexp(t, `^[^h]*visible$`, removeZeros(listing.Body()[8:]))
	}
	earlier := []string{"public-deleted", "public-file", "public-imported", "public-opened"}
	user.waitForNames("p/.sitefs-versions", earlier...)
	user.waitForNames(snapshot.Location+"/p", earlier...)
	listing := raw.RequireSuccess(smbtest.NewQueryDirectory(openAt(raw, "p", asOf).FileID(), fileNamesClass, "*"))
	require.Equal(t, earlier, labelPattern.FindAllString(removeZeros(listing.Body()), -1))
	require.Equal(t, []string{""}, user.readVersions("p/.sitefs-versions/public-opened"))
	for pattern, expected := range map[string]wire.Status{"secret-file": wire.StatusNoSuchFile, "secret-*": wire.StatusNoSuchFile, "public-file": wire.StatusSuccess} {
		require.Equal(t, expected, raw.Call(smbtest.NewQueryDirectory(openDirectory(raw, "p"), fileNamesClass, pattern)).Status, pattern)
	}
	user.run(func(share *smb2.Share) error {
		require.NoError(t, share.Remove("many/visible"))
		require.Error(t, share.Remove("many"), "hidden files keep a directory from being removed")
		return nil
	})

	f.Apply(cluster.Partition, "site02")
	user.waitForNames(snapshot.Location+"/p", earlier...)
	all := []string{"public-file", "public-imported", "public-opened", "secret-directory", "secret-file", "secret-later"}
	administrator, _ := f.connectFiltered(1, "alice")
	administrator.waitForNames("p", all...)
	f.connect(1, "mallory").waitForNames("p", all...)
}

func TestShareHidesUnreadableNamesInChangeNotifications(t *testing.T) {
	f := newFixture(t, 3, settingsSecret)
	f.waitForSiteCount(2, 3)
	f.changeSettings(2, "set", "share", filteredShare, "--path", "/", "--hide-unreadable")
	alice, aliceRaw := f.connect(0, "alice"), f.connectRaw(0, "alice")
	alice.save("p/secret-file", "", "p/secret-deleted", "", "p/secret-directory/secret-readable", "", "p/public-file", "", "p/public-deleted", "", "p/public-directory/public-inner", "")
	for _, name := range []string{"secret-file", "secret-deleted", "secret-directory"} {
		setTrustee(t, aliceRaw, `p\`+name, security.DeriveUserSID("alice"))
	}
	alice.save("p/ready", "ready")
	f.requireExit(0, 0, "drain")
	type watch struct {
		client    *smbtest.Client
		directory wire.FileID
	}
	var watches []watch
	for siteIndex := range 2 {
		user, raw := f.connectFiltered(siteIndex, "mallory")
		user.waitForContent("p/ready", "ready")
		user.waitForNames("p", "public-deleted", "public-directory", "public-file", "ready")
		watches = append(watches, watch{raw, openDirectory(raw, "p")})
		raw.Send(smbtest.NewTreeNotify(watches[siteIndex].directory))
		require.Equal(t, wire.StatusPending, raw.Receive()[0].Status)
	}
	// Each step changes hidden files and then a visible one, so the latter ends the request.
	for _, step := range []struct {
		change   func()
		expected string
	}{
		{func() {
			alice.save("p/secret-file", "new", "p/secret-file:stream", "new", "p/secret-directory/secret-readable", "new", "p/secret-directory/secret-new", "")
		}, "public-file"},
		{func() { alice.remove("p/secret-deleted", "p/secret-directory/secret-readable") }, "public-directory/public-inner"},
		{func() {
			alice.rename("p/secret-file", "p/secret-renamed")
			alice.rename("p/secret-directory", "p/public-directory/secret-moved")
		}, "public-new"},
		{func() { alice.remove("p/public-deleted") }, "public-deleted"},
	} {
		step.change()
		f.requireExit(0, 0, "drain")
		if step.expected != "public-deleted" {
			alice.save("p/"+step.expected, "new")
		}
		for _, watch := range watches {
			for received := ""; !strings.Contains(received, path.Base(step.expected)); { // An earlier step may have left one.
				reply := watch.client.ReceiveFinal(1)[0]
				received = removeZeros(reply.Body())
				require.NotContains(t, received, "secret")
				if reply.Status != wire.StatusNotifyEnumDir { // That follows a change whose file is being removed.
					require.Contains(t, received, "public", reply.Status)
				}
				watch.client.Send(smbtest.NewTreeNotify(watch.directory))
			}
		}
	}
}
