package admin

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

func newTwoVolumeFixture(t *testing.T) *fixture {
	return newVolumeFixture(t, cluster.Options{
		SiteCount: 1, NoSequencer: true, Volumes: []cluster.VolumeOptions{{Name: "airport"}},
		GatewayConfig: []string{"settings.secret = '" + strings.Repeat("s", 40) + "'"},
	})
}

func canListShare(w workstation) bool {
	return w.client.Run(w.t.Context(), timeout, func(share *smb2.Share) error {
		_, err := share.ReadDir("")
		return err
	}) == nil
}

func TestCommandsActOnlyOnTheVolumeThatTheyName(t *testing.T) {
	f := newTwoVolumeFixture(t)
	f.connect(0, "alice").save("plan", "1")
	f.connectToShare(0, "alice", "airport").save("plan", "22")
	require.Regexp(t, `(?s)^Volume main:\nEvery save.*\n\nVolume airport:\nEvery save`, f.requireExit(0, 0, "drain"))

	getSize := func(arguments ...string) int64 {
		return query[api.PathStatus](f, 0, append([]string{"status"}, arguments...)...).Version.Size
	}
	require.EqualValues(t, 1, getSize("plan", "--volume", "main"))
	require.EqualValues(t, 2, getSize("plan", "--volume", " Airport"))
	require.EqualValues(t, 1, getSize(`\\gateway\files\plan`))
	require.EqualValues(t, 2, getSize(`smb://gateway/AIRPORT/plan`))
	f.requireExit(0, 0, "settings", "set", "share", "terminal", "--in-volume", "airport", "--path", "/")
	require.EqualValues(t, 2, getSize(`\\gateway\terminal\plan`))
	destination := filepath.Join(t.TempDir(), "export")
	f.requireExit(0, 0, "export", destination, "--path", `\\gateway\airport`)
	exported, err := os.ReadFile(filepath.Join(destination, "plan"))
	require.NoError(t, err)
	require.Equal(t, "22", string(exported))

	for _, arguments := range [][]string{
		{"status", "plan"}, {"versions", `Z:\plan`}, {"restore", "plan", "--at", "1h"}, {"pin", "plan"}, {"retire", "site02"}, {"gc"}, {"verify"},
		{"import"}, {"rebuild-index"}, {"sequencer"}, {"conflicts", "dismiss", "0123456789abcdef"},
	} {
		require.Contains(t, f.requireExit(2, 0, arguments...), `--volume is not set, expected one of ["main" "airport"]`)
	}
	require.Contains(t, f.requireExit(2, 0, "pin", `\\gateway\airport\plan`, "--volume", "main"), `is in volume "airport"`)
	require.Contains(t, f.requireExit(2, 0, "drain", "--disconnect", "--volume", ""), "--volume is empty")
	require.Contains(t, f.requireExit(2, 0, "status", "--volume", "harbour"), `the volume is "harbour"`)
	require.Contains(t, f.requireExit(2, 0, "gateway", "--volume", "main"), "does not take --volume")
}

