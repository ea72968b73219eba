package exporter

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/store/storetest"
)

func TestLostResponseOfAPutIsNoOccupiedPath(t *testing.T) {
	var storedHeader atomic.Pointer[http.Header]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch tokenHeader := "X-Amz-Meta-" + writeTokenName; {
		case request.Method == http.MethodHead:
			writer.Header().Set("ETag", `"etag"`)
			writer.Header().Set(tokenHeader, storedHeader.Load().Get(tokenHeader))
		case storedHeader.CompareAndSwap(nil, new(request.Header.Clone())):
			writer.WriteHeader(http.StatusInternalServerError)
		default:
			writer.WriteHeader(http.StatusPreconditionFailed)
		}
	}))
	defer server.Close()
	bucket := Bucket{Store: storetest.NewClient(t, s3store.Config{Endpoints: []string{server.URL}, Bucket: "bucket", PathStyle: true, AccessKeyID: "key", SecretAccessKey: "secret"})}
	for _, expected := range []error{nil, errOccupied} {
		_, err := bucket.WriteFile(t.Context(), "plan", "", strings.NewReader("plan"), 4, time.UnixMilli(-250), func(string) error { return nil })
		require.ErrorIs(t, err, expected)
	}
	require.Equal(t, "-0.250000000", storedHeader.Load().Get("X-Amz-Meta-Mtime"))
}
