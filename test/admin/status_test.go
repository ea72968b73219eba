package admin

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/testbed/cluster"
)

func TestOnlyTheHealthCheckAnswersWithoutAToken(t *testing.T) {
	f := newFixture(t, 1)
	admin, metrics := "Bearer "+f.readToken(0, api.AdminTokenFileName), "Bearer "+f.readToken(0, api.MetricsTokenFileName)
	info, err := os.Stat(f.getStatePath(0, api.AdminTokenFileName))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	status, body := f.sendRequest(0, "GET /healthz", "")
	require.Equal(t, []any{http.StatusOK, "ok\n"}, []any{status, body})

	for _, endpoint := range []string{"GET /", "GET /conflicts", "GET /debug/pprof/heap", string(api.GetStatus), string(api.Restore), string(api.SetServing)} {
		for _, authorization := range []string{"", "Bearer ", "Bearer wrong", metrics} {
			status, body := f.sendRequest(0, endpoint, "", "Authorization", authorization)
			require.Equal(t, http.StatusUnauthorized, status, endpoint)
			require.NotContains(t, body, "site01")
		}
	}
	for _, test := range []struct {
		endpoint, body string
		headers        []string
		expected       int
	}{
		{"GET /metrics", "", nil, http.StatusUnauthorized},
		{"GET /metrics", "", []string{"Authorization", metrics}, http.StatusOK},
		{"GET /debug/pprof/heap", "", []string{"Authorization", admin}, http.StatusOK},
		{"POST /login", "", []string{"Origin", "http://other.example"}, http.StatusForbidden},
		{"POST /conflicts", "", []string{"Sec-Fetch-Site", "same-site"}, http.StatusForbidden},
		{string(api.SetServing), "{}", []string{"Authorization", admin}, http.StatusBadRequest},
		{string(api.Restore), `{"path": "/", "at": "2020-01-01T00:00:00Z", "dryrun": true}`, []string{"Authorization", admin}, http.StatusBadRequest},
		{string(api.Restore), `{"path": "/"}`, []string{"Authorization", admin}, http.StatusBadRequest},
		{string(api.AddPin), `{"path": "` + strings.Repeat("a", 2<<20) + `"}`, []string{"Authorization", admin}, http.StatusBadRequest},
	} {
		status, body := f.sendRequest(0, test.endpoint, test.body, test.headers...)
		require.Equal(t, test.expected, status, "%s: %.200s", test.endpoint, body)
	}
}

func TestExampleAlertsUseExportedMetrics(t *testing.T) {
	f := newFixture(t, 2)
	f.waitUntil("two sites", func() bool { return len(query[api.Status](f, 0, "status").Sites) == 2 })
	f.connect(0, "alice").save("a", "1")
	_, metrics := f.sendRequest(0, "GET /metrics", "", "Authorization", "Bearer "+f.readToken(0, api.MetricsTokenFileName))
	require.Contains(t, metrics, "\nsitefs_saves_total 1\n")
	rules, err := os.ReadFile("../../packaging/prometheus-alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`sitefs_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Regexp(t, `\n`+name+`[ {]`, metrics)
	}
}

