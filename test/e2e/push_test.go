package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

func TestLargeFileReachesAnotherSiteOnceAndWhileItIsWritten(t *testing.T) {
	t.Parallel()
	const sizeBytes = 24 << 20
	ctx, content := t.Context(), workload.NewVersion(sizeBytes).GenerateContent()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, StoreNodeCount: 1})
	writer, reader := running.NewClient(0), running.NewClient(1)
	getReceivedBytes := func(siteIndex int) int64 { return running.GetLink(siteIndex).Counters().ReceivedBytes }
	require.NoError(t, workload.Write(ctx, reader, "notes", workload.StyleInPlace, []byte("text")))
	require.NoError(t, workload.WaitForContent(ctx, writer, "notes", []byte("text"), time.Minute))
	require.NoError(t, writer.Run(ctx, 2*time.Minute, func(share *smb2.Share) error {
		file, err := share.Create("model.tmp")
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return getReceivedBytes(1) > sizeBytes/2 }, 20*time.Second, 10*time.Millisecond)
		require.NoError(t, file.Close())
		return share.Rename("model.tmp", "model.pln")
	}))
	require.NoError(t, workload.WaitForContent(ctx, reader, "model.pln", content, time.Minute))
	require.Less(t, getReceivedBytes(1), int64(sizeBytes*3/2))
	require.Less(t, getReceivedBytes(2), int64(sizeBytes/8), "a site that does not work in the directory")
}

func TestSmallEditCrossesBothLinksAsADelta(t *testing.T) {
	t.Parallel()
	const sizeBytes = 600_000
	ctx := t.Context()
	// A site fetches a version whose outcome overtakes its push, as it can if the store has no latency.
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, Profile: "firm-slow", SiteCount: 2, StoreNodeCount: 1})
	writer, reader := running.NewClient(0), running.NewClient(1)
	for _, style := range workload.ListSaveStyles() {
		path, content := "plan"+style.Extension(), workload.NewVersion(sizeBytes).GenerateContent()
		measureSave := func() (sentBytes, receivedBytes int64) {
			sentBytes, receivedBytes = running.GetLink(0).Counters().SentBytes, running.GetLink(1).Counters().ReceivedBytes
			content = slices.Insert(content, sizeBytes/3, workload.NewVersion(sizeBytes/100).GenerateContent()...)
			require.NoError(t, workload.Write(ctx, writer, path, style, content))
			require.NoError(t, workload.WaitForContent(ctx, reader, path, content, time.Minute))
			return running.GetLink(0).Counters().SentBytes - sentBytes, running.GetLink(1).Counters().ReceivedBytes - receivedBytes
		}
		measureSave()
		// The reader's interest in the file reaches the sequencer before this directory does.
		require.NoError(t, workload.CreateDirectories(ctx, reader, string(style)))
		require.NoError(t, workload.WaitForSize(ctx, writer, string(style), 0, time.Minute))
		sentBytes, receivedBytes := measureSave()
		t.Logf("%s: %d bytes sent, %d received", style, sentBytes, receivedBytes)
		assert.Less(t, max(sentBytes, receivedBytes), int64(sizeBytes/10), style)
	}
}
