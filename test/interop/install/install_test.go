//go:build interop

// Package install follows the deployment guide with the built packages, outside the checkout.
package install

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/doctor"
	"sitefs/test/interop/minio"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

const (
	bucketName = "firm-files"
	password   = "pässword with spaces"
)

// shell runs programs in one directory with one set of credentials and no other AWS settings.
type shell struct {
	t                    *testing.T
	directory            string
	accessKey, secretKey string
}

func (s shell) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdin = s.directory, strings.NewReader(password+"\r\n")
	command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+s.accessKey, "AWS_SECRET_ACCESS_KEY="+s.secretKey,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
	return command
}

func (s shell) run(arguments ...string) []byte {
	s.t.Helper()
	command := s.newCommand(arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(s.t, err, "%q: %s%s", arguments, output, &errorOutput)
	return output
}

func (s shell) start(arguments ...string) {
	command := s.newCommand(arguments...)
	command.Stderr = s.t.Output()
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		require.NoError(s.t, command.Process.Signal(os.Interrupt))
		assert.NoError(s.t, command.Wait(), "%q", arguments)
	})
}

func findFile(t *testing.T, pattern string) string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.Len(t, paths, 1, pattern)
	return paths[0]
}

func TestInstalledProgramRunsTheMainJob(t *testing.T) {
	repository, err := filepath.Abs("../../..")
	require.NoError(t, err)
	build := shell{t: t, directory: t.TempDir()}
	build.run("git", "clone", "--quiet", "file://"+repository, "clone")
	build.run("make", "-C", "clone", "package")
	debianPackage := findFile(t, build.directory+"/clone/dist/*.deb")
	build.run("dpkg", "--extract", debianPackage, "debian")
	build.run("tar", "--extract", "--file", findFile(t, build.directory+"/clone/dist/*.tar.gz"))
	programs := map[string]string{
		"Clone":   build.directory + "/clone/bin/sitefs",
		"Package": build.directory + "/debian/usr/bin/sitefs",
		"Tarball": findFile(t, build.directory+"/sitefs_*/bin/sitefs"),
	}
	if os.Getenv("CI") != "" && os.Geteuid() == 0 { // Only a disposable machine gets the package installed.
		build.run("dpkg", "--install", debianPackage)
		t.Cleanup(func() { build.run("dpkg", "--purge", "sitefs") })
		programs["Package"] = "/usr/bin/sitefs"
		assert.Equal(t, "root:sitefs 2750\n", string(build.run("stat", "--format=%U:%G %a", "/etc/sitefs")))
		build.run("systemd-analyze", "verify", "sitefs-gateway.service", "sitefs-sequencer.service", "sitefs-gc.service", "sitefs-gc.timer")
	}
	build.run("systemd-analyze", "security", "--offline=true", "--threshold=20", build.directory+"/debian/usr/lib/systemd/system/sitefs-gateway.service")
	for name, program := range programs {
		t.Run(name, func(t *testing.T) { deployTwoSites(t, program, repository+"/packaging/gateway-policy.json") })
	}
}

// newRestrictedShell returns a shell whose credentials have only one documented policy.
func newRestrictedShell(administrator shell, store s3store.Config, policyPath string) shell {
	name := strings.TrimSuffix(filepath.Base(policyPath), ".json")
	gateway := shell{administrator.t, administrator.directory, name, rand.Text()}
	client := []string{"env", "MC_UPDATE=off", "mc", "--config-dir", administrator.t.TempDir()}
	administrator.run(append(client, "alias", "set", "test", store.Endpoints[0], store.AccessKeyID, store.SecretAccessKey)...)
	administrator.run(append(client, "admin", "user", "add", "test", gateway.accessKey, gateway.secretKey)...)
	administrator.run(append(client, "admin", "policy", "create", "test", name, policyPath)...)
	administrator.run(append(client, "admin", "policy", "attach", "test", name, "--user", gateway.accessKey)...)
	return gateway
}

func deployTwoSites(t *testing.T, program, policyPath string) {
	store := minio.Start(t)
	var ports cluster.PortAllocator
	t.Cleanup(ports.Close)
	reserveAddress := func() string {
		address, err := ports.ReserveAddress("")
		require.NoError(t, err)
		return address
	}
	london, paris, sequencer := reserveAddress(), reserveAddress(), reserveAddress()
	administrator := shell{t, t.TempDir(), store.AccessKeyID, store.SecretAccessKey}
	administrator.run(program, "init", "--config", "london.toml", "--site", "london", "--bucket", bucketName, "--region", "us-east-1",
		"--endpoint", store.Endpoints[0], "--path-style", "--allow-http", "--user", "ana", "--sequencer", sequencer,
		"--state-directory", "london", "--listen", london, "--admin-listen", reserveAddress())
	gateway := newRestrictedShell(administrator, store, policyPath)
	gateway.run(program, "join", "--config", "paris.toml", "--from", "london.toml", "--site", "Paris Nord",
		"--state-directory", "paris", "--listen", paris, "--admin-listen", reserveAddress())

	settings, err := os.ReadFile(filepath.Join(gateway.directory, "london.toml"))
	require.NoError(t, err)
	require.NotContains(t, string(settings), password)
	require.NoError(t, os.WriteFile(filepath.Join(gateway.directory, "sequencer.toml"), append(settings, "[sequencer]\nlisten = '"+sequencer+"'\n"...), 0o600))
	gateway.start(program, "sequencer", "--config", "sequencer.toml")
	gateway.start(program, "gateway", "--config", "london.toml")
	gateway.start(program, "gateway", "--config", "paris.toml")

	expected := []byte(strings.Repeat(rand.Text(), 100_000))
	waitForShare(t, london, func(share *smb2.Share) error { return share.WriteFile("plan.dwg", expected, 0o644) })
	var actual []byte
	waitForShare(t, paris, func(share *smb2.Share) (err error) {
		actual, err = share.ReadFile("plan.dwg")
		return err
	})
	require.Equal(t, expected, actual)

	collector := newRestrictedShell(administrator, store, filepath.Join(filepath.Dir(policyPath), "gc-policy.json"))
	waitForShare(t, london, func(share *smb2.Share) error { return share.WriteFile("plan.dwg", []byte("second"), 0o644) })
	gateway.run(program, "drain", "--config", "london.toml")
	// The store's clock is read in whole seconds, so the version is not old at once.
	for deadline := time.Now().Add(time.Minute); strings.Contains(string(collector.run(program, "gc", "--config", "london.toml", "--force", "--retention", "0.001s", "--handoff-retention", "0.001s")), "Deleted 0 versions"); {
		require.True(t, time.Now().Before(deadline), "gc deleted no version")
	}
	gateway.run(program, "verify", "--config", "london.toml", "--read-content")
	require.Contains(t, string(gateway.run(program, "export", "--config", "london.toml", "exported")), "1 written")

	var findings []doctor.Finding
	require.NoError(t, json.Unmarshal(gateway.run(program, "doctor", "--config", "paris.toml", "--json"), &findings))
	require.Len(t, findings, 11)
	for _, finding := range findings {
		assert.True(t, finding.Severity == doctor.SeverityOK || finding.Check == "disk" || finding.Check == "pair" && finding.Severity == doctor.SeverityWarning, "%+v", finding)
	}
}

func waitForShare(t *testing.T, address string, operation func(*smb2.Share) error) {
	client := smbclient.New(smbclient.Endpoint{Address: address, Share: "files", User: "ana", Password: password, RequireSigning: true})
	defer client.Close()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.NoError(collector, client.Run(t.Context(), 10*time.Second, operation))
	}, time.Minute, 100*time.Millisecond)
}
