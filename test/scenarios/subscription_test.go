package scenarios

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
)

// subscribedFile is saved at the first site and read at the second.
type subscribedFile struct {
	*cluster
	style     string
	sizeBytes int
	// latest is the last version, and lastReceived the last that the second site has cached.
	latest, lastReceived []byte
}

// saveVersions returns how many of versionCount new versions reach the second site.
func (f *subscribedFile) saveVersions(versionCount int) (receivedCount int) {
	reader := f.gateways[1].site
	for range versionCount {
		f.latest = make([]byte, f.sizeBytes)
		_, _ = rand.Read(f.latest)
		require.NoError(f.t, f.gateways[0].getClient("ana").save(f.style, "plan.dwg", f.latest))
		time.Sleep(10 * time.Second)
		content, err := reader.Replica.GetShownContent(namespace.NewKey(namespace.RootID, "plan.dwg"))
		require.NoError(f.t, err)
		if reader.Cache.IsCached(content) {
			receivedCount, f.lastReceived = receivedCount+1, f.latest
		}
	}
	return receivedCount
}

func (f *subscribedFile) requireContent(expected []byte) {
	f.t.Helper()
	actual, err := f.gateways[1].getClient("ben").read("plan.dwg")
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, actual), "the open got another version")
}

func (f *subscribedFile) readHeader() {
	reader := f.gateways[1].getClient("ben")
	require.NoError(f.t, reader.withHandle("plan.dwg", vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
		_, err := reader.readRange(handle, 0, 32<<10)
		return err
	}))
}

func runSubscriptionCases(t *testing.T, test func(*testing.T, *subscribedFile)) {
	for _, hasSequencer := range []bool{true, false} {
		for style, sizeBytes := range map[string]int{"truncate": 200_000, "autocad": 200_000, "word": 1100 << 10} {
			t.Run(fmt.Sprintf("%s,sequencer=%t", style, hasSequencer), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					file := &subscribedFile{cluster: startCluster(t, hasSequencer), style: style, sizeBytes: sizeBytes}
					require.NoError(t, file.gateways[0].getClient("ana").write("plan.dwg", []byte("first")))
					require.Zero(t, file.saveVersions(1))
					test(t, file)
				})
			})
		}
	}
}

func TestSubscriptionLastsThreeDaysAfterAUse(t *testing.T) {
	runSubscriptionCases(t, func(t *testing.T, file *subscribedFile) {
		file.requireContent(file.latest)
		require.Equal(t, 5, file.saveVersions(5))

		link := &file.gateways[1].link
		link.change(func(faults *linkFaults) { faults.isPartitioned = true })
		file.requireContent(file.lastReceived)
		link.change(func(faults *linkFaults) { faults.isPartitioned = false })
		time.Sleep(30 * time.Second)

		for range 3 {
			file.requireContent(file.latest)
			require.Equal(t, 2, file.saveVersions(2))
		}
		file.gateways[1].clock.offset.Add(int64(73 * time.Hour))
		file.saveVersions(3) // The sequencer's clock has not advanced, so it may push these.
		require.Zero(t, file.saveVersions(2))
		file.requireContent(file.latest)
	})
}

func TestHeaderReadNeitherStartsNorRenewsASubscription(t *testing.T) {
	runSubscriptionCases(t, func(t *testing.T, file *subscribedFile) {
		file.readHeader()
		require.Zero(t, file.saveVersions(1))
		file.requireContent(file.latest)
		require.Equal(t, 3, file.saveVersions(3))
		file.gateways[1].clock.offset.Add(int64(73 * time.Hour))
		file.readHeader()
		require.Zero(t, file.saveVersions(1))
	})
}

func TestCrawlerSubscribesToNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileBytes = 1 << 20
		file := &subscribedFile{cluster: startCluster(t, true), style: "truncate", sizeBytes: 200_000}
		require.Zero(t, file.saveVersions(1))
		crawler := file.gateways[1].getClient("indexer")
		crawler.readPrefixes(t, file.saveBrowsedFiles("archive", cacheBytes/fileBytes/3, fileBytes), fileBytes, fileBytes)
		_, err := crawler.read("plan.dwg")
		require.NoError(t, err)
		require.Zero(t, file.saveVersions(1))
		file.requireContent(file.latest)
		require.Equal(t, 1, file.saveVersions(1))
	})
}

// The fetch of a failed read continues, so its version is cached and stands in for later ones in an outage.
func TestFailedReadStartsASubscription(t *testing.T) {
	runSubscriptionCases(t, func(t *testing.T, file *subscribedFile) {
		link, reader := &file.gateways[1].link, file.gateways[1].getClient("ben")
		link.change(func(faults *linkFaults) { faults.isPartitioned = true })
		require.ErrorIs(t, reader.withHandle("plan.dwg", vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			_, err := reader.readRange(handle, 0, 64)
			return err
		}), vfs.ErrUnavailable)
		link.change(func(faults *linkFaults) { faults.isPartitioned = false })
		time.Sleep(30 * time.Second)
		require.Equal(t, 2, file.saveVersions(2))

		link.change(func(faults *linkFaults) { faults.isPartitioned = true })
		file.requireContent(file.latest)
		link.change(func(faults *linkFaults) { faults.isPartitioned = false })
	})
}