func TestStatusDrainAndBlockCoverAllVolumes(t *testing.T) {
	f := newTwoVolumeFixture(t)
	f.waitUntil("healthy volumes", func() bool { _, _, exitCode := f.runCommand(0, "status"); return exitCode == 0 })
	var names []string
	for line := range strings.Lines(f.requireExit(0, 0, "status", "--json")) {
		var status struct{ Volume, Site string }
		require.NoError(t, json.Unmarshal([]byte(line), &status))
		names = append(names, status.Volume+" "+status.Site)
	}
	require.Equal(t, []string{"main site01", "airport site01"}, names)
	output, _, _ := f.runCommand(0, "doctor", "--json")
	require.Regexp(t, `^\[\{"volume":"main","check":.*\n\[\{"volume":"airport","check":`, output)

	f.requireExit(0, 0, "drain", "--disconnect", "--volume", "airport")
	f.connect(0, "alice").save("plan", "1")
	require.False(t, canListShare(f.connectToShare(0, "alice", "airport")))
	require.Contains(t, f.requireExit(3, 0, "status"), "volume airport: problems found")
	status, response := f.sendRequest(0, "GET /healthz", "")
	require.Equal(t, []any{http.StatusServiceUnavailable, "failed: airport:smb\n"}, []any{status, response})
	f.requireExit(0, 0, "resume")
	f.connectToShare(0, "mallory", "airport").save("plan", "2")

	f.requireExit(0, 0, "block", "mallory", "--volume", "airport")
	require.False(t, canListShare(f.connectToShare(0, "mallory", "airport")))
	require.True(t, canListShare(f.connect(0, "mallory")))
	f.requireExit(0, 0, "block", "alice")
	require.False(t, canListShare(f.connect(0, "alice")) || canListShare(f.connectToShare(0, "alice", "airport")))
	f.requireExit(0, 0, "unblock", "alice")

	f.Apply(cluster.Partition, "airport-store")
	f.connectToShare(0, "alice", "airport").save("plan", "3")
	output = f.requireExit(3, 0, "drain", "--disconnect", "--timeout", "2s")
	require.Contains(t, output, "volume airport: problems found")
	require.NotContains(t, output, "volume main:")
}

func TestAdminInterfaceHasEachVolumeUnderItsPath(t *testing.T) {
	f := newTwoVolumeFixture(t)
	authorization := []string{"Authorization", "Bearer " + f.readToken(0, api.AdminTokenFileName)}
	requireResponse := func(endpoint string, expectedStatus int, headers ...string) string {
		t.Helper()
		status, response := f.sendRequest(0, endpoint, "", headers...)
		require.Equal(t, expectedStatus, status, response)
		return response
	}
	require.Contains(t, requireResponse("GET /api/v1/status", http.StatusBadRequest, authorization...), "/volumes/NAME/api/v1/status")
	require.Contains(t, requireResponse("GET /api/v1/volumes", http.StatusOK, authorization...), `"name":"airport","path":"/volumes/airport","shares":["airport"]`)
	requireResponse("GET /volumes/airport/api/v1/status", http.StatusOK, authorization...)
	requireResponse("GET /volumes/harbour/api/v1/status", http.StatusNotFound, authorization...)
	for _, endpoint := range []string{"GET /api/v1/volumes", "GET /volumes/airport/api/v1/status", "GET /volumes/airport/metrics", "GET /volumes/airport/conflicts"} {
		requireResponse(endpoint, http.StatusUnauthorized)
	}
	f.connectToShare(0, "alice", "airport").save("plan", "1")
	metrics := requireResponse("GET /metrics", http.StatusOK, "Authorization", "Bearer "+f.readToken(0, api.MetricsTokenFileName))
	for _, line := range []string{`sitefs_saves_total{volume="airport"} 1`, `sitefs_saves_total{volume="main"} 0`, `sitefs_smb_sessions 1`} {
		require.Contains(t, metrics, "\n"+line+"\n")
	}

	// A volume that cannot open its state directory fails at every start.
	f.Apply(cluster.Kill, "site01")
	directory := f.getStatePath(0, "volumes/airport")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	f.startGateway(f.Description().Sites[0].ConfigFile)
	f.waitUntil("the failure in the status", func() bool {
		output, diagnostics, exitCode := f.runCommand(0, "status")
		return exitCode == 4 && strings.Contains(output, "All health checks of site01 pass") && strings.Contains(diagnostics, "volume airport: the gateway does not answer: the volume has stopped")
	})
	require.Equal(t, "failed: airport:running\n", requireResponse("GET /healthz", http.StatusServiceUnavailable))
	require.Regexp(t, `error +running +.*the volume has stopped`, f.requireExit(3, 0, "doctor", "--volume", "airport"))
	requireResponse("GET /volumes/main/healthz", http.StatusOK)
	require.NotContains(t, requireResponse("GET /volumes/airport/api/v1/status", http.StatusUnauthorized), "directory")
	require.Contains(t, requireResponse("GET /metrics", http.StatusOK, authorization...), `sitefs_check_healthy{check="running",volume="airport"} 0`)
}
