// Package s3store implements objectstore.Store on the S3 API.
package s3store

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"sitefs/internal/platform/bandwidth"
)

// Config describes a bucket and how to reach it.
type Config struct {
	// Endpoints are the base URLs of equivalent servers, in order of preference. Empty means Amazon S3.
	Endpoints []string
	Region    string // Default: that of the AWS environment, or us-east-1.
	Bucket    string
	// VolumePrefix is the part of the bucket whose top-level directories each have their own budget for retries.
	VolumePrefix string
	// Without AccessKeyID and SecretAccessKey, the standard AWS credential chain applies.
	AccessKeyID     string
	SecretAccessKey string
	PathStyle       bool
	CAFile          string // PEM certificates that replace the system's roots.

	ServerSideEncryption string // Empty for the bucket's default, "AES256", "aws:kms" or "aws:kms:dsse".
	KMSKeyID             string

	// The bandwidth limits apply to the bodies of all requests together. 0 means unlimited.
	UploadBytesPerSecond   int64
	DownloadBytesPerSecond int64

	// StallTimeout is how long a request may make no progress before it fails. Default: 3 seconds.
	StallTimeout time.Duration
}

// Validate reports the first invalid field.
func (c Config) Validate() error {
	encryption := types.ServerSideEncryption(c.ServerSideEncryption)
	usesKMS := encryption == types.ServerSideEncryptionAwsKms || encryption == types.ServerSideEncryptionAwsKmsDsse
	switch {
	case c.Bucket == "":
		return errors.New("bucket is empty")
	case (c.AccessKeyID == "") != (c.SecretAccessKey == ""):
		return errors.New("the access key ID and the secret access key must be set together")
	case !usesKMS && encryption != "" && encryption != types.ServerSideEncryptionAes256:
		return fmt.Errorf("server-side encryption is %q, expected AES256, aws:kms or aws:kms:dsse", encryption)
	case c.KMSKeyID != "" && !usesKMS:
		return fmt.Errorf("a KMS key ID is set, but server-side encryption is %q, expected aws:kms or aws:kms:dsse", encryption)
	case c.UploadBytesPerSecond < 0 || c.DownloadBytesPerSecond < 0 || c.StallTimeout < 0:
		return errors.New("bandwidth limits and the stall timeout must not be negative")
	}
	for _, address := range c.Endpoints {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || !slices.Contains([]string{"http", "https"}, parsed.Scheme) {
			return fmt.Errorf("endpoint is %q, expected an http:// or https:// URL", address)
		}
	}
	return nil
}

// Store implements objectstore.Store. It is safe for concurrent use.
type Store struct {
	config         Config
	region         string
	limits         bandwidth.Limits
	endpoints      []*endpoint
	preferredIndex atomic.Int64
	partSizer      partSizer
	budgets        sync.Map // From target to *objectstore.Budget.
	// unversionedPutCount counts the puts without a version ID since versioning was last confirmed.
	unversionedPutCount atomic.Int64
}

// New returns a Store. It sends no request, so it succeeds while the bucket is unreachable.
func New(ctx context.Context, config Config) (*Store, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("invalid store configuration: %w", err)
	}
	tlsConfig, err := loadTLSConfig(config.CAFile)
	if err != nil {
		return nil, err
	}
	awsConfig := aws.Config{Credentials: credentials.NewStaticCredentialsProvider(config.AccessKeyID, config.SecretAccessKey, "")}
	if config.AccessKeyID == "" {
		if awsConfig, err = awsconfig.LoadDefaultConfig(ctx, awsconfig.WithRegion(config.Region)); err != nil {
			return nil, fmt.Errorf("load AWS credentials: %w", err)
		}
	}
	store := &Store{config: config, region: cmp.Or(config.Region, awsConfig.Region, "us-east-1")}
	store.limits = bandwidth.NewLimits(config.UploadBytesPerSecond, config.DownloadBytesPerSecond)
	for index := range max(1, len(config.Endpoints)) {
		server := newEndpoint(tlsConfig, store.limits, cmp.Or(config.StallTimeout, 3*time.Second))
		server.client = s3.NewFromConfig(awsConfig, func(options *s3.Options) {
			if len(config.Endpoints) > 0 {
				options.BaseEndpoint = &config.Endpoints[index]
			}
			options.Region, options.UsePathStyle, options.HTTPClient = store.region, config.PathStyle, server
			// A retry inside the SDK would turn a put's own success into a 412.
			options.Retryer = aws.NopRetryer{}
			options.ContinueHeaderThresholdBytes = -1 // Expect: 100-continue costs a round trip.
			options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenSupported
			// Readers verify their own checksums and hashes. The SDK's check would make damage in the store
			// look like a network error, and would withhold the object's intact parts from its repair.
			options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		})
		store.endpoints = append(store.endpoints, server)
	}
	for index := 0; len(config.Endpoints) > 1 && index < len(config.Endpoints); index++ {
		server := store.endpoints[index]
		server.alternative = store.endpoints[(index+1)%len(store.endpoints)]
		server.baseURL, _ = url.Parse(config.Endpoints[index]) // Validate has parsed it.
	}
	return store, nil
}

// Limits returns the bandwidth limits, for the site's other connections to share.
func (s *Store) Limits() bandwidth.Limits { return s.limits }

// Close closes the idle connections.
func (s *Store) Close() {
	for _, server := range s.endpoints {
		server.transport.CloseIdleConnections()
	}
}

func loadTLSConfig(caFile string) (*tls.Config, error) {
	config := &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if caFile == "" {
		return config, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("CA file %q contains no PEM certificate", caFile)
	}
	return config, nil
}
