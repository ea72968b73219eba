//go:build interop && linux

// Package wan_test runs real processes over packet links, in a network namespace of its own.
package wan_test

import (
	"context"
	"crypto/rand"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/link"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"

	smb2 "github.com/cloudsoda/go-smb2"
)

const (
	// The two sites are 20 and 250 ms from the store.
	nearIndex, farIndex = 0, 1
	farName             = "site02"

	setUpTimeout = 3 * time.Minute
)

var binaryDirectory string

func TestMain(m *testing.M) { os.Exit(clustertest.RunMainInNamespace(m, &binaryDirectory)) }

func launchSites(t testing.TB, options cluster.Options) *clustertest.Cluster {
	options.Profile, options.SiteCount, options.BinaryDirectory = "wan", 2, binaryDirectory
	return clustertest.Launch(t, options)
}

// setFarLink returns the adjustment that changes the rate and the round trip of the far site.
func setFarLink(bitsPerSecond int64, roundTrip time.Duration, lossRate float64) func(*link.Config) {
	return func(config *link.Config) {
		if config.RoundTrip > 100*time.Millisecond {
			config.BitsPerSecond, config.RoundTrip, config.Jitter, config.LossRate = bitsPerSecond, roundTrip, roundTrip/50, lossRate
		}
	}
}

func saveFile(t testing.TB, client *smbclient.Client, path string, sizeBytes int64) []byte {
	content := workload.NewVersion(sizeBytes).GenerateContent()
	require.NoError(t, client.Run(t.Context(), setUpTimeout, func(share *smb2.Share) error {
		return workload.SaveFile(share, path, workload.StyleInPlace, content)
	}))
	return content
}

func makeDirectory(t testing.TB, client *smbclient.Client, path string) {
	require.NoError(t, client.Run(t.Context(), setUpTimeout, func(share *smb2.Share) error { return share.MkdirAll(path, 0o777) }))
}

// requireSavesCross saves files of sizes at one site, and reads them at the other within the promised time.
func requireSavesCross(t testing.TB, c *clustertest.Cluster, sourceIndex int, sizes ...int64) (elapsed time.Duration) {
	source, destination := c.NewClient(sourceIndex), c.NewClient(1-sourceIndex)
	contents := map[string][]byte{}
	for _, sizeBytes := range sizes {
		path := "plan " + rand.Text() + ".dwg"
		contents[path] = saveFile(t, source, path, sizeBytes)
	}
	startTime := time.Now()
	for path, content := range contents {
		require.NoError(t, workload.WaitForContent(t.Context(), destination, path, content, workload.VisibilityTimeout))
	}
	require.Less(t, time.Since(startTime), workload.VisibilityTimeout)
	return time.Since(startTime)
}

// readFile reads path with smbclient, which keeps several requests in flight as a desktop does.
func readFile(ctx context.Context, c *clustertest.Cluster, siteIndex int, path string) error {
	_, err := c.Description().GetEndpoint(siteIndex).RunProgram(ctx, os.TempDir(), "timeout 300; get "+path+" "+os.DevNull)
	return err
}
