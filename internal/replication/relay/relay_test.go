package relay

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/testbed/link"
)

var testSecret, _ = transport.NewSecret("0123456789abcdef") // It is long enough.

const (
	testPrefix   = ".sitefs/"
	testPackKey  = testPrefix + "packs/01"
	testVolumeID = 7
)

var ifAbsent = objectstore.Condition{IfAbsent: true}

func startRelay(t testing.TB, bucket objectstore.Store, volumeID uint64) (server *Server, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server = NewServer(ServerConfig{Authenticator: testSecret, Bucket: bucket, Prefix: testPrefix, VolumeID: volumeID, Logger: slog.New(slog.DiscardHandler)})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { assert.ErrorIs(t, server.Serve(t.Context(), listener), context.Canceled) })
	return server, listener.Addr().String()
}

// connectClient returns the bucket as a gateway sees it, and the counter of its direct requests.
func connectClient(t *testing.T, bucket objectstore.Store, config ClientConfig) (objectstore.Store, *objectstore.Counter) {
	config.Authenticator, config.VolumeID, config.Logger = testSecret, testVolumeID, slog.New(slog.DiscardHandler)
	client, err := NewClient(config)
	require.NoError(t, err)
	return connectRoutes(t, client, bucket)
}

func connectRoutes(t testing.TB, client *Client, bucket objectstore.Store) (objectstore.Store, *objectstore.Counter) {
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	for _, r := range client.routes {
		_, err := r.Connect(t.Context())
		require.NoError(t, err)
	}
	direct := objectstore.NewCounter(bucket)
	return client.WrapBucket(direct, testPrefix), direct
}

func TestRelayedRequestsHaveTheResultsOfDirectOnes(t *testing.T) {
	bucket := memstore.New(time.Now)
	_, address := startRelay(t, bucket, testVolumeID)
	store, direct := connectClient(t, bucket, ClientConfig{Relays: []string{address}})
	version, err := store.Put(t.Context(), testPackKey, []byte("content"), ifAbsent)
	require.NoError(t, err)
	_, err = store.Put(t.Context(), testPackKey, []byte("other"), ifAbsent)
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	for _, options := range []objectstore.GetOptions{{}, {VersionID: version.VersionID, Offset: 2, Length: 3}} {
		expected, err := bucket.Get(t.Context(), testPackKey, options)
		require.NoError(t, err)
		actual, err := store.Get(t.Context(), testPackKey, options)
		require.NoError(t, err)
		require.WithinDuration(t, expected.LastModified, actual.LastModified, 0)
		actual.LastModified = expected.LastModified
		expected.ResponseTime = time.Time{} // Only the feed needs it, and that is not relayed.
		require.Equal(t, expected, actual)
	}
	_, err = store.Get(t.Context(), "plans/adopted.dwg", objectstore.GetOptions{})
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.Empty(t, direct.Counts())

	_, err = store.Get(t.Context(), testPackKey, objectstore.GetOptions{Offset: 100})
	require.ErrorIs(t, err, objectstore.ErrInvalidRange)
	_, err = store.Put(t.Context(), "large", make([]byte, maxBodyBytes+1), ifAbsent)
	require.NoError(t, err)
	object, err := store.Get(t.Context(), "large", objectstore.GetOptions{})
	require.NoError(t, err)
	require.Len(t, object.Body, maxBodyBytes+1)
}

func TestRelayWritesOnlyPacks(t *testing.T) {
	server := NewServer(ServerConfig{Bucket: memstore.New(time.Now), Prefix: testPrefix})
	for _, key := range []string{"packs/01", testPrefix + "volume", testPrefix + "entries/01"} {
		_, err := server.execute(t.Context(), &relaypb.Request{Key: key, IsPut: true}, nil)
		assert.ErrorContains(t, err, "does not hold content")
	}
}

// hangingStore never answers a read.
type hangingStore struct{ objectstore.Store }

func (hangingStore) Get(ctx context.Context, _ string, _ objectstore.GetOptions) (objectstore.Object, error) {
	<-ctx.Done()
	return objectstore.Object{}, ctx.Err()
}

