package s3store

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"sitefs/internal/storage/objectstore"
)

func (r LifecycleRule) usesTiering() bool {
	return slices.Contains(slices.Concat(r.CurrentStorageClasses, r.NoncurrentStorageClasses), string(types.StorageClassIntelligentTiering))
}

// addTieringRules adds a rule for each prefix that rules move to Intelligent-Tiering and that has an archive tier
// there. Such objects must be restored before a read, like those in GLACIER.
func (s *Store) addTieringRules(ctx context.Context, rules []LifecycleRule) ([]LifecycleRule, error) {
	if !slices.ContainsFunc(rules, LifecycleRule.usesTiering) {
		return rules, nil
	}
	prefixes, err := s.listArchiveTierPrefixes(ctx)
	isDenied := errors.Is(err, objectstore.ErrAccessDenied)
	if err != nil && !isDenied && getStatusCode(err) != http.StatusNotImplemented {
		return nil, s.wrapBucketError("get the Intelligent-Tiering configurations of", err)
	}
	for index, rule := range rules {
		rules[index].HasUnknownTiers = rule.usesTiering() && isDenied
		for _, prefix := range prefixes {
			if rule.usesTiering() && (strings.HasPrefix(prefix, rule.Prefix) || strings.HasPrefix(rule.Prefix, prefix)) {
				rules = append(rules, LifecycleRule{ID: rule.ID, Prefix: max(prefix, rule.Prefix), CurrentStorageClasses: []string{string(types.StorageClassGlacier)}})
			}
		}
	}
	return rules, nil
}

// listArchiveTierPrefixes returns the prefix of each enabled configuration. All of them activate an archive tier.
func (s *Store) listArchiveTierPrefixes(ctx context.Context) (prefixes []string, _ error) {
	for input := (s3.ListBucketIntelligentTieringConfigurationsInput{Bucket: &s.config.Bucket}); ; {
		output, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.ListBucketIntelligentTieringConfigurationsOutput, error) {
			return client.ListBucketIntelligentTieringConfigurations(ctx, &input)
		})
		if err != nil {
			return nil, err
		}
		for _, configuration := range output.IntelligentTieringConfigurationList {
			var prefix *string
			if filter := configuration.Filter; filter != nil && filter.And != nil {
				prefix = filter.And.Prefix
			} else if filter != nil {
				prefix = filter.Prefix
			}
			if configuration.Status == types.IntelligentTieringStatusEnabled {
				prefixes = append(prefixes, aws.ToString(prefix))
			}
		}
		if input.ContinuationToken = output.NextContinuationToken; aws.ToString(input.ContinuationToken) == "" {
			return prefixes, nil
		}
	}
}
