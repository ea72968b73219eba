package store

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sitefs/testbed/store/catalog"
)

const maxListKeys = 1000

// listResult is the response of both ListObjectsV2 and ListObjectVersions.
type listResult struct {
	XMLName               xml.Name
	Name                  string
	Prefix                string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	MaxKeys               int
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	NextKeyMarker         string `xml:",omitempty"`
	NextVersionID         string `xml:"NextVersionIdMarker,omitempty"`
	Objects               []listedObject
	CommonPrefixes        []struct{ Prefix string }
}

type listedObject struct {
	XMLName      xml.Name
	Key          string
	VersionID    string `xml:"VersionId,omitempty"`
	IsLatest     *bool
	LastModified string
	ETag         string `xml:",omitempty"`
	Size         *int64
	StorageClass string `xml:",omitempty"`
}

func (s *server) listObjects(writer http.ResponseWriter, request *s3Request) error {
	lastKey, err := base64.RawURLEncoding.DecodeString(request.query.Get("continuation-token"))
	if err != nil {
		return catalog.ErrInvalidArgument
	}
	return s.writeListing(writer, request, catalog.Query{AfterKey: cmp.Or(string(lastKey), request.query.Get("start-after"))})
}

func (s *server) listVersions(writer http.ResponseWriter, request *s3Request) error {
	return s.writeListing(writer, request, catalog.Query{
		AfterKey: request.query.Get("key-marker"), AfterVersionID: request.query.Get("version-id-marker"), IncludeVersions: true,
	})
}

func (s *server) writeListing(writer http.ResponseWriter, request *s3Request, query catalog.Query) error {
	maxKeys, err := strconv.Atoi(cmp.Or(request.query.Get("max-keys"), strconv.Itoa(maxListKeys)))
	query.Bucket, query.MaxKeys = request.bucket, min(maxKeys, maxListKeys)
	query.Prefix, query.Delimiter = request.query.Get("prefix"), request.query.Get("delimiter")
	if err != nil || maxKeys < 0 || !isValidKey(query.Prefix) || !isValidKey(query.Delimiter) || !isValidKey(query.AfterKey) {
		return catalog.ErrInvalidArgument
	}
	var rows []catalog.Row
	result := listResult{XMLName: xml.Name{Local: "ListBucketResult"}, Name: request.bucket, MaxKeys: query.MaxKeys}
	err = s.readBucket(request, func(view pebble.Reader, _ catalog.Bucket) error {
		rows, result.IsTruncated, err = catalog.List(view, query)
		return err
	})
	if err != nil {
		return err
	}
	encodeKey := func(key string) string { return key }
	if request.query.Get("encoding-type") == "url" {
		result.EncodingType, encodeKey = "url", url.QueryEscape
	}
	if query.IncludeVersions {
		result.XMLName.Local = "ListVersionsResult"
	}
	result.Prefix, result.Delimiter, result.KeyCount = encodeKey(query.Prefix), encodeKey(query.Delimiter), len(rows)
	for _, row := range rows {
		if row.Version == nil {
			result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix string }{encodeKey(row.Key)})
		} else {
			result.Objects = append(result.Objects, newListedObject(encodeKey(row.Key), row, query.IncludeVersions))
		}
	}
	if result.IsTruncated {
		last := rows[len(rows)-1]
		if !query.IncludeVersions {
			result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last.Key))
		} else if result.NextKeyMarker = encodeKey(last.Key); last.Version != nil {
			result.NextVersionID = last.Version.ID()
		}
	}
	writeXML(writer, http.StatusOK, result)
	return nil
}

func newListedObject(encodedKey string, row catalog.Row, includeVersions bool) listedObject {
	version := row.Version
	object := listedObject{
		XMLName: xml.Name{Local: "Contents"}, Key: encodedKey,
		LastModified: time.UnixMilli(version.UnixMilli).UTC().Format("2006-01-02T15:04:05.000Z"),
	}
	if includeVersions {
		object.XMLName.Local, object.VersionID, object.IsLatest = "Version", version.ID(), &row.IsLatest
	}
	if version.IsDeleteMarker {
		object.XMLName.Local = "DeleteMarker"
	} else {
		object.ETag, object.Size, object.StorageClass = strconv.Quote(version.ETag), &version.Size, cmp.Or(version.StorageClass, "STANDARD")
	}
	return object
}
