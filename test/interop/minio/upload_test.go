//go:build interop

package minio

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/stored/storedtest"
	"sitefs/testbed/store/storetest"
)

func TestMultipartUploadIsWholeAndConditional(t *testing.T) {
	ctx, client, data := t.Context(), storetest.NewClient(t, Start(t)), storedtest.GenerateData(1, 40<<20)
	upload := func(content []byte, expectedETag string) (objectstore.Version, error) {
		return client.Upload(ctx, "large", bytes.NewReader(content), int64(len(data)), map[string]string{"mtime": "1"}, objectstore.ExpectETag(expectedETag))
	}
	_, err := upload(data[:20<<20], "")
	require.Error(t, err)
	_, err = client.Head(ctx, "large")
	require.ErrorIs(t, err, objectstore.ErrNotFound)

	version, err := upload(data, "")
	require.NoError(t, err)
	_, err = upload(data, "")
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	data[0]++
	version, err = upload(data, version.ETag)
	require.NoError(t, err)
	object, err := client.Get(ctx, "large", objectstore.GetOptions{})
	require.NoError(t, err)
	require.Equal(t, version.ETag, object.ETag)
	require.True(t, bytes.Equal(data, object.Body))
}
