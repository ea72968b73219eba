package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestPulledPacksAreFetchedOnceAndVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, largeBytes)
		stored, reader := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{})
		manifest, err := reader.FetchManifest(t.Context(), stored)
		require.NoError(t, err)
		first := manifest.Chunks[0]
		reader.PullPack([]*record.Chunk{{PackId: first.PackId, Hash: []byte("short"), Size: 1, StoredSize: 1}})
		reader.PullPack([]*record.Chunk{{PackId: first.PackId, Hash: first.Hash, Offset: first.Offset + 1, Size: first.Size, StoredSize: first.StoredSize}})
		time.Sleep(time.Minute)
		require.Equal(t, stored.Size, reader.CountMissingBytes(stored), "wrong chunks must not be cached")

		store.beforeGet = func() { time.Sleep(time.Second) }
		fetchedBytes := reader.fetchedBytes.Load()
		for chunks := range slices.Chunk(manifest.Chunks, 8) {
			reader.PullPack(chunks)
		}
		reader.assertContent(stored, data)
		time.Sleep(time.Minute)
		require.Equal(t, stored.Size, reader.fetchedBytes.Load()-fetchedBytes)
	})
}

func TestReadRetriesAConnectionThatOtherDownloadsStarve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, 1000)
		writer, reader := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
		starved, other := writer.publish(data), writer.publish(makeData(2, 1000))
		var attemptCount atomic.Int64
		store.delayGet = func(ctx context.Context) error {
			if attempt := attemptCount.Add(1); attempt == 1 {
				for range 15 {
					time.Sleep(time.Second)
					objectstore.ReportReceived(ctx)
				}
			} else if attempt <= 5 {
				time.Sleep(3 * time.Second)
				return errors.New("the request stalled")
			}
			return nil
		}
		var fetching sync.WaitGroup
		defer fetching.Wait()
		fetching.Go(func() { _ = reader.Fetch(t.Context(), other) })
		time.Sleep(time.Millisecond)
		reader.assertContent(starved, data)
	})
}
