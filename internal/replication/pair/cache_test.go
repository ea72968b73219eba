package pair

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/cache/slab"
)

const testCacheBytes = 4 << 20

func generateRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.Read(data)
	return data
}

// runSmallCache passes test a primary that has stored model.rvt, and a standby that has not started.
func runSmallCache(t *testing.T, test func(t *testing.T, primary *site.Site, b *testMember)) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		for _, member := range []*testMember{a, b} {
			member.config.CheckConditions, member.config.Cache.MaxCacheBytes = nil, testCacheBytes
		}
		a.start(t)
		primary := a.waitUntilServing(t)
		require.NoError(t, createFile(t, primary, "model.rvt", generateRandomBytes(testCacheBytes/8)).Close(t.Context()))
		time.Sleep(2 * time.Minute)
		test(t, primary, b)
	})
}

func addCachedItems(t *testing.T, opened *site.Site, count, itemBytes int) (keys []slab.Key) {
	for range count {
		keys = append(keys, slab.Key(generateRandomBytes(len(slab.Key{}))))
		require.NoError(t, opened.Cache.Items().Put(slab.Item{Key: keys[len(keys)-1], Data: generateRandomBytes(itemBytes)}))
		time.Sleep(10 * time.Millisecond)
	}
	return keys
}

func openModel(t *testing.T, opened *site.Site) vfs.Handle {
	handle, err := opened.Volume.Open(t.Context(), vfs.Client{User: "alice"}, "model.rvt", vfs.OpenOptions{})
	require.NoError(t, err)
	require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{Write: true}))
	return handle
}

// requireModelOutlastsEviction overfills the cache in an outage, and hands over to b.
func requireModelOutlastsEviction(t *testing.T, primary *site.Site, b *testMember) {
	b.setOutage(true)
	addCachedItems(t, primary, 96, testCacheBytes/64)
	time.Sleep(time.Second)
	require.NoError(t, b.member.Load().TakeOver(t.Context(), false))
	successor := b.waitUntilServing(t)
	content, err := successor.Replica.GetShownContent(namespace.NewKey(namespace.RootID, "model.rvt"))
	require.NoError(t, err)
	require.True(t, successor.Cache.IsCached(content))
}

func TestProtectionIncludesTheCache(t *testing.T) {
	runSmallCache(t, func(t *testing.T, primary *site.Site, b *testMember) {
		keys := addCachedItems(t, primary, 8*offerKeyCount, 100)
		b.receiveDelay = time.Millisecond
		b.start(t)
		b.waitUntilProtected(t)
		require.NoError(t, b.member.Load().TakeOver(t.Context(), false))
		items := b.waitUntilServing(t).Cache.Items()
		for _, key := range keys {
			require.True(t, items.Contains(key))
		}
	})
}

func TestLateStandbyKeepsReusedFiles(t *testing.T) {
	runSmallCache(t, func(t *testing.T, primary *site.Site, b *testMember) {
		handle := openModel(t, primary)
		_, err := handle.ReadAt(t.Context(), make([]byte, testCacheBytes), 0)
		require.NoError(t, errors.Join(err, handle.Close(t.Context())))
		b.start(t)
		b.waitUntilProtected(t)
		requireModelOutlastsEviction(t, primary, b)
	})
}

func TestStandbyKeepsTheBaseOfAnUnstoredEdit(t *testing.T) {
	runSmallCache(t, func(t *testing.T, primary *site.Site, b *testMember) {
		b.start(t)
		b.waitUntilProtected(t)
		b.setOutage(true)
		handle := openModel(t, primary)
		require.NoError(t, errors.Join(handle.WriteAt(t.Context(), []byte("edit"), 0), handle.Close(t.Context())))
		time.Sleep(time.Second)
		requireModelOutlastsEviction(t, primary, b)
	})
}

func TestGrowingPinStaysWithinTheCacheLimit(t *testing.T) {
	runSmallCache(t, func(t *testing.T, primary *site.Site, _ *testMember) {
		require.NoError(t, primary.Pins.Add(t.Context(), ""))
		for index := range 32 {
			require.NoError(t, createFile(t, primary, fmt.Sprint("scan", index), generateRandomBytes(testCacheBytes/8)).Close(t.Context()))
			time.Sleep(10 * time.Second)
		}
		require.Less(t, primary.Cache.Statistics().CacheBytes, int64(testCacheBytes*3/2))
		statuses, err := primary.Pins.List(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, statuses[0].CachedBytes, int64(testCacheBytes))
		require.Less(t, statuses[0].CachedBytes, statuses[0].TotalBytes)
	})
}

func TestFilesThatShareChunksAreAllPinned(t *testing.T) {
	runSmallCache(t, func(t *testing.T, primary *site.Site, _ *testMember) {
		const backupCount = 16
		require.NoError(t, primary.Pins.Add(t.Context(), ""))
		data := generateRandomBytes(testCacheBytes / 8)
		for index := range backupCount {
			require.NoError(t, createFile(t, primary, fmt.Sprint("backup", index), data).Close(t.Context()))
			time.Sleep(10 * time.Second)
		}
		names, err := primary.Cache.ListPinNames()
		require.NoError(t, err)
		require.Len(t, names, backupCount+1)
	})
}
