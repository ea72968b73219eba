package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sitefs/testbed/store/blobs"
	"sitefs/testbed/store/catalog"
)

// maxInlineBytes is the largest body that travels in the consensus log. A blob costs two more syncs.
const maxInlineBytes = 128 << 10

var rangePattern = regexp.MustCompile(`^bytes=(\d{0,18})-(\d{0,18})$`)

func (s *server) putObject(writer http.ResponseWriter, request *s3Request) error {
	ifNoneMatch := request.Header.Get("If-None-Match")
	if ifNoneMatch != "" && ifNoneMatch != "*" {
		return errNotImplemented
	}
	body, err := newVerifiedBody(request.Request, maxObjectBytes)
	if err != nil {
		return err
	}
	command := &catalog.Command{
		Action: catalog.PutObject, Bucket: request.bucket, Key: request.key, IfAbsent: ifNoneMatch == "*", IfMatch: getIfMatch(request),
		Version: catalog.Version{Size: body.size, StorageClass: request.Header.Get("X-Amz-Storage-Class"), Headers: map[string]string{}},
	}
	if body.size <= maxInlineBytes {
		command.Body, err = body.readAll()
	} else {
		now := time.Now()
		command.Version.BlobID, command.BlobUnixMilli = blobs.NewID(now), now.UnixMilli()
		err = s.blobs.Write(request.Context(), command.Version.BlobID, body)
	}
	if err != nil {
		return err
	}
	command.Version.ETag = hex.EncodeToString(body.md5.Sum(nil))
	command.Version.Headers[checksumHeader] = encodeDigest(body.crc32)
	for name, values := range request.Header {
		if strings.HasPrefix(name, "X-Amz-Meta-") || strings.HasPrefix(name, "X-Amz-Server-Side-Encryption") && !strings.Contains(name, "Customer") {
			command.Version.Headers[name] = strings.Join(values, ",")
		}
	}
	result, err := s.executeCommand(request.Context(), command)
	if err != nil {
		return err
	}
	writer.Header().Set("ETag", strconv.Quote(command.Version.ETag))
	setVersionHeaders(writer.Header(), result.VersionID, false)
	return nil
}

func (s *server) deleteObject(writer http.ResponseWriter, request *s3Request) error {
	result, err := s.executeCommand(request.Context(), &catalog.Command{
		Action: catalog.DeleteObject, Bucket: request.bucket, Key: request.key, VersionID: request.query.Get("versionId"), IfMatch: getIfMatch(request),
	})
	if err != nil {
		return err
	}
	setVersionHeaders(writer.Header(), result.VersionID, result.IsDeleteMarker)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) getObject(writer http.ResponseWriter, request *s3Request) error {
	version, inlineBody, err := s.findObject(writer.Header(), request)
	if err != nil {
		return err
	}
	if ifMatch := getIfMatch(request); ifMatch != "" && ifMatch != "*" && ifMatch != version.ETag {
		return catalog.ErrPreconditionFailed
	}
	if request.Header.Get("If-None-Match") == strconv.Quote(version.ETag) {
		writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	offset, length, isPartial := parseRange(request.Header.Get("Range"), version.Size)
	if isPartial && length <= 0 {
		return errInvalidRange
	}
	var body io.ReadSeeker = bytes.NewReader(inlineBody)
	if request.Method == http.MethodGet && (version.StorageClass == "GLACIER" || version.StorageClass == "DEEP_ARCHIVE") {
		return errArchived
	} else if request.Method == http.MethodGet && version.BlobID != "" {
		file, err := s.blobs.OpenBlob(request.Context(), version.BlobID)
		if err != nil {
			return err
		}
		defer file.Close()
		body = file
	}
	if _, err := body.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	if request.Method == http.MethodGet {
		if err := delayRequest(request, s.config.computeTransferTime(length)); err != nil {
			return err
		}
	}
	setObjectHeaders(writer.Header(), version, length)
	if isPartial {
		writer.Header().Del(checksumHeader)
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, version.Size))
		writer.WriteHeader(http.StatusPartialContent)
	}
	if request.Method == http.MethodGet {
		_, _ = io.CopyN(writer, body, length) // After an error the client sees a short body.
	}
	return nil
}

func (s *server) findObject(header http.Header, request *s3Request) (version *catalog.Version, inlineBody []byte, err error) {
	versionID := request.query.Get("versionId")
	err = s.readBucket(request, func(view pebble.Reader, bucket catalog.Bucket) error {
		if version, err = catalog.FindVersion(view, request.bucket, request.key, versionID); err != nil {
			return err
		}
		if version != nil && bucket.Versioning != "" {
			setVersionHeaders(header, version.ID(), version.IsDeleteMarker)
		}
		switch {
		case versionID == "" && (version == nil || version.IsDeleteMarker):
			return catalog.ErrNoSuchKey
		case version == nil:
			return catalog.ErrNoSuchVersion
		case version.IsDeleteMarker:
			return errMethodNotAllowed
		case version.BlobID == "":
			inlineBody, err = catalog.GetInlineBody(view, version)
		}
		return err
	})
	return version, inlineBody, err
}

// parseRange ignores a header that is not one valid byte range, as S3 does.
func parseRange(header string, size int64) (offset, length int64, isPartial bool) {
	match := rangePattern.FindStringSubmatch(header)
	if match == nil {
		return 0, size, false
	}
	first, firstErr := strconv.ParseInt(match[1], 10, 64)
	last, lastErr := strconv.ParseInt(match[2], 10, 64)
	switch {
	case firstErr == nil && lastErr != nil:
		return first, size - first, true
	case firstErr != nil && lastErr == nil:
		return size - min(last, size), min(last, size), true
	case firstErr == nil && first <= last:
		return first, min(last+1, size) - first, true
	}
	return 0, size, false
}

func getIfMatch(request *s3Request) string { return strings.Trim(request.Header.Get("If-Match"), `"`) }

func setVersionHeaders(header http.Header, versionID string, isDeleteMarker bool) {
	if versionID != "" {
		header.Set("X-Amz-Version-Id", versionID)
	}
	if isDeleteMarker {
		header.Set("X-Amz-Delete-Marker", "true")
	}
}

func setObjectHeaders(header http.Header, version *catalog.Version, length int64) {
	for name, value := range version.Headers {
		header.Set(name, value)
	}
	if version.StorageClass != "" {
		header.Set("X-Amz-Storage-Class", version.StorageClass)
	}
	header.Set("ETag", strconv.Quote(version.ETag))
	header.Set("Last-Modified", time.UnixMilli(version.UnixMilli).UTC().Format(http.TimeFormat))
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
}
