package s3store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/storage/objectstore"
)

// pipeListener accepts in-memory connections, so that the tests can run on synctest's clock.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// newTestStore returns a Store with one endpoint per handler. A nil handler refuses connections.
func newTestStore(t *testing.T, config Config, handlers ...http.HandlerFunc) *Store {
	config.Bucket, config.AccessKeyID, config.SecretAccessKey, config.PathStyle = "bucket", "access", "secret", true
	for range handlers {
		config.Endpoints = append(config.Endpoints, "http://127.0.0.1")
	}
	store, err := New(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	for index, handler := range handlers {
		listener := &pipeListener{connections: make(chan net.Conn)}
		server := &http.Server{Handler: handler}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { time.Sleep(time.Minute); _ = server.Close() }) // Probes end meanwhile.
		store.endpoints[index].transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			if handler == nil {
				return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
			}
			client, accepted := net.Pipe()
			listener.connections <- accepted
			return client, nil
		}
	}
	return store
}

func respondOK(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	writer.Header().Set("ETag", `"etag"`)
	writer.Header().Set("X-Amz-Version-Id", "version")
}

func respondNever(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

// answerProbes models a live endpoint on which handler serves everything else.
func answerProbes(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead {
			handler(writer, request)
		}
	}
}

func putBytes(store *Store, sizeBytes int) error {
	_, err := store.Put(context.Background(), "key", make([]byte, sizeBytes), objectstore.Condition{})
	return err
}

func getObject(store *Store) error {
	_, err := store.Get(context.Background(), "key", objectstore.GetOptions{})
	return err
}

