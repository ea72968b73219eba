package relay

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

func TestRelayChecksContentInItsBucket(t *testing.T) {
	bucket, data := memstore.New(time.Now), []byte("content")
	put := func(key string, body []byte) string {
		version, err := bucket.Put(t.Context(), key, body, objectstore.Condition{})
		require.NoError(t, err)
		return version.VersionID
	}
	sum, size := sha256.Sum256(data), int64(len(data))
	chunks := []*record.Chunk{{Hash: sum[:], Size: size, StoredSize: size, PackId: []byte{1}}}
	manifest := &record.Manifest{Hash: chunker.HashContent(chunks), Size: size, Chunks: chunks}
	entryVersionID := put(testPrefix+"entries/01", record.EncodeEntryObject(&record.EntryHeader{Head: &record.Version{}, Manifests: []*record.Manifest{manifest}}, nil))
	packed := &record.Content{Size: size, Hash: manifest.Hash, Location: &record.Location{Key: "entries/01", VersionId: entryVersionID}}
	adopted := &record.Content{Size: size, Location: &record.Location{Key: "plan.dwg", VersionId: put("plan.dwg", data), IsAdopted: true}}

	_, address := startRelay(t, bucket, testVolumeID)
	client, err := NewClient(ClientConfig{Relays: []string{address}, Authenticator: testSecret, VolumeID: testVolumeID, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { assert.NoError(t, client.Close()) }()
	require.False(t, client.CanCheckContent())
	session, err := client.ConnectPreferred(t.Context())
	require.NoError(t, err)
	// CheckContent would not use a session that a busy machine has let become silent.
	check := func(content *record.Content) error {
		return client.sendCheck(t.Context(), session, &record.ContentCheck{Content: content, Ranges: []*record.ByteRange{{End: size}}})
	}

	require.ErrorIs(t, check(packed), objectstore.ErrNotFound)
	put(testPackKey, data)
	require.NoError(t, check(packed))
	put(testPackKey, []byte("damaged"))
	require.ErrorContains(t, check(packed), "has hash")
	require.NoError(t, check(adopted))
	require.NoError(t, bucket.Delete(t.Context(), "plan.dwg", adopted.Location.VersionId))
	require.ErrorIs(t, check(adopted), objectstore.ErrNotFound)
}
