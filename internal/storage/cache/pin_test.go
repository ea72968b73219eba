package cache

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestReplacedPinnedContentLeavesTheCache(t *testing.T) {
	const cacheBytes, nameCount, maxFileBytes = 400_000, 6, 45_000
	for seed := range uint64(10) {
		t.Run("seed "+strconv.FormatUint(seed, 10), func(t *testing.T) {
			site, random := newTestSite(t, newTestStore(), Config{MaxCacheBytes: cacheBytes}), rand.New(rand.NewPCG(seed, 0))
			pinned := map[string]*record.Content{}
			for step := range 100 {
				content := site.publish(makeData(random.Uint64(), maxFileBytes-random.IntN(maxFileBytes/4)))
				name := strconv.Itoa(min(step, nameCount-1-random.IntN(2))) // The others stay as they are.
				switch {
				case step < nameCount || random.IntN(2) == 0:
					pinned[name] = content
					require.NoError(t, site.Pin(t.Context(), name, content))
				case random.IntN(10) == 0:
					delete(pinned, name)
					require.NoError(t, site.Unpin(name))
				}
				if random.IntN(10) == 0 {
					require.NoError(t, site.syncState(t.Context()))
					site = site.restart()
				}
				site.maintain()
				require.LessOrEqual(t, site.items.Statistics().UsedBytes, int64(cacheBytes), "step %d", step)
				for name, content := range pinned {
					require.True(t, site.IsCached(content), "step %d: pin %s", step, name)
				}
			}
		})
	}
}

func TestEvictionLeavesTheFreeSpaceToSaves(t *testing.T) {
	site, data := newTestSite(t, newTestStore(), Config{MaxCacheBytes: 2_000_000}), makeData(1, 400_000)
	site.publish(data)
	part := site.publish(data[:180_000])
	require.NoError(t, site.Pin(t.Context(), "part", part))
	initialBytes := site.items.Statistics().UsedBytes
	site.disk.SetCapacity(site.disk.UsedBytes() + 100_000)
	for index := range uint64(30) {
		content, err := site.trySave("architect", makeData(2+index, 8000))
		require.NoError(t, err, "save %d", index)
		site.upload(content, nil)
		require.GreaterOrEqual(t, site.getFreeBytes(), site.config.MinFreeBytes, "free bytes after save %d", index)
	}
	require.True(t, site.IsCached(part))
	require.LessOrEqual(t, site.items.Statistics().PinnedBytes, initialBytes, "a partial copy is pinned")
}
