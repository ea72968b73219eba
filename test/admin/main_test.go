// Package admin tests the administration commands against real gateway processes.
package admin

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/store/storetest"
	"sitefs/testbed/workload"
)

const (
	timeout      = time.Minute
	pollInterval = 50 * time.Millisecond
	password     = "test password"
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMain(m, &binaryDirectory)) }

// fixture is a cluster with the users alice and mallory, and a webhook receiver.
type fixture struct {
	*clustertest.Cluster
	t      testing.TB
	mu     sync.Mutex
	events []webhook.Event
}

func newFixture(t *testing.T, siteCount int, gatewayConfig ...string) *fixture {
	t.Parallel()
	return launchFixture(t, cluster.Options{NoDelay: true, SiteCount: siteCount, GatewayConfig: gatewayConfig})
}

func launchFixture(t testing.TB, options cluster.Options) *fixture {
	f := &fixture{t: t}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event webhook.Event
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&event))
		f.mu.Lock()
		defer f.mu.Unlock()
		f.events = append(f.events, event)
	}))
	t.Cleanup(receiver.Close)
	options.BinaryDirectory, options.StoreNodeCount = binaryDirectory, 1
	options.GatewayConfig = append(options.GatewayConfig, fmt.Sprintf(
		"admin.webhook_url = %q\nsmb.users = [{name = 'alice', nt_hash = '%[2]x'}, {name = 'mallory', nt_hash = '%[2]x'}]", receiver.URL, auth.HashPassword(password)))
	f.Cluster = clustertest.Launch(t, options)
	return f
}

func (f *fixture) listEvents(eventType string) []webhook.Event {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(f.events), func(event webhook.Event) bool { return event.Type != eventType })
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(pollInterval) {
		require.True(f.t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

// runCommand runs sitefs at a site and returns its standard output, standard error and exit code.
func (f *fixture) runCommand(siteIndex int, arguments ...string) (output, diagnostics string, exitCode int) {
	return f.runCommandWith(f.GetServingGateway(siteIndex).ConfigFile, arguments...)
}

func (f *fixture) runCommandWith(configFile string, arguments ...string) (output, diagnostics string, exitCode int) {
	var stdout, stderr strings.Builder
	command := f.NewProductCommand(f.t.Context(), append(arguments, "--config", configFile)...)
	command.Stdout, command.Stderr = &stdout, &stderr
	_ = command.Run()
	return stdout.String(), stderr.String(), command.ProcessState.ExitCode()
}

// requireExit returns the standard output and standard error of a command.
func (f *fixture) requireExit(expectedCode, siteIndex int, arguments ...string) string {
	f.t.Helper()
	output, diagnostics, exitCode := f.runCommand(siteIndex, arguments...)
	require.Equal(f.t, expectedCode, exitCode, "sitefs %v\n%s%s", arguments, output, diagnostics)
	return output + diagnostics
}

// query returns the last JSON line that a command prints.
func query[T any](f *fixture, siteIndex int, arguments ...string) (result T) {
	f.t.Helper()
	output, diagnostics, _ := f.runCommand(siteIndex, append(arguments, "--json")...)
	lines := strings.Split(strings.TrimSpace(output), "\n")
	require.NoError(f.t, json.Unmarshal([]byte(lines[len(lines)-1]), &result), diagnostics)
	return result
}

func (f *fixture) waitForConflicts(siteIndex, expectedCount int) (conflicts []api.Conflict) {
	f.t.Helper()
	f.waitUntil(fmt.Sprint(expectedCount, " conflicts"), func() bool {
		conflicts = query[[]api.Conflict](f, siteIndex, "conflicts")
		return len(conflicts) == expectedCount
	})
	return conflicts
}

func (f *fixture) getStatePath(siteIndex int, name string) string {
	return filepath.Join(filepath.Dir(f.Description().Sites[siteIndex].ConfigFile), "data", name)
}

func (f *fixture) readToken(siteIndex int, name string) string {
	token, err := api.ReadToken(f.getStatePath(siteIndex, name))
	require.NoError(f.t, err)
	return token
}

// sendRequest calls the admin interface directly. headers are name-value pairs.
func (f *fixture) sendRequest(siteIndex int, endpoint, body string, headers ...string) (status int, response string) {
	return f.sendRequestTo(f.Description().Sites[siteIndex].AdminAddress, endpoint, body, headers...)
}

func (f *fixture) sendRequestTo(address, endpoint, body string, headers ...string) (status int, response string) {
	method, target, _ := strings.Cut(endpoint, " ")
	request, err := http.NewRequest(method, "http://"+address+target, strings.NewReader(body))
	require.NoError(f.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	reply, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	require.NoError(f.t, err)
	return reply.StatusCode, string(data)
}

func (f *fixture) openBucket() *s3store.Store {
	access := f.Store()
	return storetest.NewClient(f.t, s3store.Config{
		Endpoints: []string{"http://" + access.Addresses[0]}, Region: "us-east-1", Bucket: access.Bucket, PathStyle: true,
		AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey,
	})
}

// workstation is one user's SMB client.
type workstation struct {
	t      testing.TB
	client *smbclient.Client
}

func (f *fixture) connect(siteIndex int, user string) workstation {
	endpoint := f.Description().GetEndpoint(siteIndex)
	endpoint.User, endpoint.Password = user, password
	client := smbclient.New(endpoint)
	f.t.Cleanup(client.Close)
	return workstation{f.t, client}
}

func (w workstation) run(operation func(*smb2.Share) error) {
	w.t.Helper()
	require.NoError(w.t, w.client.Run(w.t.Context(), 10*timeout, operation))
}

// save writes pairs of path and content.
func (w workstation) save(pairs ...string) {
	w.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		w.run(func(share *smb2.Share) error {
			if directory := path.Dir(pair[0]); directory != "." {
				require.NoError(w.t, share.MkdirAll(directory, 0o755))
			}
			return share.WriteFile(pair[0], []byte(pair[1]), 0o644)
		})
	}
}

// waitForContent waits for pairs of path and content.
func (w workstation) waitForContent(pairs ...string) {
	w.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		require.NoError(w.t, workload.WaitForContent(w.t.Context(), w.client, pair[0], []byte(pair[1]), timeout))
	}
}

func (w workstation) waitForNames(directory string, expected ...string) {
	w.t.Helper()
	require.NoError(w.t, workload.WaitUntil(w.t.Context(), timeout, func() error {
		return w.client.Run(w.t.Context(), timeout, func(share *smb2.Share) error {
			infos, err := share.ReadDir(directory)
			var names []string
			for _, info := range infos {
				names = append(names, info.Name())
			}
			if err == nil && !slices.Equal(names, expected) {
				err = fmt.Errorf("%q holds %q, expected %q", directory, names, expected)
			}
			return err
		})
	}))
}

func formatNow() string { return time.Now().Format(time.RFC3339Nano) }

func generateContent(sizeBytes int) string {
	content := make([]byte, sizeBytes)
	_, _ = rand.Read(content)
	return string(content)
}
