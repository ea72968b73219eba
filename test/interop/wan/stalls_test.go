//go:build interop && linux

package wan_test

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

func TestSavesCrossAfterAPathDies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options cluster.Options
		action  cluster.Action
		nodes   []string
	}{
		"all flows dropped":              {cluster.Options{}, cluster.DropFlows, []string{farName}},
		"idle flows dropped without UDP": {cluster.Options{IsUDPBlocked: true}, cluster.DropIdleFlows, []string{farName}},
		"all flows dropped without UDP":  {cluster.Options{IsUDPBlocked: true}, cluster.DropFlows, []string{farName}},
		"all flows dropped, bucket only": {cluster.Options{NoSequencer: true}, cluster.DropFlows, []string{farName}},
		"all flows dropped, proxy":       {cluster.Options{HasProxy: true}, cluster.DropFlows, []string{farName}},
		"silent store leader":            {cluster.Options{}, cluster.Pause, []string{cluster.StoreLeader}},
		"UDP blocked":                    {cluster.Options{}, cluster.BlockUDP, []string{farName}},
		"silent store node":              {cluster.Options{}, cluster.Partition, []string{"store1"}},
		"silent sequencer":               {cluster.Options{}, cluster.Pause, []string{cluster.ActiveSequencer}},
		"both sequencers silent":         {cluster.Options{}, cluster.Partition, []string{"sequencer1", "sequencer2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchSites(t, test.options)
			requireSavesCross(t, c, farIndex, 900_000, 900_000, 2<<20)
			time.Sleep(3 * time.Second) // The connections become idle.
			c.Apply(test.action, test.nodes...)
			t.Log("from the far site:", requireSavesCross(t, c, farIndex, 900_000, 900_000, 900_000, 6<<20))
			t.Log("to the far site:", requireSavesCross(t, c, nearIndex, 900_000, 6<<20))
		})
	}
}

func TestBulkTrafficDoesNotDelayAColleaguesSave(t *testing.T) {
	t.Parallel()
	// Each kind of bulk traffic needs over a minute of the far site's link.
	const bitsPerSecond, bulkBytes = 20e6, 180 << 20
	for name, test := range map[string]struct {
		sourceIndex int
		start       func(*testing.T, *clustertest.Cluster)
	}{
		"copy of large files": {farIndex, func(t *testing.T, c *clustertest.Cluster) { copyTree(t, c, farIndex, 30, bulkBytes/30) }},
		"copy of a tree":      {farIndex, func(t *testing.T, c *clustertest.Cluster) { copyTree(t, c, farIndex, 1500, bulkBytes/1500) }},
		"cold reads":          {nearIndex, func(t *testing.T, c *clustertest.Cluster) { startColdReads(t, c, 3, bulkBytes/3) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchSites(t, cluster.Options{AdjustLink: setFarLink(bitsPerSecond, 250*time.Millisecond, 0.001)})
			countLinkBytes := func() int64 {
				counters := c.GetLink(farIndex).Counters()
				return counters.SentBytes + counters.ReceivedBytes
			}
			test.start(t, c)
			// The link drains during test.start, whose duration depends on the machine's load.
			startBytes := countLinkBytes()
			backlogBytes := bulkBytes - startBytes
			t.Log("small:", requireSavesCross(t, c, test.sourceIndex, 200_000), "large:", requireSavesCross(t, c, test.sourceIndex, 3<<20))
			crossedBytes := countLinkBytes() - startBytes
			t.Logf("%d bytes crossed the link during the saves, with a backlog of %d", crossedBytes, backlogBytes)
			require.Less(t, crossedBytes, backlogBytes/3, "the saves waited for the bulk traffic")
		})
	}
}

func copyTree(t testing.TB, c *clustertest.Cluster, siteIndex, fileCount int, sizeBytes int64) {
	const filesPerDirectory = 10
	client := c.NewClient(siteIndex)
	for index := range fileCount {
		directory := fmt.Sprint("project/", index/filesPerDirectory)
		if index%filesPerDirectory == 0 {
			makeDirectory(t, client, directory)
		}
		saveFile(t, client, fmt.Sprint(directory, "/sheet", index, ".pdf"), sizeBytes)
	}
}

