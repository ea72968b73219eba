package index

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangedKeysAreCompleteWithinAnyMemoryLimit(t *testing.T) {
	const basePosition = 100
	writer := newFixture(t)
	writer.applyBatches(generateBatches(7, 400)...)
	expected := map[string]bool{}
	require.NoError(t, scanChangeLog(writer.config.KV, basePosition, func(key []byte) bool {
		expected[string(key)] = true
		return true
	}))
	require.Greater(t, len(expected), 100)
	for _, maxBytes := range []int{1, 300, 2000, 1 << 20} {
		var actual []string
		for startAfter, hasMore := "", true; hasMore; startAfter = actual[len(actual)-1] {
			keys, isTruncated, err := listChangedKeys(writer.config.KV, basePosition, startAfter, maxBytes)
			require.NoError(t, err)
			require.LessOrEqual(t, len(keys), 1+maxBytes/keyOverheadBytes)
			actual, hasMore = append(actual, keys...), isTruncated
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), actual, "maxBytes %d", maxBytes)
	}
}
