package admin

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

// The last commits whose highest format versions are 1 to 5.
const format1Release, format2Release, format3Release, format4Release, format5Release = "f44568d", "3c69b17", "9e351ba", "df049876", "5c889882"

// releaseBuilds maps a commit to the function that compiles it once.
var releaseBuilds sync.Map

func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the repository lacks commit %s", commit)
	}
	compile, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValues(func() ([]byte, error) {
		const script = `mkdir "$2" && git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath ./cmd/sitefs`
		return exec.Command("sh", "-c", script, "sh", commit, filepath.Join(binaryDirectory, commit)).CombinedOutput()
	}))
	output, err := compile.(func() ([]byte, error))()
	require.NoError(t, err, "%s", output)
	return filepath.Join(binaryDirectory, commit, "sitefs")
}

// installBinary makes binary the program of the commands and nodes that start through link from now on.
func installBinary(t *testing.T, binary, link string) {
	require.NoError(t, os.RemoveAll(link))
	require.NoError(t, os.Symlink(binary, link))
}

func TestFleetUpgradesOneOfficeAtATime(t *testing.T) {
	t.Parallel()
	oldBinary, newBinary, link := buildRelease(t, format5Release), filepath.Join(binaryDirectory, "sitefs"), filepath.Join(t.TempDir(), "sitefs")
	install := func(binary string) { installBinary(t, binary, link) }
	install(oldBinary)
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 3, GatewayBinary: link})
	restart := func(name string) {
		f.Apply(cluster.Kill, name)
		f.Apply(cluster.Start, name)
	}
	f.connect(1, "alice").save("p/plan", "by alice")
	f.connect(2, "mallory").waitForContent("p/plan", "by alice")
	f.Apply(cluster.Partition, "site03")
	f.connect(2, "mallory").save("p/offline", "unstored")
	f.Apply(cluster.Kill, "site03")
	mallory := f.connect(1, "mallory")
	mallory.waitForContent("p/plan", "by alice")
	mallory.save("p/plan", "by mallory")
	f.requireExit(0, 1, "drain")

	install(newBinary)
	restart("site01")
	alice := f.connect(0, "alice")
	alice.waitForContent("p/plan", "by mallory")
	f.requireExit(0, 0, "pin", "p")
	alice.save("p/plan", "draft")
	f.requireExit(0, 0, "drain")
	mallory.save("notes", "first")
	alice.waitForContent("notes", "first")
	mallory.save("notes", "the second")
	alice.waitForContent("notes", "the second")
	alice.save("notes", "based on either")
	f.waitUntil("the old release lists an ambiguous save", func() bool {
		return slices.ContainsFunc(query[[]api.Conflict](f, 1, "conflicts"), func(item api.Conflict) bool {
			return item.Path == "notes" && item.Kind == api.KindPossiblyOverwritten
		})
	})
	f.requireExit(2, 0, "conflicts", "dismiss")
	require.Contains(t, f.requireExit(0, 0, "conflicts", "dismiss", "--possibly-overwritten-before", "1h"), "Dismissed 0 reports")
	f.requireExit(0, 0, "conflicts", "dismiss", "--possibly-overwritten-before", "0s")
	f.waitForConflicts(1, 0)
	alice.save("p/plan", "final")
	alice.run(func(share *smb2.Share) error { return share.Rename("p", "q") })
	alice.run(func(share *smb2.Share) error { return share.Rename("q/plan", "q/renamed") })
	mallory.waitForContent("q/renamed", "final")
	f.requireExit(0, 0, "drain")
	f.requireExit(0, 1, "drain")
	f.waitUntil("the warning names the old gateways", func() bool {
		warnings := query[api.Status](f, 0, "status").Warnings
		return len(warnings) == 1 && strings.Count(warnings[0], "disk") == 2
	})
	status := query[api.Status](f, 0, "status")
	require.EqualValues(t, 5, status.FormatVersion)
	require.Regexp(t, "site02.*site03", status.Warnings[0])
	require.False(t, status.Sites[1].HasDifferentDigest)
	doctorOutput, _, _ := f.runCommand(0, "doctor")
	require.Regexp(t, "format version 5, expected 6.*site02.*site03", doctorOutput)

	time.Sleep(2 * time.Second) // The retention of the collections below, and the resolution of the store's clock.
	install(oldBinary)
	restart("site01") // A drained gateway can still return to the old release.
	alice.waitForContent("q/renamed", "final")
	install(newBinary)
	restart("site01")

	restart("site02")
	f.waitUntil("only the offline site is awaited", func() bool {
		warnings := query[api.Status](f, 1, "status").Warnings
		return len(warnings) == 1 && strings.Count(warnings[0], "disk") == 1
	})
	restart("sequencer1")
	restart("sequencer2")
	f.requireExit(0, 1, "retire", "site03", "--force")
	f.waitUntil("format version 6", func() bool {
		output, _, _ := f.runCommand(0, "doctor")
		return strings.Contains(output, "format version 6") && query[api.Status](f, 0, "status").FormatVersion == 6
	})

	install(oldBinary)
	f.Apply(cluster.Heal, "site03")
	f.requireExit(6, 2, "gateway")
	f.requireExit(6, 1, "gc", "--retention", "1s", "--force")
	install(newBinary)
	f.requireExit(0, 1, "reinstate", "site03")
	f.Apply(cluster.Start, "site03")
	alice.waitForContent("q/offline", "unstored")
	f.requireExit(0, 1, "gc", "--retention", "1s", "--force")
	require.Subset(t, f.connect(2, "mallory").readVersions("q/.sitefs-versions/renamed"), []string{"by alice", "by mallory"})
	f.requireExit(0, 0, "verify")
}

func TestVolumeOfAnEarlierReleaseIsRaisedBeforeItIsServed(t *testing.T) {
	t.Parallel()
	for _, release := range []string{format1Release, format2Release, format3Release, format4Release} {
		t.Run(release, func(t *testing.T) {
			oldBinary, newBinary, link := buildRelease(t, release), filepath.Join(binaryDirectory, "sitefs"), filepath.Join(t.TempDir(), "sitefs")
			installBinary(t, oldBinary, link)
			f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, GatewayBinary: link})
			f.connect(0, "alice").save("stored", "by alice")
			f.requireExit(0, 0, "drain")
			f.Apply(cluster.Partition, "site02")
			f.connect(1, "mallory").save("unstored", "by mallory")
			f.Apply(cluster.Kill, "site01", "site02")
			f.Apply(cluster.Heal, "site02")

			installBinary(t, newBinary, link)
			f.Apply(cluster.Start, "site01")
			alice := f.connect(0, "alice")
			alice.waitForContent("stored", "by alice")
			require.EqualValues(t, 5, query[api.Status](f, 0, "status").FormatVersion)

			installBinary(t, oldBinary, link)
			f.requireExit(6, 1, "gateway")
			require.Contains(t, f.requireExit(6, 1, "gc", "--retention", "1s", "--force"), "upgrade sitefs")
			installBinary(t, newBinary, link)
			f.Apply(cluster.Start, "site02")
			alice.waitForContent("unstored", "by mallory")
			f.requireExit(0, 0, "verify", "--read-content")
		})
	}
}
