package store

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Health is the response of /_testbed/health.
type Health struct {
	IsLeader bool `json:"is_leader"`
}

// Faults is the request of /_testbed/faults. Rates are probabilities from 0 to 1.
type Faults struct {
	LatencyMilliseconds int     `json:"latency_ms"`       // Added to Config.Latency.
	SlowRate            float64 `json:"slow_rate"`        // The request takes one second longer.
	ConflictRate        float64 `json:"conflict_rate"`    // 409 for a conditional put, which is not executed.
	UnavailableRate     float64 `json:"unavailable_rate"` // 503; the request is not executed.
	LostReplyRate       float64 `json:"lost_reply_rate"`  // The request is executed and its connection is closed.
	// BackdateSeconds is subtracted from the modification time of each version that is written.
	BackdateSeconds int64 `json:"backdate_seconds"`
}

// Count is the traffic of one request type and key prefix.
type Count struct {
	Type string `json:"type"` // put, get, head, delete, list, list_versions, bucket or other.
	// Prefix is the key's first directory, or its first two if the first starts with a dot, such as
	// ".sitefs/feed/". For a listing it comes from the listed prefix.
	Prefix        string `json:"prefix"`
	RequestCount  int64  `json:"requests"`
	RequestBytes  int64  `json:"request_bytes"`
	ResponseBytes int64  `json:"response_bytes"`
}

// Counts is the response of /_testbed/counts.
type Counts struct {
	Counts []Count `json:"counts"`
}

func (s *server) serveControl(writer http.ResponseWriter, request *s3Request) {
	var response any
	switch request.Method + " " + request.key {
	case "GET health":
		if !s.isReady.Load() || s.waitForReadIndex(request.Context()) != nil {
			http.Error(writer, "the node is catching up or has no quorum", http.StatusServiceUnavailable)
			return
		}
		response = Health{IsLeader: s.node.IsLeader()}
	case "GET counts":
		response = s.counter.getCounts()
	case "POST faults":
		faults := &Faults{}
		decoder := json.NewDecoder(io.LimitReader(request.Body, 4096))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(faults)
		rates := []float64{faults.SlowRate, faults.ConflictRate, faults.UnavailableRate, faults.LostReplyRate}
		if err != nil || faults.LatencyMilliseconds < 0 || faults.BackdateSeconds < 0 || slices.Min(rates) < 0 || slices.Max(rates) > 1 {
			http.Error(writer, "expected JSON with latency_ms and backdate_seconds of at least 0, and slow_rate, conflict_rate, unavailable_rate and lost_reply_rate from 0 to 1", http.StatusBadRequest)
			return
		}
		s.faults.Store(faults)
		response = faults
	default:
		http.NotFound(writer, request.Request)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(response) // Fails only if the client has disconnected.
}

// maxCountRows bounds the counter's memory. Further prefixes are counted under "*".
const maxCountRows = 1000

type requestCounter struct {
	mu     sync.Mutex
	counts map[[2]string]Count
}

func (c *requestCounter) countRequest(requestType string, request *s3Request, responseBytes int64) {
	key := request.key + request.query.Get("prefix")
	prefixLength := strings.IndexByte(key, '/') + 1
	if strings.HasPrefix(key, ".") {
		prefixLength += strings.IndexByte(key[prefixLength:], '/') + 1
	}
	requestBytes, err := strconv.ParseInt(request.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
	if err != nil {
		requestBytes = max(request.ContentLength, 0)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	row := [2]string{requestType, key[:prefixLength]}
	if _, exists := c.counts[row]; !exists && len(c.counts) >= maxCountRows {
		row[1] = "*"
	}
	previous := c.counts[row]
	c.counts[row] = Count{row[0], row[1], previous.RequestCount + 1, previous.RequestBytes + requestBytes, previous.ResponseBytes + responseBytes}
}

func (c *requestCounter) getCounts() Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Counts{slices.SortedFunc(maps.Values(c.counts), func(a, b Count) int {
		return strings.Compare(a.Type+" "+a.Prefix, b.Type+" "+b.Prefix)
	})}
}

// countingWriter counts the bytes of a response body, or discards the response.
type countingWriter struct {
	http.ResponseWriter
	isDiscarding bool
	byteCount    int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	if w.isDiscarding {
		return len(data), nil
	}
	w.byteCount += int64(len(data))
	return w.ResponseWriter.Write(data)
}

// ReadFrom keeps sendfile available for blobs.
func (w *countingWriter) ReadFrom(source io.Reader) (int64, error) {
	if w.isDiscarding {
		return io.Copy(io.Discard, source)
	}
	byteCount, err := io.Copy(w.ResponseWriter, source)
	w.byteCount += byteCount
	return byteCount, err
}
