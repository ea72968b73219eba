package s3store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"sitefs/internal/storage/objectstore"
)

// nullVersionID identifies the version that was written while versioning was not enabled.
const nullVersionID = "null"

// errIncompleteResponse means that a response with status 200 lacks its result. The SDK returns zero values
// for an empty body or a proxy's page. The outcome of the request is unknown.
var errIncompleteResponse = errors.New("incomplete response")

// checkListing requires a listing to state that it is complete, or where it continues.
func checkListing(isTruncated *bool, nextMarker *string) error {
	if isTruncated == nil {
		return fmt.Errorf("%w: the listing has no IsTruncated element", errIncompleteResponse)
	}
	if *isTruncated && aws.ToString(nextMarker) == "" {
		return fmt.Errorf("%w: the listing is truncated and has no continuation marker", errIncompleteResponse)
	}
	return nil
}

// hasS3Headers reports whether response has a request ID or an XML document.
func hasS3Headers(response *smithyhttp.Response) bool {
	return response.Header.Get("X-Amz-Request-Id") != "" || strings.HasPrefix(response.Header.Get("Content-Type"), "application/xml")
}

func checkETag(etag *string) error {
	if aws.ToString(etag) == "" {
		return fmt.Errorf("%w: no ETag", errIncompleteResponse)
	}
	return nil
}

// confirmVersioning returns objectstore.ErrUnversioned from a put without a version ID until the bucket's
// versioning is enabled. Each further put would destroy the null version of its key.
func (s *Store) confirmVersioning(ctx context.Context) error {
	count := s.unversionedPutCount.Load()
	if count == 0 {
		return nil
	}
	status, err := s.GetVersioningStatus(ctx)
	if err != nil {
		return err
	}
	if status != string(types.BucketVersioningStatusEnabled) {
		return fmt.Errorf("%w: the status of bucket %q is %q", objectstore.ErrUnversioned, s.config.Bucket, status)
	}
	s.unversionedPutCount.CompareAndSwap(count, 0)
	return nil
}
