package e2e

import (
	"path"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/workload"
)

func TestLargeSaveReachesAReaderWhileItIsWritten(t *testing.T) {
	t.Parallel()
	const sizeBytes, filePath = 24 << 20, "project/model.rvt"
	ctx := t.Context()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, StoreNodeCount: 1})
	writer, reader := running.NewClient(0), running.NewClient(1)
	getReceivedBytes := func(siteIndex int) int64 { return running.GetLink(siteIndex).Counters().ReceivedBytes }
	content := workload.NewVersion(2 << 20).GenerateContent()
	require.NoError(t, workload.CreateDirectories(ctx, writer, "project"))
	require.NoError(t, workload.Write(ctx, writer, filePath, workload.StyleInPlace, content))
	require.NoError(t, workload.WaitForContent(ctx, reader, filePath, content, time.Minute))
	for index, writtenPath := range []string{"project/4F1A.tmp", filePath + ".sb-1234abcd-Xy12Ab/data", filePath + "@", filePath} {
		content, initialBytes := workload.NewVersion(int64(sizeBytes+index)).GenerateContent(), getReceivedBytes(1)
		require.NoError(t, workload.CreateDirectories(ctx, writer, path.Dir(writtenPath)))
		require.NoError(t, writer.Run(ctx, 2*time.Minute, func(share *smb2.Share) error {
			file, err := share.Create(writtenPath)
			require.NoError(t, err)
			_, err = file.Write(content)
			require.NoError(t, err)
			require.Eventually(t, func() bool { return getReceivedBytes(1)-initialBytes > sizeBytes/2 }, 20*time.Second, 10*time.Millisecond, writtenPath)
			if require.NoError(t, file.Close()); writtenPath == filePath {
				return nil
			}
			return share.Rename(writtenPath, filePath)
		}))
		require.NoError(t, workload.WaitForContent(ctx, reader, filePath, content, time.Minute))
		require.Less(t, getReceivedBytes(1)-initialBytes, int64(sizeBytes*3/2), writtenPath)
		// Once the writer lists this directory, its save is stored and the sequencer has the reader's interest.
		marker := "marker" + string(rune('0'+index))
		require.NoError(t, workload.CreateDirectories(ctx, reader, marker))
		require.NoError(t, workload.WaitForSize(ctx, writer, marker, 0, time.Minute))
	}
	require.Less(t, getReceivedBytes(2), int64(sizeBytes/8), "a site that has not read the file")
}
