//go:build interop

package install

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/test/interop/minio"
	"sitefs/testbed/cluster"
)

// administrator has the program, and the root credentials of a MinIO that mc knows as "test".
type administrator struct {
	shell
	endpoint string
	ports    *cluster.PortAllocator
}

func newAdministrator(t *testing.T) administrator {
	t.Parallel()
	store := minio.Start(t)
	a := administrator{shell{t, t.TempDir(), store.AccessKeyID, store.SecretAccessKey}, store.Endpoints[0], &cluster.PortAllocator{}}
	t.Cleanup(a.ports.Close)
	shell{t: t}.run("go", "build", "-o", a.directory, "sitefs/cmd/sitefs")
	a.runClient("alias", "set", "test", a.endpoint, a.accessKey, a.secretKey)
	return a
}

func (a administrator) runClient(arguments ...string) {
	a.t.Helper()
	a.run(append([]string{"env", "MC_UPDATE=off", "mc", "--config-dir", "mc"}, arguments...)...)
}

func (a administrator) reserveAddress() string {
	address, err := a.ports.ReserveAddress("")
	require.NoError(a.t, err)
	return address
}

// formatInit returns the command that writes BUCKET.toml.
func (a administrator) formatInit(bucket, address string) []string {
	return []string{"./sitefs", "init", "--config", bucket + ".toml", "--site", "london", "--bucket", bucket, "--region", "us-east-1", "--endpoint", a.endpoint,
		"--path-style", "--allow-http", "--user", "ana", "--state-directory", bucket, "--listen", address, "--admin-listen", a.reserveAddress()}
}

func (a administrator) startSite(bucket string) (address string) {
	address = a.reserveAddress()
	a.run(a.formatInit(bucket, address)...)
	a.start("./sitefs", "gateway", "--config", bucket+".toml")
	return address
}

func (a administrator) requireFailure(expected string, arguments ...string) {
	a.t.Helper()
	output, err := a.newCommand(arguments...).CombinedOutput()
	require.Error(a.t, err)
	require.Contains(a.t, string(output), expected)
	require.NotContains(a.t, string(output), "network")
}

func TestCopyOfTheBucketServesEveryFileAndAcceptsSaves(t *testing.T) {
	a := newAdministrator(t)
	original := a.startSite("original")
	files := map[string]string{"adopted": password + "\r\n", "small": "small", "large": strings.Repeat(rand.Text(), 100_000)}
	a.runClient("pipe", "--attr", "mtime=1000000000.5", "test/original/adopted")
	a.runClient("pipe", "test/original/deleted")
	a.run("./sitefs", "import", "--config", "original.toml")
	waitForShare(t, original, func(share *smb2.Share) error {
		if _, err := share.ReadFile("deleted"); err != nil {
			return err
		}
		return share.Remove("deleted")
	})
	for _, name := range []string{"small", "large"} {
		waitForShare(t, original, func(share *smb2.Share) error { return share.WriteFile(name, []byte(files[name]), 0o644) })
	}
	a.run("./sitefs", "drain", "--disconnect", "--config", "original.toml")

	a.runClient("mb", "--with-versioning", "test/copy")
	a.runClient("mirror", "--exclude", ".sitefs/inbox/*", "test/original", "test/copy")
	a.run("./sitefs", "copy-manifest", "--config", "original.toml", "manifest")
	a.runClient("cp", "manifest", "test/copy/.sitefs/copy-manifest")
	copied := a.startSite("copy")
	a.run("./sitefs", "verify", "--read-content", "--config", "copy.toml")
	findings, _ := a.newCommand("./sitefs", "doctor", "--config", "copy.toml").Output()
	require.Contains(t, string(findings), "this bucket is a copy")
	require.Contains(t, string(a.run("./sitefs", "import", "--config", "copy.toml")), "0 new, 0 changed, 2 unchanged")
	waitForShare(t, copied, func(share *smb2.Share) error {
		info, err := share.Stat("adopted")
		if err == nil {
			assert.EqualValues(t, 1_000_000_000_500, info.ModTime().UnixMilli())
		}
		return err
	})
	for name := range files {
		waitForShare(t, copied, func(share *smb2.Share) error {
			data, err := share.ReadFile(name)
			if err != nil {
				return err
			}
			return share.WriteFile(name, append(data, "edit"...), 0o644)
		})
	}
	a.run("./sitefs", "drain", "--config", "copy.toml")
	require.Contains(t, string(a.run("./sitefs", "export", "--config", "copy.toml", "exported")), "3 written")
	for name, expected := range files {
		actual, err := os.ReadFile(filepath.Join(a.directory, "exported", name))
		require.NoError(t, err)
		require.Equal(t, expected+"edit", string(actual))
	}
	a.runClient("pipe", "test/copy/deleted")
	require.Contains(t, string(a.run("./sitefs", "import", "--config", "copy.toml")), "1 changed")
}

func TestObjectLockWorksUnlessItHasADefaultRetention(t *testing.T) {
	a := newAdministrator(t)
	a.runClient("mb", "--with-lock", "test/locked")
	setRetention := func() { a.runClient("retention", "set", "--default", "governance", "1d", "test/locked") }
	const cause = "Object Lock has a default retention"
	setRetention()
	a.requireFailure(cause, a.formatInit("locked", a.reserveAddress())...)

	a.runClient("retention", "clear", "--default", "test/locked")
	a.run(a.formatInit("locked", a.reserveAddress())...)
	a.run("./sitefs", "gc", "--config", "locked.toml")

	setRetention()
	a.requireFailure(cause, "./sitefs", "gc", "--config", "locked.toml")
	a.requireFailure(cause, "./sitefs", "doctor", "--config", "locked.toml")
	a.requireFailure("protected by Object Lock", "./sitefs", "doctor", "--config", "locked.toml")
}

func TestPackageVersionsSortInCommitOrder(t *testing.T) {
	script, err := filepath.Abs("../../../packaging/version")
	require.NoError(t, err)
	repository, previous := shell{t: t, directory: t.TempDir()}, "0.0.0+fffffff"
	repository.run("git", "init")
	for index := range 14 {
		repository.run("git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "--allow-empty", "--message", "Change")
		if tag := map[int]string{10: "v1.0.0-rc1", 12: "v1.0.0"}[index]; tag != "" {
			repository.run("git", "tag", tag)
		}
		version := strings.TrimSpace(string(repository.run(script)))
		repository.run("dpkg", "--compare-versions", previous, "lt", version)
		previous = version
	}
}
