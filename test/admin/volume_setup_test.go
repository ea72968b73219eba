package admin

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/config"
	"sitefs/testbed/cluster"
)

func TestInitAndJoinAddOneVolume(t *testing.T) {
	f := newVolumeFixture(t, cluster.Options{SiteCount: 2, NoSequencer: true})
	sites := f.Description().Sites
	run := func(expectedCode int, configFile string, arguments ...string) string {
		t.Helper()
		command := f.NewProductCommand(t.Context(), append(arguments, "--config", configFile)...)
		command.Env = append(command.Env, "SITEFS_SECRET_ACCESS_KEY="+f.Store().SecretKey)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%v\n%s", arguments, output)
		return string(output)
	}
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}
	storeFlags := []string{"--bucket", "airport-files", "--region", "us-east-1", "--endpoint", "http://" + f.Store().Addresses[0], "--path-style", "--allow-http", "--access-key-id", f.Store().AccessKey}
	runInit := func(expectedCode int, arguments ...string) string {
		return run(expectedCode, sites[0].ConfigFile, slices.Concat([]string{"init"}, storeFlags, arguments)...)
	}

	original := readFile(sites[0].ConfigFile)
	require.Contains(t, runInit(2), "exists")
	require.Contains(t, runInit(2, "--volume", "airport", "--listen", ":4450"), "--listen")
	require.Contains(t, runInit(2, "--volume", "air/port"), "volumes.name")
	require.Equal(t, original, readFile(sites[0].ConfigFile))
	require.Contains(t, runInit(0, "--volume", "airport"), "systemctl restart sitefs-gateway")
	require.True(t, strings.HasPrefix(readFile(sites[0].ConfigFile), original))
	require.Contains(t, runInit(2, "--volume", "Airport"), "already has volume")
	require.Equal(t, 2, strings.Count(run(0, sites[0].ConfigFile, "init"), "is ready"))

	// Until its restart, the gateway has only the first volume.
	f.requireExit(0, 0, "drain", "--volume", "main")
	require.Contains(t, f.requireExit(5, 0, "drain"), "restart it")

	require.Contains(t, run(2, sites[1].ConfigFile, "join", "--from", sites[0].ConfigFile, "--volume", "harbour"), `expected one of ["main" "airport"]`)
	run(0, sites[1].ConfigFile, "join", "--from", sites[0].ConfigFile, "--volume", "airport")
	for _, site := range sites {
		f.Apply(cluster.Stop, site.Name)
		f.startGateway(site.ConfigFile)
	}
	for index := range sites {
		f.waitUntil("both volumes", func() bool {
			return canListShare(f.connectToShare(index, "alice", "airport")) && canListShare(f.connect(index, "alice"))
		})
	}
	f.connectToShare(0, "alice", "airport").save("plan", "1")
	f.connectToShare(1, "mallory", "airport").waitForContent("plan", "1")
	f.connect(1, "mallory").waitForNames("")

	jobSiteFile := filepath.Join(t.TempDir(), "job-site.toml")
	require.Contains(t, run(2, jobSiteFile, "join", "--from", sites[0].ConfigFile, "--volume", "airport"), "--site")
	require.Contains(t, run(2, jobSiteFile, "join", "--from", sites[0].ConfigFile, "--site", "job", "--region", "eu-west-2"), "--volume")
	run(0, jobSiteFile, "join", "--from", sites[0].ConfigFile, "--volume", "airport", "--site", "job", "--state-directory", t.TempDir())
	configuration, err := config.Load(jobSiteFile)
	require.NoError(t, err)
	require.Len(t, configuration.ListVolumes(), 1)
	require.Equal(t, []config.Share{{Name: "airport", Volume: "airport"}}, configuration.SMB.Shares)
	require.NotContains(t, readFile(jobSiteFile), "'"+f.Store().Bucket+"'")
	run(0, jobSiteFile, "verify")
}
