package admin

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

const memberA, memberB = "site01a", "site01b"

// newPairFixture returns two paired sites. The tests break the first and observe it from the second.
func newPairFixture(t *testing.T) *fixture {
	t.Parallel()
	return launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, HasPairs: true})
}

func (f *fixture) getMember(name string) cluster.Gateway {
	members := f.Description().Sites[0].Members
	return members[slices.IndexFunc(members, func(member cluster.Gateway) bool { return member.Name == name })]
}

// requireMemberExit is requireExit for a member of the first site.
func (f *fixture) requireMemberExit(expectedCode int, name string, arguments ...string) string {
	f.t.Helper()
	output, diagnostics, exitCode := f.runCommandWith(f.getMember(name).ConfigFile, arguments...)
	require.Equal(f.t, expectedCode, exitCode, "%s: sitefs %v\n%s%s", name, arguments, output, diagnostics)
	return output + diagnostics
}

func (f *fixture) getPairStatus(name string) (status api.PairStatus) {
	f.t.Helper()
	output, diagnostics, _ := f.runCommandWith(f.getMember(name).ConfigFile, "pair", "status", "--json")
	require.NoError(f.t, json.Unmarshal([]byte(output), &status), diagnostics)
	return status
}

func (f *fixture) waitUntilServing(name string) {
	f.t.Helper()
	f.waitUntil(name+" serves", func() bool { return f.GetServingGateway(0).Name == name && f.getPairStatus(name).IsServing })
}

func (f *fixture) waitUntilProtected() {
	f.t.Helper()
	f.waitUntil("the pair is protected", func() bool {
		first, second := f.getPairStatus(memberA), f.getPairStatus(memberB)
		return first.IsProtected && second.IsProtected && first.IsServing != second.IsServing
	})
}

func (f *fixture) readMemberMetrics(name string) string {
	member := f.getMember(name)
	token, err := api.ReadToken(filepath.Join(filepath.Dir(member.ConfigFile), "data", api.MetricsTokenFileName))
	require.NoError(f.t, err)
	_, metrics := f.sendRequestTo(member.AdminAddress, "GET /metrics", "", "Authorization", "Bearer "+token)
	return metrics
}

func TestPairShowsItsProtection(t *testing.T) {
	f := newPairFixture(t)
	for _, name := range []string{memberA, memberB} {
		require.Contains(t, f.requireMemberExit(0, name, "status"), "site01 is protected")
		require.Regexp(t, "ok +pair +protected", f.requireMemberExit(0, name, "doctor"))
		require.Contains(t, f.readMemberMetrics(name), "\nsitefs_protected 1\n")
	}
	require.Contains(t, f.requireMemberExit(1, memberB, "conflicts"), "use the primary")

	f.requireMemberExit(0, memberB, "pair", "takeover")
	f.requireMemberExit(0, memberB, "conflicts")
	require.Contains(t, f.readMemberMetrics(memberB), "\nsitefs_pair_takeovers_total 1\n")
	f.waitUntilProtected()
	waitForRemoteStatus := func(expectedProtection string) {
		f.waitUntil("site02 shows site01 as "+expectedProtection, func() bool {
			site := query[api.Status](f, 1, "status").Sites[0]
			return site.ServingMember == memberB && site.Protection == expectedProtection
		})
	}
	waitForRemoteStatus(api.ProtectionProtected)

	f.Apply(cluster.Kill, memberA)
	waitForRemoteStatus(api.ProtectionUnprotected)
	require.Contains(t, f.requireMemberExit(3, memberB, "status"), "Check pair fails: unprotected")
	require.Regexp(t, "error +pair +unprotected", f.requireMemberExit(3, memberB, "doctor"))
	require.Contains(t, f.readMemberMetrics(memberB), "\nsitefs_protected 0\n")
}

func TestSecondMemberJoinsARunningSite(t *testing.T) {
	f := newFixture(t, 2)
	require.Regexp(t, "warning +pair +single gateway: losing its disk", f.requireExit(0, 0, "doctor"))
	require.Contains(t, f.requireExit(1, 0, "pair", "takeover"), "single gateway")
	var ports cluster.PortAllocator
	defer ports.Close()
	reserveAddress := func() string {
		address, err := ports.ReserveAddress("")
		require.NoError(t, err)
		return address
	}
	first, directory := f.GetServingGateway(0), t.TempDir()
	second := cluster.Gateway{ConfigFile: filepath.Join(directory, "second.toml"), SMBAddress: reserveAddress(), AdminAddress: reserveAddress()}
	arguments := []string{"pair", "add", reserveAddress(), "--own-address", reserveAddress(), "--output", second.ConfigFile}
	require.Contains(t, f.requireExit(2, 0, append(arguments, "--floating-address", "192.0.2.10/24")...), "without a prefix length")
	require.NoFileExists(t, second.ConfigFile)
	f.connect(0, "alice").save("before.txt", "before")
	f.requireExit(0, 0, arguments...)
	require.Contains(t, f.requireExit(3, 0, "pair", "status"), "unprotected")
	require.Contains(t, f.requireExit(2, 0, arguments...), "already paired")
	f.connect(0, "alice").save("alone.txt", "alone")

	// On one machine, the members cannot share their ports and state directory.
	written, err := os.ReadFile(second.ConfigFile)
	require.NoError(t, err)
	replacer := strings.NewReplacer(first.SMBAddress, second.SMBAddress, first.AdminAddress, second.AdminAddress, f.getStatePath(0, ""), filepath.Join(directory, "data"))
	require.NoError(t, os.WriteFile(second.ConfigFile, []byte(replacer.Replace(string(written))), 0o600))
	f.startGateway(second.ConfigFile)
	f.requireExit(0, 0, "pair", "status", "--wait", timeout.String())

	f.Apply(cluster.Partition, "site01")
	f.connect(0, "alice").save("unstored.txt", "unstored")
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Heal, "site01")
	f.connect(1, "alice").waitForContent("before.txt", "before", "alone.txt", "alone", "unstored.txt", "unstored")
}

func TestMisconfiguredMemberIsRefused(t *testing.T) {
	f := newPairFixture(t)
	path := f.getMember(memberB).ConfigFile
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, mistake := range []struct{ pattern, replacement, expectedReason string }{
		{`(secret = '\w+)site01'`, "$1'", "pair.secret"},
		{"member = 'site01b'", "member = 'site01a'", "pair.member"},
	} {
		f.Apply(cluster.Kill, memberB)
		require.NoError(t, os.WriteFile(path, regexp.MustCompile(mistake.pattern).ReplaceAll(original, []byte(mistake.replacement)), 0o600))
		process := f.startGateway(path)
		f.waitUntil("the primary names "+mistake.expectedReason, func() bool { return strings.Contains(f.getPairStatus(memberA).Reason, mistake.expectedReason) })
		f.connectToMember(memberA).save("plan.dwg", mistake.expectedReason)
		require.False(t, f.getPairStatus(memberB).IsServing)
		process.Kill()
	}
}

// startGateway runs a gateway that the cluster does not know.
func (f *fixture) startGateway(configFile string) *cluster.Process {
	process, err := cluster.StartProcess(f.NewProductCommand(f.t.Context(), "gateway", "--config", configFile), filepath.Join(filepath.Dir(configFile), "log"))
	require.NoError(f.t, err)
	f.t.Cleanup(process.Kill)
	return process
}
