package cache

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestConcurrentReadersShareOneFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, largeBytes)
		stored := newTestSite(t, store, Config{}).publish(data)
		store.afterGet = func(*objectstore.Object) { time.Sleep(100 * time.Millisecond) }
		site, startTime := newTestSite(t, store, Config{}), time.Now()
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() { site.assertContent(stored, data) })
		}
		readers.Wait()
		entry, err := store.Get(t.Context(), stored.Location.Key, objectstore.GetOptions{})
		requireNoError(t, err)
		assertAtMost(t, "fetched bytes", site.Statistics().FetchedBytes, largeBytes+entry.Size)
		assertAtMost(t, "round trips with read-ahead", int64(time.Since(startTime)/(100*time.Millisecond)), 6)
	})
}

func TestAdoptedObjectIsReadByRangeAndVersion(t *testing.T) {
	store, data := newTestStore(), makeData(1, largeBytes)
	version, err := store.Put(t.Context(), "plain", data, objectstore.Condition{})
	requireNoError(t, err)
	_, err = store.Put(t.Context(), "plain", makeData(2, largeBytes), objectstore.Condition{})
	requireNoError(t, err)
	adopted := &record.Content{Size: largeBytes, Hash: []byte("etag"), Location: &record.Location{Key: "plain", VersionId: version.VersionID, IsAdopted: true}}
	site := newTestSite(t, store, Config{})

	count, err := site.ReadAt(t.Context(), adopted, make([]byte, 100), largeBytes-10)
	if count != 10 || err != io.EOF { //nolint:errorlint // io.ReaderAt returns io.EOF itself.
		t.Fatalf("read %d bytes, %v, expected 10 and EOF", count, err)
	}
	assertAtMost(t, "fetched bytes", site.Statistics().FetchedBytes, 1024)
	newTestSite(t, store, Config{}).assertContent(site.upload(adopted, nil), data)
	newTestSite(t, store, Config{}).assertContent(site.upload(site.save(adopted, []byte("x"), largeBytes), adopted), append(data, 'x'))
}

func TestPushedEntryObjectIsReadWithoutTheStore(t *testing.T) {
	store, data := newTestStore(), makeData(1, 2000)
	stored, site := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{})
	object, err := store.Get(t.Context(), stored.Location.Key, objectstore.GetOptions{})
	requireNoError(t, err)
	requireError(t, site.AcceptEntryObject(object.Body[:len(object.Body)-1]), record.ErrCorrupt)
	requireNoError(t, site.AcceptEntryObject(object.Body))
	store.isUnreachable.Store(true)
	site.assertContent(stored, data)
}

func TestScanEvictsNeitherReusedNorPinnedContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCacheBytes = 400_000
		store := newTestStore()
		writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{MaxCacheBytes: maxCacheBytes})
		scan := func(firstSeed uint64) {
			for seed := range uint64(60) {
				data := makeData(firstSeed+seed, 30_000)
				site.assertContent(writer.publish(data), data)
				synctest.Wait()
				site.maintain()
				assertAtMost(t, "cache bytes", site.Statistics().CacheBytes, maxCacheBytes)
			}
		}
		data := makeData(1, 50_000)
		reused, pinned, usedOnce := writer.publish(data), writer.publish(makeData(2, 50_000)), writer.publish(makeData(3, 50_000))
		site.assertContent(reused, data)
		requireNoError(t, site.Pin(t.Context(), "stored", pinned))
		requireNoError(t, site.Fetch(t.Context(), usedOnce))
		own := site.save(nil, makeData(4, 20_000), 0)
		requireNoError(t, site.Pin(t.Context(), "local", own))
		site.upload(own, nil)
		time.Sleep(2 * time.Minute)
		site.assertContent(reused, data)
		site.maintain()

		site = site.restart()
		scan(100)
		site = site.restart()
		if !site.IsCached(reused) || !site.IsCached(pinned) || !site.IsCached(own) || site.IsCached(usedOnce) {
			t.Fatalf("cached: reused %t, pinned %t, own %t, used once %t", site.IsCached(reused), site.IsCached(pinned), site.IsCached(own), site.IsCached(usedOnce))
		}
		requireNoError(t, site.Unpin("stored"))
		scan(200)
		if site.IsCached(pinned) || !site.IsCached(own) {
			t.Fatalf("cached: unpinned %t, own %t", site.IsCached(pinned), site.IsCached(own))
		}
		assertAtMost(t, "disk bytes", site.disk.UsedBytes(), maxCacheBytes+100_000)
	})
}

func TestFetchUsesLargeRequestsUnlessTheyAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, largeBytes)
		stored := newTestSite(t, store, Config{}).publish(data)
		for _, latency := range []time.Duration{priority.TargetRequestDuration / 2, 2 * priority.TargetRequestDuration} {
			site := newTestSite(t, store, Config{TransferWindowBytes: 64 << 10})
			var largeRequestBytes atomic.Int64
			store.afterGet = func(object *objectstore.Object) {
				if size := int64(len(object.Body)); size > site.config.FetchBytes {
					largeRequestBytes.Add(size)
				}
				time.Sleep(latency)
			}
			requireNoError(t, site.Fetch(t.Context(), stored))
			if isMostlyLarge := largeRequestBytes.Load() > largeBytes*2/3; isMostlyLarge != (latency < priority.TargetRequestDuration) {
				t.Errorf("at a latency of %s, large requests fetched %d of %d bytes", latency, largeRequestBytes.Load(), largeBytes)
			}
			site.assertContent(stored, data)
		}
	})
}

func TestPrefetchedManifestIsPreparedWithoutTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore()
		site := newTestSite(t, store, Config{})
		stored := site.publish(makeData(1, largeBytes))
		countGetsOfPrepare := func() int64 {
			before := store.getCount.Load()
			_, _, err := site.Prepare(t.Context(), stored, nil, nil)
			requireNoError(t, err)
			return store.getCount.Load() - before
		}
		site.PrefetchManifest(stored)
		synctest.Wait()
		assertAtMost(t, "GETs after the prefetch", countGetsOfPrepare(), 0)
		if site.ListHolds(); countGetsOfPrepare() != 1 {
			t.Error("Prepare did not fetch the manifest again after ListHolds")
		}
	})
}

func TestReadDoesNotShareTheFetchOfACollectedPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, largeBytes)
		collected, reader := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{})
		deletePacks(t, store, listPacks(t, store))
		data = append(data, "edit"...)
		current := newTestSite(t, store, Config{}).publish(data)
		store.beforeGet = func() { time.Sleep(10 * time.Millisecond) }
		var readers sync.WaitGroup
		readers.Go(func() { _, _ = reader.read(collected) })
		time.Sleep(time.Millisecond)
		reader.assertContent(current, data)
		readers.Wait()
	})
}

func TestLatePushEndsTheWaitForAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushDelay = 100 * time.Millisecond
		store, expected := newTestStore(), makeData(1, 1000)
		stored, reader := newTestSite(t, store, Config{}).publish(expected), newTestSite(t, store, Config{})
		object, err := store.Get(t.Context(), stored.Location.Key, objectstore.GetOptions{})
		requireNoError(t, err)
		store.afterGet = func(*objectstore.Object) { <-t.Context().Done() }
		time.AfterFunc(pushDelay, func() { assert.NoError(t, reader.AcceptEntryObject(object.Body)) })
		startTime := time.Now()
		reader.assertContent(stored, expected)
		assert.Equal(t, pushDelay, time.Since(startTime))
	})
}