func TestAnOutageShowsInStatusHealthAndWebhook(t *testing.T) {
	f := newFixture(t, 2, `admin.max_backlog_age = "2s"`)
	alice := f.connect(0, "alice")
	f.waitUntil("two sites", func() bool { return len(query[api.Status](f, 0, "status").Sites) == 2 })
	require.Contains(t, f.requireExit(0, 0, "status"), "All health checks of site01 pass")
	f.Apply(cluster.Partition, "site01")
	alice.save("secret project/plan.dwg", "12345")

	require.Contains(t, f.requireExit(3, 0, "status", `\Secret Project\PLAN.dwg`), "only this gateway holds 1 change")
	require.Contains(t, f.requireExit(0, 0, "transfers"), "secret project/plan.dwg")
	require.Contains(t, f.requireExit(3, 0, "drain", "--timeout", "100ms"), "unstored: 2 changes, 5 B")
	f.waitUntil("a growing backlog", func() bool { return len(f.listEvents(webhook.TypeBacklog)) >= 2 })
	require.Contains(t, f.requireExit(3, 0, "status"), "Check backlog fails")
	status, body := f.sendRequest(0, "GET /healthz", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Regexp(t, `^failed: backlog( store)?( feed)?\n$`, body)

	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")
	f.waitUntil("recovery", func() bool { return len(f.listEvents(webhook.TypeCheckPassed)) > 0 })
	f.waitUntil("the other site's report", func() bool {
		return len(query[api.PathStatus](f, 0, "status", "secret project/plan.dwg").SeenBy) == 2
	})
	f.requireExit(0, 0, "status", "secret project")
	f.requireExit(5, 0, "status", "absent")
	f.requireExit(2, 0, "status", "a/../b")
	f.Apply(cluster.Kill, "site01")
	f.requireExit(4, 0, "status")
}

func TestSequencerServesHealthAndMetrics(t *testing.T) {
	t.Parallel()
	stateDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, api.MetricsTokenFileName), []byte("a token for the test"), 0o600))
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, SequencerConfig: []string{
		fmt.Sprintf("state_directory = %q\nadmin.sequencer_listen = '127.0.0.1:0'", stateDirectory),
	}})
	var match [][]byte
	f.waitUntil("the listener", func() bool {
		log, _ := os.ReadFile(f.getStatePath(0, "../../sequencer1/log"))
		match = regexp.MustCompile(`admin interface" address=(\S+)`).FindSubmatch(log)
		return match != nil
	})
	f.waitUntil("health", func() bool {
		status, _ := f.sendRequestTo(string(match[1]), "GET /healthz", "")
		return status == http.StatusOK
	})
	_, metrics := f.sendRequestTo(string(match[1]), "GET /metrics", "", "Authorization", "Bearer a token for the test")
	require.Contains(t, metrics, "\nsitefs_sequencer_sessions ")
}

func TestUnencryptedRemoteAddressesAreRefused(t *testing.T) {
	f := newFixture(t, 1)
	path := f.Description().Sites[0].ConfigFile
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	changed := strings.Replace(string(original), f.Description().Sites[0].AdminAddress, "0.0.0.0:0", 1)
	changed = regexp.MustCompile(`webhook_url = .*`).ReplaceAllString(changed, `webhook_url = "http://hooks.invalid/secret"`)
	require.NoError(t, os.WriteFile(path, []byte(changed), 0o600))
	output := f.requireExit(2, 0, "gateway")
	require.Regexp(t, `(?s)admin.listen is "0.0.0.0:0", expected a loopback.*admin.webhook_url is invalid`, output)
	require.NotContains(t, output, "secret")
}

func TestAuditLogAndTrace(t *testing.T) {
	f := newFixture(t, 1)
	const name = "report\u202egpj.exe"
	f.connect(0, "alice").save("a/one", "1", "ab/"+name, "2")
	f.requireExit(0, 0, "trace", "on")
	f.connect(0, "mallory").run(func(share *smb2.Share) error { return share.Rename("a/one", "traced") })
	f.requireExit(0, 0, "trace", "off")
	f.connect(0, "mallory").run(func(share *smb2.Share) error { return share.Remove("traced") })
	f.requireExit(2, 0, "trace", "maybe")

	records := query[[]api.AuditRecord](f, 0, "audit", "--user", "Mallory")
	require.Len(t, records, 2)
	require.Equal(t, []string{"rename", "a/one", "traced", "delete"}, []string{records[0].Action, records[0].OldPath, records[0].Path, records[1].Action})
	require.NotContains(t, f.requireExit(0, 0, "audit", "A"), "ab/")
	require.Contains(t, f.requireExit(0, 0, "audit", "ab"), `report\u202egpj.exe`)
	log, err := os.ReadFile(f.getStatePath(0, "../log"))
	require.NoError(t, err)
	require.Regexp(t, `SMB request.*name=a\\+one`, string(log))
	require.NotRegexp(t, `SMB request.*name=traced`, string(log))
}
