//go:build interop

package minio_test

import (
	"context"
	"errors"
	"testing"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/conformance"
	"sitefs/test/interop/minio"
	"sitefs/testbed/store/storetest"
)

// reconnectingStore repeats a put once if its connection broke, as the product's callers do. MinIO can
// close a connection after a refused put without announcing it. A put that had committed is then refused.
type reconnectingStore struct{ objectstore.Store }

func (s reconnectingStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	version, err := s.Store.Put(ctx, key, body, condition)
	if errors.As(err, new(*smithyhttp.RequestSendError)) {
		return s.Store.Put(ctx, key, body, condition)
	}
	return version, err
}

func TestConformance(t *testing.T) {
	conformance.Run(t, reconnectingStore{storetest.NewClient(t, minio.Start(t))}, conformance.Deviations{AcceptsIfMatchOnMissingKey: true})
}