func TestStallDetectionAndBandwidthLimits(t *testing.T) {
	putSmall := func(store *Store) error { return putBytes(store, 100) }
	putLarge := func(store *Store) error { return putBytes(store, 4<<20) }
	sendSlowly := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"etag"`)
		for range 30 {
			time.Sleep(2 * time.Second)
			_, _ = writer.Write(make([]byte, 8192))
		}
	}
	stallInBody := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"etag"`)
		_, _ = writer.Write(make([]byte, 65536))
		respondNever(writer, request)
	}
	drainSlowly := func(writer http.ResponseWriter, request *http.Request) {
		respondOK(writer, request)
		time.Sleep(30 * time.Second)
	}
	sendLarge := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"etag"`)
		_, _ = writer.Write(make([]byte, 256<<10))
	}
	completeSlowly := func(writer http.ResponseWriter, request *http.Request) {
		respondOK(writer, request)
		if query := request.URL.Query(); query.Has("uploads") {
			_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		} else if request.Method == http.MethodPost {
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(40 * time.Second)
			_, _ = io.WriteString(writer, "<CompleteMultipartUploadResult><ETag>etag</ETag></CompleteMultipartUploadResult>")
		}
	}
	uploadParts := func(store *Store) error {
		_, err := store.Upload(context.Background(), "key", bytes.NewReader(make([]byte, minPartBytes+1)), minPartBytes+1, nil, objectstore.Condition{})
		return err
	}
	for name, test := range map[string]struct {
		config                 Config
		handlers               []http.HandlerFunc
		request                func(*Store) error
		expected               error
		minSeconds, maxSeconds float64
	}{
		"dead connection":              {Config{}, []http.HandlerFunc{answerProbes(respondNever)}, putSmall, errStalled, 3, 3.5},
		"stall in a download":          {Config{}, []http.HandlerFunc{answerProbes(stallInBody)}, getObject, errStalled, 3, 3.5},
		"large upload, dead endpoint":  {Config{}, []http.HandlerFunc{respondNever}, putLarge, errEndpointUnresponsive, 3, 4.5},
		"put with a live alternative":  {Config{}, []http.HandlerFunc{respondNever, respondOK}, putSmall, errEndpointUnresponsive, 1, 1.5},
		"get with a live alternative":  {Config{}, []http.HandlerFunc{respondNever, respondOK}, getObject, nil, 1, 1.5},
		"slow download":                {Config{}, []http.HandlerFunc{answerProbes(sendSlowly)}, getObject, nil, 60, 61},
		"upload waiting in a buffer":   {Config{}, []http.HandlerFunc{answerProbes(drainSlowly)}, putLarge, nil, 30, 31},
		"slow multipart completion":    {Config{}, []http.HandlerFunc{answerProbes(completeSlowly)}, uploadParts, nil, 40, 41},
		"upload limit":                 {Config{UploadBytesPerSecond: 1 << 20}, []http.HandlerFunc{respondOK}, putLarge, nil, 3.9, 4.1},
		"download limit below a stall": {Config{DownloadBytesPerSecond: 4 << 10}, []http.HandlerFunc{answerProbes(sendLarge)}, getObject, nil, 59, 65},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newTestStore(t, test.config, test.handlers...)
				startTime := time.Now()
				err := test.request(store)
				if seconds := time.Since(startTime).Seconds(); !errors.Is(err, test.expected) || seconds < test.minSeconds || seconds > test.maxSeconds {
					t.Fatalf("error is %v after %.2f simulated seconds, expected %v after %g to %g", err, seconds, test.expected, test.minSeconds, test.maxSeconds)
				}
			})
		})
	}
}

func TestPutMovesOnOnlyIfItWasNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var putCounts [2]atomic.Int32
		store := newTestStore(t, Config{}, nil,
			func(writer http.ResponseWriter, request *http.Request) {
				putCounts[0].Add(1)
				respondOK(writer, request)
				panic(http.ErrAbortHandler)
			},
			func(writer http.ResponseWriter, request *http.Request) {
				putCounts[1].Add(1)
				respondOK(writer, request)
			})
		if err := putBytes(store, 10); err == nil || objectstore.IsClassified(err) || putCounts[1].Load() != 0 {
			t.Fatalf("error is %v with %d repeats, expected an unknown outcome and no repeat", err, putCounts[1].Load())
		}
		if err := putBytes(store, 10); err != nil || putCounts[0].Load() != 1 {
			t.Fatalf("error is %v with %d puts to the failed endpoint, expected success and 1", err, putCounts[0].Load())
		}
	})
}

func TestPutHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, Config{ServerSideEncryption: "aws:kms", KMSKeyID: "key-id"}, func(writer http.ResponseWriter, request *http.Request) {
			for name, expected := range map[string]string{
				"Expect": "", "X-Amz-Checksum-Crc32": "EUdAag==", "X-Amz-Server-Side-Encryption": "aws:kms", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id": "key-id",
			} {
				if actual := request.Header.Get(name); actual != expected {
					t.Errorf("header %s is %q, expected %q", name, actual, expected)
				}
			}
			respondOK(writer, request)
		})
		if err := putBytes(store, 4<<20); err != nil {
			t.Fatal(err)
		}
	})
}

func TestGetDistrustsWrongResponses(t *testing.T) {
	for name, test := range map[string]struct {
		options objectstore.GetOptions
		handler http.HandlerFunc
	}{
		"404 from a proxy": {handler: func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNotFound) }},
		"ignored range":    {objectstore.GetOptions{Offset: 2}, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "whole") }},
		"short body": {handler: func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "10")
			_, _ = io.WriteString(writer, "short")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if _, err := newTestStore(t, Config{}, test.handler).Get(t.Context(), "key", test.options); err == nil || objectstore.IsClassified(err) {
					t.Fatalf("error is %v, expected an unclassified error", err)
				}
			})
		})
	}
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	for expected, config := range map[string]Config{
		"bucket":     {},
		"together":   {Bucket: "b", AccessKeyID: "access"},
		"endpoint":   {Bucket: "b", Endpoints: []string{"127.0.0.1:9000"}},
		"encryption": {Bucket: "b", ServerSideEncryption: "aes"},
		"KMS":        {Bucket: "b", KMSKeyID: "key-id"},
		"negative":   {Bucket: "b", UploadBytesPerSecond: -1},
	} {
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %+v is %v, expected it to contain %q", config, err, expected)
		}
	}
}

func TestFailoverClosesTheIdleConnectionsOfTheFailedEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		store := newTestStore(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			respondOK(writer, request)
		}, respondOK)
		var dialCount atomic.Int32
		transport := store.endpoints[0].transport
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return dial(ctx, network, address)
		}
		_ = putBytes(store, 10)
		synctest.Wait()
		store.preferredIndex.Store(0)
		if err := putBytes(store, 10); err != nil || dialCount.Load() != 2 {
			t.Fatalf("error is %v after %d connections to the first endpoint, expected success after 2", err, dialCount.Load())
		}
	})
}
