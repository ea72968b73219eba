package store

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"

	"sitefs/testbed/store/catalog"
	"sitefs/testbed/store/consensus"
)

// S3 error codes that do not come from the catalog.
const (
	errAccessDenied        catalog.Refusal = "AccessDenied"
	errInvalidAccessKey    catalog.Refusal = "InvalidAccessKeyId"
	errSignatureMismatch   catalog.Refusal = "SignatureDoesNotMatch"
	errTimeSkewed          catalog.Refusal = "RequestTimeTooSkewed"
	errArchived            catalog.Refusal = "InvalidObjectState"
	errNoLifecycle         catalog.Refusal = "NoSuchLifecycleConfiguration"
	errMethodNotAllowed    catalog.Refusal = "MethodNotAllowed"
	errConditionalConflict catalog.Refusal = "ConditionalRequestConflict"
	errInvalidRange        catalog.Refusal = "InvalidRange"
	errNotImplemented      catalog.Refusal = "NotImplemented"
	errSlowDown            catalog.Refusal = "SlowDown"
	errUnavailable         catalog.Refusal = "ServiceUnavailable"
	errInvalidBucketName   catalog.Refusal = "InvalidBucketName"
	errKeyTooLong          catalog.Refusal = "KeyTooLongError"
	errEntityTooLarge      catalog.Refusal = "EntityTooLarge"
	errIncompleteBody      catalog.Refusal = "IncompleteBody"
	errMissingLength       catalog.Refusal = "MissingContentLength"
	errBadDigest           catalog.Refusal = "BadDigest"
	errContentHashMismatch catalog.Refusal = "XAmzContentSHA256Mismatch"
	errMalformedXML        catalog.Refusal = "MalformedXML"
)

func getStatusCode(code catalog.Refusal) int {
	switch code {
	case errAccessDenied, errInvalidAccessKey, errSignatureMismatch, errTimeSkewed, errArchived:
		return http.StatusForbidden
	case catalog.ErrNoSuchBucket, catalog.ErrNoSuchKey, catalog.ErrNoSuchVersion, errNoLifecycle:
		return http.StatusNotFound
	case errMethodNotAllowed:
		return http.StatusMethodNotAllowed
	case catalog.ErrBucketExists, errConditionalConflict:
		return http.StatusConflict
	case errMissingLength:
		return http.StatusLengthRequired
	case catalog.ErrPreconditionFailed:
		return http.StatusPreconditionFailed
	case errInvalidRange:
		return http.StatusRequestedRangeNotSatisfiable
	case errNotImplemented:
		return http.StatusNotImplemented
	case errSlowDown, errUnavailable:
		return http.StatusServiceUnavailable
	}
	return http.StatusBadRequest
}

func (s *server) writeError(writer http.ResponseWriter, request *s3Request, err error) {
	code, isRefusal := errors.AsType[catalog.Refusal](err)
	if !isRefusal {
		code = errUnavailable
		if !errors.Is(err, consensus.ErrUnavailable) && !errors.Is(err, context.Canceled) {
			s.config.Logger.Warn("request failed", "method", request.Method, "key", request.key, "error", err)
		}
	}
	writeXML(writer, getStatusCode(code), struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: string(code), Message: err.Error()})
}

func writeXML(writer http.ResponseWriter, statusCode int, document any) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(statusCode)
	// These fail only if the client has disconnected.
	_, _ = io.WriteString(writer, xml.Header)
	_ = xml.NewEncoder(writer).Encode(document)
}
