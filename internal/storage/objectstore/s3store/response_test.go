package s3store

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
)

func TestResponseWithoutItsResultHasAnUnknownOutcome(t *testing.T) {
	for _, body := range []string{"", `<?xml version="1.0"?>`, "<html><body>blocked</body></html>", "<Result><IsTruncated>true</IsTruncated></Result>"} {
		synctest.Test(t, func(t *testing.T) {
			store := newTestStore(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				_, _ = io.WriteString(writer, body)
			})
			errs := map[string]error{"Put": putBytes(store, 1), "Get": getObject(store)}
			_, errs["Head"] = store.Head(t.Context(), "key")
			_, errs["List"] = store.List(t.Context(), objectstore.ListOptions{})
			_, errs["ListVersions"] = store.ListVersions(t.Context(), objectstore.ListOptions{})
			_, errs["GetVersioningStatus"] = store.GetVersioningStatus(t.Context())
			for method, err := range errs {
				assert.True(t, err != nil && !objectstore.IsClassified(err), "%s with body %q returned %v", method, body, err)
			}
		})
	}
}

func TestPutsAreRefusedWhileVersioningIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isEnabled atomic.Bool
		var putCount atomic.Int64
		store := newTestStore(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
			status := "Enabled"
			if respondOK(writer, request); !isEnabled.Load() {
				status = "Suspended"
				writer.Header().Del("X-Amz-Version-Id")
			}
			if request.Method == http.MethodPut {
				putCount.Add(1)
			} else {
				_, _ = fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", status)
			}
		})
		for range 3 {
			require.ErrorContains(t, putBytes(store, 1), "versioning is not enabled")
		}
		require.EqualValues(t, 1, putCount.Load())
		isEnabled.Store(true)
		require.NoError(t, putBytes(store, 1))
	})
}
