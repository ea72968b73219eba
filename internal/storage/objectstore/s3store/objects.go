package s3store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"sitefs/internal/storage/objectstore"
)

// Put implements objectstore.Store. The server verifies a CRC-32 of body.
func (s *Store) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if err := s.confirmVersioning(ctx); err != nil {
		return objectstore.Version{}, fmt.Errorf("put %q: %w", key, err)
	}
	version, err := s.putObject(ctx, key, body, nil, condition)
	if err == nil && cmp.Or(version.VersionID, nullVersionID) == nullVersionID {
		s.unversionedPutCount.Add(1)
		return objectstore.Version{}, fmt.Errorf("put %q returned no version ID: %w", key, cmp.Or(s.confirmVersioning(ctx), errIncompleteResponse))
	}
	return version, err
}

// formatCondition returns the values of If-None-Match and If-Match.
func formatCondition(condition objectstore.Condition) (ifNoneMatch, ifMatch *string) {
	if condition.IfAbsent {
		ifNoneMatch = new("*")
	}
	if condition.IfMatch != "" {
		ifMatch = new(`"` + condition.IfMatch + `"`)
	}
	return ifNoneMatch, ifMatch
}

func (s *Store) putObject(ctx context.Context, key string, body []byte, metadata map[string]string, condition objectstore.Condition) (objectstore.Version, error) {
	input := s3.PutObjectInput{
		Metadata:             metadata,
		Bucket:               &s.config.Bucket,
		Key:                  &key,
		ServerSideEncryption: types.ServerSideEncryption(s.config.ServerSideEncryption),
		SSEKMSKeyId:          omitEmpty(s.config.KMSKeyID),
	}
	input.IfNoneMatch, input.IfMatch = formatCondition(condition)
	output, err := sendRequest(ctx, s, target{objectstore.OperationPut, key}, unrepeatable, func(client *s3.Client) (*s3.PutObjectOutput, error) {
		input.Body = bytes.NewReader(body)
		output, err := client.PutObject(ctx, &input)
		if err != nil {
			return nil, err
		}
		return output, checkETag(output.ETag)
	})
	objectstore.RecordAttempt(ctx, objectstore.OperationPut, key, err)
	if errors.Is(err, objectstore.ErrNotFound) { // If-Match on a missing key.
		err = objectstore.ErrPreconditionFailed
	}
	if err != nil {
		return objectstore.Version{}, fmt.Errorf("put %q: %w", key, err)
	}
	version := newVersion(output.ETag, output.VersionId)
	version.ResponseTime, _ = awsmiddleware.GetServerTime(output.ResultMetadata)
	return version, nil
}

// getPart makes one request.
func (s *Store) getPart(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	input := s3.GetObjectInput{Bucket: &s.config.Bucket, Key: &key, VersionId: omitEmpty(options.VersionID)}
	switch {
	case options.Offset < 0 || options.Length < 0:
		return objectstore.Object{}, fmt.Errorf("get %q at offset %d, length %d: %w", key, options.Offset, options.Length, objectstore.ErrInvalidRange)
	case options.Length > 0:
		input.Range = new(fmt.Sprintf("bytes=%d-%d", options.Offset, options.Offset+options.Length-1))
	case options.Offset > 0:
		input.Range = new(fmt.Sprintf("bytes=%d-", options.Offset))
	}
	var headerTime time.Time
	object, err := sendRequest(ctx, s, target{objectstore.OperationGet, key}, repeatable, func(client *s3.Client) (objectstore.Object, error) {
		output, err := client.GetObject(ctx, &input)
		if err != nil {
			return objectstore.Object{}, err
		}
		defer output.Body.Close()
		if err := checkETag(output.ETag); err != nil {
			return objectstore.Object{}, err
		}
		headerTime = time.Now()
		objectstore.ReportProgress(ctx)
		return readObject(output, options)
	})
	if getStatusCode(err) == http.StatusMethodNotAllowed && options.VersionID != "" { // A delete marker.
		err = objectstore.ErrNotFound
	}
	objectstore.RecordAttempt(ctx, objectstore.OperationGet, key, err)
	if errors.Is(err, objectstore.ErrNotFound) {
		responseTime, _ := getErrorResponseTime(err)
		err = &objectstore.ResponseError{Err: err, ResponseTime: responseTime}
	}
	if err != nil {
		return objectstore.Object{}, fmt.Errorf("get %q: %w", key, err)
	}
	s.partSizer.addSample(len(object.Body), time.Since(headerTime))
	return object, nil
}

// maxPreallocatedBytes bounds the memory that a Content-Length header alone can claim.
const maxPreallocatedBytes = 256 << 20

func readObject(output *s3.GetObjectOutput, options objectstore.GetOptions) (objectstore.Object, error) {
	// Reading to EOF makes the SDK verify the checksum.
	body := bytes.NewBuffer(make([]byte, 0, min(max(aws.ToInt64(output.ContentLength), 0), maxPreallocatedBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(output.Body); err != nil {
		return objectstore.Object{}, fmt.Errorf("read the response body: %w", err)
	}
	object := objectstore.Object{
		Version:      newVersion(output.ETag, cmp.Or(output.VersionId, new(nullVersionID))),
		Body:         body.Bytes(),
		Size:         int64(body.Len()),
		LastModified: aws.ToTime(output.LastModified),
	}
	object.ResponseTime, _ = awsmiddleware.GetServerTime(output.ResultMetadata)
	if options.Offset == 0 && options.Length == 0 {
		return object, nil
	}
	contentRange := aws.ToString(output.ContentRange)
	sizeText, isExpectedRange := strings.CutPrefix(contentRange, fmt.Sprintf("bytes %d-%d/", options.Offset, options.Offset+int64(body.Len())-1))
	var err error
	if object.Size, err = strconv.ParseInt(sizeText, 10, 64); err != nil || !isExpectedRange {
		return objectstore.Object{}, fmt.Errorf("the response has Content-Range %q and %d bytes, expected offset %d", contentRange, body.Len(), options.Offset)
	}
	return object, nil
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, key, versionID string) error {
	input := s3.DeleteObjectInput{Bucket: &s.config.Bucket, Key: &key, VersionId: omitEmpty(versionID)}
	_, err := sendRequest(ctx, s, target{objectstore.OperationDelete, key}, versionID != "", func(client *s3.Client) (*s3.DeleteObjectOutput, error) {
		return client.DeleteObject(ctx, &input)
	})
	objectstore.RecordAttempt(ctx, objectstore.OperationDelete, key, err)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("delete %q: %w", key, err)
	}
	return nil
}

func newVersion(etag, versionID *string) objectstore.Version {
	return objectstore.Version{ETag: strings.Trim(aws.ToString(etag), `"`), VersionID: aws.ToString(versionID)}
}

func omitEmpty(value string) *string {
	if value == "" {
		return nil
	}
	return &value
}
