package cache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchedManifestSavesOneRequest(t *testing.T) {
	store, expected := newTestStore(), makeData(1, 3000)
	content, site := newTestSite(t, store, Config{}).publish(expected), newTestSite(t, store, Config{})
	require.Positive(t, site.CountPrefetchBytes(content, 0, 0))
	require.NoError(t, site.Prefetch(t.Context(), content, 0, 0))
	require.Zero(t, site.CountPrefetchBytes(content, 0, 0))
	require.Equal(t, content.Size, site.CountPrefetchBytes(content, 0, content.Size))

	store.getCount.Store(0)
	site.assertContent(content, expected)
	require.EqualValues(t, 1, store.getCount.Load())
}

func TestEvictedContentIsOfflineAgain(t *testing.T) {
	const maxCacheBytes, fileBytes = 100_000, 20_000
	store := newTestStore()
	writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{MaxCacheBytes: maxCacheBytes})
	content := writer.publish(makeData(0, fileBytes))
	require.NoError(t, site.Prefetch(t.Context(), content, 0, 0))
	require.True(t, site.IsOffline(content), "a manifest is no content")
	require.NoError(t, site.Prefetch(t.Context(), content, 0, fileBytes))
	require.False(t, site.IsOffline(content))
	for seed := range uint64(2 * maxCacheBytes / fileBytes) {
		require.NoError(t, site.Fetch(t.Context(), writer.publish(makeData(1+seed, fileBytes))))
		site.maintain()
	}
	require.True(t, site.IsOffline(content))
}