func TestRequestsPassOverAFailedRelay(t *testing.T) {
	for _, fault := range []string{"silent", "cut off from the store", "another volume"} {
		for _, hasSecondRelay := range []bool{true, false} {
			t.Run(fmt.Sprint(fault, " ", hasSecondRelay), func(t *testing.T) {
				t.Parallel()
				bucket := memstore.New(time.Now)
				_, err := bucket.Put(t.Context(), testPackKey, []byte("content"), ifAbsent)
				require.NoError(t, err)
				_, address := startRelay(t, hangingStore{}, testVolumeID)
				if fault == "another volume" {
					_, address = startRelay(t, memstore.New(time.Now), testVolumeID+1)
				}
				proxy, err := link.New(link.Config{})
				require.NoError(t, err)
				defer proxy.Close()
				path, err := proxy.AddPath(address, false)
				require.NoError(t, err)
				config := ClientConfig{Relays: []string{path.Address()}}
				if hasSecondRelay {
					_, address := startRelay(t, bucket, testVolumeID)
					config.Sequencers = []string{address}
				}
				store, direct := connectClient(t, bucket, config)
				path.SetPartitioned(fault == "silent")

				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				object, err := store.Get(ctx, testPackKey, objectstore.GetOptions{})
				require.NoError(t, err)
				require.Equal(t, "content", string(object.Body))
				require.Equal(t, hasSecondRelay, len(direct.Counts()) == 0)
			})
		}
	}
}

// slowStore answers each read after delay.
type slowStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if err := platform.Sleep(ctx, platform.System{}, s.delay); err != nil {
		return objectstore.Object{}, err
	}
	return s.Store.Get(ctx, key, options)
}

func TestRelayWaitsForASlowStore(t *testing.T) {
	t.Parallel()
	bucket := memstore.New(time.Now)
	_, address := startRelay(t, slowStore{bucket, defaultStoreSilence * 3 / 2}, testVolumeID)
	store, direct := connectClient(t, bucket, ClientConfig{Relays: []string{address}})
	_, err := store.Get(t.Context(), testPackKey, objectstore.GetOptions{})
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.Empty(t, direct.Counts())
}

func TestSitesSpreadOverTheRelays(t *testing.T) {
	siteCounts := map[string]int{}
	for index := range 16 {
		client, err := NewClient(ClientConfig{Site: fmt.Sprint("site", index), Relays: []string{"a.test:1", "b.test:1"}, Sequencers: []string{"c.test:1"}, Authenticator: testSecret})
		require.NoError(t, err)
		siteCounts[client.routes[0].Address()]++
	}
	require.Zero(t, siteCounts["c.test:1"])
	require.InDelta(t, 8, siteCounts["a.test:1"], 4)
}

// operator2-4: the stall timeout of a download ended it although its bytes were arriving.
func TestArrivingBytesOfARelayedDownloadAreProgress(t *testing.T) {
	t.Parallel()
	const stallTimeout, sizeBytes = 3 * time.Second, 1 << 20
	bucket := memstore.New(time.Now)
	_, err := bucket.Put(t.Context(), testPackKey, make([]byte, sizeBytes), ifAbsent)
	require.NoError(t, err)
	_, address := startRelay(t, bucket, testVolumeID)
	slowLink, err := link.New(link.Config{BitsPerSecond: 8 * sizeBytes / 5})
	require.NoError(t, err)
	t.Cleanup(slowLink.Close)
	route, err := slowLink.AddRoute("127.0.0.1:0", address)
	require.NoError(t, err)
	store, _ := connectClient(t, bucket, ClientConfig{Relays: []string{route.Address()}})
	ctx, cancel := objectstore.WithStallTimeout(t.Context(), platform.System{}, stallTimeout)
	defer cancel()
	object, err := store.Get(ctx, testPackKey, objectstore.GetOptions{})
	require.NoError(t, err)
	require.Len(t, object.Body, sizeBytes)
}
