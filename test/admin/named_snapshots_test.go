package admin

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/collector"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

// summarizeContent returns a short content, or the hash of a long one.
func summarizeContent(content string) string {
	if len(content) > 100 {
		return fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	}
	return content
}

// readTree returns summarizeContent of each file beneath directory, and "/" for each subdirectory.
func (w workstation) readTree(directory string) map[string]string {
	w.t.Helper()
	tree := map[string]string{}
	w.run(func(share *smb2.Share) error {
		return fs.WalkDir(share.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
			content := []byte("/")
			if err == nil && !entry.IsDir() {
				content, err = share.ReadFile(path.Join(directory, name))
			}
			tree[name] = summarizeContent(string(content))
			return err
		})
	})
	delete(tree, ".")
	return tree
}

// tryRead returns the content of name, or else "denied" or "not found".
func (w workstation) tryRead(name string) (result string) {
	w.t.Helper()
	w.run(func(share *smb2.Share) error {
		content, err := share.ReadFile(name)
		switch result = string(content); {
		case errors.Is(err, fs.ErrPermission):
			result = "denied"
		case smbclient.IsNotFound(err):
			result = "not found"
		default:
			return err
		}
		return nil
	})
	return result
}

// waitForSnapshots returns the snapshots once the site has count of them.
func (f *fixture) waitForSnapshots(siteIndex, count int) (snapshots []api.Snapshot) {
	f.t.Helper()
	f.waitUntil("the named snapshots", func() bool {
		snapshots = query[[]api.Snapshot](f, siteIndex, "snapshot")
		return len(snapshots) == count
	})
	return snapshots
}

