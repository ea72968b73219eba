package admin

import (
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

func TestLifecycleRuleForNoncurrentVersionsIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.openBucket().Client().PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(f.Store().Bucket),
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("old-versions"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new(".sitefs/")},
			NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(500))},
		}}},
	})
	require.NoError(t, err)
	require.Contains(t, f.requireExit(3, 0, "doctor"), "old-versions")
	site, directory := f.Description().Sites[0], t.TempDir()
	for _, arguments := range [][]string{
		{"init", "--config", site.ConfigFile},
		{"import", "--config", site.ConfigFile, "--work-directory", t.TempDir()},
		{"gc", "--config", site.ConfigFile, "--work-directory", t.TempDir()},
		{"join", "--config", filepath.Join(directory, "sitefs.toml"), "--from", site.ConfigFile, "--site", "oslo", "--state-directory", directory},
	} {
		output, err := f.NewProductCommand(t.Context(), arguments...).CombinedOutput()
		require.Error(t, err, arguments[0])
		require.Contains(t, string(output), "old-versions", arguments[0])
	}

	f.Apply(cluster.Kill, site.Name) // A gateway checks at its start, and then each minute.
	f.Apply(cluster.Start, site.Name)
	f.waitForFailedCheck(0, "lifecycle")
	f.connect(0, "alice").save("plan", "drawing")
	f.requireExit(0, 0, "drain")
}
