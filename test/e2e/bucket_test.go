package e2e

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/stored/storedtest"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/store/storetest"
	"sitefs/testbed/workload"
)

func TestCollectThenVerifyThenExportWithoutGateways(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, NoDelay: true, SiteCount: 2, StoreNodeCount: 1})
	access, writer, reader := running.Store(), running.NewClient(0), running.NewClient(1)
	bucket := storetest.NewClient(t, s3store.Config{
		Endpoints: []string{"http://" + access.Addresses[0]}, Region: "us-east-1", Bucket: access.Bucket, PathStyle: true,
		AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey,
	})
	requireOutput := func(expectedCode int, expected string, arguments ...string) string {
		t.Helper()
		command := running.NewProductCommand(ctx, append(arguments, "--config", running.Description().Sites[0].ConfigFile)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedCode, command.ProcessState.ExitCode(), string(output))
		require.Contains(t, string(output), expected)
		return string(output)
	}
	saveFile := func(path string, content []byte) {
		require.NoError(t, writer.Run(ctx, time.Minute, func(share *smb2.Share) error { return share.WriteFile(path, content, 0o644) }))
		require.NoError(t, workload.WaitForContent(ctx, reader, path, content, time.Minute))
	}
	large := storedtest.GenerateData(1, 6<<20)
	saveFile("deleted", []byte("gone"))
	require.NoError(t, writer.Run(ctx, time.Minute, func(share *smb2.Share) error { return share.Remove("deleted") }))
	requireOutput(0, "", "drain")
	saveFile("large", large)
	large[0]++
	saveFile("large", large)

	// A site that is cut off has renamed a file that the other one then replaces.
	saveFile("plan", []byte("first"))
	running.Apply(cluster.Partition, "site02")
	require.NoError(t, reader.Run(ctx, time.Minute, func(share *smb2.Share) error { return share.Rename("plan", "renamed") }))
	require.NoError(t, writer.Run(ctx, time.Minute, func(share *smb2.Share) error { return share.WriteFile("plan", []byte("second"), 0o644) }))
	requireOutput(0, "", "drain")
	requireOutput(2, "means minutes", "gc", "--retention", "6m")
	requireOutput(2, "--retention", "gc", "--retention", "0d")
	requireOutput(0, "Would delete 0 versions", "gc", "--dry-run")
	// gc reads the store's clock in whole seconds, so wait until that has passed the last save.
	for deadline := time.Now().Truncate(time.Second).Add(time.Second); time.Now().Before(deadline); {
		requireOutput(0, "Would delete", "gc", "--dry-run", "--retention", "0.001s")
	}
	requireOutput(3, `site "site02"`, "gc", "--force", "--retention", "0.001s", "--timeout", "2s")
	running.Apply(cluster.Heal, "site02")
	require.NoError(t, workload.WaitForContent(ctx, writer, "renamed", []byte("first"), time.Minute))
	var summary struct {
		Counts struct {
			VersionCount   int `json:"deleted_versions"`
			TombstoneCount int `json:"deleted_tombstones"`
		}
	}
	for line := range strings.Lines(requireOutput(0, `"message_type":"summary"`, "gc", "--force", "--retention", "0.001s", "--json")) {
		_ = json.Unmarshal([]byte(line), &summary) // Log lines are not JSON.
	}
	require.GreaterOrEqual(t, summary.Counts.VersionCount, 3)
	require.Equal(t, 1, summary.Counts.TombstoneCount)
	saveFile("deleted", []byte("again"))
	requireOutput(0, "findings: 0", "verify", "--read-content")

	running.Apply(cluster.Kill, "site01", "site02")
	outputDirectory, bucketURL := t.TempDir(), "s3://"+access.Bucket
	for _, destination := range []string{outputDirectory, bucketURL + "/exported"} {
		requireOutput(0, "4 written", "export", destination)
		requireOutput(0, "0 written (0 B), 4 unchanged", "export", destination+"/")
		requireOutput(0, "0 written (0 B), 4 unchanged", "export", destination, "--work-directory", t.TempDir())
	}
	for path, expected := range map[string][]byte{"large": large, "plan": []byte("second"), "renamed": []byte("first"), "deleted": []byte("again")} {
		actual, err := fs.ReadFile(os.DirFS(outputDirectory), path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		object, err := bucket.Get(ctx, "exported/"+path, objectstore.GetOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, object.Body)
	}
	_, err := bucket.Put(ctx, "exported/plan", []byte("theirs"), objectstore.Condition{})
	require.NoError(t, err)
	requireOutput(3, "occupied: plan", "export", bucketURL+"/exported")
	requireOutput(2, "overlaps", "export", bucketURL)
	requireOutput(5, "missing", "export", "--path", "missing", outputDirectory)

	packs, err := bucket.ListVersions(ctx, objectstore.ListOptions{Prefix: ".sitefs/packs/"})
	require.NoError(t, err)
	for _, pack := range packs.Objects {
		require.NoError(t, bucket.Delete(ctx, pack.Key, pack.VersionID))
	}
	requireOutput(3, "content: large", "verify")
	requireOutput(3, "damaged: large", "export", filepath.Join(t.TempDir(), "new"))
}
