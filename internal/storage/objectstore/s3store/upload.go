package s3store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const (
	minPartBytes    = 16 << 20
	maxPartCount    = 10_000
	partConcurrency = 4
	// maxUploadAttempts ends the retries of a request that is refused for an unclassified reason.
	maxUploadAttempts = 12
	abortTimeout      = 10 * time.Second
)

// ObjectHead describes an object, with its user metadata as ReadMetadata returns it.
type ObjectHead struct {
	objectstore.Version
	Size     int64
	Metadata map[string]string
}

// Head describes the current version of key.
func (s *Store) Head(ctx context.Context, key string) (ObjectHead, error) {
	output, err := s.headObject(ctx, key, "")
	if err != nil {
		return ObjectHead{}, err
	}
	return ObjectHead{Version: newVersion(output.ETag, output.VersionId), Size: aws.ToInt64(output.ContentLength), Metadata: output.Metadata}, nil
}

// ReadMetadata returns the x-amz-meta headers of a version, by the rest of their names in lowercase.
func (s *Store) ReadMetadata(ctx context.Context, key, versionID string) (map[string]string, error) {
	output, err := s.headObject(ctx, key, versionID)
	if err != nil {
		return nil, err
	}
	return output.Metadata, nil
}

func (s *Store) headObject(ctx context.Context, key, versionID string) (*s3.HeadObjectOutput, error) {
	output, err := sendRequest(ctx, s, target{objectstore.OperationGet, key}, repeatable, func(client *s3.Client) (*s3.HeadObjectOutput, error) {
		output, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.config.Bucket, Key: &key, VersionId: omitEmpty(versionID)})
		if err != nil {
			return nil, err
		}
		return output, checkETag(output.ETag)
	})
	if getStatusCode(err) == http.StatusNotFound {
		err = objectstore.ErrNotFound
	} else if getStatusCode(err) == http.StatusBadRequest { // Only the response to a GET has the reason.
		if _, getErr := s.getPart(ctx, key, objectstore.GetOptions{VersionID: versionID, Length: 1}); errors.Is(getErr, objectstore.ErrAccessDenied) {
			err = getErr
		}
	}
	objectstore.RecordAttempt(ctx, objectstore.OperationGet, key, err)
	if err != nil {
		return nil, fmt.Errorf("head %q: %w", key, err)
	}
	return output, nil
}

// retryUpload repeats attempt after errors that are not classified.
func retryUpload[Output any](ctx context.Context, attempt func() (Output, error)) (output Output, err error) {
	backoff := platform.Backoff{Minimum: 50 * time.Millisecond, Maximum: 10 * time.Second}
	for attemptCount := 1; ; attemptCount++ {
		output, err = attempt()
		isFinal := objectstore.IsClassified(err) || getStatusCode(err) == http.StatusNotImplemented || attemptCount == maxUploadAttempts
		if err == nil || isFinal || backoff.Sleep(ctx, platform.System{}) != nil {
			return output, err
		}
	}
}

func sendWithRetries[Output any](ctx context.Context, s *Store, key string, send func(*s3.Client) (Output, error)) (Output, error) {
	return retryUpload(ctx, func() (Output, error) {
		return sendRequest(ctx, s, target{objectstore.OperationPut, key}, unrepeatable, send)
	})
}

// Upload stores size bytes of content with user metadata, in parts if it is large. It retries, and needs no versioning.
func (s *Store) Upload(ctx context.Context, key string, content io.Reader, size int64, metadata map[string]string, condition objectstore.Condition) (objectstore.Version, error) {
	if size <= minPartBytes {
		body := make([]byte, size)
		if _, err := io.ReadFull(content, body); err != nil {
			return objectstore.Version{}, err
		}
		return retryUpload(ctx, func() (objectstore.Version, error) { return s.putObject(ctx, key, body, metadata, condition) })
	}
	upload, err := sendWithRetries(ctx, s, key, func(client *s3.Client) (*s3.CreateMultipartUploadOutput, error) {
		return client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: &s.config.Bucket, Key: &key, Metadata: metadata, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
			ServerSideEncryption: types.ServerSideEncryption(s.config.ServerSideEncryption), SSEKMSKeyId: omitEmpty(s.config.KMSKeyID),
		})
	})
	if err != nil {
		return objectstore.Version{}, fmt.Errorf("start the multipart upload of %q: %w", key, err)
	}
	input := &s3.CompleteMultipartUploadInput{Bucket: &s.config.Bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{}}
	input.IfNoneMatch, input.IfMatch = formatCondition(condition)
	var output *s3.CompleteMultipartUploadOutput
	if input.MultipartUpload.Parts, err = s.uploadParts(ctx, key, upload.UploadId, content, size); err == nil {
		output, err = sendWithRetries(ctx, s, key, func(client *s3.Client) (*s3.CompleteMultipartUploadOutput, error) {
			output, err := client.CompleteMultipartUpload(ctx, input)
			if err != nil {
				return nil, err
			}
			return output, checkETag(output.ETag)
		})
	}
	if err == nil {
		return newVersion(output.ETag, output.VersionId), nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_, abortErr := sendRequest(ctx, s, target{objectstore.OperationDelete, key}, repeatable, func(client *s3.Client) (*s3.AbortMultipartUploadOutput, error) {
		return client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &s.config.Bucket, Key: &key, UploadId: upload.UploadId})
	})
	return objectstore.Version{}, fmt.Errorf("upload %q in parts: %w", key, errors.Join(err, abortErr))
}

func (s *Store) uploadParts(ctx context.Context, key string, uploadID *string, content io.Reader, size int64) ([]types.CompletedPart, error) {
	partBytes := max(minPartBytes, size/maxPartCount+1)
	parts := make([]types.CompletedPart, (size+partBytes-1)/partBytes)
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(partConcurrency)
	var readErr error
	for index := 0; index < len(parts) && ctx.Err() == nil; index++ {
		body, number := make([]byte, min(partBytes, size-int64(index)*partBytes)), aws.Int32(int32(index+1))
		if _, readErr = io.ReadFull(content, body); readErr != nil {
			break
		}
		uploads.Go(func() error {
			output, err := sendWithRetries(ctx, s, key, func(client *s3.Client) (*s3.UploadPartOutput, error) {
				return client.UploadPart(ctx, &s3.UploadPartInput{
					Bucket: &s.config.Bucket, Key: &key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(body), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
				})
			})
			if err == nil {
				parts[index] = types.CompletedPart{PartNumber: number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32}
			}
			return err
		})
	}
	interruptErr := ctx.Err()
	return parts, cmp.Or(uploads.Wait(), readErr, interruptErr)
}
