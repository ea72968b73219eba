package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/stored/storedtest"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/store"
	"sitefs/testbed/store/storetest"
	"sitefs/testbed/workload"
)

const (
	// packedFileBytes exceeds what an entry object holds inline.
	packedFileBytes = 3 << 20
	packPrefix      = ".sitefs/packs/"
)

// packFixture is a cluster of three sites, and the content that each of its paths must have.
type packFixture struct {
	*clustertest.Cluster
	t        *testing.T
	bucket   *s3store.Store
	clients  []*smbclient.Client
	expected map[string][]byte
	seed     byte
}

func newPackFixture(t *testing.T) *packFixture {
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true, SiteCount: 3, StoreNodeCount: 1})
	access := running.Store()
	return &packFixture{
		Cluster: running, t: t, expected: map[string][]byte{}, clients: []*smbclient.Client{running.NewClient(0), running.NewClient(1), running.NewClient(2)},
		bucket: storetest.NewClient(t, s3store.Config{
			Endpoints: []string{"http://" + access.Addresses[0]}, Region: "us-east-1", Bucket: access.Bucket, PathStyle: true,
			AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey,
		}),
	}
}

func (f *packFixture) runCommand(expectedCode int, arguments ...string) string {
	f.t.Helper()
	command := f.NewProductCommand(f.t.Context(), append(arguments, "--config", f.Description().Sites[0].ConfigFile)...)
	output, _ := command.CombinedOutput()
	require.Equal(f.t, expectedCode, command.ProcessState.ExitCode(), string(output))
	return string(output)
}

func (f *packFixture) runAtSite(siteIndex int, operation func(*smb2.Share) error) {
	f.t.Helper()
	require.NoError(f.t, f.clients[siteIndex].Run(f.t.Context(), time.Minute, operation))
}

