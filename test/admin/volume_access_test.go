package admin

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay"
	"sitefs/internal/replication/transport"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/testbed/cluster"
)

func (f *fixture) loadVolumeConfig(siteIndex int, name string) *config.Config {
	whole, err := config.Load(f.Description().Sites[siteIndex].ConfigFile)
	require.NoError(f.t, err)
	view, err := whole.SelectVolume(name)
	require.NoError(f.t, err)
	return view
}

// hasOnDisk reports whether a file of the site's gateway, including its log, contains text.
func (f *fixture) hasOnDisk(siteIndex int, text string) (isFound bool) {
	require.NoError(f.t, filepath.WalkDir(filepath.Dir(f.Description().Sites[siteIndex].ConfigFile), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			isFound = isFound || bytes.Contains(content, []byte(text))
		}
		return err
	}))
	return isFound
}

// The job site has the volumes airport, in a bucket of its own, and harbor, whose relay can read the firm's whole bucket.
func TestOfficeGetsNothingOfAVolumeThatItHasNotJoined(t *testing.T) {
	f := newVolumeFixture(t, cluster.Options{SiteCount: 2, SitesWithoutMainVolume: []int{1}, Volumes: []cluster.VolumeOptions{
		{Name: "airport", SequencerCount: 1}, {Name: "harbor", UsesMainBucket: true, RelayCount: 1},
	}})
	secretName, secretContent, sharedName, sharedContent := rand.Text(), generateContent(2<<20), rand.Text(), generateContent(2<<20)
	f.connect(0, "alice").save(secretName, secretContent)
	f.requireExit(0, 0, "drain", "--volume", "main")
	for _, share := range []string{"airport", "harbor"} {
		f.connectToShare(0, "alice", share).save(sharedName, sharedContent)
		f.connectToShare(1, "mallory", share).waitForContent(sharedName, sharedContent)
		f.connectToShare(1, "mallory", share).waitForNames("", sharedName)
	}
	require.Error(t, f.connectToShare(1, "mallory", cluster.ShareName).client.Connect(t.Context(), timeout))

	firm, airport, harbor := f.loadVolumeConfig(0, "main"), f.loadVolumeConfig(1, "airport"), f.loadVolumeConfig(1, "harbor")
	requireNoAccessWithOtherCredentials(t, firm, airport)
	requireRelayHidesOtherVolume(f, firm, harbor)

	f.Apply(cluster.Stop, "site01", "site02")
	for _, pair := range [][2]string{{secretName, sharedName}, {secretContent[1000:1032], sharedContent[1000:1032]}} {
		require.True(t, f.hasOnDisk(0, pair[0]) && f.hasOnDisk(1, pair[1]), "the search finds what a gateway has")
		require.False(t, f.hasOnDisk(1, pair[0]))
	}
}

func requireNoAccessWithOtherCredentials(t *testing.T, closed, joined *config.Config) {
	mixed := *closed
	mixed.Store.AccessKeyID, mixed.Store.SecretAccessKey = joined.Store.AccessKeyID, joined.Store.SecretAccessKey
	bucket, store, err := mixed.OpenStore(t.Context())
	require.NoError(t, err)
	defer bucket.Close()
	_, err = store.List(t.Context(), objectstore.ListOptions{})
	require.ErrorIs(t, err, objectstore.ErrAccessDenied)
	for _, address := range closed.Feed.Sequencers {
		client, err := relay.NewClient(relay.ClientConfig{Sequencers: []string{address}, Secret: joined.Feed.Secret})
		require.NoError(t, err)
		_, err = client.ConnectPreferred(t.Context())
		require.ErrorIs(t, err, transport.ErrWrongSecret)
		require.NoError(t, client.Close())
	}
}

func requireRelayHidesOtherVolume(f *fixture, closed, joined *config.Config) {
	t, bucket := f.t, f.openBucket()
	volume, err := feed.ReadVolume(t.Context(), platform.System{}, objectstore.WithPrefix(bucket, joined.Store.Prefix))
	require.NoError(t, err)
	client, err := relay.NewClient(relay.ClientConfig{Relays: joined.Feed.Relays, Secret: joined.Feed.Secret, VolumeID: volume.ID, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.ConnectPreferred(t.Context())
	require.NoError(t, err)
	relayed := client.WrapBucket(memstore.New(time.Now), joined.Store.Prefix) // It has no direct route to the bucket.
	for _, key := range []string{"plain/volume", "plain/adopted.dwg"} {
		_, err = bucket.Put(t.Context(), key, []byte("plain"), objectstore.Condition{})
		require.NoError(t, err)
		f.waitUntil("a relayed read of "+key, func() bool {
			_, err := relayed.Get(t.Context(), key, objectstore.GetOptions{})
			return err == nil
		})
	}
	page, err := bucket.ListVersions(t.Context(), objectstore.ListOptions{Prefix: closed.Store.Prefix})
	require.NoError(t, err)
	require.NotEmpty(t, page.Objects)
	for _, object := range page.Objects {
		_, err := relayed.Get(t.Context(), object.Key, objectstore.GetOptions{VersionID: object.VersionID})
		require.ErrorIs(t, err, objectstore.ErrNotFound, object.Key)
	}
}

func TestImportSkipsOtherVolumesOfTheBucket(t *testing.T) {
	f := newVolumeFixture(t, cluster.Options{SiteCount: 2, NoSequencer: true, SitesWithoutMainVolume: []int{1}, Volumes: []cluster.VolumeOptions{
		{Name: "harbor", UsesMainBucket: true, SiteIndexes: []int{1}},
	}})
	_, err := f.openBucket().Put(t.Context(), "plain/volume", []byte("1"), objectstore.Condition{})
	require.NoError(t, err)
	require.Regexp(t, `other-volume.*harbor/`, f.requireExit(0, 0, "import", "--work-directory", t.TempDir()))
	alice := f.connect(0, "alice")
	alice.waitForContent("plain/volume", "1")
	alice.waitForNames("", "plain")
}

func TestJobSiteWorksAfterJoiningOnlyItsProject(t *testing.T) {
	f := newVolumeFixture(t, cluster.Options{SiteCount: 2, NoSequencer: true, Volumes: []cluster.VolumeOptions{{Name: "airport", SequencerCount: 1}}})
	office, plan := f.connectToShare(0, "alice", "airport"), generateContent(2<<20)
	office.save("drawings/plan", plan)
	f.Apply(cluster.Stop, "site02") // The job site takes its addresses.
	f.Apply(cluster.Partition, "store1")

	sites, configPath := f.Description().Sites, filepath.Join(t.TempDir(), "sitefs.toml")
	_, diagnostics, exitCode := f.runCommandWith(configPath, "join", "--from", sites[0].ConfigFile, "--volume", "airport", "--site", "job",
		"--state-directory", t.TempDir(), "--listen", sites[1].SMBAddress, "--admin-listen", sites[1].AdminAddress)
	require.Zero(t, exitCode, diagnostics)
	f.startGateway(configPath)
	jobSite := f.waitForShare(1, "airport")
	jobSite.waitForContent("drawings/plan", plan)
	jobSite.save("drawings/plan", "marked up")
	office.waitForContent("drawings/plan", "marked up")

	written, err := os.ReadFile(configPath)
	require.NoError(t, err)
	firm := f.loadVolumeConfig(0, "main")
	for _, secret := range []string{firm.Store.SecretAccessKey, firm.Feed.Secret} {
		require.NotContains(t, string(written), secret)
	}
}
