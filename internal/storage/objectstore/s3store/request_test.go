package s3store_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/store/storetest"
)

// Amazon S3 refuses a signature whose time is over 15 minutes from its own.
func TestRetrySucceedsWithAWrongLocalClock(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		serverTime := time.Now().Add(24 * time.Hour).UTC()
		response.Header().Set("Date", serverTime.Format(http.TimeFormat))
		response.Header().Set("ETag", `"etag"`)
		signingTime, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		if err != nil || serverTime.Sub(signingTime).Abs() > 15*time.Minute {
			http.Error(response, "<Error><Code>RequestTimeTooSkewed</Code></Error>", http.StatusForbidden)
		}
	}))
	defer server.Close()
	store := storetest.NewClient(t, s3store.Config{Endpoints: []string{server.URL}, Bucket: "bucket", PathStyle: true, AccessKeyID: "key", SecretAccessKey: "secret"})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		_, err := store.Get(ctx, "key", objectstore.GetOptions{})
		return err
	}))
}

func TestThrottledRequestsWaitWithoutDelayingOtherPrefixes(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(response, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
	}))
	defer server.Close()
	store := storetest.NewClient(t, s3store.Config{
		Endpoints: []string{server.URL}, Bucket: "bucket", VolumePrefix: "volume/", PathStyle: true, AccessKeyID: "key", SecretAccessKey: "secret",
	})
	// The budget takes minutes to admit these requests.
	const packCount = 2000
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	readPacks := func(count int) {
		for range count {
			readers.Go(func() { _, _ = store.Get(ctx, "volume/packs/01", objectstore.GetOptions{}) })
		}
	}
	readPacks(80)
	readers.Wait()
	readPacks(packCount)
	for range 20 {
		_, err := store.Get(ctx, "volume/feed/01", objectstore.GetOptions{})
		require.ErrorIs(t, err, objectstore.ErrThrottled)
	}
	require.Less(t, requestCount.Load(), int64(packCount/2))
}
