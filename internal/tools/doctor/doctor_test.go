package doctor

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/testbed/store/storetest"
)

func TestFindsEachProblem(t *testing.T) {
	store := storetest.Start(t, storetest.Options{}).Config
	_, err := storetest.NewClient(t, store).Client().PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &store.Bucket,
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("expire"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: new(int32(90))},
		}}},
	})
	require.NoError(t, err)
	configuration := &config.Config{
		StateDirectory: "/dev/null/state",
		Store: config.Store{
			Bucket: store.Bucket, Prefix: ".sitefs/", Region: "us-east-1", Endpoints: store.Endpoints, PathStyle: true,
			AccessKeyID: store.AccessKeyID, SecretAccessKey: store.SecretAccessKey,
		},
	}
	// The store's port answers, but not as a sequencer.
	configuration.Feed.Sequencers, configuration.Feed.Secret = []string{store.Endpoints[0][len("http://"):]}, "0123456789abcdef0123456789abcdef"
	findings, err := Run(t.Context(), configuration)
	require.NoError(t, err)
	actual := map[string]Severity{}
	for _, finding := range findings {
		actual[finding.Check] = finding.Severity
		require.Equal(t, finding.Severity != SeverityOK, finding.Fix != "", finding.Check)
	}
	require.Equal(t, map[string]Severity{
		"volume": SeverityError, "versioning": SeverityOK, "administrators": SeverityWarning, "conditional writes": SeverityOK, "lifecycle rules": SeverityError,
		"permissions": SeverityWarning, "clock": SeverityOK, "disk": SeverityError, "sequencer": SeverityError, "object lock": SeverityOK, "origin": SeverityOK,
	}, actual)
}

// resettingStore resets the connection of its first delete, and denies the later ones.
type resettingStore struct {
	objectstore.Store
	deleteCount int
}

func (s *resettingStore) Delete(context.Context, string, string) error {
	if s.deleteCount++; s.deleteCount == 1 {
		return syscall.ECONNRESET
	}
	return objectstore.ErrAccessDenied
}

func TestOneResetConnectionIsNoProblem(t *testing.T) {
	finding := bucketChecker{store: &resettingStore{Store: memstore.New(time.Now)}}.checkPermissions(t.Context())
	require.Equal(t, SeverityOK, finding.Severity, finding.Detail)
}
