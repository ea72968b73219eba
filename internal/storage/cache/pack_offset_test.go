package cache

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestPackOffsetsCountUncompressedBytes(t *testing.T) {
	site := newTestSite(t, newTestStore(), Config{})
	var data []byte
	for seed := range uint64(200) {
		data = append(data, bytes.Repeat(makeData(seed, 8), 32)...)
	}
	var lastOffset, chunkBytes int64
	ctx := WithPackObserver(t.Context(), func(_ context.Context, chunks []*record.Chunk, endOffset int64, _ bool) {
		for _, chunk := range chunks {
			chunkBytes += chunk.Size
		}
		lastOffset = endOffset
	})
	_, _, err := site.Prepare(ctx, site.save(nil, data, 0), nil, nil)
	require.NoError(t, err)
	require.NotZero(t, chunkBytes)
	require.Equal(t, chunkBytes, lastOffset)
}
