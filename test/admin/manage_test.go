package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/cluster"
)

func TestPinnedFilesAreReadableInAnOutage(t *testing.T) {
	f := newFixture(t, 2, `cache.max_size = "16 MiB"`)
	alice, reader := f.connect(0, "alice"), f.connect(1, "alice")
	large := generateContent(3 << 20)
	alice.save("p/large", large, "p/sub/small", "small", "huge", string(make([]byte, 20<<20)))
	f.requireExit(0, 0, "drain")
	reader.waitForNames("", "huge", "p")
	reader.waitForNames("p", "large", "sub")
	reader.waitForNames("p/sub", "small")

	require.Contains(t, f.requireExit(0, 1, "pin", "P"), "2 files (3.0 MiB) in the cache")
	require.Contains(t, f.requireExit(1, 1, "pin", "/"), "cache.max_size")
	f.requireExit(5, 1, "pin", "absent")
	require.Len(t, query[[]api.Pin](f, 1, "pin"), 1)
	f.Apply(cluster.Partition, "site02")
	reader.waitForContent("p/large", large, "p/sub/small", "small")
	f.requireExit(0, 1, "unpin", "p")
	f.requireExit(5, 1, "unpin", "p")
}

func TestDrainEndsWhileClientsGoOnWorking(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	alice.save("first", "1")
	drained := make(chan int, 1)
	// Deletes are held back for a moment, so the backlog is never empty.
	for index := 0; len(drained) == 0; index++ {
		name := fmt.Sprint(index)
		alice.save(name, "1")
		f.waitUntil("the upload", func() bool { return query[api.PathStatus](f, 0, "status", name).IsStored })
		alice.run(func(share *smb2.Share) error { return share.Remove(name) })
		if index == 0 {
			go func() {
				_, _, exitCode := f.runCommand(0, "drain", "--timeout", timeout.String())
				drained <- exitCode
			}()
		}
	}
	require.Zero(t, <-drained)
	f.requireExit(0, 0, "status", "0")
}

func getSite(f *fixture, siteIndex int, name string) api.Site {
	for _, site := range query[api.Status](f, siteIndex, "status").Sites {
		if site.Name == name {
			return site
		}
	}
	return api.Site{}
}

func TestDrainRetireAndReplaceAGateway(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(1, "alice")
	alice.save("a", "1")
	f.requireExit(0, 1, "drain", "--disconnect")
	require.Error(t, f.connect(1, "alice").client.Connect(t.Context(), timeout))
	require.Contains(t, f.requireExit(3, 1, "status"), "the share is closed")
	f.requireExit(0, 1, "resume")
	alice.save("b", "2")
	f.requireExit(0, 1, "drain", "--disconnect")
	f.waitUntil("the site's report", func() bool {
		site := getSite(f, 0, "site02")
		return site.PendingCount == 0 && slices.Contains(site.FailedChecks, "smb")
	})

	f.requireExit(1, 0, "retire", "site01")
	f.requireExit(5, 0, "retire", "absent")
	require.Contains(t, f.requireExit(1, 0, "retire", "site02"), "--force")
	f.Apply(cluster.Kill, "site02")
	f.requireExit(0, 0, "retire", "site02", "--force")
	require.Equal(t, api.SiteRetired, getSite(f, 0, "site02").State)

	f.requireExit(0, 0, "reinstate", "site02")
	f.Apply(cluster.EmptyDisk, "site02")
	alice.waitForContent("a", "1", "b", "2")
	f.waitUntil("the site's return", func() bool { return getSite(f, 0, "site02").State == api.SiteConnected })
}

func (f *fixture) appendToFeed(change *record.Record) {
	log := feed.NewLog(platform.System{}, objectstore.WithPrefix(f.openBucket(), ".sitefs/"), nil, feed.Tuning{})
	f.waitUntil("the append", func() bool {
		cursor, err := log.FindEnd(f.t.Context())
		require.NoError(f.t, err)
		_, isOwn, err := log.Append(f.t.Context(), cursor, change)
		require.NoError(f.t, err)
		return isOwn
	})
}

func TestADifferingDigestAndADamagedSaveFailTheirChecks(t *testing.T) {
	f := newFixture(t, 1)
	f.connect(0, "alice").save("a", "1")
	f.requireExit(0, 0, "drain")
	f.appendToFeed(&record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "other", Sequence: 1, Digest: []byte("different")}}})
	f.appendToFeed(&record.Record{Kind: &record.Record_Report{Report: &record.Report{Id: 7, Kind: record.Report_KIND_DAMAGED_SAVE, Site: "site01", Name: "a"}}})
	f.waitUntil("both checks", func() bool {
		_, body := f.sendRequest(0, "GET /healthz", "")
		return body == "failed: digest damage\n"
	})
	require.Contains(t, f.requireExit(3, 0, "status"), "differs from that of other")
	f.requireExit(0, 0, "retire", "other", "--force")
	f.requireExit(0, 0, "conflicts", "dismiss", f.waitForConflicts(0, 1)[0].ID)
	f.waitUntil("health", func() bool { _, _, exitCode := f.runCommand(0, "status"); return exitCode == 0 })
}

func TestANewerFormatStopsTheGatewayAndDamagesNothing(t *testing.T) {
	t.Parallel()
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, NoSequencer: true})
	alice, bucket := f.connect(0, "alice"), f.openBucket()
	alice.save("stored", "1")
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Partition, "site01")
	alice.save("pending", "2")
	f.Apply(cluster.Kill, "site01")
	f.appendToFeed(&record.Record{Kind: &record.Record_FormatVersion{FormatVersion: 99}})
	f.Apply(cluster.Heal, "site01")
	listObjects := func(prefix string) []objectstore.ObjectInfo {
		page, err := bucket.ListVersions(t.Context(), objectstore.ListOptions{Prefix: ".sitefs/" + prefix})
		require.NoError(t, err)
		return page.Objects
	}
	entries, batches := listObjects("entries/"), listObjects("feed/")
	for range 2 {
		require.Regexp(t, "newer format; upgrade sitefs.*needs format version 99", f.requireExit(6, 0, "gateway"))
	}
	require.Equal(t, entries, listObjects("entries/"))
	require.Equal(t, batches, listObjects("feed/"))

	identityPath := f.getStatePath(0, "identity.json")
	require.NoError(t, os.Rename(identityPath, identityPath+".saved"))
	require.NoError(t, os.WriteFile(identityPath, []byte(`{"format_version": 3}`), 0o600))
	require.Contains(t, f.requireExit(6, 0, "gateway"), filepath.Base(identityPath))
	require.NoError(t, os.Rename(identityPath+".saved", identityPath))

	// Removing the record stands in for a release that understands it.
	last := batches[len(batches)-1]
	require.NoError(t, bucket.Delete(t.Context(), last.Key, last.VersionID))
	f.Apply(cluster.Start, "site01")
	f.requireExit(0, 0, "drain", "--timeout", time.Minute.String())
	alice.waitForContent("stored", "1", "pending", "2")
}

func TestRetireGivesUpIfTheStoreStopsAnswering(t *testing.T) {
	f := newFixture(t, 2)
	f.waitUntil("the first site knows the second", func() bool { return len(query[api.Status](f, 0, "status").Sites) == 2 })
	f.Apply(cluster.Partition, "site01")
	require.Contains(t, f.requireExit(1, 0, "retire", "site02", "--force"), "unreachable")
}