func TestNamedSnapshotOutlastsChangesAndCollections(t *testing.T) {
	f := newFixture(t, 3)
	_, err := f.openBucket().Put(t.Context(), "projects/tower/imported", []byte("imported"), objectstore.Condition{})
	require.NoError(t, err)
	f.requireExit(0, 0, "import")
	alice, remote, large := f.connect(0, "alice"), f.connect(1, "alice"), generateContent(2<<20)
	alice.waitForContent("projects/tower/imported", "imported")
	alice.save("projects/tower/plan.dwg", "issued", "projects/tower/sub/model", large, "projects/tower/moved/a", "a", "projects/tower/deleted", "deleted",
		"projects/tower/20 K", "letter", "projects/tower/20 \u212a", "kelvin sign", "projects/other/b", "b")
	remote.waitForContent("projects/tower/plan.dwg", "issued")
	remote.save("projects/tower/last save", "acknowledged")
	const name, location = "Issued für construction", "projects/tower/.sitefs-snapshots/Issued für construction"
	snapshot := query[api.Snapshot](f, 2, "snapshot", "create", `\PROJECTS\tower\`, " "+name)
	require.Equal(t, []any{"projects/tower", location, []string{}}, []any{snapshot.Path, snapshot.Location, snapshot.UnconfirmedSites})
	expected := map[string]string{
		"imported": "imported", "plan.dwg": "issued", "sub": "/", "sub/model": summarizeContent(large), "moved": "/", "moved/a": "a", "deleted": "deleted",
		"20 K": "letter", "20 \u212a": "kelvin sign", "last save": "acknowledged",
	}
	require.Equal(t, expected, f.connect(2, "mallory").readTree(location))

	alice.waitForContent("projects/tower/last save", "acknowledged")
	alice.save("projects/tower/plan.dwg", "revised", "projects/tower/sub/model", "revised", "projects/tower/imported", "revised", "projects/tower/new/c", "c")
	alice.remove("projects/tower/deleted")
	alice.rename("projects/tower/moved", "moved out")
	alice.rename("projects/other", "projects/tower/moved")
	alice.rename("projects/tower", "projects/tower 2")
	alice.save("moved out/a", "revised")
	f.requireExit(0, 0, "drain")
	f.collectAll("--handoff-retention", "1s")
	const renamedLocation = "projects/tower 2/.SITEFS-snapshots/ISSUED FÜR construction"
	remote.waitForContent("moved out/a", "revised")
	require.Equal(t, expected, remote.readTree(renamedLocation))
	remote.waitForContent("moved out/.sitefs-snapshots/"+name+" (tower, "+snapshot.ID[:8]+")/a", "a")
	remote.waitForNames("projects/tower 2/moved/.sitefs-snapshots")
	remote.run(func(share *smb2.Share) error {
		for _, err := range []error{
			share.WriteFile(renamedLocation+"/plan.dwg", nil, 0o644), share.WriteFile(renamedLocation+"/new", nil, 0o644), share.Remove(renamedLocation + "/deleted"),
			share.Rename(renamedLocation+"/deleted", "out"), share.Rename("moved out/a", renamedLocation+"/in"), share.Mkdir(renamedLocation+"/made", 0o755),
		} {
			require.Error(t, err)
		}
		return nil
	})

	alice.run(func(share *smb2.Share) error { return share.RemoveAll("projects") })
	f.requireExit(0, 0, "drain")
	f.collectAll("--handoff-retention", "1s", "--release", "/", "--older-than", "1s")
	listed := f.waitForSnapshots(0, 1)[0]
	require.Equal(t, ".sitefs-snapshots/"+name+" (tower, "+snapshot.ID[:8]+")", listed.Location)
	alice.waitForNames(".sitefs-snapshots", path.Base(listed.Location))
	require.Equal(t, expected, alice.readTree(listed.Location))
	f.requireExit(0, 0, "verify", "--read-content") // It reads the bucket, and no gateway's cache.

	f.requireExit(0, 1, "snapshot", "release", snapshot.ID)
	f.waitForSnapshots(0, 0)
	require.Equal(t, "not found", alice.tryRead(listed.Location+"/plan.dwg"))
	summary := query[struct{ Counts collector.Progress }](f, 0, "gc", "--retention", "1s", "--handoff-retention", "1s", "--force").Counts
	require.GreaterOrEqual(t, summary.VersionCount, int64(7))
	require.Zero(t, summary.SnapshotCount)
	require.Contains(t, f.requireExit(0, 2, "audit"), "create_snapshot")
}

func TestNamedSnapshotNamesTheOfficeThatIsCutOff(t *testing.T) {
	f := newFixture(t, 3)
	alice, isolated := f.connect(0, "alice"), f.connect(2, "alice")
	alice.save("p/plan", "first")
	isolated.waitForContent("p/plan", "first")
	earlier := query[api.Snapshot](f, 0, "snapshot", "create", "p", "earlier")
	alice.save("p/plan", "second")
	isolated.waitForContent("p/plan", "second", earlier.Location+"/plan", "first")

	f.Apply(cluster.Partition, "site03")
	isolated.save("p/plan", "unstored")
	require.Equal(t, map[string]string{"plan": "first"}, isolated.readTree(earlier.Location))
	require.Contains(t, f.requireExit(3, 0, "snapshot", "create", "p", "refused", "--timeout", "1s"), "site03 did not confirm")
	require.Contains(t, f.requireExit(1, 2, "snapshot", "create", "p", "refused", "--allow-incomplete"), "the store")
	f.waitForSnapshots(0, 1)
	incomplete := query[api.Snapshot](f, 0, "snapshot", "create", "p", "forced", "--timeout", "1s", "--allow-incomplete")
	require.Contains(t, incomplete.UnconfirmedSites, "site03")
	alice.waitForNames("p/.sitefs-snapshots", "earlier", "forced (incomplete)")
	require.Equal(t, map[string]string{"plan": "second"}, alice.readTree(incomplete.Location))

	// The request waits for an office that returns meanwhile.
	created := make(chan string)
	go func() {
		output, diagnostics, _ := f.runCommand(0, "snapshot", "create", "p", "complete", "--timeout", "90s")
		created <- output + diagnostics
	}()
	f.Apply(cluster.Heal, "site03")
	require.Contains(t, <-created, "Made snapshot")
	require.Equal(t, map[string]string{"plan": "unstored"}, alice.readTree("p/.sitefs-snapshots/complete"))
	isolated.waitForContent(incomplete.Location+"/plan", "second")
	f.waitForSnapshots(2, 3)
}

// The limit delays a save by about 2 s, and does not delay the feed records of a snapshot.
func TestNamedSnapshotWaitsForUnstoredSaves(t *testing.T) {
	f := newFixture(t, 2, "store.upload_limit = '2 Mbit/s'")
	local, remote := f.connect(0, "alice"), f.connect(1, "alice")
	local.save("p/first", "first")
	remote.waitForContent("p/first", "first")
	expected := map[string]string{"first": "first"}
	for index, writer := range []workstation{local, remote} {
		name, content := fmt.Sprint("save ", index), generateContent(512<<10)
		writer.save("p/"+name, content)
		expected[name] = summarizeContent(content)
		snapshot := query[api.Snapshot](f, 0, "snapshot", "create", "p", name, "--timeout", "90s")
		require.Equal(t, expected, local.readTree(snapshot.Location))
	}
}

func TestNamedSnapshotNeedsTheACLOfThenAndOfNow(t *testing.T) {
	f := newFixture(t, 1)
	for _, key := range []string{"p/inherited/file", "p/inherited then/file", "p/moved"} {
		_, err := f.openBucket().Put(t.Context(), key, []byte("secret"), objectstore.Condition{})
		require.NoError(t, err)
	}
	f.requireExit(0, 0, "import")
	alice, mallory, raw := f.connect(0, "alice"), f.connect(0, "mallory"), f.connectRaw(0, "alice")
	alice.waitForContent("p/moved", "secret", "p/inherited/file", "secret", "p/inherited then/file", "secret")
	isGranted := map[string]bool{
		"unchanged": true, "granted again": true, "only deleted": true, "revoked": false, "denied then": false, "renamed twice": false, "name reused": false,
		"deleted": false, "recreated": false, "replaced": false, "closed/deleted": false, "offline": false,
	}
	for name := range isGranted {
		alice.save("p/"+name, "secret")
	}
	maps.Copy(isGranted, map[string]bool{"inherited/file": false, "inherited then/file": false, "moved": false})
	alice.save("private/other", "")
	revoke := func(names ...string) {
		for _, name := range names {
			setTrustee(t, raw, strings.ReplaceAll(name, "/", `\`), security.DeriveUserSID("alice"))
		}
	}
	revoke("p/denied then", "p/inherited then", "private")
	location := query[api.Snapshot](f, 0, "snapshot", "create", "p", "issued").Location
	for _, step := range []func(){
		func() {
			revoke("p/revoked", "p/deleted", "p/recreated", "p/granted again", "p/inherited")
			setTrustee(t, raw, `p\denied then`, security.Everyone)
			setTrustee(t, raw, `p\inherited then`, security.Everyone)
		},
		func() {
			for source, destination := range map[string]string{"renamed twice": "a", "name reused": "b", "granted again": "c", "moved": "private/moved"} {
				alice.rename("p/"+source, destination)
			}
			alice.remove("p/deleted", "p/recreated", "p/replaced", "p/only deleted", "p/closed/deleted")
		},
		func() {
			alice.rename("a", "d")
			alice.save("p/recreated", "public", "p/name reused", "public", "p/replaced", "new")
		},
		func() { revoke("d", "b", "p/replaced", "p/closed"); setTrustee(t, raw, "c", security.Everyone) },
		func() { alice.remove("d") },
	} {
		step()
		f.requireExit(0, 0, "drain")
	}
	requireAccess := func(state string) {
		for name, isGranted := range isGranted {
			require.Equal(t, "secret", alice.tryRead(location+"/"+name), "%s, %s", name, state)
			require.Equal(t, map[bool]string{true: "secret", false: "denied"}[isGranted], mallory.tryRead(location+"/"+name), "%s, %s", name, state)
		}
	}
	isGranted["offline"] = true
	requireAccess("before gc")
	f.collectAll("--handoff-retention", "1s")
	requireAccess("after gc")
	f.Apply(cluster.Partition, "site01")
	alice.rename("p/offline", "e")
	alice.save("p/offline", "public")
	revoke("e")
	isGranted["offline"] = false
	requireAccess("cut off")
}

func TestNamedSnapshotRefusesBadInput(t *testing.T) {
	f := newFixture(t, 1)
	f.connect(0, "alice").save("p/file", "")
	f.requireExit(0, 0, "snapshot", "create", "/", "whole volume")
	for _, name := range []string{"", " ", "a/b", "..", "dot.", "NUL", "x (Incomplete)", "x (p, 0123abcd)", strings.Repeat("x", 81)} {
		f.requireExit(2, 0, "snapshot", "create", "p", name)
	}
	f.requireExit(2, 0, "snapshot", "create", "", "name")
	f.requireExit(2, 0, "snapshot", "create", "p/file", "name")
	f.requireExit(2, 0, "snapshot", "create", "p", "name", "--timeout", "1h")
	f.requireExit(5, 0, "snapshot", "create", "absent", "name")
	require.Contains(t, f.requireExit(1, 0, "snapshot", "create", "/", "WHOLE volume"), "already")
	f.requireExit(2, 0, "snapshot", "release", "whole volume")
	f.requireExit(5, 0, "snapshot", "release", "0123456789abcdef")
	status, _ := f.sendRequest(0, string(api.CreateSnapshot), `{"path": "p", "name": "without a token"}`)
	require.Equal(t, http.StatusUnauthorized, status)
	f.waitForSnapshots(0, 1)
	require.Empty(t, query[[]api.Snapshot](f, 0, "snapshot", "list", "p"))
}
