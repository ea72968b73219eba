package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

func TestScatteredEditOfALargeFileIsUploadedAsADelta(t *testing.T) {
	t.Parallel()
	const sizeBytes = 10 << 20
	ctx := t.Context()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, SiteCount: 2, StoreNodeCount: 1})
	writer, reader := running.NewClient(0), running.NewClient(1)
	for _, style := range []workload.SaveStyle{workload.StyleInPlace, workload.StyleRename, workload.StyleBackup} {
		path, content := string(style)+style.Extension(), workload.NewVersion(sizeBytes).GenerateContent()
		measureSave := func() (sentBytes, receivedBytes int64) {
			sentBytes, receivedBytes = running.GetLink(0).Counters().SentBytes, running.GetLink(1).Counters().ReceivedBytes
			for offset := 0; offset < sizeBytes; offset += 20_000 {
				content[offset]++
			}
			require.NoError(t, workload.Write(ctx, writer, path, style, content))
			require.NoError(t, workload.WaitForContent(ctx, reader, path, content, time.Minute))
			return running.GetLink(0).Counters().SentBytes - sentBytes, running.GetLink(1).Counters().ReceivedBytes - receivedBytes
		}
		measureSave()
		// A round trip through the feed, in which the writer learns that the first version is stored.
		require.NoError(t, workload.Write(ctx, writer, path+".txt", workload.StyleInPlace, []byte("text")))
		require.NoError(t, workload.WaitForContent(ctx, reader, path+".txt", []byte("text"), time.Minute))
		sentBytes, receivedBytes := measureSave()
		t.Logf("%s: %d bytes sent, %d received", style, sentBytes, receivedBytes)
		// A reader fetches a pack whose push its outcome has overtaken, so only the upload has a bound.
		assert.Less(t, sentBytes, int64(sizeBytes/20), style)
	}
}
