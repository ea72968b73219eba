package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"sitefs/internal/storage/objectstore"
)

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, options objectstore.ListOptions) (page objectstore.Page, err error) {
	input := s3.ListObjectsV2Input{
		Bucket:            &s.config.Bucket,
		Prefix:            omitEmpty(options.Prefix),
		Delimiter:         omitEmpty(options.Delimiter),
		StartAfter:        omitEmpty(options.StartAfter),
		ContinuationToken: omitEmpty(options.PageToken),
		MaxKeys:           getMaxKeys(options),
		EncodingType:      types.EncodingTypeUrl, // XML cannot represent every key.
	}
	output, err := sendRequest(ctx, s, target{objectstore.OperationList, options.Prefix}, repeatable, func(client *s3.Client) (*s3.ListObjectsV2Output, error) {
		output, err := client.ListObjectsV2(ctx, &input)
		if err != nil {
			return nil, err
		}
		return output, checkListing(output.IsTruncated, output.NextContinuationToken)
	})
	objectstore.RecordAttempt(ctx, objectstore.OperationList, options.Prefix, err)
	if err != nil {
		return page, fmt.Errorf("list %q: %w", options.Prefix, err)
	}
	decoder := keyDecoder{encoding: output.EncodingType}
	for _, object := range output.Contents {
		page.Objects = append(page.Objects, objectstore.ObjectInfo{
			Version: newVersion(object.ETag, nil), Key: decoder.decodeKey(object.Key), Size: aws.ToInt64(object.Size),
			LastModified: aws.ToTime(object.LastModified), StorageClass: string(object.StorageClass), IsLatest: true,
		})
	}
	page.CommonPrefixes = decoder.decodePrefixes(output.CommonPrefixes)
	if aws.ToBool(output.IsTruncated) {
		page.NextPageToken = aws.ToString(output.NextContinuationToken)
	}
	return page, decoder.err
}

// ListVersions implements objectstore.Store. S3 returns versions and delete markers in separate
// lists, so a marker's position among the noncurrent versions of its key follows from its time.
func (s *Store) ListVersions(ctx context.Context, options objectstore.ListOptions) (page objectstore.Page, err error) {
	versionMarker, keyMarker, _ := strings.Cut(options.PageToken, " ")
	input := s3.ListObjectVersionsInput{
		Bucket:          &s.config.Bucket,
		Prefix:          omitEmpty(options.Prefix),
		Delimiter:       omitEmpty(options.Delimiter),
		KeyMarker:       omitEmpty(cmp.Or(keyMarker, options.StartAfter)),
		VersionIdMarker: omitEmpty(versionMarker),
		MaxKeys:         getMaxKeys(options),
		EncodingType:    types.EncodingTypeUrl,
	}
	output, err := sendRequest(ctx, s, target{objectstore.OperationList, options.Prefix}, repeatable, func(client *s3.Client) (*s3.ListObjectVersionsOutput, error) {
		output, err := client.ListObjectVersions(ctx, &input)
		if err != nil {
			return nil, err
		}
		return output, checkListing(output.IsTruncated, output.NextKeyMarker)
	})
	objectstore.RecordAttempt(ctx, objectstore.OperationList, options.Prefix, err)
	if err != nil {
		return page, fmt.Errorf("list versions of %q: %w", options.Prefix, err)
	}
	decoder := keyDecoder{encoding: output.EncodingType}
	var versions, markers []objectstore.ObjectInfo
	for _, version := range output.Versions {
		versions = append(versions, objectstore.ObjectInfo{
			Version: newVersion(version.ETag, version.VersionId), Key: decoder.decodeKey(version.Key), Size: aws.ToInt64(version.Size),
			LastModified: aws.ToTime(version.LastModified), StorageClass: string(version.StorageClass), IsLatest: aws.ToBool(version.IsLatest),
		})
	}
	for _, marker := range output.DeleteMarkers {
		markers = append(markers, objectstore.ObjectInfo{
			Version: newVersion(nil, marker.VersionId), Key: decoder.decodeKey(marker.Key),
			LastModified: aws.ToTime(marker.LastModified), IsLatest: aws.ToBool(marker.IsLatest), IsDeleteMarker: true,
		})
	}
	page.Objects = mergeDeleteMarkers(versions, markers)
	page.CommonPrefixes = decoder.decodePrefixes(output.CommonPrefixes)
	if aws.ToBool(output.IsTruncated) {
		page.NextPageToken = aws.ToString(output.NextVersionIdMarker) + " " + decoder.decodeKey(output.NextKeyMarker)
	}
	return page, decoder.err
}

// mergeDeleteMarkers merges two lists and keeps the order within each.
func mergeDeleteMarkers(versions, markers []objectstore.ObjectInfo) (merged []objectstore.ObjectInfo) {
	for len(versions) > 0 && len(markers) > 0 {
		version, marker := versions[0], markers[0]
		isMarkerNewer := marker.IsLatest || !version.IsLatest && marker.LastModified.After(version.LastModified)
		if marker.Key < version.Key || marker.Key == version.Key && isMarkerNewer {
			merged, markers = append(merged, marker), markers[1:]
		} else {
			merged, versions = append(merged, version), versions[1:]
		}
	}
	return slices.Concat(merged, versions, markers)
}

func getMaxKeys(options objectstore.ListOptions) *int32 {
	return new(int32(min(cmp.Or(options.MaxKeys, 1000), 1000)))
}

// keyDecoder decodes the keys of one listing and collects the errors.
type keyDecoder struct {
	encoding types.EncodingType
	err      error
}

func (d *keyDecoder) decodeKey(encoded *string) string {
	if d.encoding != types.EncodingTypeUrl {
		return aws.ToString(encoded)
	}
	key, err := url.QueryUnescape(aws.ToString(encoded))
	if err != nil {
		d.err = errors.Join(d.err, fmt.Errorf("decode listed key %q: %w", *encoded, err))
	}
	return key
}

func (d *keyDecoder) decodePrefixes(encoded []types.CommonPrefix) (prefixes []string) {
	for _, commonPrefix := range encoded {
		prefixes = append(prefixes, d.decodeKey(commonPrefix.Prefix))
	}
	return prefixes
}
