package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/enrollment"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/testbed/cluster"
)

func (f *fixture) requireEnrollExit(expectedCode int, outputPath string, arguments ...string) string {
	f.t.Helper()
	return f.requireExit(expectedCode, 0, append([]string{"enroll", "--administrator-key", f.AdministratorKeyPath(), "--output", outputPath}, arguments...)...)
}

func (f *fixture) waitForSequencer(siteIndex int) {
	f.t.Helper()
	f.waitUntil("a session with a sequencer", func() bool { return query[api.Status](f, siteIndex, "status").Link.Relay != "" })
}

func (f *fixture) waitForWarning(siteIndex int, text string) {
	f.t.Helper()
	f.waitUntil("the warning "+text, func() bool {
		return strings.Contains(fmt.Sprint(query[api.Status](f, siteIndex, "status").Warnings), text)
	})
}

func (f *fixture) restartNodes(names ...string) {
	f.Apply(cluster.Stop, names...)
	f.Apply(cluster.Start, names...)
}

func TestGatewaysEnrollThemselvesAtTheUpgrade(t *testing.T) {
	t.Parallel()
	link := filepath.Join(t.TempDir(), "sitefs")
	installBinary(t, buildRelease(t, format5Release), link)
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, HasPairs: true, OmitsKeys: true, GatewayBinary: link})
	installBinary(t, filepath.Join(binaryDirectory, "sitefs"), link)
	f.restartNodes("sequencer1")
	for siteIndex, site := range f.Description().Sites {
		for _, member := range site.Members {
			f.restartNodes(member.Name)
			f.requireExit(0, siteIndex, "pair", "status", "--wait", timeout.String())
		}
	}
	f.waitForWarning(0, "sitefs enroll --sequencer")
	require.EqualValues(t, 5, query[api.Status](f, 0, "status").FormatVersion)
	f.waitForSequencer(0)

	for _, name := range []string{"sequencer1", "sequencer2"} {
		f.requireEnrollExit(0, filepath.Join(filepath.Dir(f.DescriptionPath()), name, config.SequencerKeyName), "--sequencer")
		f.restartNodes(name)
	}
	for siteIndex := range 2 {
		f.waitUntil("format version 6", func() bool { return query[api.Status](f, siteIndex, "status").FormatVersion == 6 })
		for _, gateway := range f.Description().Sites[siteIndex].Members {
			f.waitUntil("both sequencers admit "+gateway.Name, func() bool {
				output, _, _ := f.runCommandWith(gateway.ConfigFile, "doctor")
				return len(regexp.MustCompile(`(?m)^(ok|warning) +sequencer`).FindAllString(output, -1)) == 2
			})
		}
		f.waitForSequencer(siteIndex)
	}
	f.connect(0, "alice").save("plan", "1")
	f.connect(1, "mallory").waitForContent("plan", "1")
}

func TestReinstatedSiteNeedsANewKeyForSequencers(t *testing.T) {
	f := newFixture(t, 2)
	keyPath, newKeyPath := config.GetGatewayKeyPath(f.GetServingGateway(1).ConfigFile), filepath.Join(t.TempDir(), "new.key")
	f.Apply(cluster.Stop, "site02")
	f.requireExit(0, 0, "retire", "site02", "--force")
	require.Contains(t, f.requireEnrollExit(7, newKeyPath, "--site", "site02"), "sitefs reinstate")
	f.requireExit(0, 0, "reinstate", "site02")
	f.Apply(cluster.Start, "site02")
	f.waitForWarning(1, "revoked")
	for _, name := range []string{"sequencer1", "sequencer2"} {
		f.waitUntil(name+" knows the revocation", func() bool {
			log, _ := os.ReadFile(filepath.Join(filepath.Dir(f.DescriptionPath()), name, "log"))
			return strings.Contains(string(log), "was revoked")
		})
	}
	require.Contains(t, f.requireExit(3, 1, "doctor"), "sitefs enroll --site")
	f.connect(1, "mallory").save("plan", "through the bucket")
	f.connect(0, "alice").waitForContent("plan", "through the bucket")
	f.waitUntil("the end of every session", func() bool { return query[api.Status](f, 1, "status").Link.Relay == "" })

	f.requireEnrollExit(2, keyPath, "--site", "site02")
	f.requireEnrollExit(0, newKeyPath, "--site", "site02")
	require.NoError(t, os.Rename(newKeyPath, keyPath))
	f.restartNodes("site02")
	f.waitForSequencer(1)
	require.Empty(t, query[api.Status](f, 1, "status").Warnings)
}

func TestJoinNeedsTheEnrolledKeyOfItsSiteAndRetireRevokesIt(t *testing.T) {
	f := newFixture(t, 1)
	directory := t.TempDir()
	configFile, keyPath := filepath.Join(directory, "sitefs.toml"), filepath.Join(directory, "paris.key")
	requireJoinExit := func(expectedCode int, arguments ...string) string {
		output, diagnostics, exitCode := f.runCommandWith(configFile, append([]string{"join", "--from", f.GetServingGateway(0).ConfigFile, "--state-directory", directory}, arguments...)...)
		require.Equal(t, expectedCode, exitCode, output+diagnostics)
		return diagnostics
	}
	require.Contains(t, requireJoinExit(2, "--site", "paris"), "sitefs enroll --site")
	require.Contains(t, f.requireExit(2, 0, "enroll", "--site", "paris", "--output", keyPath), "--administrator-key")
	f.requireEnrollExit(2, keyPath, "--site", "")
	otherPath := filepath.Join(directory, "other.key")
	require.NoError(t, os.WriteFile(otherPath, enrollment.GenerateAdministrator().Encode(), 0o600))
	require.Contains(t, f.requireEnrollExit(1, keyPath, "--site", "paris", "--administrator-key", otherPath), "another administrator's key")

	f.requireEnrollExit(0, keyPath, "--site", "paris")
	require.Contains(t, requireJoinExit(2, "--site", "rome", "--key", keyPath), `key of site "paris"`)
	require.NoFileExists(t, configFile)
	requireJoinExit(0, "--site", "paris", "--key", keyPath)
	output, _, _ := f.runCommandWith(configFile, "doctor")
	require.Regexp(t, `(?im)^(ok|warning) +sequencer`, output)

	f.requireExit(1, 0, "retire", "paris")
	f.requireExit(0, 0, "retire", "paris", "--force")
	output, _, _ = f.runCommandWith(configFile, "doctor")
	require.Contains(t, output, "revoked", "the key of an office that has never started")
}
