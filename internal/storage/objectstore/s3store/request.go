package s3store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"sitefs/internal/storage/objectstore"
)

// repeatability says whether a request may go to another endpoint after an unknown outcome.
type repeatability bool

const (
	repeatable   repeatability = true
	unrepeatable repeatability = false
)

// sendRequest calls send with the preferred endpoint's client. A failure makes the next endpoint the
// preferred one, and the request follows it there if it is repeatable or was never sent. A hedged
// attempt starts at a later endpoint, which becomes the preferred one if that stays silent meanwhile.
// Every attempt draws on the budget of t.
func sendRequest[Output any](ctx context.Context, s *Store, t target, isRepeatable repeatability, send func(*s3.Client) (Output, error)) (output Output, err error) {
	endpointCount := int64(len(s.endpoints))
	preferredIndex, startTime := s.preferredIndex.Load(), time.Now()
	index := (preferredIndex + int64(objectstore.GetAttemptIndex(ctx))) % endpointCount
	for range endpointCount {
		isSent := false
		err = s.getBudget(t).RunAttempt(ctx, t.operation, t.key, func() (err error) {
			isSent = true
			output, err = send(s.endpoints[index].client)
			return classifyError(err)
		})
		if err == nil || !isSent || isStoreRefusal(err) || errors.Is(ctx.Err(), context.Canceled) {
			break
		}
		nextIndex := (index + 1) % endpointCount
		s.switchEndpoint(index, nextIndex)
		index = nextIndex
		if ctx.Err() != nil || isRepeatable == unrepeatable && !isDialError(err) {
			break
		}
	}
	if isPreferredSilent := s.endpoints[preferredIndex].lastReceiveTime.Load().Before(startTime); err == nil && isPreferredSilent {
		s.switchEndpoint(preferredIndex, index)
	}
	return output, err
}

// switchEndpoint prefers the endpoint nextIndex if index is still the preferred one. It closes the idle connections
// of index, which would otherwise hold hundreds of file descriptors at both ends for minutes.
func (s *Store) switchEndpoint(index, nextIndex int64) {
	if index != nextIndex && s.preferredIndex.CompareAndSwap(index, nextIndex) {
		s.endpoints[index].transport.CloseIdleConnections()
	}
}

// isStoreRefusal reports whether err is a 4xx response that every endpoint would give. That of a proxy or a web
// server has no S3 error code, for which the SDK substitutes the status text.
func isStoreRefusal(err error) bool {
	responseErr, ok := errors.AsType[*smithyhttp.ResponseError](err)
	if !ok || responseErr.HTTPStatusCode()/100 != 4 {
		return false
	}
	response := responseErr.Response
	hasErrorCode := !slices.Contains([]string{"", strings.ReplaceAll(http.StatusText(response.StatusCode), " ", "")}, getErrorCode(err))
	mayOmitBody := response.Request.Method == http.MethodHead || errors.Is(err, objectstore.ErrPreconditionFailed) || errors.Is(err, objectstore.ErrInvalidRange)
	return hasErrorCode || mayOmitBody || hasS3Headers(response)
}

func isDialError(err error) bool {
	networkErr, ok := errors.AsType[*net.OpError](err)
	return ok && networkErr.Op == "dial"
}

func getStatusCode(err error) int {
	if responseErr, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return responseErr.HTTPStatusCode()
	}
	return 0
}

func getErrorCode(err error) string {
	if apiErr, ok := errors.AsType[smithy.APIError](err); ok {
		return apiErr.ErrorCode()
	}
	return ""
}

// classifyError adds the matching objectstore error. A 404 counts only if its code names the key or
// version: a missing bucket or a misconfigured proxy must not look like an absent object.
func classifyError(err error) error {
	var class error
	switch code, statusCode := getErrorCode(err), getStatusCode(err); {
	case code == "NoSuchKey", code == "NoSuchVersion":
		class = objectstore.ErrNotFound
	case code == "InvalidArgument" && strings.Contains(err.Error(), "Invalid version id"): // It is from another kind of store.
		class = objectstore.ErrNotFound
	case isLockRefusal(err):
		class = objectstore.ErrLocked
	case code == "InvalidRequest" && strings.Contains(err.Error(), "stored using a form of Server Side Encryption"): // It needs an SSE-C key.
		class = objectstore.ErrAccessDenied
	case code == "InvalidObjectState":
		class = objectstore.ErrArchived
	case statusCode == http.StatusPreconditionFailed:
		class = objectstore.ErrPreconditionFailed
	case statusCode == http.StatusRequestedRangeNotSatisfiable:
		class = objectstore.ErrInvalidRange
	case statusCode == http.StatusTooManyRequests, statusCode == http.StatusServiceUnavailable:
		class = objectstore.ErrThrottled
	case code == "RequestTimeTooSkewed": // The SDK signs the next request with the time of this response.
		return err
	case statusCode == http.StatusForbidden, statusCode == http.StatusUnauthorized, code == "NoSuchBucket", code == "InvalidBucketName":
		class = objectstore.ErrAccessDenied
	default:
		return err
	}
	return fmt.Errorf("%w: %w", class, err)
}

// getErrorResponseTime returns the Date header of the response that caused err.
func getErrorResponseTime(err error) (time.Time, bool) {
	responseErr, ok := errors.AsType[*smithyhttp.ResponseError](err)
	if !ok {
		return time.Time{}, false
	}
	serverTime, err := http.ParseTime(responseErr.Response.Header.Get("Date"))
	return serverTime, err == nil
}
