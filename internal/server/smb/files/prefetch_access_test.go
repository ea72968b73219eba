package files

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/prefetch"
	"sitefs/internal/server/site/sitetest"
)

func TestMissesPrefetchOnlyReadableFiles(t *testing.T) {
	const latency, fileCount, fileBytes = 250 * time.Millisecond, 60, 10
	synctest.Test(t, func(t *testing.T) {
		sites := sitetest.StartWithLatency(t, 2, latency)
		connect := func(siteIndex int, user string) *testClient {
			server := NewServer(Config{FileSystem: sites[siteIndex].Volume})
			t.Cleanup(server.Close)
			return newTestClient(t, server, user)
		}
		alice, bob := connect(0, "alice"), connect(1, "bob")
		getName := func(index int) string { return fmt.Sprintf(`Part%d\File%02d.dwg`, index%3, index) }
		for index := range 2 * fileCount {
			alice.open(fmt.Sprint("Part", index%3), forDirectory).close()
			alice.save(getName(index), fmt.Sprintf("%*d", fileBytes, index))
			if index >= fileCount {
				private := alice.open(getName(index), forEditing)
				private.restrictTo(alice)
				private.close()
			}
		}
		time.Sleep(5 * time.Minute)

		startTime := time.Now()
		for step := range fileCount {
			index := step * 37 % fileCount
			bob.requireContent(getName(index), fmt.Sprintf("%*d", fileBytes, index))
		}
		require.Less(t, time.Since(startTime), 6*latency, "virtual time")
		waitForSynchronization()
		const predictedBytes = (fileCount - 2) * fileBytes
		statistics := sites[1].Volume.GetPrefetchStatistics()
		require.InDelta(t, predictedBytes, statistics.UsedBytes, 3*fileBytes)
		require.Equal(t, prefetch.Statistics{PrefetchedBytes: statistics.UsedBytes, UsedBytes: statistics.UsedBytes}, statistics)
	})
}
