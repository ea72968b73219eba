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