// storeColdFiles returns the paths of files that the far site lists and has not cached.
func storeColdFiles(t testing.TB, c *clustertest.Cluster, fileCount int, sizeBytes int64) (paths []string) {
	for index := range fileCount {
		path := fmt.Sprint("model", index, ".rvt")
		saveFile(t, c.NewClient(nearIndex), path, sizeBytes)
		require.NoError(t, workload.WaitForSize(t.Context(), c.NewClient(farIndex), path, sizeBytes, setUpTimeout))
		paths = append(paths, path)
	}
	return paths
}

func startColdReads(t testing.TB, c *clustertest.Cluster, fileCount int, sizeBytes int64) {
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for _, path := range storeColdFiles(t, c, fileCount, sizeBytes) {
		readers.Go(func() {
			if err := readFile(t.Context(), c, farIndex, path); t.Context().Err() == nil {
				assert.NoError(t, err)
			}
		})
	}
	startBytes := c.GetLink(farIndex).Counters().ReceivedBytes
	require.Eventually(t, func() bool { return c.GetLink(farIndex).Counters().ReceivedBytes > startBytes+sizeBytes/8 }, setUpTimeout, 10*time.Millisecond)
}

func TestDependentDirectoryOperationsArePipelined(t *testing.T) {
	t.Parallel()
	c := launchSites(t, cluster.Options{})
	client, directory := c.NewClient(farIndex), path.Clean(strings.Repeat("d/", 120)) // 36 s at one round trip and store write each.
	makeDirectory(t, client, directory)
	content := saveFile(t, client, directory+"/plan.dwg", 1000)
	require.NoError(t, workload.WaitForContent(t.Context(), c.NewClient(nearIndex), directory+"/plan.dwg", content, workload.VisibilityTimeout))
}

func TestContendedFileDoesNotStarveTheFarSite(t *testing.T) {
	t.Parallel()
	c := launchSites(t, cluster.Options{})
	near, far := c.NewClient(nearIndex), c.NewClient(farIndex)
	ticker := time.NewTicker(time.Second / 17)
	defer ticker.Stop()
	var lastFarContent []byte
	for range 100 {
		<-ticker.C
		saveFile(t, near, "state.json", 8<<10)
		lastFarContent = saveFile(t, far, "state.json", 8<<10)
	}
	// The near site goes on saving several times in each round trip of the far one.
	reader := c.NewClient(nearIndex)
	require.NoError(t, workload.WaitUntil(t.Context(), workload.VisibilityTimeout, func() error {
		for range 17 {
			<-ticker.C
			saveFile(t, near, "state.json", 8<<10)
		}
		_, err := workload.FindContents(t.Context(), reader, "", lastFarContent)
		return err
	}))
	// A copy for each lost put made the search for a free conflict name take most of the far site's time.
	entries, err := workload.List(t.Context(), reader, "")
	require.NoError(t, err)
	require.LessOrEqual(t, len(entries), 5)
}

func TestGatewaysWorkThroughAProxy(t *testing.T) {
	t.Parallel()
	c := launchSites(t, cluster.Options{HasProxy: true})
	t.Log(requireSavesCross(t, c, farIndex, 200_000, 6<<20), requireSavesCross(t, c, nearIndex, 200_000, 6<<20))
	for _, name := range []string{"sequencer1", "sequencer2", "store1"} {
		require.True(t, c.IsTunnelTarget(name), "no connection to %s used the proxy", name)
	}
}

func TestDoctorAndStatusNameTheTransport(t *testing.T) {
	t.Parallel()
	c := launchSites(t, cluster.Options{})
	requireOutput := func(command, pattern string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			output, _ := c.NewProductCommand(t.Context(), command, "--config", c.Description().Sites[farIndex].ConfigFile).CombinedOutput()
			assert.Regexp(collect, pattern, string(output))
		}, time.Minute, 100*time.Millisecond)
	}
	for _, command := range []string{"doctor", "status"} {
		requireOutput(command, `UDP to \S+, round trip 2\d\d.\d ms, loss [\d.]+%, upload capacity [\d.]+ Mbit/s`)
	}
	c.Apply(cluster.BlockUDP, farName)
	for _, command := range []string{"doctor", "status"} {
		requireOutput(command, `TCP to \S+, round trip 2\d\d.\d ms`)
	}
	c.Apply(cluster.Kill, "sequencer1", "sequencer2")
	requireOutput("status", "directly to the bucket")
}
