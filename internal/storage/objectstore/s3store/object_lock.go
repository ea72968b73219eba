package s3store

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"sitefs/internal/storage/objectstore"
)

// CheckObjectLock returns an error that wraps objectstore.ErrUnsupportedStore if the bucket locks every
// new object. Object Lock without a default retention is harmless.
func (s *Store) CheckObjectLock(ctx context.Context) error {
	output, err := sendRequest(ctx, s, target{}, repeatable, func(client *s3.Client) (*s3.GetObjectLockConfigurationOutput, error) {
		return client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: &s.config.Bucket})
	})
	if getErrorCode(err) == "ObjectLockConfigurationNotFoundError" || getStatusCode(err) == http.StatusNotImplemented {
		return nil
	}
	if err != nil {
		return s.wrapBucketError("get the Object Lock configuration of", err)
	}
	if lock := output.ObjectLockConfiguration; lock != nil && lock.Rule != nil && lock.Rule.DefaultRetention != nil {
		return fmt.Errorf("%w: Object Lock has a default retention (mode %s), under which inbox objects, trimmed batches and expired versions cannot be deleted",
			objectstore.ErrUnsupportedStore, lock.Rule.DefaultRetention.Mode)
	}
	return nil
}

// isLockRefusal recognizes the messages of Amazon S3 and of MinIO. Neither has an error code for it.
func isLockRefusal(err error) bool {
	code := getErrorCode(err)
	return code == "AccessDenied" && strings.Contains(err.Error(), "protected by object lock") || code == "InvalidRequest" && strings.Contains(err.Error(), "WORM protected")
}