func (f *packFixture) listPacks() (keys []string) {
	page, err := f.bucket.ListVersions(f.t.Context(), objectstore.ListOptions{Prefix: packPrefix})
	require.NoError(f.t, err)
	for _, object := range page.Objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// storeFile saves content at the first site, and returns the packs that this added.
func (f *packFixture) storeFile(path string, content []byte) (packKeys []string) {
	before := f.listPacks()
	f.runAtSite(0, func(share *smb2.Share) error { return share.WriteFile(path, content, 0o644) })
	f.runCommand(0, "drain")
	f.expected[path] = content
	return slices.DeleteFunc(f.listPacks(), func(key string) bool { return slices.Contains(before, key) })
}

func (f *packFixture) storeNewContent(path string) (packKeys []string) {
	f.seed++
	packKeys = f.storeFile(path, storedtest.GenerateData(f.seed, packedFileBytes))
	require.NotEmpty(f.t, packKeys)
	return packKeys
}

func (f *packFixture) countExisting(packKeys []string) int {
	return len(slices.DeleteFunc(f.listPacks(), func(key string) bool { return !slices.Contains(packKeys, key) }))
}

// startGatedCollector runs gc through a proxy, which sends each request to delete a pack to deletions.
// Calling the received function forwards that request and waits for the store's answer.
func (f *packFixture) startGatedCollector() (deletions chan func(), kill func()) {
	deletions = make(chan func())
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Store().Addresses[0]})
	proxy.Transport = &http.Transport{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && strings.Contains(request.URL.Path, packPrefix) {
			isAnswered := make(chan struct{})
			defer close(isAnswered)
			isAllowed := make(chan struct{})
			select {
			case deletions <- func() { close(isAllowed); <-isAnswered }:
			case <-request.Context().Done():
				return
			}
			select {
			case <-isAllowed:
			case <-request.Context().Done():
				return
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	f.t.Cleanup(server.Close)
	var configuration map[string]any
	text, err := os.ReadFile(f.Description().Sites[0].ConfigFile)
	require.NoError(f.t, err)
	require.NoError(f.t, toml.Unmarshal(text, &configuration))
	configuration["store"].(map[string]any)["endpoints"] = []string{server.URL}
	text, err = toml.Marshal(configuration)
	require.NoError(f.t, err)
	configPath := filepath.Join(f.t.TempDir(), "gc.toml")
	require.NoError(f.t, os.WriteFile(configPath, text, 0o600))
	command := f.NewProductCommand(f.t.Context(), "gc", "--config", configPath)
	command.Stderr = f.t.Output()
	require.NoError(f.t, command.Start())
	return deletions, func() {
		require.NoError(f.t, command.Process.Kill())
		require.ErrorContains(f.t, command.Wait(), "killed")
	}
}

// startEdit changes the first bytes of path at a site, and keeps the file open until finish is called.
func (f *packFixture) startEdit(siteIndex int, path string) (content []byte, finish func()) {
	require.NoError(f.t, workload.WaitForSize(f.t.Context(), f.clients[siteIndex], path, packedFileBytes, time.Minute))
	content = slices.Concat([]byte("edit"), f.expected[path][4:])
	client, isWritten, mayClose, result := f.NewClient(siteIndex), make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		result <- client.Run(f.t.Context(), 10*time.Minute, func(share *smb2.Share) error {
			file, err := share.OpenFile(path, os.O_RDWR, 0)
			if err == nil {
				_, err = file.WriteAt(content[:4], 0)
			}
			if err != nil {
				return err
			}
			close(isWritten)
			<-mayClose
			return file.Close()
		})
	}()
	select {
	case <-isWritten:
	case err := <-result:
		f.t.Fatalf("edit %q: %v", path, err)
	}
	return content, func() {
		close(mayClose)
		require.NoError(f.t, <-result)
	}
}

// gc runs with its defaults: the store makes the first objects 60 days old.
func TestPackDeletionWithAnOfflineSiteAPausedWriterAndAKilledCollector(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newPackFixture(t)
	require.NoError(t, f.SetStoreFaults(ctx, store.Faults{BackdateSeconds: 60 * 24 * 3600}))
	var unusedPacks []string
	for number := range 4 {
		path := fmt.Sprint("replaced", number)
		unusedPacks = append(unusedPacks, f.storeNewContent(path)...)
		f.storeNewContent(path)
	}
	f.storeNewContent("delta")
	f.storeFile("delta", append(bytes.Clone(f.expected["delta"]), "appended"...))
	for _, path := range []string{"retained", "renamed before", "renamed during", "edited"} {
		f.storeNewContent(path)
	}
	// Only an open file at the third site and a pending rename at the second still use these contents.
	editedContent, finishEdit := f.startEdit(2, "edited")
	require.NoError(t, workload.WaitForSize(ctx, f.clients[1], "edited", packedFileBytes, time.Minute))
	f.Apply(cluster.Partition, "site02")
	f.runAtSite(1, func(share *smb2.Share) error { return share.Rename("renamed before", "new name 1") })
	f.expected["new name 1"] = f.expected["renamed before"]
	f.storeNewContent("renamed before")
	f.storeNewContent("edited")
	require.NoError(t, f.SetStoreFaults(ctx, store.Faults{}))
	retainedContent, retainedTime := f.expected["retained"], time.Now().Format(time.RFC3339Nano)
	f.storeNewContent("retained")

	allPacks := f.listPacks()
	require.Contains(t, f.runCommand(3, "gc", "--timeout", "1s"), `site "site02"`)
	require.Equal(t, allPacks, f.listPacks())
	f.Apply(cluster.Heal, "site02")

	// Every site has acknowledged once the first deletion arrives.
	deletions, killCollector := f.startGatedCollector()
	for number := range 2 {
		select {
		case forward := <-deletions:
			if number == 0 {
				f.Apply(cluster.Partition, "site02")
				f.Apply(cluster.Pause, "site03")
				f.runAtSite(1, func(share *smb2.Share) error { return share.Rename("renamed during", "new name 2") })
				f.expected["new name 2"] = f.expected["renamed during"]
				f.storeNewContent("renamed during")
			}
			forward()
		case <-time.After(2 * time.Minute):
			t.Fatalf("gc has deleted %d packs after 2 minutes, expected %d", number, len(unusedPacks))
		}
	}
	killCollector()
	require.Equal(t, len(unusedPacks)-2, f.countExisting(unusedPacks))
	require.Contains(t, f.runCommand(0, "verify", "--read-content"), "findings: 0")

	f.Apply(cluster.Heal, "site02")
	f.Apply(cluster.Resume, "site03")
	f.runCommand(0, "gc")
	require.Zero(t, f.countExisting(unusedPacks))
	finishEdit()
	f.requireContents("edited", editedContent)
	f.runCommand(0, "restore", "retained", "--at", retainedTime)
	require.NoError(t, workload.WaitForContent(ctx, f.clients[1], "retained", retainedContent, time.Minute))
	require.Contains(t, f.runCommand(0, "verify", "--read-content"), "findings: 0")
}

// requireContents compares the hashes of all files at a site with an empty cache. conflictingContent
// has collided with that of conflictPath, so one of the two is in a conflict copy.
func (f *packFixture) requireContents(conflictPath string, conflictingContent []byte) {
	expectedHashes := [][sha256.Size]byte{sha256.Sum256(f.expected[conflictPath]), sha256.Sum256(conflictingContent)}
	delete(f.expected, conflictPath)
	for _, site := range f.Description().Sites {
		output, err := f.NewProductCommand(f.t.Context(), "drain", "--config", site.ConfigFile).CombinedOutput()
		require.NoError(f.t, err, string(output))
	}
	f.Apply(cluster.EmptyDisk, "site02")
	for path, content := range f.expected {
		require.NoError(f.t, workload.WaitForContent(f.t.Context(), f.clients[1], path, content, time.Minute), path)
	}
	var otherHashes [][sha256.Size]byte
	f.runAtSite(1, func(share *smb2.Share) error {
		entries, err := share.ReadDir("")
		for index := 0; index < len(entries) && err == nil; index++ {
			if name := entries[index].Name(); f.expected[name] == nil {
				var content []byte
				content, err = share.ReadFile(name)
				otherHashes = append(otherHashes, sha256.Sum256(content))
			}
		}
		return err
	})
	require.ElementsMatch(f.t, expectedHashes, otherHashes)
}
