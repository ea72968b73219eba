package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// CreateBucket creates the bucket, without versioning. It succeeds if the caller already owns it.
func (s *Store) CreateBucket(ctx context.Context) error {
	input := s3.CreateBucketInput{Bucket: &s.config.Bucket}
	if s.region != "us-east-1" {
		input.CreateBucketConfiguration = &types.CreateBucketConfiguration{LocationConstraint: types.BucketLocationConstraint(s.region)}
	}
	_, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.CreateBucketOutput, error) {
		return client.CreateBucket(ctx, &input)
	})
	if getErrorCode(err) == "BucketAlreadyOwnedByYou" {
		return nil
	}
	return s.wrapBucketError("create", err)
}

// EnableVersioning turns on versioning for the bucket.
func (s *Store) EnableVersioning(ctx context.Context) error {
	_, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.PutBucketVersioningOutput, error) {
		return client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket:                  &s.config.Bucket,
			VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
	})
	return s.wrapBucketError("enable versioning of", err)
}

// GetVersioningStatus returns "Enabled", "Suspended", or "" if versioning was never enabled.
func (s *Store) GetVersioningStatus(ctx context.Context) (string, error) {
	output, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.GetBucketVersioningOutput, error) {
		output, err := client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &s.config.Bucket})
		if err == nil && output.Status == "" && !hasS3Headers(awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)) {
			err = fmt.Errorf("%w: no versioning configuration", errIncompleteResponse)
		}
		return output, err
	})
	if err != nil {
		return "", s.wrapBucketError("get the versioning status of", err)
	}
	return string(output.Status), nil
}

// GetServerTime returns the store's clock, to the second. It also works when the local clock is so
// far off that the store refuses the request.
func (s *Store) GetServerTime(ctx context.Context) (time.Time, error) {
	output, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.HeadBucketOutput, error) {
		return client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &s.config.Bucket})
	})
	if err == nil {
		if serverTime, ok := awsmiddleware.GetServerTime(output.ResultMetadata); ok {
			return serverTime, nil
		}
	} else if serverTime, ok := getErrorResponseTime(err); ok {
		return serverTime, nil
	}
	return time.Time{}, s.wrapBucketError("get the server time of", cmp.Or(err, errors.New("the response has no Date header")))
}

// LifecycleRule summarizes what an enabled lifecycle rule does to the objects under Prefix. Filters
// by tag and size are ignored, so the rule may apply to fewer objects.
type LifecycleRule struct {
	ID                       string
	Prefix                   string
	ExpiresCurrent           bool
	ExpiresNoncurrent        bool
	NoncurrentDays           int      // The age at which noncurrent versions expire.
	CurrentStorageClasses    []string // The targets of transitions of current versions.
	NoncurrentStorageClasses []string
	// HasUnknownTiers means that the rule uses Intelligent-Tiering, whose configuration the credentials cannot read.
	HasUnknownTiers bool
}

// GetLifecycleRules returns the bucket's enabled lifecycle rules.
func (s *Store) GetLifecycleRules(ctx context.Context) (rules []LifecycleRule, err error) {
	output, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.GetBucketLifecycleConfigurationOutput, error) {
		return client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &s.config.Bucket})
	})
	if getErrorCode(err) == "NoSuchLifecycleConfiguration" {
		return nil, nil
	}
	if err != nil {
		return nil, s.wrapBucketError("get the lifecycle rules of", err)
	}
	for _, rule := range output.Rules {
		if rule.Status == types.ExpirationStatusEnabled {
			rules = append(rules, summarizeRule(rule))
		}
	}
	return s.addTieringRules(ctx, rules)
}

func summarizeRule(rule types.LifecycleRule) LifecycleRule {
	summary := LifecycleRule{ID: aws.ToString(rule.ID), Prefix: aws.ToString(rule.Prefix)} //nolint:staticcheck // Old rules use Prefix.
	if filter := rule.Filter; filter != nil && filter.And != nil {
		summary.Prefix = aws.ToString(filter.And.Prefix)
	} else if filter != nil && filter.Prefix != nil {
		summary.Prefix = *filter.Prefix
	}
	if expiration := rule.Expiration; expiration != nil {
		summary.ExpiresCurrent = expiration.Date != nil || aws.ToInt32(expiration.Days) > 0
	}
	if expiration := rule.NoncurrentVersionExpiration; expiration != nil {
		summary.ExpiresNoncurrent, summary.NoncurrentDays = true, int(aws.ToInt32(expiration.NoncurrentDays))
	}
	for _, transition := range rule.Transitions {
		summary.CurrentStorageClasses = append(summary.CurrentStorageClasses, string(transition.StorageClass))
	}
	for _, transition := range rule.NoncurrentVersionTransitions {
		summary.NoncurrentStorageClasses = append(summary.NoncurrentStorageClasses, string(transition.StorageClass))
	}
	return summary
}

// Client returns the SDK client of the preferred endpoint, for requests that Store has no method for.
func (s *Store) Client() *s3.Client { return s.endpoints[s.preferredIndex.Load()].client }

func (s *Store) wrapBucketError(action string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s bucket %q: %w", action, s.config.Bucket, err)
}
