package admin

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/store/storetest"
	"sitefs/testbed/workload"
)

// damageFiles inverts the first byte of each occurrence of marker in a state directory of site01.
func (f *fixture) damageFiles(directory, marker string) {
	paths, _ := filepath.Glob(filepath.Join(f.getStatePath(0, directory), "*"))
	damagedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		damagedCount += bytes.Count(data, []byte(marker))
		require.NoError(f.t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(marker), append([]byte{^marker[0]}, marker[1:]...)), 0o600))
	}
	require.NotZero(f.t, damagedCount, "no file in %q holds %q", directory, marker)
}

// newStoreProxy starts a store and returns a proxy for it.
func newStoreProxy(t *testing.T) *httputil.ReverseProxy {
	target, err := url.Parse(storetest.Start(t, storetest.Options{}).Nodes[0].Endpoint)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(target)
}

// launchBehindProxy starts two sites, without a sequencer, that reach their store through proxy.
func launchBehindProxy(t *testing.T, proxy http.Handler) *fixture {
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return launchFixture(t, cluster.Options{NoDelay: true, NoSequencer: true, SiteCount: 2, ExternalStore: &cluster.StoreAccess{
		Addresses: []string{server.Listener.Addr().String()}, Bucket: storetest.Bucket, AccessKey: storetest.AccessKey, SecretKey: storetest.SecretKey,
	}})
}

func TestPutOfAGatewayThatDiesBeforeItsOutcomeAppearsElsewhere(t *testing.T) {
	t.Parallel()
	var armedFixture atomic.Pointer[fixture]
	proxy := newStoreProxy(t)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodPut && strings.Contains(response.Request.URL.Path, "/entries/") && response.StatusCode == http.StatusOK {
			if f := armedFixture.Swap(nil); f != nil {
				assert.NoError(t, f.ApplyFault(t.Context(), cluster.Kill, "site01"))
			}
		}
		return nil
	}
	f := launchBehindProxy(t, proxy)
	f.Apply(cluster.Partition, "site01")
	f.connect(0, "alice").save("plan.dwg", "last save")
	armedFixture.Store(f)
	f.Apply(cluster.Heal, "site01")
	f.waitUntil("the put", func() bool { return armedFixture.Load() == nil })
	require.NoError(t, workload.WaitForContent(t.Context(), f.NewClient(1), "plan.dwg", []byte("last save"), workload.VisibilityTimeout))
}

func TestGatewayThatRestartsWhileAccessIsDeniedServesItsState(t *testing.T) {
	t.Parallel()
	var isDenied atomic.Bool
	proxy := newStoreProxy(t)
	f := launchBehindProxy(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isDenied.Load() {
			http.Error(response, "<Error><Code>InvalidAccessKeyId</Code></Error>", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(response, request)
	}))
	alice := f.connect(0, "alice")
	alice.save("stored", "cached")
	f.requireExit(0, 0, "drain")
	isDenied.Store(true)
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	alice.waitForContent("stored", "cached")
	alice.save("pending", "saved while denied")
	isDenied.Store(false)
	f.connect(1, "alice").waitForContent("pending", "saved while denied")
}

func TestFullJournalRefusesASaveAndDrainsAfterTheOutage(t *testing.T) {
	f := newFixture(t, 2, `journal.max_size = "4MiB"`)
	alice, accepted := f.connect(0, "alice"), generateContent(3<<20)
	f.Apply(cluster.Partition, "site01")
	alice.save("plan.dwg", accepted)
	refused := generateContent(3 << 20)
	for _, style := range workload.ListSaveStyles() {
		err := workload.Write(t.Context(), alice.client, "plan.dwg", style, []byte(refused))
		require.True(t, smbclient.HasStatus(err, smbclient.StatusDiskFull), "style %s: %v", style, err)
		alice.waitForContent("plan.dwg", accepted)
	}
	f.Apply(cluster.Heal, "site01")
	f.connect(1, "alice").waitForContent("plan.dwg", accepted)
	alice.save("plan.dwg", refused)
	f.connect(1, "alice").waitForContent("plan.dwg", refused)
}

func TestLostIndexAndDamagedCacheLoseNothing(t *testing.T) {
	f := newFixture(t, 2)
	cached := generateContent(1000)
	f.connect(1, "alice").save("a/cached", cached, "a/edited", "old")
	alice := f.connect(0, "alice")
	alice.waitForContent("a/cached", cached, "a/edited", "old")
	f.Apply(cluster.Partition, "site01")
	alice.save("a/edited", "pending edit", "b/created", "pending file")
	f.Apply(cluster.Kill, "site01")
	require.DirExists(t, f.getStatePath(0, "index"))
	require.NoError(t, os.RemoveAll(f.getStatePath(0, "index")))
	f.damageFiles("cache", cached)
	f.Apply(cluster.Heal, "site01")
	f.Apply(cluster.Start, "site01")
	for siteIndex := range 2 {
		reader := f.connect(siteIndex, "alice")
		reader.waitForContent("a/cached", cached, "a/edited", "pending edit", "b/created", "pending file")
		reader.waitForNames("a", "cached", "edited")
	}
}

func TestDamagedJournalRecordIsReportedByName(t *testing.T) {
	f := newFixture(t, 2)
	f.Apply(cluster.Partition, "site01")
	// An established connection would queue the save, and deliver it intact when the link heals.
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	// A gateway that has not caught up sends no puts, which the link would deliver when it heals.
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	f.connect(0, "alice").save("before", "first save", "lost.dwg", "second save", "after", "third save")
	f.Apply(cluster.Kill, "site01")
	f.damageFiles("journal", "second save")
	f.Apply(cluster.Heal, "site01")
	f.Apply(cluster.Start, "site01")
	reader := f.connect(1, "alice")
	reader.waitForContent("before", "first save", "after", "third save")
	report := f.waitForConflicts(1, 1)[0]
	assert.Equal(t, []string{api.KindDamagedSave, "site01", "lost.dwg"}, []string{report.Kind, report.Site, report.Path})
	reader.waitForNames("", "after", "before")
}
