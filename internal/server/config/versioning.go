package config

import (
	"net/url"
	"slices"
	"strings"
	"time"
)

// amazonVersioningDelay is how long Amazon S3 may answer NoSuchKey for a written object after versioning was first
// enabled, according to the documentation of PutBucketVersioning.
const amazonVersioningDelay = 15 * time.Minute

// GetVersioningDelay returns how long the store needs between enabling versioning and the first write.
func (s Store) GetVersioningDelay() time.Duration {
	if len(s.Endpoints) == 0 || slices.ContainsFunc(s.Endpoints, isAmazonEndpoint) {
		return amazonVersioningDelay
	}
	return 0
}

func isAmazonEndpoint(endpoint string) bool {
	parsed, err := url.Parse(endpoint)
	return err == nil && strings.HasSuffix(strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".cn"), ".amazonaws.com")
}
