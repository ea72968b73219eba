package e2e

import (
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/store/storetest"
	"sitefs/testbed/workload"
)

func TestImportThenEditOnBothSidesThenRebuildTheIndex(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true, SiteCount: 2, StoreNodeCount: 1})
	access, description := running.Store(), running.Description()
	bucket := storetest.NewClient(t, s3store.Config{
		Endpoints: []string{"http://" + access.Addresses[0]}, Region: "us-east-1", Bucket: access.Bucket, PathStyle: true,
		AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey,
	})
	writer, reader := description.NewClient(0), description.NewClient(1)
	defer writer.Close()
	defer reader.Close()
	putObject := func(key, content string) {
		_, err := bucket.Put(ctx, key, []byte(content), objectstore.Condition{})
		require.NoError(t, err)
	}
	runCommand := func(arguments ...string) (string, error) {
		output, err := running.NewProductCommand(ctx, append(arguments, "--config", description.Sites[0].ConfigFile)...).CombinedOutput()
		return string(output), err
	}
	requireOutput := func(expected string, arguments ...string) {
		output, err := runCommand(arguments...)
		require.NoError(t, err, output)
		require.Contains(t, output, expected)
	}
	saveFile := func(path, content string) {
		require.NoError(t, writer.Run(ctx, time.Minute, func(share *smb2.Share) error {
			if _, err := share.ReadFile(path); err != nil {
				return err
			}
			return share.WriteFile(path, []byte(content), 0o644)
		}))
	}
	requireContent := func(path, expected string) {
		require.NoError(t, workload.WaitForContent(ctx, reader, path, []byte(expected), time.Minute))
	}

	putObject("plans/a.dwg", "original")
	putObject("plans/why?", "question")
	requireOutput(`illegal-name: "plans/why?": the file is named "why_"`, "import", "--dry-run")
	requireOutput("Files: 2 new", "import")
	requireContent("plans/why_", "question")

	require.NoError(t, workload.WaitForContent(ctx, writer, "plans/a.dwg", []byte("original"), time.Minute))
	saveFile("plans/a.dwg", "saved by a user")
	requireContent("plans/a.dwg", "saved by a user")
	putObject("plans/a.dwg", "written by a tool")
	requireOutput("1 changed, 1 unchanged; conflicts: 1", "import")
	requireBothEdits := func() {
		require.NoError(t, workload.WaitUntil(ctx, time.Minute, func() error {
			_, err := workload.FindContents(ctx, reader, "plans", []byte("saved by a user"), []byte("written by a tool"), []byte("question"))
			return err
		}))
	}
	requireBothEdits()

	output, err := runCommand("rebuild-index")
	require.Error(t, err)
	require.Contains(t, output, "in use")
	require.NoError(t, running.ApplyFault(ctx, cluster.Partition, "site01"))
	require.NoError(t, writer.Run(ctx, time.Minute, func(share *smb2.Share) error { return share.WriteFile("pending", []byte("kept"), 0o644) }))
	require.NoError(t, running.ApplyFault(ctx, cluster.Kill, "site01"))
	requireOutput("discarded", "rebuild-index", "--no-compare")
	require.NoError(t, running.ApplyFault(ctx, cluster.Heal, "site01"))
	require.NoError(t, running.ApplyFault(ctx, cluster.Start, "site01"))
	requireContent("pending", "kept")
	requireBothEdits()
}
