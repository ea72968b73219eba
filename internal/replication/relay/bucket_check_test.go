package relay

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

func TestOnlyAServerOfTheSameBucketIsUsed(t *testing.T) {
	original, copied := memstore.New(time.Now), memstore.New(time.Now)
	_, address := startRelay(t, original, testVolumeID)
	for bucket, expected := range map[*memstore.Store]error{original: nil, copied: ErrOtherBucket} {
		client, err := NewClient(ClientConfig{
			Sequencers: []string{address}, Authenticator: testSecret, VolumeID: testVolumeID, Bucket: bucket, Prefix: testPrefix, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, client.Close())
			_, err = client.Sequencers()[0].Dial(t.Context(), true)
			require.ErrorIs(t, err, expected)
		}
		_, err = client.WrapBucket(bucket, testPrefix).Put(t.Context(), testPackKey, []byte("content"), ifAbsent)
		require.NoError(t, err)
		require.NoError(t, client.Close())
		page, err := bucket.List(t.Context(), objectstore.ListOptions{})
		require.NoError(t, err)
		require.Len(t, page.Objects, 2, "expected one probe for both sessions, and the pack")
		require.Equal(t, testPackKey, page.Objects[1].Key)
	}
}
