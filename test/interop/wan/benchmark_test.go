//go:build interop && linux

package wan_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

// Each benchmark is one run. Use -benchtime 1x and -count.

const transferBytes = 1 << 30

func reportLinkShare(b *testing.B, c *clustertest.Cluster, sizeBytes int64, elapsed time.Duration, unit string) {
	b.ReportMetric(100*c.Description().Sites[farIndex].LinkConfig().ComputeTransmitTime(sizeBytes).Seconds()/elapsed.Seconds(), unit)
}

// BenchmarkUpload runs from the first write at the far site until the near site lists the file.
func BenchmarkUpload(b *testing.B) {
	c, directory := launchSites(b, cluster.Options{}), b.TempDir()
	require.NoError(b, os.WriteFile(filepath.Join(directory, "model.rvt"), workload.NewVersion(transferBytes).GenerateContent(), 0o600))
	startTime := time.Now()
	_, err := c.Description().GetEndpoint(farIndex).RunProgram(b.Context(), directory, "put model.rvt")
	require.NoError(b, err)
	require.NoError(b, workload.WaitForSize(b.Context(), c.NewClient(nearIndex), "model.rvt", transferBytes, setUpTimeout))
	reportLinkShare(b, c, transferBytes, time.Since(startTime), "%-of-link")
	b.ReportMetric(float64(c.GetLink(farIndex).Counters().SentBytes)/transferBytes, "IP-bytes/byte")
}

func BenchmarkColdRead(b *testing.B) {
	c := launchSites(b, cluster.Options{})
	path, startTime := storeColdFiles(b, c, 1, transferBytes)[0], time.Now()
	require.NoError(b, readFile(b.Context(), c, farIndex, path))
	reportLinkShare(b, c, transferBytes, time.Since(startTime), "%-of-link")
}

// BenchmarkCompetingDownload measures a CUBIC transfer in the direction in which sitefs fills the link.
func BenchmarkCompetingDownload(b *testing.B) {
	for _, direction := range []string{"out", "in"} {
		b.Run(direction, func(b *testing.B) {
			const duration = 20 * time.Second
			c := launchSites(b, cluster.Options{AdjustLink: setFarLink(100e6, 40*time.Millisecond, 0)})
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				_, _ = workload.NewVersion(transferBytes).WriteTo(response)
			}))
			defer server.Close()
			path, err := c.GetLink(farIndex).AddPath(server.Listener.Addr().String(), direction == "out")
			require.NoError(b, err)
			if direction == "out" {
				copyTree(b, c, farIndex, 4, 100<<20)
			} else {
				startColdReads(b, c, 1, 400<<20)
			}
			response, err := (&http.Client{Timeout: duration, Transport: &http.Transport{}}).Get("http://" + path.Address())
			require.NoError(b, err)
			defer response.Body.Close()
			sizeBytes, err := io.Copy(io.Discard, response.Body)
			require.ErrorIs(b, err, context.DeadlineExceeded)
			reportLinkShare(b, c, sizeBytes, duration, "%-of-link")
		})
	}
}
