package store

import (
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"sitefs/internal/platform"
	"sitefs/testbed/store/catalog"
	"sitefs/testbed/store/consensus"
)

const maxKeyBytes = 1024

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

type s3Request struct {
	*http.Request
	bucket, key string
	query       url.Values
}

type route struct {
	requestType string // As counted.
	handle      func(http.ResponseWriter, *s3Request) error
	parameters  []string // The query parameters that handle implements.
}

func (s *server) findRoute(request *s3Request) route {
	listParameters := []string{"prefix", "delimiter", "max-keys", "encoding-type"}
	method, query := request.Method, request.query
	switch {
	case request.bucket == "" || request.Header.Get("X-Amz-Copy-Source") != "":
	case request.key != "" && method == http.MethodPut:
		return route{"put", s.putObject, nil}
	case request.key != "" && (method == http.MethodGet || method == http.MethodHead):
		return route{strings.ToLower(method), s.getObject, []string{"versionId"}}
	case request.key != "" && method == http.MethodDelete:
		return route{"delete", s.deleteObject, []string{"versionId"}}
	case request.key != "":
	case method == http.MethodGet && query.Get("list-type") == "2":
		return route{"list", s.listObjects, append(listParameters, "list-type", "start-after", "continuation-token", "fetch-owner")}
	case method == http.MethodGet && query.Has("versions"):
		return route{"list_versions", s.listVersions, append(listParameters, "versions", "key-marker", "version-id-marker")}
	case query.Has("versioning") && (method == http.MethodGet || method == http.MethodPut):
		return route{"bucket", s.handleVersioning, []string{"versioning"}}
	case query.Has("lifecycle") && (method == http.MethodGet || method == http.MethodPut || method == http.MethodDelete):
		return route{"bucket", s.handleLifecycle, []string{"lifecycle"}}
	case method == http.MethodPut:
		return route{"bucket", s.createBucket, nil}
	case method == http.MethodHead:
		return route{"bucket", s.headBucket, nil}
	}
	return route{"other", func(http.ResponseWriter, *s3Request) error { return errNotImplemented }, nil}
}

// ServeHTTP serves the S3 API and the test endpoints.
func (s *server) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	request := &s3Request{Request: httpRequest, query: httpRequest.URL.Query()}
	request.bucket, request.key, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if request.bucket == "_testbed" {
		s.serveControl(writer, request)
		return
	}
	selected := s.findRoute(request)
	faults := s.faults.Load()
	counted := &countingWriter{ResponseWriter: writer, isDiscarding: rand.Float64() < faults.LostReplyRate}
	if err := s.handleRequest(counted, request, selected, faults); err != nil {
		// A client that is still sending would see a reset instead of the response.
		_, _ = io.CopyN(io.Discard, request.Body, 64<<20)
		s.writeError(counted, request, err)
	}
	s.counter.countRequest(selected.requestType, request, counted.byteCount)
	if counted.isDiscarding {
		panic(http.ErrAbortHandler)
	}
}

func (s *server) handleRequest(writer http.ResponseWriter, request *s3Request, selected route, faults *Faults) error {
	if err := s.verifySignature(request.Request); err != nil {
		return err
	}
	for parameter := range request.query {
		if parameter != "x-id" && !slices.Contains(selected.parameters, parameter) {
			return errNotImplemented
		}
	}
	isConditional := request.Header.Get("If-Match") != "" || request.Header.Get("If-None-Match") != ""
	switch {
	case selected.requestType != "other" && !bucketNamePattern.MatchString(request.bucket):
		return errInvalidBucketName
	case len(request.key) > maxKeyBytes:
		return errKeyTooLong
	case !isValidKey(request.key):
		return catalog.ErrInvalidArgument
	case !s.isReady.Load():
		return consensus.ErrUnavailable
	case rand.Float64() < faults.UnavailableRate:
		return errSlowDown
	case selected.requestType == "put" && isConditional && rand.Float64() < faults.ConflictRate:
		return errConditionalConflict
	}
	latency := s.config.DrawLatency() + time.Duration(faults.LatencyMilliseconds)*time.Millisecond
	latency += s.config.computeTransferTime(request.ContentLength)
	if rand.Float64() < faults.SlowRate {
		latency += time.Second
	}
	if err := delayRequest(request, latency); err != nil {
		return err
	}
	return selected.handle(writer, request)
}

func delayRequest(request *s3Request, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	return platform.Sleep(request.Context(), platform.System{}, duration)
}

func (c *Config) computeTransferTime(sizeBytes int64) time.Duration {
	if c.RequestBytesPerSecond == 0 || sizeBytes <= 0 {
		return 0
	}
	return time.Duration(float64(sizeBytes) / float64(c.RequestBytesPerSecond) * float64(time.Second))
}

// DrawLatency returns the added latency of one request.
func (c *Config) DrawLatency() time.Duration {
	if !c.HasLatencyTail {
		return c.Latency
	}
	const p99Multiple, p99StandardScore, slowRate = 5, 2.326, 0.001
	latency := time.Duration(float64(c.Latency) * math.Pow(p99Multiple, rand.NormFloat64()/p99StandardScore))
	if rand.Float64() < slowRate {
		latency += time.Second
	}
	return latency
}

func isValidKey(key string) bool { return utf8.ValidString(key) && !strings.Contains(key, "\x00") }
